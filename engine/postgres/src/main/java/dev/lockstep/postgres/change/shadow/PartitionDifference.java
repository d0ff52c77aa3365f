package dev.lockstep.postgres.change.shadow;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of the live partitions that have no checkpoint, and of the obsolete checkpoints. */
public record PartitionDifference(List<String> addedNames, List<String> removedNames) {
  public boolean isEmpty() {
    return addedNames.isEmpty() && removedNames.isEmpty();
  }

  /**
   * Also removes the DEFAULT partition {@code name} first and adds it last. Until its log is
   * replayed, its copy can have rows that were moved to a new partition and would fail the ATTACH.
   */
  public PartitionDifference withRebuild(String name) {
    return new PartitionDifference(
        Stream.concat(addedNames.stream().filter(added -> !added.equals(name)), Stream.of(name))
            .toList(),
        Stream.concat(Stream.of(name), removedNames.stream()).distinct().toList());
  }

  /**
   * Compares by OID and name, so a renamed or recreated partition is both removed and added. One
   * whose DETACH is pending counts as removed, as it does for queries.
   */
  public static PartitionDifference readDifference(Connection connection, TableLayout layout)
      throws SQLException {
    Set<Map.Entry<Long, String>> added =
        new LinkedHashSet<>(
            Jdbc.queryList(
                connection,
                "SELECT oid, relname FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE"
                    + " inhparent = ?::regclass AND NOT inhdetachpending",
                row -> Map.entry(row.getLong(1), row.getString(2)),
                layout.getLiveTable()));
    List<String> removedNames = new ArrayList<>();
    for (var checkpoint : new Checkpoints(layout).readPartitions(connection)) {
      if (!added.remove(Map.entry(checkpoint.tables().oid(), checkpoint.tables().name()))) {
        removedNames.add(checkpoint.tables().name());
      }
    }
    return new PartitionDifference(added.stream().map(Map.Entry::getValue).toList(), removedNames);
  }

  /** Throws 40001 until every live partition of an adopted table, and no other, has been copied. */
  public static void checkFollowed(Connection connection, TableLayout layout) throws SQLException {
    if (layout.sharesNamespace()
        && (!readDifference(connection, layout).isEmpty()
            || new Checkpoints(layout)
                .readPartitions(connection).stream()
                    .anyMatch(checkpoint -> checkpoint.phase() != PartitionPhase.READY))) {
      throw createRetryableFailure(layout, null);
    }
  }

  public static SQLException createRetryableFailure(
      TableLayout layout, @Nullable SQLException cause) {
    return new SQLException(
        "a direct client created or dropped a partition of \"%s\"".formatted(layout.tableName()),
        SqlState.SERIALIZATION_FAILURE,
        cause);
  }
}
