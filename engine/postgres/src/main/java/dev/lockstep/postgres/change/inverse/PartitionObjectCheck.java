package dev.lockstep.postgres.change.inverse;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.check.ScratchTable;
import dev.lockstep.sql.key.BoundCodec;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds the partitions' own indexes and constraints that a change would attach to new ones of the
 * parent. The inverse DDL would drop them too.
 */
public final class PartitionObjectCheck {
  private static final String QUERY_OBJECTS =
      """
      SELECT leaf.relname, description, is_inherited
      FROM pg_inherits JOIN pg_class leaf ON leaf.oid = inhrelid, LATERAL (
        SELECT format('index "%s"', relname), relispartition
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = leaf.oid
        UNION ALL SELECT format('constraint "%s"', conname), coninhcount > 0
        FROM pg_constraint WHERE conrelid = leaf.oid AND contype IN ('c', 'n') AND conname <> ?
      ) object(description, is_inherited)
      WHERE inhparent = ?::regclass AND is_inherited = ?
      """;

  private record PartitionObject(String partitionName, String description) {}

  private PartitionObjectCheck() {}

  /**
   * Throws 0A000 if the inverse DDL of {@code plan} would drop an object that one of this shard's
   * partitions has now. Has no effect.
   */
  public static void checkPartitions(Connection connection, TableLayout layout, ChangePlan plan)
      throws SQLException {
    List<PartitionObject> localObjects = readObjects(connection, layout.getLiveTable(), false);
    if (localObjects.isEmpty()) {
      return;
    }
    Jdbc.execute(
        connection,
        ClientSearchPath.confineSettings(new SessionSettings(plan.settings()), layout)
            .buildApplyStatement());
    List<String> partitionNames =
        localObjects.stream().map(PartitionObject::partitionName).distinct().toList();
    try (ScratchTable scratch = ScratchTable.createTable(connection, layout, partitionNames)) {
      scratch.applyPlan(plan);
      for (PartitionObject object :
          readObjects(connection, scratch.layout().getShadowTable(), true)) {
        if (localObjects.contains(object)) {
          throw SqlFailures.createRefusal(
              "the change cannot be retained: it attaches %s of partition \"%s\", which a revert would drop"
                  .formatted(object.description(), object.partitionName()));
        }
      }
    }
  }

  private static List<PartitionObject> readObjects(
      Connection connection, String table, boolean isInherited) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_OBJECTS,
        row -> new PartitionObject(row.getString(1), row.getString(2)),
        BoundCodec.LEAF_CONSTRAINT,
        table,
        isInherited);
  }
}
