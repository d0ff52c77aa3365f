package dev.lockstep.postgres.change.capture;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.state.CatalogRecords;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The local partitions that move to other shards. They are found by id, because a dropped one can
 * have a successor with its name. Thread-safe.
 */
public final class OutgoingPartitions {
  private final Intent intent;
  private final TableLayout layout;
  private volatile ChangePlan plan;

  public OutgoingPartitions(Intent intent, TableLayout layout) {
    this.intent = intent;
    this.layout = layout;
    this.plan = intent.plan();
  }

  /** Adopts the moves of a later revision. */
  public void setPlan(ChangePlan newPlan) {
    plan = newPlan;
  }

  public ChangePlan getPlan() {
    return plan;
  }

  public boolean isSource() {
    return plan.isSource(intent.shardId());
  }

  /** Returns the names of the partitions that the change moves between any shards. */
  public List<String> listMovedNames() {
    return plan.moves().stream().map(move -> move.partition().name()).toList();
  }

  /** Returns the latest move of each partition. */
  public List<Move> readMoves(Connection connection) throws SQLException {
    if (!isSource()) {
      return List.of();
    }
    Set<Long> localIds = CatalogRecords.readPartitions(connection, intent.tableId()).keySet();
    Map<Long, Move> moves = new LinkedHashMap<>();
    plan.moves().forEach(move -> moves.put(move.partition().partitionId(), move));
    moves.keySet().retainAll(localIds);
    return List.copyOf(moves.values());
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

  /** Retires the partitions of a table that stays live. It requires ACCESS EXCLUSIVE. */
  public void detachPartitions(Connection connection) throws SQLException {
    for (String name : readNames(connection)) {
      Jdbc.execute(
          connection,
          "ALTER TABLE %1$s DETACH PARTITION %2$s; ALTER TABLE %2$s SET SCHEMA %3$s"
              .formatted(
                  layout.getLiveTable(),
                  layout.qualifyLive(name),
                  quoteIdentifier(layout.retiredNamespace())));
    }
  }

  public void deleteRecords(Connection connection) throws SQLException {
    for (Move move : readMoves(connection)) {
      CatalogRecords.deletePartition(connection, move.partition().partitionId());
    }
  }
}
