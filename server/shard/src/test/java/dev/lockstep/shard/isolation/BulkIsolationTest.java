package dev.lockstep.shard.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.common.Polling;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Uses the machine's cgroups, and is skipped where they are not writable. */
class BulkIsolationTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String ENDLESS_LOOP = "DO $$BEGIN LOOP END LOOP; END$$";

  private final String clusterId = UUID.randomUUID().toString();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private CgroupParents parents;

  /** An agent that freezes the process in its argument, and then hangs. */
  static final class FreezingAgent {
    private FreezingAgent() {}

    public static void main(String[] arguments) throws Exception {
      try (BulkCgroup cgroup = new BulkCgroup(CgroupParents.locateParents())) {
        cgroup.addProcess(Integer.parseInt(arguments[0]));
        cgroup.setNormalPriority(1);
        cgroup.setFrozen(true);
        System.out.println("frozen");
        while (true) {
          cgroup.setFrozen(true);
        }
      }
    }
  }

  @BeforeEach
  void locateCgroups() {
    try {
      parents = CgroupParents.locateParents();
    } catch (IOException failure) {
      abort(failure.getMessage());
    }
  }

  @AfterEach
  void cleanUp() {
    executor.shutdownNow();
    File directory = DiskFingerprint.getDirectory(clusterId).toFile();
    Stream.ofNullable(directory.listFiles()).flatMap(Stream::of).forEach(File::delete);
    directory.delete();
  }

  @Test
  void onlyBulkBackendsAndTheirWorkersAreIsolated(@TempDir Path directory) throws Exception {
    BulkIsolation isolation = new BulkIsolation(clusterId, directory);
    try (Connection ordinary = openConnection("lockstep");
        Connection registered = openConnection("lockstep");
        Connection named = openConnection(BackendIsolation.APPLICATION_NAME_PREFIX + "-reader")) {
      List<Integer> pids = List.of(getPid(registered), getPid(named));
      String originalCgroups = readCgroups(getPid(named));
      try (isolation) {
        isolation.start(Map.of(0, POSTGRES.getServer()));
        isolation.getBackendIsolation(0).addBackend(getPid(registered));
        Jdbc.execute(
            registered,
            """
            CREATE TABLE indexed WITH (parallel_workers = 1) AS SELECT generate_series(1, 10000) id;
            CREATE FUNCTION spin(int) RETURNS int IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql
              AS 'BEGIN LOOP END LOOP; END';
            SET maintenance_work_mem = '64MB'
            """);
        var _ = startStatement(registered, "CREATE INDEX ON indexed (spin(id))");
        var _ = startStatement(named, ENDLESS_LOOP);
        var _ = startStatement(ordinary, ENDLESS_LOOP);
        int workerPid = awaitPid(POSTGRES, "parallel worker");

        waitUntil(
            () -> isIsolated(workerPid) && pids.stream().allMatch(BulkIsolationTest::isIsolated));
        assertThat(isIsolated(getPid(ordinary))).isFalse();
        assertThat(isolation.getBackendIsolation(0).findProblem()).isEmpty();
      }
      assertThat(pids).allMatch(pid -> readCgroups(pid).equals(originalCgroups));
      assertThat(listCgroups(ProcessHandle.current().pid())).isEmpty();
      for (Connection connection : List.of(ordinary, registered, named)) {
        connection.unwrap(PGConnection.class).cancelQuery();
      }
    }
  }

  @Test
  void replayIsReleasedWhenTheStandbyStopsReceiving(@TempDir Path directory) throws Exception {
    try (TemporaryPostgres standby = POSTGRES.startStandby();
        BulkIsolation isolation = new BulkIsolation(clusterId, directory);
        Connection writer = openConnection("lockstep");
        Connection admin = standby.getAdminLogin().openConnection()) {
      isolation.start(Map.of(0, standby.getServer()));
      int startupPid = awaitPid(standby, "startup");
      Jdbc.execute(writer, "CREATE TABLE replayed (id int)");
      for (int count = 0; count < 200 && !isIsolated(startupPid); count++) {
        isolation.renewReplayLease(0);
        Jdbc.execute(writer, "INSERT INTO replayed SELECT generate_series(1, 50000)");
      }
      assertThat(isIsolated(startupPid)).isTrue();

      Jdbc.execute(admin, "ALTER SYSTEM SET primary_conninfo = ''");
      Jdbc.execute(admin, "SELECT pg_reload_conf()");
      waitUntil(
          () -> {
            isolation.renewReplayLease(0);
            return !isIsolated(startupPid);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"STOP", "KILL"})
  void writerProceedsWhenTheAgentFailsDuringAFreeze(String signal) throws Exception {
    try (Connection bulk = openConnection("lockstep");
        Connection writer = openConnection("lockstep")) {
      String table = "locked_" + signal;
      Jdbc.execute(bulk, "CREATE TABLE " + table + " (id int)");
      Jdbc.execute(bulk, "BEGIN; LOCK TABLE " + table);
      Process agent = startFreezingAgent(getPid(bulk));
      try {
        sendSignal(signal, agent.pid());
        Future<?> write = startStatement(writer, "INSERT INTO " + table + " VALUES (0)");
        var _ =
            startStatement(
                bulk, "INSERT INTO " + table + " SELECT generate_series(1, 100000); COMMIT");
        write.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      } finally {
        agent.destroyForcibly();
      }
      waitUntil(() -> listCgroups(agent.pid()).isEmpty());
    }
  }

  @Test
  void nextAgentRemovesTheCgroupOfOneThatDiedWithItsWatchdog() throws Exception {
    try (Connection bulk = openConnection("lockstep")) {
      Process agent = startFreezingAgent(getPid(bulk));
      sendSignal("STOP", agent.pid());
      agent.children().forEach(ProcessHandle::destroyForcibly);
      agent.destroyForcibly().waitFor();

      BulkCgroup.removeOrphans(parents);

      assertThat(listCgroups(agent.pid())).isEmpty();
      startStatement(bulk, "SELECT").get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private Process startFreezingAgent(int pid) throws IOException {
    Process agent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FreezingAgent.class.getName(),
                Integer.toString(pid))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(agent.inputReader().readLine()).isEqualTo("frozen");
    assertThat(listCgroups(agent.pid())).hasSameSizeAs(parents.listDirectories());
    return agent;
  }

  private static void sendSignal(String signal, long pid) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid).start().waitFor())
        .isZero();
  }

  private List<Path> listCgroups(long agentPid) {
    return parents.listDirectories().stream()
        .flatMap(parent -> Stream.of(parent.toFile().listFiles()))
        .filter(child -> child.getName().startsWith("lockstep-bulk-" + agentPid + "-"))
        .map(File::toPath)
        .toList();
  }

  private Future<?> startStatement(Connection connection, String sql) {
    return executor.submit(
        () -> {
          Jdbc.execute(connection, sql);
          return true;
        });
  }

  private static Connection openConnection(String applicationName) throws SQLException {
    return POSTGRES
        .getAgentLogin()
        .openConnection(
            Map.of(
                "ApplicationName",
                applicationName,
                "options",
                "-c client_connection_check_interval=100"));
  }

  private static int awaitPid(TemporaryPostgres server, String backendType) throws Exception {
    try (Connection admin = server.getAdminLogin().openConnection()) {
      for (int count = 0; count < 3000; count++) {
        List<Integer> pids =
            Jdbc.queryList(
                admin,
                "SELECT pid FROM pg_stat_activity WHERE backend_type = ?",
                row -> row.getInt(1),
                backendType);
        if (!pids.isEmpty()) {
          return pids.getFirst();
        }
        Thread.sleep(20);
      }
    }
    throw new AssertionError("no process of type " + backendType + " has started");
  }

  private static int getPid(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }

  private static String readCgroups(int pid) {
    return ProcessSample.readProcessFile(pid, "cgroup");
  }

  private static boolean isIsolated(int pid) {
    return readCgroups(pid).contains("/lockstep-bulk-");
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    assertThat(Polling.waitUntil(TIMEOUT, Duration.ofMillis(20), condition::getAsBoolean)).isTrue();
  }
}
