package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.bench.StandardChange;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes on a replicated shard that runs out of disk space, or whose backends crash. */
class ChangeResourceFaultTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final String REWRITE = StandardChange.B.buildStatements("events").getFirst();

  private TestCluster cluster;
  private ClusterConnection connection;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.startReplicated(1);
    connection = cluster.getConnection();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void changesSurviveTheFullDiskOfAStandby() throws Exception {
    String standbyName = readPlacement().listStandbys().getLast();
    LocalNode standby = cluster.getNode(standbyName);
    Path disk = standby.getDataDirectory().resolve("shard-0");
    standby.kill();
    var mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk.toString());
    assumeTrue(CommandOutput.runProcess(mount).exitCode() == 0, "requires the privilege to mount");
    try {
      cluster.getCluster().start();
      cluster.awaitReplicasCaughtUp(LoadedCluster.TIMEOUT);
      EventTable table = new EventTable("events", 4, 100_000);
      table.createAndLoad(connection.getOperatorEndpoints());
      try (var traffic =
          new LoadGenerator(
              table, new LoadGenerator.Settings(100, 4, 1), connection.getApplicationEndpoints())) {
        verifyThatACheckpointMakesSpace(disk);
        verifyThatAnIndexBuildWaits(disk, standbyName);
        verifyThatACopyInTheReserveAborts(disk, standbyName);
        assertThat(traffic.findViolations(connection)).isEmpty();
        assertThat(traffic.describeErrors()).isEmpty();
      }
      runSuccessfully("verify");
    } finally {
      standby.kill();
      LoadedCluster.runCommand("umount", "--lazy", disk);
    }
  }

  /** The filler stays, so only the WAL can yield the space. */
  private void verifyThatACheckpointMakesSpace(Path disk) throws Exception {
    submitSlowChange("reclaimed", REWRITE);
    try (Connection primary = cluster.connectToShard(0)) {
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .until(
              () -> {
                Jdbc.execute(
                    primary, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 1 << 24))");
                return measureWalBytes(disk) > 600 * MEBIBYTE;
              });
    }
    cluster.awaitReplicasCaughtUp(LoadedCluster.TIMEOUT);
    fillDisk(disk, 400 * MEBIBYTE);
    runSuccessfully("throttle", "reclaimed", "0");
    runSuccessfully("wait", "reclaimed");
    Files.delete(disk.resolve("filler"));
  }

  private void verifyThatAnIndexBuildWaits(Path disk, String standbyName) throws Exception {
    submitSlowChange("waiting", "CREATE INDEX ON events (revision)");
    fillDisk(disk, 200 * MEBIBYTE);
    runSuccessfully("throttle", "waiting", "0");
    awaitStatusText("waiting", "waiting for disk space on " + standbyName);
    Files.delete(disk.resolve("filler"));
    runSuccessfully("wait", "waiting");
  }

  /** The filler also takes the space that the checkpoints free. */
  private void verifyThatACopyInTheReserveAborts(Path disk, String standbyName) throws Exception {
    String ddl = "ALTER TABLE events ADD padding text DEFAULT repeat(random()::text, 10)";
    runSuccessfully("alter", "--detach", "--postpone", "--id=aborted", "-c", ddl);
    awaitStatusText("aborted", "READY");
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .until(
            () -> {
              fillDisk(disk, 120 * MEBIBYTE);
              return cluster.runCli("status", "aborted").stdout().contains("ABORT");
            });
    assertThat(cluster.runCli("wait", "aborted").toString())
        .contains("ABORTED", "are free on " + standbyName, "the copies and logs of the change");
    Files.delete(disk.resolve("filler"));
  }

  @Test
  void changeFailsAfterItsBackendsCrashedThreePrimaries() throws Exception {
    new EventTable("events", 2, 20_000).createAndLoad(connection.getOperatorEndpoints());
    submitSlowChange("crashing", REWRITE);

    for (int crashCount = 0; crashCount < 3; crashCount++) {
      cluster.awaitReplicasCaughtUp(LoadedCluster.TIMEOUT);
      assertThat(cluster.runCli("status", "crashing").stdout()).doesNotContain("ABORT");
      ProcessHandle backend =
          await()
              .atMost(LoadedCluster.TIMEOUT)
              .ignoreExceptions()
              .until(this::findBusyBackend, Optional::isPresent)
              .orElseThrow();
      ProcessHandle postmaster = backend.parent().orElseThrow();
      backend.destroyForcibly();
      await().atMost(LoadedCluster.TIMEOUT).until(() -> !postmaster.isAlive());
    }

    assertThat(cluster.runCli("wait", "crashing").toString())
        .contains("ABORTED", "crashed PostgreSQL 3 times", "terminated by signal 9");
    cluster.getCluster().waitUntilServing();
    runSuccessfully("alter", "-c", REWRITE);
  }

  /** The most recently used connection of the change is not about to be closed. */
  private Optional<ProcessHandle> findBusyBackend() throws SQLException {
    try (Connection primary = cluster.connectToShard(0)) {
      return Jdbc.queryOptional(
              primary,
              "SELECT pid FROM pg_stat_activity WHERE application_name ~ '^lockstep_t\\d+_w'"
                  + " ORDER BY query_start DESC LIMIT 1",
              row -> row.getLong(1))
          .flatMap(ProcessHandle::of);
    }
  }

  private void submitSlowChange(String changeId, String ddl) throws Exception {
    runSuccessfully("alter", "--detach", "--id=" + changeId, "--max-rows-per-second=20", "-c", ddl);
  }

  private void runSuccessfully(String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as(output.toString()).isZero();
  }

  private void awaitStatusText(String changeId, String expected) {
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.runCli("status", changeId).stdout()).contains(expected));
  }

  private ShardPlacement readPlacement() {
    return connection.metadata().query(new Query.GetTopology()).getShard(0);
  }

  private static void fillDisk(Path disk, long freeBytes) throws Exception {
    Path filler = disk.resolve("filler");
    long fillerBytes = filler.toFile().length() + disk.toFile().getUsableSpace() - freeBytes;
    LoadedCluster.runCommand("fallocate", "-l", fillerBytes, filler);
  }

  private static long measureWalBytes(Path disk) {
    return Stream.of(disk.resolve("data/pg_wal").toFile().listFiles())
        .mapToLong(File::length)
        .sum();
  }
}
