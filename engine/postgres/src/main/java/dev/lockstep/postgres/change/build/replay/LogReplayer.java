package dev.lockstep.postgres.change.build.replay;

import static dev.lockstep.postgres.change.build.replay.ReplayStatements.ALL_ENTRIES;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.RejectedRowLocator;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Applies one partition's log and {@link HeapTail} to its shadow, and measures the backlog. One
 * thread at a time replays; any thread may read the measurements.
 */
public final class LogReplayer {
  /** Prepare replays a backlog of this weight in a few milliseconds. */
  public static final long CAUGHT_UP_WEIGHT = 500;

  private static final int INITIAL_WORKER_LIMIT = 2;

  /** A round with this many logged inserts opens the tail. */
  private static final long MIN_TAIL_INSERT_COUNT = 500;

  /** The worker limit rises if consecutive slow rounds do not shrink the backlog in this time. */
  private static final Duration TREND_WINDOW = Duration.ofSeconds(6);

  private static final Duration CAUGHT_UP_ROUND_TIME = Duration.ofMillis(250);

  /** Applies until a round of over CAUGHT_UP_WEIGHT has been timed. */
  private static final Duration INITIAL_TIME_PER_WEIGHT = Duration.ofNanos(25_000);

  /** The planning time of a query is quadratic in the number of its subqueries. */
  private static final int LOGS_PER_QUERY = 100;

  private final BuildContext context;
  private final PartitionTables partition;
  private final BooleanSupplier isVerified;
  private final LogSegments segments;
  private final BacklogTrend trend = new BacklogTrend(System::nanoTime);
  private volatile int workerLimit = INITIAL_WORKER_LIMIT;
  private boolean previousRoundSlow;
  private Duration windowDuration = Duration.ZERO;
  private long windowStartWeight;
  private @Nullable HeapTail tail;
  private long replayedWeight;
  private ChangeConnections.Action logReader = _ -> {};
  private volatile Backlog backlog = Backlog.EMPTY;
  private volatile long tailWeight;
  private volatile Duration timePerWeight = INITIAL_TIME_PER_WEIGHT;

  /** Creates a replayer; {@code isVerified} tells whether the verification has committed. */
  public LogReplayer(BuildContext context, PartitionTables partition, BooleanSupplier isVerified) {
    this.context = context;
    this.partition = partition;
    this.isVerified = isVerified;
    this.segments = new LogSegments(context, partition);
  }

  /** Returns those {@code replayers} that have a backlog, and records that the others have none. */
  public static List<LogReplayer> findPendingReplayers(
      Connection connection, List<LogReplayer> replayers) throws SQLException {
    List<LogReplayer> pending = new ArrayList<>();
    Set<Long> tailOids =
        replayers.isEmpty()
            ? Set.of()
            : ReplayFence.readTailOids(connection, replayers.getFirst().context.layout());
    for (List<LogReplayer> group :
        replayers.stream().gather(Gatherers.windowFixed(LOGS_PER_QUERY)).toList()) {
      List<Boolean> hasEntries =
          Jdbc.queryList(
              connection,
              group.stream()
                  .map(replayer -> "EXISTS (SELECT FROM " + replayer.partition.getLogTable() + ")")
                  .collect(joining(", ", "SELECT unnest(ARRAY[", "])")),
              row -> row.getBoolean(1));
      for (int index = 0; index < group.size(); index++) {
        LogReplayer replayer = group.get(index);
        if (hasEntries.get(index) || tailOids.contains(replayer.partition.oid())) {
          pending.add(replayer);
        } else {
          replayer.backlog = Backlog.EMPTY;
          replayer.tailWeight = 0;
        }
      }
    }
    return pending;
  }

  public PartitionTables getTables() {
    return partition;
  }

  /** Returns the weight of the log and the tail at the start of the running or last round. */
  public long getBacklogWeight() {
    return backlog.weight() + tailWeight;
  }

  /** Returns the weight of all rounds so far. */
  public long getReplayedWeight() {
    return replayedWeight;
  }

  /** Returns the time that {@link #getBacklogWeight} takes at the measured replay rate. */
  public Duration estimateDrainTime() {
    long weight = getBacklogWeight();
    return weight <= CAUGHT_UP_WEIGHT ? Duration.ZERO : timePerWeight.multipliedBy(weight);
  }

  /** Replays until one round is small or quick. */
  public void catchUp() throws SQLException, InterruptedException {
    long weight;
    do {
      weight = replayBacklog(() -> false);
    } while (weight > CAUGHT_UP_WEIGHT && previousRoundSlow);
  }

  /**
   * Runs one round and returns {@link #getBacklogWeight}.
   *
   * @param shouldYield is polled between batches, and ends the round early
   * @throws SQLException with state 54000 if the backlog keeps growing
   */
  public long replayBacklog(BooleanSupplier shouldYield) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long previousWeight = replayedWeight;
    replayBacklog(shouldYield, TailCopier.Pacer.NONE, this::sampleTrend);
    if (!shouldYield.getAsBoolean()) {
      recordRound(
          replayedWeight - previousWeight, Duration.ofNanos(System.nanoTime() - startNanos));
      sampleTrend();
    }
    return getBacklogWeight();
  }

  /** Runs one round, and {@code reader} in its snapshot before it consumes an entry. */
  public void replayAfterReading(ChangeConnections.Action reader)
      throws SQLException, InterruptedException {
    logReader = reader;
    try {
      replayBacklog(() -> false);
    } finally {
      logReader = _ -> {};
    }
  }

  /** Returns the first block that can receive unlogged inserts, as of the last round. */
  public OptionalLong findTailBlock() {
    Long startBlock = requireNonNull(tail).getFence().startBlock();
    return startBlock == null ? OptionalLong.empty() : OptionalLong.of(startBlock);
  }

  /** Runs one round whose copying waits for {@code pacer}. It does not measure the replay rate. */
  public void replayBacklog(BooleanSupplier shouldYield, TailCopier.Pacer pacer)
      throws SQLException, InterruptedException {
    replayBacklog(shouldYield, pacer, () -> false);
  }

  private void replayBacklog(
      BooleanSupplier shouldYield, TailCopier.Pacer pacer, ReplayRound.StopCondition shouldRestart)
      throws SQLException, InterruptedException {
    try {
      HeapTail current = borrowTail();
      tailWeight = current.measureAndAdvance();
      boolean completed =
          context
              .connections()
              .callInSnapshot(
                  Durability.ASYNCHRONOUS,
                  leader -> replayLog(leader, current.getFence(), shouldYield, shouldRestart));
      if (completed) {
        long copiedWeight =
            context
                .throttle()
                .runReplay(
                    Math.clamp(tailWeight / ReplayStatements.BATCH_WEIGHT, 0, workerLimit),
                    _ -> current.copyBlocks(workerLimit, pacer, shouldYield));
        replayedWeight += backlog.weight() + copiedWeight;
        segments.reclaimSpace(backlog.entryCount());
        if (backlog.insertCount() + copiedWeight >= MIN_TAIL_INSERT_COUNT) {
          current.openTail();
        }
      }
      tail = current;
    } catch (SQLException failure) {
      throw addRowKey(failure);
    }
  }

  /** Stops logging inserts into new blocks, if the change permits that. */
  public void openTail() throws SQLException, InterruptedException {
    HeapTail current = borrowTail();
    current.openTail();
    tail = current;
  }

  /** Makes the replay copy the whole heap. Returns false if the partition has no tail. */
  public boolean rewindTail() throws SQLException, InterruptedException {
    HeapTail current = borrowTail();
    boolean rewound = current.rewindTail();
    tail = current;
    return rewound;
  }

  public long getFirstUncopiedBlock() throws SQLException, InterruptedException {
    HeapTail current = borrowTail();
    tail = current;
    return current.getFirstUncopiedBlock();
  }

  /** Returns the weight that {@link #replayAll} would replay in the caller's transaction. */
  public long measureWeight(Connection connection) throws SQLException, InterruptedException {
    long weight = Backlog.measureBacklog(connection, getStatements(connection)).weight();
    Optional<BlockRange> range = findTailRange(connection);
    if (range.isPresent()) {
      TailCopier.Sample sample = getCopier(connection).sampleBlocks(connection, range.get());
      weight += (sample.endBlock() - range.get().start()) * sample.weightPerBlock();
    }
    return weight;
  }

  /**
   * Replays every visible write in the caller's transaction, which must either have one snapshot or
   * block the writers.
   */
  public void replayAll(Connection connection) throws SQLException, InterruptedException {
    Optional<BlockRange> range = findTailRange(connection);
    createRound(connection, requireNonNull(tail).getFence()).replayInLeader();
    if (range.isPresent()) {
      getCopier(connection).copyRange(connection, range.get());
    }
  }

  /**
   * Ends the tail with the transaction that blocks the writers and has called {@link #replayAll}.
   */
  public void removeTail(Connection connection) throws SQLException {
    requireNonNull(tail).removeTail(connection);
    tail = null;
  }

  /**
   * Leaves the backlog to the {@link MirrorBackfill}: deletes the outdated shadow rows, and turns
   * the tail into log entries. The caller's transaction must block the writers and start the
   * mirror.
   */
  public void deferBacklog(Connection connection) throws SQLException, InterruptedException {
    Optional<BlockRange> range = findTailRange(connection);
    removeTail(connection);
    Jdbc.execute(
        connection,
        ReplayStatements.USE_INDEX_LOOKUPS
            + getStatements(connection).buildEviction(ReplayStatements.UPDATES_AND_DELETES));
    if (range.isPresent()) {
      Jdbc.execute(connection, getCopier(connection).buildLogInsert(range.get().buildCondition()));
    }
  }

  /** Returns a failure of {@link #replayAll} with the key of the row that caused it. */
  public SQLException addRowKey(SQLException failure) throws SQLException, InterruptedException {
    if (!SqlFailures.isRowRejection(failure)
        || failure instanceof BacklogTrend.DivergenceException) {
      return failure;
    }
    ReplayStatements statements = context.connections().callWithConnection(this::getStatements);
    RejectedRowLocator locator = new RejectedRowLocator(context, partition);
    String eviction = statements.buildEviction(ALL_ENTRIES);
    SQLException located =
        locator.addRowKey(
            failure, List.of(eviction), statements.buildLoggedRows(partition.getLogTable()));
    Long startBlock = tail == null ? null : tail.getFence().startBlock();
    return startBlock == null || !located.equals(failure)
        ? located
        : locator.addRowKey(
            failure,
            List.of(eviction, statements.buildReinsertion(ALL_ENTRIES)),
            context
                .connections()
                .callWithConnection(this::getCopier)
                .buildMissingRows("*", "ctid >= '(" + startBlock + ",0)'"));
  }

  /** Removes {@code tail} until the caller stores it again, so that any exception discards it. */
  private HeapTail borrowTail() throws SQLException, InterruptedException {
    HeapTail current = tail;
    tail = null;
    return current != null
        ? current
        : context
            .connections()
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                connection ->
                    new HeapTail(
                        context,
                        getCopier(connection),
                        ReplayFence.acquireFence(connection, partition)));
  }

  private Optional<BlockRange> findTailRange(Connection connection)
      throws SQLException, InterruptedException {
    HeapTail current = borrowTail();
    Optional<BlockRange> range = current.findFinalRange(connection);
    tail = current;
    return range;
  }

  private boolean replayLog(
      Connection leader,
      ReplayFence fence,
      BooleanSupplier shouldYield,
      ReplayRound.StopCondition shouldRestart)
      throws SQLException, InterruptedException {
    backlog = Backlog.measureBacklog(leader, getStatements(leader));
    logReader.run(leader);
    long batchCount = Math.ceilDiv(backlog.weight(), ReplayStatements.BATCH_WEIGHT);
    if (batchCount > 0 && context.checkpoints().isMirrored(leader, partition)) {
      new MirrorBackfill(getCopier(leader)).copyMissingRows(leader, shouldYield);
      return !shouldYield.getAsBoolean();
    }
    if (batchCount > 1) {
      ReplayRound round = createRound(leader, fence);
      return context
          .throttle()
          .runReplay(
              (int) Math.min(batchCount, workerLimit),
              workerCount ->
                  round.replayInBatches(
                      backlog,
                      workerCount,
                      () -> shouldYield.getAsBoolean() || shouldRestart.isMet()));
    }
    if (batchCount == 1) {
      fence.lockFence(leader);
      createRound(leader, fence).replayInLeader();
    }
    return true;
  }

  /** Returns whether a growing backlog has raised the worker limit, which a new round applies. */
  private boolean sampleTrend() throws SQLException, InterruptedException {
    String query = "SELECT count(*) FROM " + partition.getLogTable();
    return trend.sampleBacklog(
            () ->
                tailWeight
                    + context
                        .connections()
                        .callWithConnection(
                            connection -> Jdbc.queryOne(connection, query, row -> row.getLong(1))))
        && raiseWorkerLimit();
  }

  private boolean raiseWorkerLimit() {
    int previousLimit = workerLimit;
    workerLimit =
        Math.min(
            previousLimit + 2,
            Math.min(HostScheduler.RESERVED_WORKER_COUNT, context.throttle().getMaxWorkerCount()));
    return workerLimit > previousLimit;
  }

  private void recordRound(long roundWeight, Duration duration) {
    long weight = getBacklogWeight();
    previousRoundSlow = duration.compareTo(CAUGHT_UP_ROUND_TIME) >= 0;
    // A round can end before the backlog does.
    trend.recordDrain(
        previousRoundSlow
            ? duration.multipliedBy(weight).dividedBy(Math.max(1, roundWeight))
            : duration);
    if (previousRoundSlow && windowDuration.compareTo(TREND_WINDOW) >= 0) {
      if (weight >= windowStartWeight) {
        raiseWorkerLimit();
      }
      windowDuration = Duration.ZERO;
    }
    if (windowDuration.isZero()) {
      windowStartWeight = weight;
    }
    windowDuration = previousRoundSlow ? windowDuration.plus(duration) : Duration.ZERO;
    if (weight > CAUGHT_UP_WEIGHT) {
      timePerWeight = duration.dividedBy(weight);
    }
  }

  private ReplayRound createRound(Connection leader, ReplayFence fence) throws SQLException {
    ReplayStatements statements = getStatements(leader);
    return new ReplayRound(
        context.connections(),
        leader,
        statements,
        fence,
        isVerified.getAsBoolean() && !statements.lineage().preservesKey());
  }

  private TailCopier getCopier(Connection connection) throws SQLException {
    return new TailCopier(context.connections(), partition, context.getLineage(connection));
  }

  private ReplayStatements getStatements(Connection connection) throws SQLException {
    return new ReplayStatements(partition, context.getLineage(connection));
  }
}
