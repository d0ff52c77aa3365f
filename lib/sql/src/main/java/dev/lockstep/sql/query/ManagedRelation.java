package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import java.util.List;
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

  public List<String> getColumnNames() {
    return table.schema().columns().stream().map(TableSchema.Column::name).toList();
  }
}
