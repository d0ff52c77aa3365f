package dev.lockstep.postgres.change.check;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Temporary tables that reject the rows which one partition rejects after a change. One has the new
 * columns, checks and other indexes, and is emptied at each commit. One for each unique index keeps
 * only its keys.
 *
 * @param insertions WITH queries that convert and insert the live rows of {@value #INPUT}
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record RowProbe(String insertions) {
  static final String INPUT = "lockstep_input";

  private static final String TABLE = "pg_temp.lockstep_probe";

  private static final String QUERY_CHECKS_AND_SEQUENCES =
      """
      SELECT format('ALTER TABLE pg_temp.lockstep_probe ADD CONSTRAINT %I %s', conname, pg_get_constraintdef(oid))
      FROM pg_constraint WHERE conrelid = ?::regclass AND contype = 'c' AND convalidated
      UNION ALL SELECT format('ALTER TABLE pg_temp.lockstep_probe ALTER %I SET NOT NULL', attname)
      FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND attnotnull AND NOT EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated)
      UNION ALL SELECT format('CREATE TEMPORARY SEQUENCE %I INCREMENT %s MINVALUE %s MAXVALUE %s START %s',
        relname, seqincrement, seqmin, seqmax, seqstart)
      FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relnamespace = ?::regnamespace
      """;

  /** Each index has the name of its parent, which then appears in the error for a duplicate. */
  private static final String QUERY_KEY_TABLES =
      """
      SELECT format('CREATE TABLE %1$s AS SELECT %2$s FROM pg_temp.lockstep_probe; CREATE UNIQUE INDEX %3$I ON %1$s (%4$s) %5$s',
          key_table, expressions, relname, names, CASE WHEN indnullsnotdistinct THEN 'NULLS NOT DISTINCT' END),
        format(', lockstep_%s AS (INSERT INTO %s SELECT %s FROM lockstep_converted WHERE %s)',
          indexrelid, key_table, expressions, coalesce(pg_get_expr(indpred, indrelid), 'true'))
      FROM pg_index JOIN pg_class c ON c.oid = coalesce(pg_partition_root(indexrelid), indexrelid),
        concat('pg_temp.lockstep_keys_', indexrelid) key_table,
        LATERAL (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum),
            string_agg(format('(%s)%s AS %I', pg_get_indexdef(indexrelid, attnum, false),
              ' COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ' ORDER BY attnum)
          FROM pg_attribute WHERE attrelid = indexrelid AND attnum <= indnkeyatts) key(names, expressions)
      WHERE indrelid = ?::regclass AND indisunique
      """;

  private record KeyTable(String definition, String insertion) {}

  /** Creates the tables in the session of {@code connection}, in place of any earlier ones. */
  static RowProbe createProbe(
      Connection connection, TableLayout layout, ChangePlan plan, String partitionName)
      throws SQLException {
    List<String> statements = new ArrayList<>(List.of("DISCARD TEMP"));
    StringBuilder insertions = new StringBuilder();
    try (ScratchTable scratch =
        ScratchTable.createTable(connection, layout, List.of(partitionName))) {
      RowMapping mapping = scratch.applyPlan(plan).mapping();
      String namespace = scratch.layout().shadowNamespace();
      String partition = scratch.layout().qualifyShadow(partitionName);
      List<String> columns =
          ColumnDefinition.readColumns(connection, partition).stream()
              .map(RowProbe::buildColumn)
              .toList();
      statements.add(
          "CREATE TABLE %s (%s) ON COMMIT DELETE ROWS"
              .formatted(TABLE, String.join(", ", columns)));
      statements.addAll(
          Jdbc.queryList(
              connection,
              QUERY_CHECKS_AND_SEQUENCES,
              row -> row.getString(1),
              partition,
              partition,
              namespace));
      // An index also rejects a row whose expression fails, or whose entry is too large.
      for (IndexDefinition index :
          IndexDefinition.readIndexes(connection, scratch.layout().getShadowTable())) {
        if (index.tableName().equals(partitionName)
            && (!index.unique() || index.portableMethod().contains(" INCLUDE ("))) {
          statements.add(
              "CREATE INDEX %s ON %s %s"
                  .formatted(
                      index.unique() ? "" : quoteIdentifier(index.name()),
                      TABLE,
                      index.portableMethod()));
        }
      }
      // The default of a new serial column names a sequence in the scratch namespace.
      insertions.append(
          "lockstep_converted AS (%s RETURNING *)"
              .formatted(
                  mapping.buildInsert(TABLE, "TABLE " + INPUT).replace(namespace, "pg_temp")));
      for (KeyTable keys :
          Jdbc.queryList(
              connection,
              QUERY_KEY_TABLES,
              row -> new KeyTable(row.getString(1), row.getString(2)),
              partition)) {
        statements.add(keys.definition());
        insertions.append(keys.insertion());
      }
    }
    VerbatimSql.executeAll(connection, statements);
    return new RowProbe(insertions.toString());
  }

  /** Returns a WITH clause that fails if the new schema rejects a row of {@code sourceQuery}. */
  String buildCheck(String sourceQuery) {
    return "WITH %s AS MATERIALIZED (%s), %s".formatted(INPUT, sourceQuery, insertions);
  }

  /** Returns an error {@code message} as the partition {@code partitionName} would raise it. */
  static String translateMessage(String message, String partitionName) {
    return message.replace("\"lockstep_probe\"", '"' + partitionName + '"');
  }

  private static String buildColumn(ColumnDefinition column) {
    String definition = quoteIdentifier(column.name()) + " " + column.getCollatedType();
    return column.isGenerated()
        ? definition + " GENERATED ALWAYS AS (" + column.expression() + ") STORED"
        : definition;
  }
}
