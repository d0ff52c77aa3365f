package dev.lockstep.shard.data;

import static java.util.Objects.requireNonNull;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.shard.backend.ConnectionPool.ConnectionUse;
import dev.lockstep.shard.batch.RequestBatcher;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.shard.session.GatedSession;
import dev.lockstep.shard.session.SessionRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests a failover if one or all batches of writes make no progress, or any backend hangs for
 * which a client may be waiting, although replication works. The coordinator's probes do not use
 * the data path, so they cannot detect that. It takes no lock of the data path. Not thread-safe.
 */
final class StallDetector {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);

  /**
   * Below the time for which a gateway holds a client. It counts checks, so that a pause of this
   * process is no stall.
   */
  static final int MAX_STALLED_CHECK_COUNT = 15;

  /** The interval is above a batch's statement timeout, and below the duration of a stall. */
  private static final String QUERY_HAS_RECENT_STATEMENT =
      """
      SELECT EXISTS (
        SELECT FROM pg_stat_activity WHERE pid = ANY (?) AND query_start > now() - interval '10 s')
      """;

  private static final String QUERY_BACKEND_PIDS =
      "SELECT pid FROM pg_stat_activity WHERE backend_type IN ('client backend', 'parallel"
          + " worker')";

  /** A request of this age may be waiting for any other backend. */
  private static final Duration SLOW_REQUEST_AGE = Duration.ofSeconds(2);

  private final PrimaryContext primary;
  private final ShardResources resources;
  private final RequestBatcher batcher;
  private final SessionRegistry sessions;
  private final SuspendedBackends suspendedBackends = new SuspendedBackends();

  /** The consecutive checks at which each batch has held its connection. */
  private final Map<ConnectionUse, Integer> heldCheckCounts = new HashMap<>();

  private long lastEndedCount;
  private int stalledCheckCount;

  StallDetector(
      PrimaryContext primary,
      ShardResources resources,
      RequestBatcher batcher,
      SessionRegistry sessions) {
    this.sessions = sessions;
    this.primary = primary;
    this.resources = resources;
    this.batcher = batcher;
  }

  /** Must be called once per {@link #INTERVAL}. */
  void checkProgress() throws IOException, SQLException {
    Path dataDirectory = primary.dataDirectory();
    if (dataDirectory == null) {
      return;
    }
    Path dumpFile = dataDirectory.resolveSibling("stalled-threads.txt").toAbsolutePath();
    Optional<Integer> hungPid =
        suspendedBackends.pollHungPid(listAwaitedPids(), MAX_STALLED_CHECK_COUNT);
    if (hungPid.isPresent() && primary.replication().confirmReplication(INTERVAL)) {
      requestFailover("backend " + hungPid.get() + " has not run", dumpFile);
    } else {
      checkBatches(dumpFile);
    }
  }

  /** Returns the backends for which a session may be waiting. */
  private List<Integer> listAwaitedPids() {
    List<GatedSession.Activity> activities =
        sessions.getSessions().stream()
            .flatMap(session -> session.findActivity().stream())
            .toList();
    if (resources.getGate().hasClosedTable()
        || activities.stream().anyMatch(activity -> activity.hasRunFor(SLOW_REQUEST_AGE))) {
      try (Connection connection = requireNonNull(primary.superuserLogin()).openConnection()) {
        return Jdbc.queryList(connection, QUERY_BACKEND_PIDS, row -> row.getInt(1));
      } catch (SQLException failure) {
        LOG.debug("shard={} cannot list its backends", primary.shardId(), failure);
      }
    }
    // Batches of reads use the session pool too.
    return Stream.concat(
            activities.stream().map(GatedSession.Activity::backendPid),
            resources.getSessionPool().listUses().stream().map(ConnectionUse::backendPid))
        .toList();
  }

  private void checkBatches(Path dumpFile) throws IOException, SQLException {
    boolean hasNoProgress = pollNoBatchEnded();
    List<ConnectionUse> uses = resources.getBatchPool().listUses();
    heldCheckCounts.keySet().retainAll(uses);
    // Writes that wait for a swap are no stall, because the next primary would repeat the swap.
    if ((hasNoProgress || !heldCheckCounts.isEmpty())
        && (resources.getGate().hasClosedTable()
            || !primary.replication().confirmReplication(INTERVAL))) {
      stalledCheckCount = 0;
      heldCheckCounts.clear();
      return;
    }
    stalledCheckCount = hasNoProgress ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT
        && !hasRecentStatement(resources.getBatchPool().listBackendPids())) {
      stalledCheckCount = 0;
      heldCheckCounts.clear();
      requestFailover("no batch of writes has ended", dumpFile);
      return;
    }
    for (ConnectionUse use : uses) {
      if (heldCheckCounts.merge(use, 1, Integer::sum) > MAX_STALLED_CHECK_COUNT
          && !hasRecentStatement(use.backendPid())) {
        heldCheckCounts.clear();
        requestFailover("the batch in backend " + use.backendPid() + " has not ended", dumpFile);
        return;
      }
    }
  }

  private boolean pollNoBatchEnded() {
    long previousEndedCount = lastEndedCount;
    lastEndedCount = batcher.getEndedCount();
    return lastEndedCount == previousEndedCount && batcher.getAcceptedCount() > lastEndedCount;
  }

  /** A batch of slow statements returns no result until the last one has ended. */
  private boolean hasRecentStatement(int... backendPids) throws SQLException {
    try (Connection connection = requireNonNull(primary.superuserLogin()).openConnection()) {
      return Jdbc.queryOne(
          connection, QUERY_HAS_RECENT_STATEMENT, row -> row.getBoolean(1), (Object) backendPids);
    }
  }

  private void requestFailover(String symptom, Path dumpFile) throws IOException {
    String reason = symptom + " for " + MAX_STALLED_CHECK_COUNT + " s";
    try {
      LOG.error("shard={} {}; writing a thread dump to {}", primary.shardId(), reason, dumpFile);
      Files.deleteIfExists(dumpFile);
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .dumpThreads(dumpFile.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
    } finally {
      primary.replication().requestFailover(reason);
    }
  }
}
