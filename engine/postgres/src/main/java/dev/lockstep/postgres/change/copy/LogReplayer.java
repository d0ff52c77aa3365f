package dev.lockstep.postgres.change.copy;

import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;

/**
 * Applies one partition's log to its shadow, and measures the backlog. One thread at a time
 * replays; any thread may read the measurements.
 */
final class LogReplayer {
  /** Prepare replays a backlog of this weight in a few milliseconds. */
  static final long CAUGHT_UP_WEIGHT = 500;

  private static final int INITIAL_WORKER_LIMIT = 4;

  /** The worker limit rises unless a slow round shrinks the backlog to this fraction. */
  private static final double CONVERGENCE_RATIO = 0.6;

  private static final Duration CAUGHT_UP_ROUND_TIME = Duration.ofMillis(250);

  /** Applies until a round of over CAUGHT_UP_WEIGHT has been timed. */
  private static final Duration INITIAL_TIME_PER_WEIGHT = Duration.ofNanos(25_000);

  /** The planning time of a query is quadratic in the number of its subqueries. */
  private static final int LOGS_PER_QUERY = 100;

  private final BuildContext context;
  private final PartitionTables partition;
  private final BooleanSupplier isVerified;
  private final LogSegments segments;
  private final BacklogTrend trend = new BacklogTrend();
  private int workerLimit = INITIAL_WORKER_LIMIT;
  private boolean previousRoundSlow;
  private long roundCount;
  private volatile Backlog backlog = Backlog.EMPTY;
  private volatile Duration timePerWeight = INITIAL_TIME_PER_WEIGHT;

  /** Creates a replayer; {@code isVerified} tells whether the verification has committed. */
  LogReplayer(BuildContext context, PartitionTables partition, BooleanSupplier isVerified) {
    this.context = context;
    this.partition = partition;
    this.isVerified = isVerified;
    this.segments = new LogSegments(context, partition);
  }

  /** Returns those {@code replayers} that have a backlog, and records that the others have none. */
  static List<LogReplayer> findPendingReplayers(Connection connection, List<LogReplayer> replayers)
      throws SQLException {
    List<LogReplayer> pending = new ArrayList<>();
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
        if (hasEntries.get(index)) {
          pending.add(group.get(index));
        } else {
          group.get(index).backlog = Backlog.EMPTY;
        }
      }
    }
    return pending;
  }

  PartitionTables getTables() {
    return partition;
  }

  /** Returns the backlog at the start of the running or last round. */
  Backlog getBacklog() {
    return backlog;
  }

  long getRoundCount() {
    return roundCount;
  }

  /** Returns the time that {@link #getBacklog} takes at the measured replay rate. */
  Duration estimateDrainTime() {
    long weight = backlog.weight();
    return weight <= CAUGHT_UP_WEIGHT ? Duration.ZERO : timePerWeight.multipliedBy(weight);
  }

  /** Replays until one round is small or quick. */
  void catchUp() throws SQLException, InterruptedException {
    long weight;
    do {
      weight = replayBacklog(() -> false);
    } while (weight > CAUGHT_UP_WEIGHT && previousRoundSlow);
  }

  /**
   * Replays the committed entries once and returns their weight.
   *
   * @param shouldYield is polled between batches, and ends the round early
   * @throws SQLException with state 54000 if the backlog keeps growing
   */
  long replayBacklog(BooleanSupplier shouldYield) throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    long previousWeight = backlog.weight();
    boolean completed;
    try {
      completed =
          context
              .connections()
              .callInSnapshot(Durability.ASYNCHRONOUS, leader -> runRound(leader, shouldYield));
    } catch (SQLException failure) {
      throw addRowKey(failure);
    }
    if (completed) {
      recordRound(previousWeight, Duration.ofNanos(System.nanoTime() - startNanos));
      segments.reclaimSpace(backlog.entryCount());
    }
    return backlog.weight();
  }

  /** Returns the weight of the entries that the caller's transaction sees. */
  long measureWeight(Connection connection) throws SQLException {
    return Backlog.measureBacklog(connection, getStatements(connection)).weight();
  }

  /**
   * Replays every visible entry in the caller's transaction, which must either have one snapshot or
   * block the writers.
   */
  void replayAll(Connection connection) throws SQLException {
    createRound(connection).replayInLeader();
  }

  /** Returns a failure of {@link #replayAll} with the key of the row that caused it. */
  SQLException addRowKey(SQLException failure) throws SQLException, InterruptedException {
    if (!SqlFailures.isRowRejection(failure)) {
      return failure;
    }
    ReplayStatements statements = context.connections().callWithConnection(this::getStatements);
    return new RejectedRowLocator(context, partition)
        .addRowKey(
            failure,
            List.of(statements.buildEviction(ReplayStatements.ALL_ENTRIES)),
            statements.buildLoggedRows(partition.getLogTable()));
  }

  private boolean runRound(Connection leader, BooleanSupplier shouldYield)
      throws SQLException, InterruptedException {
    backlog = Backlog.measureBacklog(leader, getStatements(leader));
    long batchCount = Math.ceilDiv(backlog.weight(), ReplayStatements.BATCH_WEIGHT);
    if (batchCount > 1) {
      return createRound(leader)
          .replayInBatches(backlog, (int) Math.min(batchCount, workerLimit), shouldYield);
    }
    if (batchCount == 1) {
      createRound(leader).replayInLeader();
    }
    return true;
  }

  private void recordRound(long previousWeight, Duration duration) throws SQLException {
    long weight = backlog.weight();
    roundCount++;
    trend.recordRound(backlog.entryCount(), duration);
    if (previousRoundSlow && weight > CONVERGENCE_RATIO * previousWeight) {
      workerLimit = Math.min(workerLimit + 2, context.throttle().getMaxWorkerCount());
    }
    previousRoundSlow = duration.compareTo(CAUGHT_UP_ROUND_TIME) >= 0;
    if (weight > CAUGHT_UP_WEIGHT) {
      timePerWeight = duration.dividedBy(weight);
    }
  }

  private ReplayRound createRound(Connection leader) throws SQLException {
    ReplayStatements statements = getStatements(leader);
    return new ReplayRound(
        context.connections(),
        leader,
        statements,
        isVerified.getAsBoolean() && !statements.lineage().preservesKey());
  }

  private ReplayStatements getStatements(Connection connection) throws SQLException {
    return new ReplayStatements(partition, context.getLineage(connection));
  }
}
