package dev.lockstep.postgres.change.build;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.copy.ShadowMaintenance;
import dev.lockstep.postgres.change.build.replay.LogReplayer;
import dev.lockstep.postgres.change.build.verify.PartitionVerifier;
import dev.lockstep.postgres.change.build.verify.PartitionVerifier.KeyedTable;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Builds a large partition without a long snapshot, which would keep PostgreSQL from pruning the
 * versions of frequently updated rows. The indexes exist from the start, the whole heap is copied
 * as a {@code HeapTail}, and the verification reads one range of keys per snapshot. The log is
 * replayed throughout. An instance is used for one attempt. See journal/short-snapshots.md.
 */
public final class IncrementalBuild {
  /** The index build and the verification of a smaller partition take about a second each. */
  static final long MIN_ROW_COUNT = 400_000;

  private static final long MAX_RANGE_ROW_COUNT = 50_000;
  private static final Duration REPLAY_INTERVAL = Duration.ofMillis(50);

  /** A range writes no WAL, so the throttle counts it as a small chunk. */
  private static final long THROTTLED_BYTES_PER_RANGE = 1 << 20;

  private final BuildContext context;
  private final PartitionCheckpoint checkpoint;
  private final PartitionTables partition;
  private final LogReplayer replayer;

  IncrementalBuild(BuildContext context, PartitionCheckpoint checkpoint, LogReplayer replayer) {
    this.context = context;
    this.checkpoint = checkpoint;
    this.partition = checkpoint.tables();
    this.replayer = replayer;
  }

  /** Returns whether both primary keys have the same values in the same order. */
  static boolean supportsChange(Connection connection, BuildContext context) throws SQLException {
    return preservesKeyOrder(connection, context.layout(), context.getLineage(connection));
  }

  public static boolean preservesKeyOrder(
      Connection connection, TableLayout layout, ColumnLineage lineage) throws SQLException {
    return lineage.preservesKey()
        && lineage.mapping().sourceKey().stream()
            .noneMatch(lineage.mapping().sourceOperators().operators()::containsKey)
        && TableIndexes.readKeyColumns(connection, layout.getShadowTable()).stream()
            .flatMap(
                name -> lineage.columns().stream().filter(column -> column.name().equals(name)))
            .map(ColumnLineage.Column::source)
            .toList()
            .equals(TableIndexes.readKeyColumns(connection, layout.getLiveTable()));
  }

  /** Returns whether the tail still includes blocks that predate the capture. */
  boolean hasUncopiedBlocks() throws SQLException, InterruptedException {
    return replayer.getFirstUncopiedBlock() < checkpoint.blockCount();
  }

  /** Copies those blocks under the throttle, and reports its progress in {@code copiedRowCount}. */
  void copyBlocks(AtomicLong copiedRowCount) throws SQLException, InterruptedException {
    while (hasUncopiedBlocks()) {
      copiedRowCount.set(
          checkpoint.rowCount() * replayer.getFirstUncopiedBlock() / checkpoint.blockCount());
      replayer.replayBacklog(
          () -> false,
          (weight, byteCount) -> {
            context.throttle().awaitRowBudget(weight);
            context.throttle().awaitChunk(byteCount);
          });
    }
  }

  /** Vacuums and analyzes the shadow, while the replay continues. */
  void vacuumShadow() throws SQLException, InterruptedException {
    CountDownLatch finished = new CountDownLatch(1);
    ParallelTasks.runTasks(
        2,
        index -> {
          if (index == 0) {
            new ShadowMaintenance(context).vacuumPartition(partition);
            context
                .connections()
                .runInTransaction(
                    Durability.ASYNCHRONOUS,
                    connection ->
                        Jdbc.execute(
                            connection, ShadowMaintenance.buildAnalyzeStatement(partition)));
            finished.countDown();
          }
          while (!finished.await(REPLAY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
            replayer.replayBacklog(() -> false);
          }
        });
  }

  /** Guards the shadow, compares every range of keys, and makes the partition READY. */
  void verifyRanges() throws SQLException, InterruptedException {
    long tableBytes =
        context
            .connections()
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                connection -> {
                  new ShadowGuard(context.layout()).guardPartitions(connection, List.of(partition));
                  return Jdbc.queryOne(
                      connection,
                      "SELECT pg_table_size(?::regclass)",
                      row -> row.getLong(1),
                      partition.getLiveTable());
                });
    long heapBlockCount =
        context
            .connections()
            .callWithConnection(
                connection -> PartitionTables.readBlockCount(connection, partition.getLiveTable()));
    double rowCount =
        (double) checkpoint.rowCount() * heapBlockCount / Math.max(1, checkpoint.blockCount());
    long rangeRowCount =
        Math.clamp(
            (long) (rowCount * PartitionVerifier.MAX_RANGE_BYTES / tableBytes),
            1,
            MAX_RANGE_ROW_COUNT);
    PartitionVerifier verifier =
        new PartitionVerifier(
            readKeyedTable(partition.getLiveTable()),
            readKeyedTable(partition.getShadowTable()),
            context.mapping().verified(),
            context.mapping().rowHash(),
            rangeRowCount);
    boolean finished = false;
    while (!finished) {
      context.throttle().awaitChunk(THROTTLED_BYTES_PER_RANGE);
      replayer.catchUp();
      try {
        finished =
            context
                .connections()
                .callInSnapshot(
                    Durability.ASYNCHRONOUS, connection -> verifyNextRange(connection, verifier));
      } catch (SQLException failure) {
        throw replayer.addRowKey(failure);
      }
    }
  }

  /** Returns whether it verified the last range. It does nothing just after a bulk write. */
  private boolean verifyNextRange(Connection connection, PartitionVerifier verifier)
      throws SQLException, InterruptedException {
    ShadowGuard.lockPartition(connection, partition);
    if (replayer.measureWeight(connection) > PartitionBuild.MAX_VERIFICATION_WEIGHT) {
      return false;
    }
    replayer.replayAll(connection);
    if (verifier.verifyNextRange(connection, connection)) {
      // The phase READY is cached, so no crash may lose it.
      Jdbc.execute(connection, "SET LOCAL synchronous_commit = local");
      context
          .checkpoints()
          .advancePhase(connection, partition, PartitionPhase.CATCHING_UP, PartitionPhase.READY);
      context
          .checkpoints()
          .recordSize(
              connection, partition, checkpoint.blockCount(), verifier.getVerifiedRowCount());
      return true;
    }
    return false;
  }

  private KeyedTable readKeyedTable(String table) throws SQLException, InterruptedException {
    return new KeyedTable(
        table,
        context
            .connections()
            .callWithConnection(connection -> TableIndexes.readKeyColumns(connection, table)));
  }
}
