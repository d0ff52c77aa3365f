package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Precedes the index builds. Chunks use separate snapshots, so the copy can hold a row twice, or a
 * unique value in two rows. Deleting such rows lets the index builds succeed; their log entries
 * remain, so the replay inserts them again.
 *
 * @param followsCorrection whether a stale row can have a value that an index rejects
 */
public record StaleRowRemoval(
    BuildContext context, PartitionTables partition, boolean followsCorrection) {
  private static final int MAX_PARALLEL_WORKER_COUNT = 4;

  /** A detached shadow partition will get the indexes of its parent and of the live partition. */
  private static final String QUERY_HAS_SECONDARY_KEY =
      """
      SELECT EXISTS (SELECT FROM pg_index WHERE indrelid IN (?::regclass, ?::regclass)
        AND (indisunique OR indisexclusion) AND NOT indisprimary)
      """;

  public void removeStaleRows() throws SQLException, InterruptedException {
    context
        .connections()
        .runInTransaction(
            Durability.REPLICATED,
            connection -> {
              if (Jdbc.queryOne(
                  connection,
                  "SELECT EXISTS (SELECT FROM " + partition.getLogTable() + ")",
                  row -> row.getBoolean(1))) {
                deleteStaleRows(connection);
              }
            });
  }

  /** Unlike a cursor, COPY can stream the result of a parallel plan. */
  private void deleteStaleRows(Connection connection) throws SQLException, InterruptedException {
    String query = buildStaleRowQuery(connection);
    Jdbc.execute(
        connection,
        "SET LOCAL enable_nestloop = off; SET LOCAL enable_mergejoin = off;"
            + " SET LOCAL max_parallel_workers_per_gather = "
            + Math.min(MAX_PARALLEL_WORKER_COUNT, context.throttle().getStreamCount() / 2));
    CopyOut batches =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT");
    try {
      for (byte[] line = batches.readFromCopy(); line != null; line = batches.readFromCopy()) {
        deleteRows(new String(line, StandardCharsets.US_ASCII).strip());
      }
    } finally {
      BinaryCopy.abortIfActive(connection, batches);
    }
  }

  /** If only the locator is unique, a single stale copy stays: the replay updates it in place. */
  private String buildStaleRowQuery(Connection connection) throws SQLException {
    boolean hasOtherKey =
        context.mapping().requiresLocatorIndex()
            || Jdbc.queryOne(
                connection,
                QUERY_HAS_SECONDARY_KEY,
                row -> row.getBoolean(1),
                context.layout().getShadowTable(),
                partition.getLiveTable());
    return new ReplayStatements(partition, context.getLineage(connection))
        .buildStaleRowBatches(hasOtherKey || followsCorrection ? 1 : 2);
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
                      connection, partition, PartitionPhase.INDEXING, PartitionPhase.INDEXING);
              Jdbc.execute(
                  connection,
                  "DELETE FROM %s WHERE ctid = ANY ('%s')"
                      .formatted(partition.getShadowTable(), locations));
            });
  }
}
