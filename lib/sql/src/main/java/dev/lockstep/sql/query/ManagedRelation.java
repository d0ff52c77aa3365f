package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.Parser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A managed table, or one of its partitions if {@code partition} is not null. */
public record ManagedRelation(Table table, @Nullable Partition partition) {
  /** Returns the relation's quoted name on a shard. */
  public String getQualifiedName() {
    return partition == null
        ? getParentName()
        : Sql.qualifyName(table.getNamespace(), partition.name());
  }

  /** Returns the quoted name of the partitioned table, which exists on every shard. */
  public String getParentName() {
    return Sql.qualifyName(table.getNamespace(), table.name());
  }

  public TableSchema.@Nullable Column findColumn(String name) {
    for (TableSchema.Column column : table.schema().columns()) {
      if (column.name().equals(name)) {
        return column;
      }
    }
    return null;
  }

  /** Returns the declared default of a column; null also for an identity or generated column. */
  public @Nullable String findDefault(String columnName) {
    TableSchema.Column column = findColumn(columnName);
    return column == null || column.generated() ? null : column.defaultExpression();
  }

  /** Returns the defaults that read the clock, by column, with the values of {@code clock}. */
  public Map<String, String> renderClockDefaults(ClockFunctions clock) {
    Map<String, String> defaults = new LinkedHashMap<>();
    for (TableSchema.Column column : table.schema().columns()) {
      String text = column.generated() ? null : column.defaultExpression();
      Node expression = text == null ? null : Parser.parseExpression(text);
      if (expression != null && ClockFunctions.containsCall(expression)) {
        defaults.put(column.name(), clock.renderText(expression));
      }
    }
    return defaults;
  }

  public List<String> getColumnNames() {
    return table.schema().columns().stream().map(TableSchema.Column::name).toList();
  }
}
