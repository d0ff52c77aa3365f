package dev.lockstep.cluster;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Polling;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.table.PageChecksums;
import dev.lockstep.postgres.table.TableInspector;
import dev.lockstep.postgres.table.TableInspector.Contents;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** Compares each partition on the standbys of one shard with its primary. Used once. */
final class StandbyComparison {
  /** One shard's part of a {@link TableVerifier.Verification}. */
  record Result(
      int matchingCount,
      int busyPartitionCount,
      List<String> problems,
      List<String> unreadStandbys) {
    static final Result NONE = new Result(0, 0, List.of(), List.of());
  }

  /** How long a standby may be unreachable, or behind without replaying. */
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private static final Duration REPLAY_POLL_INTERVAL = Duration.ofMillis(10);

  /** One scan of a large partition can exceed {@link #STANDBY_TIMEOUT}. */
  private static final int MIN_SCAN_COUNT = 3;

  /** A row that is inserted and deleted between two scans of the primary is no difference. */
  private static final int CONFIRMATION_COUNT = 3;

  private final ClusterConnection cluster;
  private final int shardId;
  private final Connection primary;
  private final Map<String, Contents> primaryContents;
  private final Set<String> busyPartitions = new HashSet<>();
  private final List<String> problems = new ArrayList<>();
  private final List<String> unreadStandbys = new ArrayList<>();

  /** The keys of {@code primaryContents} are the quoted, qualified names of the partitions. */
  StandbyComparison(
      ClusterConnection cluster,
      int shardId,
      Connection primary,
      Map<String, Contents> primaryContents) {
    this.cluster = cluster;
    this.shardId = shardId;
    this.primary = primary;
    this.primaryContents = primaryContents;
  }

  Result compareStandbys() throws SQLException, InterruptedException {
    String primaryName =
        cluster.metadata().query(new Query.GetTopology()).getShard(shardId).primary();
    int matchingCount = 0;
    for (NodeConfig node : cluster.config().getReplicas(shardId)) {
      if (!node.name().equals(primaryName) && compareStandby(node.name())) {
        matchingCount++;
      }
    }
    return new Result(matchingCount, busyPartitions.size(), problems, unreadStandbys);
  }

  /** Returns whether all partitions match. After a transient failure it resumes where it was. */
  private boolean compareStandby(String nodeName) throws SQLException, InterruptedException {
    String subject = "shard %d: the standby on %s".formatted(shardId, nodeName);
    Queue<String> pending = new ArrayDeque<>(primaryContents.keySet());
    boolean matches = true;
    long progressNanos = System.nanoTime();
    int conflictCount = 0;
    while (true) {
      try (Connection standby = cluster.getReplicaEndpoint(nodeName, shardId).openConnection()) {
        awaitReplay(standby);
        while (!pending.isEmpty()) {
          matches &= comparePartition(subject, standby, pending.element());
          pending.remove();
          progressNanos = System.nanoTime();
          conflictCount = 0;
        }
        return matches;
      } catch (SQLException failure) {
        if (primary.isClosed()) {
          throw failure;
        }
        String message = subject + " cannot be read: " + SqlFailures.describeFailure(failure);
        if (!SqlFailures.isTransient(failure)) {
          problems.add(message);
          return false;
        }
        boolean isEarlyConflict =
            SqlFailures.getState(failure).startsWith("40") && ++conflictCount < MIN_SCAN_COUNT;
        if ((!isEarlyConflict && System.nanoTime() - progressNanos > STANDBY_TIMEOUT.toNanos())
            || cluster.probeNode(nodeName).isEmpty()) {
          unreadStandbys.add(message);
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private boolean comparePartition(String subject, Connection standby, String partition)
      throws SQLException, InterruptedException {
    Contents expected = primaryContents.get(partition);
    for (int scanCount = 1; ; scanCount++) {
      Contents actual = scanStandby(standby, partition, scanCount == 1);
      if (actual.equals(expected)) {
        return true;
      }
      if (busyPartitions.contains(partition)
          || !TableInspector.readContents(primary, partition).equals(expected)) {
        busyPartitions.add(partition);
        return false;
      }
      if (scanCount == CONFIRMATION_COUNT) {
        problems.add(
            "%s has %s in %s; the primary has %s".formatted(subject, actual, partition, expected));
        return false;
      }
    }
  }

  /**
   * Scans while the primary holds an older snapshot. The primary then prunes no row version that
   * the scan can see, in any table; the replay of that pruning would cancel the scan.
   */
  private Contents scanStandby(Connection standby, String partition, boolean checksPages)
      throws SQLException, InterruptedException {
    Jdbc.execute(primary, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT");
    try {
      awaitReplay(standby);
      if (checksPages) {
        PageChecksums.checkRelation(standby, partition);
      }
      return TableInspector.readContents(standby, partition);
    } finally {
      Jdbc.execute(primary, "ROLLBACK");
    }
  }

  /**
   * Waits until {@code standby} has replayed the primary's current position, or stops replaying.
   */
  private void awaitReplay(Connection standby) throws SQLException, InterruptedException {
    String position =
        Jdbc.queryOne(primary, "SELECT pg_current_wal_lsn()", row -> row.getString(1));
    long lagBytes = readLagBytes(standby, position);
    while (!Polling.waitUntil(
        STANDBY_TIMEOUT, REPLAY_POLL_INTERVAL, () -> readLagBytes(standby, position) <= 0)) {
      long previousLagBytes = lagBytes;
      lagBytes = readLagBytes(standby, position);
      if (lagBytes >= previousLagBytes) {
        throw new SQLException(
            "it did not replay WAL position %s, and made no progress for %d s"
                .formatted(position, STANDBY_TIMEOUT.toSeconds()),
            SqlState.CANNOT_CONNECT_NOW);
      }
    }
  }

  /** Returns a positive constant if {@code standby} has been promoted. */
  private static long readLagBytes(Connection standby, String position) throws SQLException {
    return Jdbc.queryOne(
        standby,
        "SELECT CASE WHEN pg_is_in_recovery() THEN ?::pg_lsn - pg_last_wal_replay_lsn() ELSE 1 END",
        row -> row.getLong(1),
        position);
  }
}
