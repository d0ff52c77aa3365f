package dev.lockstep.postgres.change.retain;

import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.retain.RetentionState.PartitionRecord;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the retained partitions current whose live partitions are on one shard. Thread-safe. */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
final class LogFollower implements AutoCloseable {
  /**
   * Another shard that has live partitions.
   *
   * @param moves returns the moves from that shard to this one that are not cancelled
   * @param replicationConfirmation returns whether all earlier local commits have replicated
   */
  record RemoteShard(
      int shardId,
      ChangeConnections connections,
      Supplier<List<Move>> moves,
      BooleanSupplier replicationConfirmation) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** The age of the oldest write that may be missing while the reverse change is READY. */
  private static final Duration MAX_LAG = Duration.ofSeconds(2);

  private static final int WORKER_COUNT = 4;

  /** The lateral subquery keeps the planner from scanning a whole log. */
  private static final String QUERY_LIVE_PARTITIONS =
      """
      SELECT name, live_oid, entry.position IS NOT NULL, %s FROM %s LEFT JOIN LATERAL (
        SELECT position FROM %s WHERE partition_oid = live_oid::oid ORDER BY position LIMIT 1) entry ON true
      WHERE live_oid <> 0 AND %s
      """;

  private static final String QUERY_PENDING_NAMES =
      """
      SELECT name FROM %s, LATERAL (SELECT FROM %s WHERE partition_name = name LIMIT 1) pending
      """;

  private record LivePartition(String name, long oid, boolean hasEntries, String serverRun) {}

  private final ChangeConnections connections;
  private final RetentionState state;
  private final @Nullable RemoteShard remote;
  private final ReentrantLock passLock = new ReentrantLock();

  // Guarded by passLock.
  private @Nullable ReverseReplay replay;
  private long nextRetryNanos = System.nanoTime();

  private volatile long readyUntilNanos = System.nanoTime();
  private volatile List<InvalidRow> rejectedRows = List.of();
  private volatile @Nullable String failureMessage;

  /** {@code remote} is null for the live partitions of this shard. */
  LogFollower(ChangeConnections connections, RetentionState state, @Nullable RemoteShard remote) {
    this.connections = connections;
    this.state = state;
    this.remote = remote;
  }

  /** Runs until the thread is interrupted. No failure ends it, because that would lose the rows. */
  void followLog() {
    try {
      while (true) {
        Duration pause;
        try {
          pause = runPass(null, false) ? ROUND_INTERVAL : Duration.ZERO;
          failureMessage = null;
        } catch (SQLException failure) {
          failureMessage = SqlFailures.describeFailure(failure);
          pause = SqlFailures.isTransient(failure) ? ROUND_INTERVAL : RETRY_INTERVAL;
        } catch (RuntimeException defect) {
          LOG.error("{}: unexpected exception", state.layout().workNamespace(), defect);
          failureMessage = "internal error: " + defect;
          pause = RETRY_INTERVAL;
        }
        Thread.sleep(pause);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Applies every write that has committed so far.
   *
   * @param serverRun the run of the live partitions' server that has the writes, or null for any
   * @throws SQLException with state 55000 if the old schema rejects a row
   */
  void drainLog(@Nullable String serverRun) throws SQLException, InterruptedException {
    passLock.lockInterruptibly();
    try {
      boolean isComplete;
      do {
        isComplete = runPass(serverRun, true);
      } while (!isComplete);
      checkNoRejectedRow();
    } finally {
      passLock.unlock();
    }
    if (remote != null) {
      ReverseReplay.confirmReplication(remote.replicationConfirmation());
    }
  }

  /** Throws 55000 if the last pass has left a rejected row. */
  void checkNoRejectedRow() throws SQLException {
    List<InvalidRow> rows = rejectedRows;
    if (!rows.isEmpty()) {
      throw new SQLException(
          "the old schema rejects a row: " + rows.getFirst().formatText(),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  List<InvalidRow> getRejectedRows() {
    return rejectedRows;
  }

  /** Describes what a revert would have to wait for. */
  Optional<String> findWait() {
    if (!rejectedRows.isEmpty()) {
      return Optional.of("the correction of the rows that the old schema rejects");
    }
    String failure = failureMessage;
    return System.nanoTime() - readyUntilNanos < 0
        ? Optional.empty()
        : Optional.of(
            "the replay of the writes"
                + (remote == null ? "" : " on shard " + remote.shardId())
                + (failure == null ? "" : ": " + failure));
  }

  /** Runs a round of each partition that has entries, and returns whether nothing remains to do. */
  private boolean runPass(@Nullable String serverRun, boolean forcesRetry)
      throws SQLException, InterruptedException {
    passLock.lockInterruptibly();
    try {
      long startNanos = System.nanoTime();
      ReverseReplay current = loadReplay();
      List<LivePartition> partitions = readLivePartitions(serverRun);
      Queue<LivePartition> written =
          new ConcurrentLinkedQueue<>(
              partitions.stream().filter(LivePartition::hasEntries).toList());
      AtomicBoolean isComplete = new AtomicBoolean(true);
      ParallelTasks.runTasks(
          Math.clamp(written.size(), 1, WORKER_COUNT),
          _ -> {
            for (LivePartition next = written.poll(); next != null; next = written.poll()) {
              if (!runRound(current, next)) {
                isComplete.set(false);
              }
            }
          });
      // Until the log is applied, an outdated row can conflict with a current one.
      if (!isComplete.get() || !reviewPendingRows(current, partitions, forcesRetry)) {
        return false;
      }
      readyUntilNanos = startNanos + MAX_LAG.toNanos();
      return true;
    } finally {
      passLock.unlock();
    }
  }

  private ReverseReplay loadReplay() throws SQLException, InterruptedException {
    if (replay == null) {
      if (!connections
          .callWithConnection(state::findStage)
          .equals(Optional.of(RetentionState.Stage.REPLAYING))) {
        throw new SQLException(
            "the cleanup of the retained change has not started", SqlState.LOCK_NOT_AVAILABLE);
      }
      replay =
          new ReverseReplay(
              connections,
              connections.callWithConnection(
                  connection -> ReverseStatements.readStatements(connection, state)));
    }
    return replay;
  }

  /** A remote partition is found by its id, because a dropped one can have a successor. */
  private List<LivePartition> readLivePartitions(@Nullable String serverRun)
      throws SQLException, InterruptedException {
    List<Move> moves = remote == null ? List.of() : remote.moves().get();
    if (remote != null && moves.isEmpty()) {
      return List.of();
    }
    String filter =
        remote == null
            ? "has_retained_table"
            : moves.stream()
                .map(move -> Long.toString(move.partition().partitionId()))
                .collect(
                    joining(
                        ", ",
                        "NOT pg_is_in_recovery() AND name IN (SELECT partition_name FROM"
                            + " lockstep.managed_partition WHERE partition_id IN (",
                        "))"));
    List<LivePartition> partitions =
        (remote == null ? connections : remote.connections())
            .callInTransaction(
                Durability.ASYNCHRONOUS,
                connection ->
                    VerbatimSql.queryList(
                        connection,
                        ReverseStatements.USE_INDEX_SCANS
                            + QUERY_LIVE_PARTITIONS.formatted(
                                SourceChange.SERVER_RUN,
                                state.getPartitionTable(),
                                state.getLogTable(),
                                filter),
                        row ->
                            new LivePartition(
                                row.getString(1),
                                row.getLong(2),
                                row.getBoolean(3),
                                row.getString(4))));
    if (partitions.size() < moves.size()
        || partitions.stream()
            .anyMatch(partition -> serverRun != null && !serverRun.equals(partition.serverRun()))) {
      throw new SQLException(
          "the shard has restarted, or lacks a live partition", SqlState.SERIALIZATION_FAILURE);
    }
    return partitions;
  }

  private boolean runRound(ReverseReplay current, LivePartition live)
      throws SQLException, InterruptedException {
    return remote == null
        ? current.runLocalRound(getRecord(live))
        : current.runRemoteRound(
            getRecord(live),
            new ReverseReplay.RemotePartition(
                remote.connections(),
                live.oid(),
                live.serverRun(),
                remote.replicationConfirmation()));
  }

  private PartitionRecord getRecord(LivePartition live) {
    return new PartitionRecord(live.name(), remote == null ? live.oid() : 0, true);
  }

  /** Publishes the rejected rows. Returns false instead if a retry has inserted one of them. */
  private boolean reviewPendingRows(
      ReverseReplay current, List<LivePartition> partitions, boolean forcesRetry)
      throws SQLException, InterruptedException {
    List<String> pendingNames =
        connections.callWithConnection(
            connection ->
                VerbatimSql.queryList(
                    connection,
                    QUERY_PENDING_NAMES.formatted(
                        state.getPartitionTable(), state.getPendingTable()),
                    row -> row.getString(1)));
    List<LivePartition> affected =
        partitions.stream().filter(partition -> pendingNames.contains(partition.name())).toList();
    if (forcesRetry || rejectedRows.isEmpty() || System.nanoTime() - nextRetryNanos >= 0) {
      for (LivePartition partition : affected) {
        if (current.retryRejectedRows(getRecord(partition))) {
          return false;
        }
      }
      nextRetryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }
    List<InvalidRow> rows = new ArrayList<>();
    for (LivePartition partition : affected) {
      if (rows.size() < InvalidRow.MAX_LISTED_COUNT) {
        rows.addAll(current.readRejectedRows(partition.name()));
      }
    }
    rejectedRows = List.copyOf(rows);
    return true;
  }

  @Override
  public void close() {
    if (remote != null) {
      remote.connections().close();
    }
  }
}
