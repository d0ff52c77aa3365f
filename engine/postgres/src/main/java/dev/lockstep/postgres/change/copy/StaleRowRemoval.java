package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Ends the COPYING phase. Chunks use separate snapshots, so the copy can hold a row twice, or a
 * unique value in two rows. Deleting such rows lets the index builds succeed; their log entries
 * remain, so the replay inserts them again.
 */
record StaleRowRemoval(BuildContext context, PartitionTables partition) {
  /** A detached shadow partition will get the indexes of its parent and of the live partition. */
  private static final String QUERY_HAS_SECONDARY_KEY =
      """
      SELECT EXISTS (SELECT FROM pg_index WHERE indrelid IN (?::regclass, ?::regclass)
        AND (indisunique OR indisexclusion) AND NOT indisprimary)
      """;

  void removeStaleRows() throws SQLException, InterruptedException {
    context
        .connections()
        .runInTransaction(
            Durability.REPLICATED,
            connection -> {
              if (Jdbc.queryOne(
                  connection,
                  "SELECT EXISTS (SELECT FROM " + partition.getLogTable() + ")",
                  row -> row.getBoolean(1))) {
                BatchCursor cursor = findStaleRows(connection);
                for (String batch = cursor.fetchBatch();
                    batch != null;
                    batch = cursor.fetchBatch()) {
                  deleteRows(batch);
                }
              }
              context
                  .checkpoints()
                  .advancePhase(
                      connection, partition, PartitionPhase.COPYING, PartitionPhase.INDEXING);
            });
  }

  /** If only the locator is unique, a single stale copy stays: the replay updates it in place. */
  private BatchCursor findStaleRows(Connection connection) throws SQLException {
    boolean hasOtherKey =
        context.mapping().requiresLocatorIndex()
            || Jdbc.queryOne(
                connection,
                QUERY_HAS_SECONDARY_KEY,
                row -> row.getBoolean(1),
                context.layout().getShadowTable(),
                partition.getLiveTable());
    Jdbc.execute(connection, "SET LOCAL enable_nestloop = off; SET LOCAL enable_mergejoin = off");
    return BatchCursor.openCursor(
        connection,
        new ReplayStatements(partition, context.getLineage(connection))
            .buildStaleRowBatches(hasOtherKey ? 1 : 2));
  }

  private void deleteRows(String locations) throws SQLException, InterruptedException {
    context
        .connections()
        .runInTransaction(
            Durability.REPLICATED,
            connection -> {
              context
                  .checkpoints()
                  .advancePhase(
                      connection, partition, PartitionPhase.COPYING, PartitionPhase.COPYING);
              Jdbc.execute(
                  connection,
                  "DELETE FROM %s WHERE ctid = ANY ('%s')"
                      .formatted(partition.getShadowTable(), locations));
            });
  }
}
