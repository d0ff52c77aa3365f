package dev.lockstep.client;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Repack;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for a {@link Repack}.
 *
 * @param partitionName a leaf or a partitioned range, or null for the whole table
 */
public record RepackRequest(
    String changeId, String tableName, @Nullable String partitionName, ChangeOptions options) {
  /** Returns the text that stands for the statements in the status, and identifies the request. */
  String describeRequest() {
    return "REPACK " + tableName + (partitionName == null ? "" : " PARTITION " + partitionName);
  }

  Table resolveTable(Catalog catalog) {
    Table table =
        catalog
            .findTable(tableName)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "sharded table \"" + tableName + "\" does not exist",
                        null));
    if (table.isAdopted()) {
      throw SqlException.createUnsupported(
          "table \"" + tableName + "\" is adopted, and cannot be repacked",
          "Rebuild its partitions directly on their servers while no change is running.");
    }
    return table;
  }

  ChangePlan createPlan(Table table) {
    List<String> names =
        table.partitions().stream().filter(this::namesPartition).map(Partition::name).toList();
    if (partitionName != null && names.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "table \"%s\" has no partition \"%s\"".formatted(tableName, partitionName),
          null);
    }
    return ChangePlan.ofRepack(describeRequest(), table.schema(), new Repack(names));
  }

  private boolean namesPartition(Partition leaf) {
    return leaf.name().equals(partitionName)
        || (leaf.parent() != null && leaf.parent().name().equals(partitionName));
  }
}
