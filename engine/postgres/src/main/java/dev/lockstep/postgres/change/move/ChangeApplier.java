package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.build.replay.ReplayStatements;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rows of {@link SourcePartition#buildChangeQuery} to an incoming partition. Doing so
 * twice is harmless.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
record ChangeApplier(ChangeConnections connections, String table, MoveTemplate template) {
  private static final int BATCH_BYTES = 128 << 10;
  private static final int STAGED_BATCH_BYTES = 48 << 10;
  private static final int MAX_QUEUED_BATCH_BYTES = 1 << 20;
  private static final int WORKER_COUNT = 6;
  private static final int MAX_BATCHES_PER_COPY = 32;

  /** Another writer can be waiting for the uncommitted rows of a COPY that has no input. */
  private static final Duration COPY_IDLE_TIMEOUT = Duration.ofMillis(50);

  private static final Batch END_OF_STREAM = new Batch(new byte[0], 0, true);
  private static final String STAGING_TABLE = "pg_temp.lockstep_staged_rows";

  /** Without statistics the planner would sort the whole partition for a merge join. */
  private static final String DELETE_COPIES =
      """
      SET LOCAL enable_mergejoin = off; SET LOCAL enable_nestloop = off; ANALYZE %2$s (%3$s);
      DELETE FROM %1$s WHERE ctid = ANY (ARRAY(
        SELECT lockstep_location FROM (
          SELECT ctid AS lockstep_location, count(*) OVER (PARTITION BY %3$s) AS lockstep_copy_count
          FROM %1$s stored WHERE EXISTS (SELECT FROM %2$s staged WHERE %4$s)) copies
        WHERE lockstep_copy_count >= %5$d))
      """;

  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  private record Batch(byte[] rows, int rowCount, boolean staged) {}

  private record Transaction(int rowCount, @Nullable Batch nextBatch) {}

  /** Runs after each transaction, on the thread that has committed it. */
  @FunctionalInterface
  interface BatchListener {
    void handleBatch(int rowCount) throws SQLException, InterruptedException;
  }

  /**
   * Applies two queries in small parallel transactions, and returns their row count.
   *
   * @param newRowQuery returns plain rows whose keys the partition lacks, which need no staging
   */
  long applyInBatches(
      Connection source, String newRowQuery, String changeQuery, BatchListener listener)
      throws SQLException, InterruptedException {
    BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(WORKER_COUNT);
    AtomicLong rowCount = new AtomicLong();
    ParallelTasks.runTasks(
        1 + WORKER_COUNT,
        index -> {
          if (index == 0) {
            rowCount.addAndGet(
                BinaryCopy.exportBatches(
                    source,
                    newRowQuery,
                    BATCH_BYTES,
                    (rows, count) ->
                        submitBatch(batches, new Batch(rows, count, false), listener)));
            rowCount.addAndGet(
                BinaryCopy.exportBatches(
                    source,
                    changeQuery,
                    STAGED_BATCH_BYTES,
                    (rows, count) -> submitBatch(batches, new Batch(rows, count, true), listener)));
          } else {
            Batch batch = batches.take();
            while (batch.rows().length > 0) {
              Batch next = applyBatches(batch, batches, listener);
              batch = next != null ? next : batches.take();
            }
          }
          batches.put(END_OF_STREAM);
        });
    return rowCount.get();
  }

  /** The queue and the workers would multiply the memory of wide rows. */
  private void submitBatch(BlockingQueue<Batch> batches, Batch batch, BatchListener listener)
      throws SQLException, InterruptedException {
    if (batch.rows().length > MAX_QUEUED_BATCH_BYTES) {
      applyBatches(batch, null, listener);
    } else {
      batches.put(batch);
    }
  }

  /** Applies the rows in one transaction, and returns their number. */
  long applyAtomically(Connection source, String query) throws SQLException, InterruptedException {
    return runOnStagedRows(
        source, query, buildDelete() + ReplayStatements.USE_INDEX_LOOKUPS + buildInsert());
  }

  /**
   * Deletes copies of the logged keys from a partition that has no indexes yet.
   *
   * @param minCopyCount 2 deletes only duplicates. Each deletion dirties a frozen page.
   */
  void deleteLoggedKeys(Connection source, String query, int minCopyCount)
      throws SQLException, InterruptedException {
    runOnStagedRows(
        source,
        query,
        DELETE_COPIES.formatted(
            table,
            STAGING_TABLE,
            joinIdentifiers(template.targetKey()),
            buildKeyMatch(),
            minCopyCount));
  }

  private long runOnStagedRows(Connection source, String query, String script)
      throws SQLException, InterruptedException {
    return connections.callInTransaction(
        Durability.LOCAL,
        connection -> {
          // A batch that was interrupted during its commit can still take effect.
          Jdbc.execute(connection, "LOCK TABLE " + table + " IN SHARE ROW EXCLUSIVE MODE");
          long rowCount;
          try (BinaryCopy copy = startStaging(connection)) {
            rowCount =
                BinaryCopy.exportBatches(
                    source, query, BATCH_BYTES, (rows, _) -> copy.importRows(rows));
            copy.finishImport();
          }
          if (rowCount > 0) {
            Jdbc.execute(connection, script);
          }
          return rowCount;
        });
  }

  /**
   * Applies {@code first} in one transaction. Plain rows share it with the following plain batches
   * of {@code queue}, so that the writer seldom waits for a round trip or a flush. Returns a batch
   * that it has taken and not applied.
   */
  private @Nullable Batch applyBatches(
      Batch first, @Nullable BlockingQueue<Batch> queue, BatchListener listener)
      throws SQLException, InterruptedException {
    Transaction transaction =
        connections.callInTransaction(
            Durability.LOCAL,
            connection -> {
              // After a checkpoint most rows log a page image, for which zstd is too slow.
              Jdbc.execute(connection, "SET LOCAL wal_compression TO DEFAULT");
              return first.staged()
                  ? applyStagedRows(connection, first)
                  : copyPlainRows(connection, first, queue);
            });
    listener.handleBatch(transaction.rowCount());
    return transaction.nextBatch();
  }

  private Transaction applyStagedRows(Connection connection, Batch batch) throws SQLException {
    try (BinaryCopy copy = startStaging(connection)) {
      copy.importRows(batch.rows());
      copy.finishImport();
    }
    Jdbc.execute(connection, ReplayStatements.USE_INDEX_LOOKUPS + buildDelete() + buildInsert());
    return new Transaction(batch.rowCount(), null);
  }

  private Transaction copyPlainRows(
      Connection connection, Batch first, @Nullable BlockingQueue<Batch> queue)
      throws SQLException, InterruptedException {
    int rowCount = 0;
    Batch batch = first;
    try (BinaryCopy copy = startCopy(connection, false)) {
      for (int count = 1; batch != null && !batch.staged(); count++) {
        copy.importRows(batch.rows());
        rowCount += batch.rowCount();
        batch =
            queue == null || count == MAX_BATCHES_PER_COPY
                ? null
                : queue.poll(COPY_IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      }
      copy.finishImport();
    }
    return new Transaction(rowCount, batch);
  }

  /** Starts a COPY of plain rows into the partition. */
  BinaryCopy startCopy(Connection connection, boolean freeze) throws SQLException {
    return new BinaryCopy(
        connection, table + " (" + joinIdentifiers(template.row().columns()) + ")", freeze);
  }

  private BinaryCopy startStaging(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE TEMP TABLE IF NOT EXISTS %s ON COMMIT DELETE ROWS
        AS SELECT true AS lockstep_logged, true AS lockstep_exists, %s FROM %s WITH NO DATA
        """
            .formatted(STAGING_TABLE, joinIdentifiers(template.row().columns()), table));
    return new BinaryCopy(connection, STAGING_TABLE, false);
  }

  private String buildDelete() {
    return "DELETE FROM %s stored USING %s staged WHERE staged.lockstep_logged AND %s;"
        .formatted(table, STAGING_TABLE, buildKeyMatch());
  }

  private String buildInsert() {
    return """
    INSERT INTO %1$s (%2$s) SELECT %2$s FROM %3$s staged
    WHERE lockstep_exists AND NOT EXISTS (SELECT FROM %1$s stored WHERE %4$s OFFSET 0)
    """
        .formatted(
            table, joinIdentifiers(template.row().columns()), STAGING_TABLE, buildKeyMatch());
  }

  private String buildKeyMatch() {
    return template.targetKey().stream()
        .map(name -> "stored.%1$s = staged.%1$s".formatted(quoteIdentifier(name)))
        .collect(joining(" AND "));
  }
}
