package dev.lockstep.postgres.change.build;

import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.build.BuildObservation.Rejection;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.TableIndexes;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.RejectedRowLocator;
import dev.lockstep.postgres.change.build.context.UpdateRate;
import dev.lockstep.postgres.change.build.copy.ChunkCopier;
import dev.lockstep.postgres.change.build.copy.FrozenCopier;
import dev.lockstep.postgres.change.build.copy.ShadowIndexes;
import dev.lockstep.postgres.change.build.copy.ShadowMaintenance;
import dev.lockstep.postgres.change.build.replay.LogReplayer;
import dev.lockstep.postgres.change.build.replay.StaleRowRemoval;
import dev.lockstep.postgres.change.build.verify.PartitionVerifier;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.ShadowGuard;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BuildMode;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Builds the shadow of a partition on the same server. A small partition is copied and verified in
 * one transaction, with its indexes in place.
 */
final class LocalBuild extends PartitionBuild {
  /**
   * Below this size, maintaining indexes row by row is cheaper than dropping and rebuilding them.
   */
  static final long SMALL_PARTITION_BYTES = 1 << 20;

  private static final Duration MAX_SMALL_COPY_DELAY = Duration.ofSeconds(2);
  private static final long SAMPLE_BLOCK_COUNT = 256;

  /** The largest backlog that the verification's transaction replays. */
  static final long MAX_VERIFICATION_WEIGHT = 25_000;

  private final BuildContext context;
  private final PartitionTables partition;
  private final LogReplayer replayer;
  private final UpdateRate updateRate;

  /** True before the phase is READY, while the backlog of the verification is replayed. */
  private volatile boolean verified;

  private volatile boolean incremental;

  /** The copy of a small partition commits its READY checkpoint before the vacuum. */
  private boolean requiresVacuum;

  private boolean frozen;
  private boolean rejected;
  private boolean followsCorrection;

  LocalBuild(
      BuildContext context,
      PartitionCheckpoint checkpoint,
      long estimatedRowCount,
      UpdateRate updateRate) {
    super(checkpoint.tables().getShadowTable(), checkpoint.phase());
    this.updateRate = updateRate;
    this.context = context;
    this.partition = checkpoint.tables();
    this.replayer = new LogReplayer(context, partition, () -> verified || isReady());
    this.totalRowCount =
        checkpoint.phase() == PartitionPhase.PENDING ? estimatedRowCount : checkpoint.rowCount();
  }

  PartitionTables getTables() {
    return partition;
  }

  LogReplayer getReplayer() {
    return replayer;
  }

  boolean isReady() {
    return getPhase() == PartitionPhase.READY;
  }

  /** Describes a phase in which this build is slow or slows clients, because of their updates. */
  Optional<String> findUpdateConflict() {
    if (incremental && getPhase() == PartitionPhase.COPYING) {
      return Optional.of(
          "the copy of %s into its indexes, which spares frequent updates a long snapshot"
              .formatted(partition.name()));
    }
    return getPhase() == PartitionPhase.INDEXING
            && !incremental
            && totalRowCount >= IncrementalBuild.MIN_ROW_COUNT
            && updateRate.wasHigh()
        ? Optional.of(
            "the index builds of %s, whose snapshots slow the updates of hot rows"
                .formatted(partition.name()))
        : Optional.empty();
  }

  /**
   * Detaches the shadow partition ahead of its copy. Later, DETACH would wait for other partitions'
   * transactions.
   */
  void detachEarly() throws SQLException, InterruptedException {
    PartitionCheckpoint checkpoint = readDetails();
    if (checkpoint.phase() == PartitionPhase.PENDING && checkpoint.attachStatements().isEmpty()) {
      new ShadowIndexes(context, partition).detachPartition(PartitionPhase.PENDING);
    }
  }

  /** Makes the next attempt discard the copies of rows that have been corrected by then. */
  void recordRejection() {
    rejected = true;
  }

  /** Returns when the partition is READY; {@code listener} runs before each operation. */
  void buildPartition(Runnable listener) throws SQLException, InterruptedException {
    // With a preserved key, StaleRowRemoval finds the copies of corrected rows.
    boolean hasLostRows =
        rejected && !context.connections().callWithConnection(context::getLineage).preservesKey();
    followsCorrection |= rejected;
    runOperations(readIncarnation(), hasLostRows ? Rejection.CORRECTED : Rejection.NONE, listener);
  }

  @Override
  protected boolean isSourceUnavailable(SQLException failure) {
    return false;
  }

  @Override
  protected String readIncarnation() {
    return BuildCheckpoint.INITIAL.incarnation();
  }

  @Override
  protected BuildCheckpoint readCheckpoint() throws SQLException, InterruptedException {
    return context
        .connections()
        .callWithConnection(context.checkpoints().getRow(partition)::readCheckpoint);
  }

  private PartitionCheckpoint readDetails() throws SQLException, InterruptedException {
    PartitionCheckpoint details =
        context
            .connections()
            .callWithConnection(
                connection ->
                    context
                        .checkpoints()
                        .findPartition(connection, partition.name())
                        .orElseThrow());
    if (details.phase() != PartitionPhase.PENDING) {
      totalRowCount = details.rowCount();
    }
    return details;
  }

  /**
   * The lock waits for open writers, so every row is either in the counted blocks or in the log.
   */
  @Override
  protected void startCapture() throws SQLException, InterruptedException {
    context.throttle().awaitRowBudget(0);
    double rowsPerBlock = context.connections().callWithConnection(this::sampleRowsPerBlock);
    CaptureTriggers triggers = context.connections().callWithConnection(context::getTriggers);
    // A direct client's job can write to the partition, and then run DDL on it.
    boolean upgradesLock = !context.layout().sharesNamespace();
    context
        .locks()
        .runTransaction(
            new LockedTransaction(
                partition.getLiveTable(),
                "SHARE ROW EXCLUSIVE",
                Durability.ASYNCHRONOUS,
                connection -> {
                  context
                      .checkpoints()
                      .advancePhase(
                          connection, partition, PartitionPhase.PENDING, PartitionPhase.COPYING);
                  context.checkpoints().lockStage(connection, Set.of(Checkpoints.Stage.BUILDING));
                },
                connection -> {
                  if (upgradesLock) {
                    triggers.createLog(connection, partition);
                  }
                },
                connection -> {
                  if (!upgradesLock) {
                    triggers.createLog(connection, partition);
                  }
                  VerbatimSql.executeAll(
                      connection, CaptureTriggers.buildTriggerStatements(partition));
                  long blockCount =
                      PartitionTables.readBlockCount(connection, partition.getLiveTable());
                  context
                      .checkpoints()
                      .recordSize(
                          connection, partition, blockCount, Math.round(blockCount * rowsPerBlock));
                },
                upgradesLock),
            LockPolicy.WAIT);
  }

  @Override
  protected void streamBlocks(BuildCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    PartitionCheckpoint details = readDetails();
    if (startBulkCopy(details)) {
      frozen =
          new FrozenCopier(context, details, updateRate, copiedRowCount)
              .streamBlocks(checkpoint, supportsIncrementalBuild(details));
    }
  }

  @Override
  protected void copyChunks(BuildCheckpoint checkpoint) throws SQLException, InterruptedException {
    PartitionCheckpoint details = readDetails();
    if (!startBulkCopy(details)) {
      return;
    }
    // A rewound tail leaves the rows to the phase CATCHING_UP, when the indexes exist.
    if (checkpoint.startBlock() > 0
        || !(requiresShortSnapshots(details) && replayer.rewindTail())) {
      new ChunkCopier(context, details, copiedRowCount).copyChunks();
    }
    context
        .connections()
        .runInTransaction(
            Durability.REPLICATED,
            connection ->
                context
                    .checkpoints()
                    .advancePhase(
                        connection, partition, PartitionPhase.COPYING, PartitionPhase.INDEXING));
  }

  /** Returns false if the partition is small, and has been copied instead. */
  private boolean startBulkCopy(PartitionCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    if (checkpoint.attachStatements().isEmpty()) {
      long tableBytes =
          context
              .connections()
              .callWithConnection(
                  connection ->
                      Jdbc.queryOne(
                          connection,
                          "SELECT pg_table_size(?::regclass)",
                          row -> row.getLong(1),
                          partition.getLiveTable()));
      if (tableBytes <= SMALL_PARTITION_BYTES
          && checkpoint.rowCount() <= context.throttle().getRowBudget(MAX_SMALL_COPY_DELAY)) {
        copySmallPartition(checkpoint);
        return false;
      }
      new ShadowIndexes(context, partition).detachPartition(PartitionPhase.COPYING);
    }
    replayer.openTail();
    return true;
  }

  @Override
  protected void buildIndexes() throws SQLException, InterruptedException {
    new StaleRowRemoval(context, partition, followsCorrection).removeStaleRows();
    new ShadowIndexes(context, partition).buildAndAttach(readDetails(), frozen);
  }

  @Override
  protected void followSource() throws SQLException, InterruptedException {
    readDetails();
    if (requiresVacuum) {
      new ShadowMaintenance(context).vacuumPartition(partition);
    }
    setPhase(PartitionPhase.READY);
  }

  /** The blocks are counted last, so they include the rows of every deleted log entry. */
  @Override
  protected void discardCopy() throws SQLException, InterruptedException {
    PartitionCheckpoint details = readDetails();
    if (!details.attachStatements().isEmpty()) {
      context
          .connections()
          .runInTransaction(
              Durability.LOCAL,
              connection -> {
                Checkpoints checkpoints = context.checkpoints();
                checkpoints.resetCopy(connection, partition, details.phase());
                TableIndexes.truncateAndDropIndexes(connection, partition.getShadowTable());
                Jdbc.execute(connection, "DELETE FROM " + partition.getLogTable());
                long blockCount =
                    PartitionTables.readBlockCount(connection, partition.getLiveTable());
                checkpoints.recordSize(connection, partition, blockCount, details.rowCount());
              });
    }
    frozen = false;
    rejected = false;
  }

  /** Selects the build mode at its first call, and stores it for all later phases and attempts. */
  private boolean requiresShortSnapshots(PartitionCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    Checkpoints checkpoints = context.checkpoints();
    Optional<BuildMode> storedMode =
        context
            .connections()
            .callWithConnection(connection -> checkpoints.findBuildMode(connection, partition));
    if (storedMode.isPresent()) {
      incremental = storedMode.get() == BuildMode.INCREMENTAL;
      return incremental;
    }
    BuildMode mode =
        supportsIncrementalBuild(checkpoint) && updateRate.isHigh()
            ? BuildMode.INCREMENTAL
            : BuildMode.BULK;
    context
        .connections()
        .runInTransaction(
            Durability.ASYNCHRONOUS,
            connection -> checkpoints.recordBuildMode(connection, partition, mode));
    incremental = mode == BuildMode.INCREMENTAL;
    return incremental;
  }

  private boolean supportsIncrementalBuild(PartitionCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    return supportsShortSnapshots(checkpoint)
        && context
            .connections()
            .callWithConnection(connection -> IncrementalBuild.fitsInMemory(connection, partition));
  }

  private boolean supportsShortSnapshots(PartitionCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    return checkpoint.rowCount() >= IncrementalBuild.MIN_ROW_COUNT
        && context
            .connections()
            .callWithConnection(connection -> IncrementalBuild.supportsChange(connection, context));
  }

  private void copySmallPartition(PartitionCheckpoint checkpoint)
      throws SQLException, InterruptedException {
    String rows = "SELECT * FROM " + partition.getLiveTable();
    List<String> statements =
        new ArrayList<>(
            ShadowIndexes.buildLocatorIndex(partition, context.mapping()).stream().toList());
    statements.add("DELETE FROM " + partition.getLogTable());
    statements.add(context.mapping().buildInsert(partition.getShadowTable(), rows));
    statements.add(ShadowMaintenance.buildAnalyzeStatement(partition));
    context.throttle().awaitRowBudget(checkpoint.rowCount());
    requiresVacuum = true;
    try {
      context
          .throttle()
          .runTask(
              1,
              _ ->
                  context
                      .connections()
                      .callInSnapshot(
                          Durability.ASYNCHRONOUS,
                          connection -> {
                            ShadowGuard.lockPartition(connection, partition);
                            context
                                .checkpoints()
                                .advancePhase(
                                    connection,
                                    partition,
                                    PartitionPhase.COPYING,
                                    PartitionPhase.READY);
                            VerbatimSql.executeAll(connection, statements);
                            return verifyAndRecord(connection, checkpoint, 1);
                          }));
    } catch (SQLException failure) {
      throw new RejectedRowLocator(context, partition).addRowKey(failure, List.of(), rows);
    }
  }

  @Override
  protected void verifyCopy() throws SQLException, InterruptedException {
    PartitionCheckpoint checkpoint = readDetails();
    IncrementalBuild build = new IncrementalBuild(context, checkpoint, replayer);
    if (requiresShortSnapshots(checkpoint) || build.hasUncopiedBlocks()) {
      setPhase(PartitionPhase.COPYING);
      build.copyBlocks(copiedRowCount);
      setPhase(PartitionPhase.CATCHING_UP);
      replayer.catchUp();
      build.vacuumShadow();
    }
    if (incremental || (supportsShortSnapshots(checkpoint) && updateRate.isHigh())) {
      setPhase(PartitionPhase.VERIFYING);
      build.verifyBlocks();
      return;
    }
    verified =
        context
            .throttle()
            .runTask(
                context.throttle().getMaxWorkerCount(),
                workerCount -> {
                  replayer.catchUp();
                  setPhase(PartitionPhase.VERIFYING);
                  return replayAndVerify(checkpoint, workerCount);
                });
    replayer.catchUp();
  }

  /** Returns false, and does nothing, if a bulk write has committed since the last round. */
  private boolean replayAndVerify(PartitionCheckpoint checkpoint, int workerCount)
      throws SQLException, InterruptedException {
    try {
      return context
          .connections()
          .callInSnapshot(
              Durability.REPLICATED,
              connection -> {
                ShadowGuard.lockPartition(connection, partition);
                if (replayer.measureWeight(connection) > MAX_VERIFICATION_WEIGHT) {
                  return false;
                }
                context
                    .checkpoints()
                    .advancePhase(
                        connection, partition, PartitionPhase.CATCHING_UP, PartitionPhase.READY);
                replayer.replayAll(connection);
                verifyAndRecord(connection, checkpoint, workerCount);
                return true;
              });
    } catch (SQLException failure) {
      throw replayer.addRowKey(failure);
    }
  }

  private long verifyAndRecord(
      Connection connection, PartitionCheckpoint checkpoint, int workerCount) throws SQLException {
    long rowCount =
        PartitionVerifier.verifyPartition(connection, partition, context.mapping(), workerCount);
    context.checkpoints().recordSize(connection, partition, checkpoint.blockCount(), rowCount);
    new ShadowGuard(context.layout()).guardPartitions(connection, List.of(partition));
    return rowCount;
  }

  private double sampleRowsPerBlock(Connection connection) throws SQLException {
    long blockCount = PartitionTables.readBlockCount(connection, partition.getLiveTable());
    if (blockCount == 0) {
      return 0;
    }
    double sampleBlockCount = (double) Math.min(blockCount, SAMPLE_BLOCK_COUNT);
    return VerbatimSql.queryOne(
        connection,
        "SELECT count(*) FROM %s TABLESAMPLE SYSTEM (%s)"
            .formatted(partition.getLiveTable(), 100 * sampleBlockCount / blockCount),
        row -> row.getLong(1) / sampleBlockCount);
  }
}
