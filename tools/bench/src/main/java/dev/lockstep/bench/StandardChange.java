package dev.lockstep.bench;

import java.util.List;

/** The schema changes that benchmarks apply to an event table. */
public enum StandardChange {
  /** A column with a constant default, and an index. PostgreSQL requires no rewrite. */
  A("priority int NOT NULL DEFAULT 0", "carrier_code"),
  /** A stored generated column, and an index on it. Every row is rewritten. */
  B("region text GENERATED ALWAYS AS (left(location, 2)) STORED", "region"),
  /** A column with a constant default, and an index on it. Its keys are as wide as change A's. */
  INDEXED_COLUMN("service_code text NOT NULL DEFAULT 'STD'", "service_code"),
  /** The control: a change that sets a column's default to the value that it has. */
  CONTROL("", "") {
    @Override
    public List<String> buildStatements(String table) {
      return List.of("ALTER TABLE " + table + " ALTER COLUMN revision SET DEFAULT 1");
    }
  };

  private final String columnDefinition;
  private final String indexedColumn;

  StandardChange(String columnDefinition, String indexedColumn) {
    this.columnDefinition = columnDefinition;
    this.indexedColumn = indexedColumn;
  }

  public List<String> buildStatements(String table) {
    return List.of(
        "ALTER TABLE " + table + " ADD COLUMN " + columnDefinition,
        "CREATE INDEX %1$s_%2$s_idx ON %1$s (%2$s, occurred_at)".formatted(table, indexedColumn));
  }

  String getColumnDefinition() {
    return columnDefinition;
  }
}
