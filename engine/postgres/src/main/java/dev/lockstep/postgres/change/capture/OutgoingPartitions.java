package dev.lockstep.postgres.change.capture;

import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.state.CatalogRecords;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * The local partitions that move to other shards. They are found by id, because a dropped one can
 * have a successor with its name.
 */
public record OutgoingPartitions(Intent intent, TableLayout layout) {
  /** Returns the names of the partitions that {@code intent} moves between any shards. */
  public static List<String> listMovedNames(Intent intent) {
    return intent.plan().moves().stream().map(move -> move.partition().name()).toList();
  }

  public List<Move> readMoves(Connection connection) throws SQLException {
    if (!intent.plan().isSource(intent.shardId())) {
      return List.of();
    }
    Set<Long> localIds = CatalogRecords.readPartitions(connection, intent.tableId()).keySet();
    return intent.plan().moves().stream()
        .filter(move -> localIds.contains(move.partition().partitionId()))
        .toList();
  }

  public List<String> readNames(Connection connection) throws SQLException {
    return readMoves(connection).stream().map(move -> move.partition().name()).toList();
  }

  public List<PartitionTables> readTables(Connection connection) throws SQLException {
    List<String> names = readNames(connection);
    return RelationDefinition.readRelations(connection, layout, layout.tableName()).stream()
        .filter(relation -> names.contains(relation.name()))
        .map(relation -> new PartitionTables(layout, relation))
        .toList();
  }

  public void deleteRecords(Connection connection) throws SQLException {
    for (Move move : readMoves(connection)) {
      CatalogRecords.deletePartition(connection, move.partition().partitionId());
    }
  }
}
