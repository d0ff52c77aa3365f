package dev.lockstep.postgres.change.build;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.LocalRowSource;
import dev.lockstep.postgres.change.build.copy.ShadowMaintenance;
import dev.lockstep.postgres.change.build.replay.LogReplayer;
import dev.lockstep.postgres.change.build.verify.BlockVerifier;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import dev.lockstep.postgres.change.plan.RowMapping;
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
 * as a {@code HeapTail}, and a {@link BlockVerifier} verifies it. The log is replayed throughout.
 * An instance is used for one attempt. See journal/short-snapshots.md.
 */
public final class IncrementalBuild {
  /** The index build and the verification of a smaller partition take about a second each. */
  static final long MIN_ROW_COUNT = 400_000;

  private static final Duration REPLAY_INTERVAL = Duration.ofMillis(50);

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

  /**
   * Returns whether the cache can hold the indexes of both copies. Otherwise each copied row reads
   * and writes random pages, which is about 40 times slower than an index build.
   */
  static boolean fitsInMemory(Connection connection, PartitionTables partition)
      throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT 2 * pg_indexes_size(?::regclass) <="
            + " pg_size_bytes(current_setting('effective_cache_size'))",
        row -> row.getBoolean(1),
        partition.getLiveTable());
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

  /** Guards the shadow, compares it with the live partition, and makes the partition READY. */
  void verifyBlocks() throws SQLException, InterruptedException {
    ChangeConnections connections = context.connections();
    connections.runInTransaction(
        Durability.ASYNCHRONOUS,
        connection ->
            new ShadowGuard(context.layout()).guardPartitions(connection, List.of(partition)));
    RowMapping mapping = context.mapping();
    LocalRowSource rows = new LocalRowSource(connections, context.throttle());
    long rowCount =
        BlockVerifier.verifyPartition(
            new BlockVerifier.Tables(
                partition,
                partition.getShadowTable(),
                mapping.locator(),
                mapping.verified(),
                mapping.rowHash()),
            rows,
            rows,
            new LocalReplay(context, partition, replayer),
            context.spoolDirectory());
    // The phase READY is cached, so no crash may lose it.
    connections.runInTransaction(
        Durability.LOCAL,
        connection -> {
          context
              .checkpoints()
              .advancePhase(
                  connection, partition, PartitionPhase.CATCHING_UP, PartitionPhase.READY);
          context
              .checkpoints()
              .recordSize(connection, partition, checkpoint.blockCount(), rowCount);
        });
  }
}
