package dev.lockstep.shard.isolation;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the processes of one local server that do bulk work, from the titles of the postmaster's
 * children. One thread calls {@link #listBulkPids}; the other methods are thread-safe.
 */
final class ServerProcesses {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcesses.class);
  private static final Pattern PARALLEL_WORKER =
      Pattern.compile(": parallel worker for PID (\\d+)");
  private static final String AGENT_TITLE = ": " + PostgresRole.AGENT.getRoleName() + " ";

  /** A primary that does bulk work repeats its request every second. */
  private static final Duration REPLAY_LEASE = Duration.ofSeconds(2);

  private final PostgresServer server;
  private final Map<Integer, String> titles = new HashMap<>();
  private final Set<Integer> bulkBackendPids = ConcurrentHashMap.newKeySet();
  private final Set<Integer> queriedPids = ConcurrentHashMap.newKeySet();
  private volatile long replayExpiryNanos = System.nanoTime();

  ServerProcesses(PostgresServer server) {
    this.server = server;
  }

  void addBackend(int pid) {
    bulkBackendPids.add(pid);
  }

  /** Records that the WAL which this standby receives contains bulk work. */
  void renewReplayLease() {
    replayExpiryNanos = System.nanoTime() + REPLAY_LEASE.toNanos();
  }

  /** Returns the bulk backends, their parallel workers, and the replay of bulk work. */
  Set<Integer> listBulkPids() {
    Set<Integer> backendPids = new HashSet<>(bulkBackendPids);
    Set<Integer> childPids = readChildPids();
    backendPids.stream()
        .filter(pid -> !childPids.contains(pid) && ProcessSample.readSample(pid).isEmpty())
        .forEach(bulkBackendPids::remove);
    backendPids.retainAll(childPids);
    queriedPids.retainAll(childPids);
    titles.keySet().retainAll(childPids);
    childPids.forEach(this::readTitle);

    // A failover first stops the WAL receiver, and then waits for the replay.
    boolean replaysBulkWork =
        System.nanoTime() - replayExpiryNanos < 0
            && titles.values().stream().anyMatch(title -> title.contains(": walreceiver"));
    Set<Integer> pids = new HashSet<>(backendPids);
    titles.forEach(
        (pid, title) -> {
          if (title.contains(AGENT_TITLE)) {
            queryNameIfBusy(pid);
          } else if (title.contains(": startup")
              ? replaysBulkWork
              : hasLeader(title, backendPids)) {
            pids.add(pid);
          }
        });
    return pids;
  }

  private static boolean hasLeader(String title, Set<Integer> leaderPids) {
    Matcher match = PARALLEL_WORKER.matcher(title);
    return match.find() && leaderPids.contains(Integer.valueOf(match.group(1)));
  }

  private Set<Integer> readChildPids() {
    return server.findPostmasterPid().stream()
        .flatMap(pid -> ProcessSample.listChildPids(pid).stream())
        .collect(Collectors.toSet());
  }

  /** A new child still has the postmaster's command line. */
  private void readTitle(int pid) {
    if (!titles.containsKey(pid)) {
      String title = ProcessSample.readProcessFile(pid, "cmdline");
      if (title.startsWith("postgres: ")) {
        titles.put(pid, title);
      }
    }
  }

  /** Asks once for the application_name of a backend, and only if it has done enough work. */
  private void queryNameIfBusy(int pid) {
    if (!bulkBackendPids.contains(pid)
        && !queriedPids.contains(pid)
        && ProcessSample.readSample(pid)
            .filter(sample -> sample.cpuMillis() >= BulkIsolation.MIN_CPU_MILLIS)
            .isPresent()) {
      queriedPids.add(pid);
      Thread.startVirtualThread(() -> queryName(pid));
    }
  }

  private void queryName(int pid) {
    try (Connection connection =
        server.getLogin(PostgresRole.AGENT).openConnection(Map.of("socketTimeout", "10"))) {
      if (Jdbc.queryOne(
          connection,
          "SELECT EXISTS (SELECT FROM pg_catalog.pg_stat_get_activity(?)"
              + " WHERE pg_catalog.starts_with(application_name, ?))",
          row -> row.getBoolean(1),
          pid,
          BackendIsolation.APPLICATION_NAME_PREFIX)) {
        addBackend(pid);
      }
    } catch (SQLException failure) {
      LOG.debug("cannot read the application_name of backend {}", pid, failure);
    }
  }
}
