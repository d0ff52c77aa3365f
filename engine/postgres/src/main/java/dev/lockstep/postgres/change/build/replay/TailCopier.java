package dev.lockstep.postgres.change.build.replay;

import static dev.lockstep.postgres.change.build.context.ChunkCursor.BLOCK_BYTES;
import static dev.lockstep.postgres.change.build.replay.ReplayStatements.BATCH_WEIGHT;
import static dev.lockstep.postgres.change.build.replay.ReplayStatements.BYTES_PER_WEIGHT;
import static dev.lockstep.postgres.change.build.replay.ReplayStatements.USE_INDEX_LOOKUPS;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Copies those rows of a range of live blocks whose keys the shadow lacks. That is idempotent, and
 * it requires a change that {@linkplain ColumnLineage#preservesKey preserves the key}.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
record TailCopier(ChangeConnections connections, PartitionTables partition, ColumnLineage lineage) {
  /** PostgreSQL can extend a heap by 512 empty blocks at once. */
  private static final long SAMPLE_BLOCK_COUNT = 1_024;

  private static final long MAX_BATCH_BLOCK_COUNT = 64;

  /**
   * The last blocks of a range.
   *
   * @param endBlock follows the last block that has a visible row
   * @param hasToast whether the partition has out-of-line values
   */
  record Sample(long endBlock, long weightPerBlock, boolean hasToast) {}

  /** Delays a batch of about {@code weight} rows and {@code byteCount} heap bytes. */
  @FunctionalInterface
  public interface Pacer {
    Pacer NONE = (_, _) -> {};

    void awaitBatch(long weight, long byteCount) throws SQLException, InterruptedException;
  }

  /** Reads the end of {@code range}, which may exceed the heap. */
  Sample sampleBlocks(Connection connection, BlockRange range) throws SQLException {
    long end =
        Math.min(range.end(), PartitionTables.readBlockCount(connection, partition.getLiveTable()));
    long start = Math.max(range.start(), end - SAMPLE_BLOCK_COUNT);
    boolean hasToast = partition.hasToast(connection);
    return VerbatimSql.queryOne(
        connection,
        USE_INDEX_LOOKUPS
            + "SELECT (max(ctid)::text::point)[0]::bigint + 1, %s FROM %s live WHERE %s"
                .formatted(
                    hasToast ? "sum(" + buildRowWeight() + ")" : "count(*)",
                    partition.getLiveTable(),
                    new BlockRange(start, end).buildCondition()),
        row -> {
          long endBlock = Math.max(start, row.getLong(1));
          return new Sample(
              endBlock, Math.max(1, row.getLong(2) / Math.max(1, endBlock - start)), hasToast);
        });
  }

  /** Copies {@code range} in the caller's transaction. */
  void copyRange(Connection connection, BlockRange range) throws SQLException {
    Jdbc.execute(connection, USE_INDEX_LOOKUPS + buildInsert(range.buildCondition()));
  }

  /**
   * Copies {@code range} in bounded, parallel transactions until {@code shouldYield}, and returns
   * the first block that it did not copy.
   */
  long copyInBatches(
      ReplayFence fence,
      BlockRange range,
      Sample sample,
      int workerLimit,
      Pacer pacer,
      BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
    long batchBlockCount =
        Math.clamp(2 * BATCH_WEIGHT / sample.weightPerBlock(), 1, MAX_BATCH_BLOCK_COUNT);
    AtomicLong nextBlock = new AtomicLong(range.start());
    ParallelTasks.runTasks(
        Math.clamp(Math.ceilDiv(range.end() - range.start(), batchBlockCount), 1, workerLimit),
        _ -> {
          do {
            long start = nextBlock.getAndAdd(batchBlockCount);
            if (start >= range.end()) {
              return;
            }
            pacer.awaitBatch(
                batchBlockCount * sample.weightPerBlock(), batchBlockCount * BLOCK_BYTES);
            String blocks =
                new BlockRange(start, Math.min(range.end(), start + batchBlockCount))
                    .buildCondition();
            for (String condition : sample.hasToast() ? splitByWeight(blocks) : List.of(blocks)) {
              copyBatch(fence, condition);
            }
          } while (!shouldYield.getAsBoolean());
        });
    return Math.min(range.end(), nextBlock.get());
  }

  /**
   * Selects {@code columns} of the live rows that satisfy {@code condition} and have no shadow row.
   */
  String buildMissingRows(String columns, String condition) {
    return "SELECT %s FROM %s live WHERE %s AND NOT EXISTS (SELECT FROM %s shadow WHERE %s OFFSET 0)"
        .formatted(
            columns,
            partition.getLiveTable(),
            condition,
            partition.getShadowTable(),
            lineage.buildPreservedKeyMatch());
  }

  /**
   * A stale shadow row can still hold a unique value of a new row. The log's replay tells that from
   * a real violation, so a rejected batch is logged.
   */
  private void copyBatch(ReplayFence fence, String condition)
      throws SQLException, InterruptedException {
    try {
      runFenced(fence, buildInsert(condition));
    } catch (SQLException failure) {
      if (!ReplayRound.isRejection(failure)) {
        throw failure;
      }
      runFenced(fence, buildLogInsert(condition));
    }
  }

  /** Logs the live rows that satisfy {@code condition} as inserts. */
  String buildLogInsert(String condition) {
    return "INSERT INTO %s SELECT %s, 1, ctid FROM %s WHERE %s"
        .formatted(
            partition.getLogTable(),
            Sql.joinIdentifiers(lineage.mapping().loggedColumns()),
            partition.getLiveTable(),
            condition);
  }

  private void runFenced(ReplayFence fence, String statement)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.ASYNCHRONOUS,
        connection -> {
          fence.lockFence(connection);
          Jdbc.execute(connection, USE_INDEX_LOOKUPS + statement);
        });
  }

  private List<String> splitByWeight(String condition) throws SQLException, InterruptedException {
    String query =
        """
        SELECT format('ctid >= %%L AND ctid <= %%L', min(ctid), max(ctid)) FROM (
          SELECT ctid, div(sum(%s) OVER (ORDER BY ctid), %d) AS batch FROM %s live WHERE %s) weighed GROUP BY batch
        """
            .formatted(buildRowWeight(), BATCH_WEIGHT, partition.getLiveTable(), condition);
    return connections.callInTransaction(
        Durability.ASYNCHRONOUS,
        connection ->
            VerbatimSql.queryList(connection, USE_INDEX_LOOKUPS + query, row -> row.getString(1)));
  }

  /** Copies the live rows that satisfy {@code condition} and have no shadow row. */
  String buildInsert(String condition) {
    return lineage
        .mapping()
        .buildInsert(partition.getShadowTable(), buildMissingRows("*", condition));
  }

  private String buildRowWeight() {
    return "1 + " + lineage.buildLiveRowSize("live") + " / " + BYTES_PER_WEIGHT;
  }
}
