package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster from {@code cluster init --external} follows its servers to their standbys' addresses.
 */
@Timeout(400)
class ExternalFailoverTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<PlainServer> primaries = new ArrayList<>();
  private final List<PlainStandby> standbys = new ArrayList<>();
  private ClusterConnection cluster;

  @BeforeEach
  void startCluster() throws Exception {
    for (int shardId = 0; shardId < 2; shardId++) {
      primaries.add(registerResource(new PlainServer(shardId, "public")));
      standbys.add(
          registerResource(
              new PlainStandby(primaries.getLast(), directory.resolve("standby-" + shardId))));
    }
    String shardFile =
        Files.write(
                directory.resolve("shards.txt"),
                standbys.stream().map(PlainStandby::formatUrl).toList())
            .toString();
    PortReservation ports = registerResource(new PortReservation(5 * NodeConfig.PORT_COUNT));
    runCli(
        "cluster",
        "init",
        "--external=" + shardFile,
        "--hosts=localhost",
        "--metadata-hosts=localhost",
        "--coordinator-hosts=localhost",
        "--gateway-hosts=localhost",
        "--base-port=" + ports.getBasePort());
    cluster = registerResource(ClusterConnection.open(directory.resolve("cluster")));
    Path logs = Files.createDirectories(Path.of("target", "cluster-logs", "external-failover"));
    for (NodeConfig node : cluster.config().nodes()) {
      Process process =
          createCliProcess("node", "run", node.name())
              .redirectErrorStream(true)
              .redirectOutput(logs.resolve(node.name() + ".log").toFile())
              .start();
      resources.addFirst(() -> process.destroyForcibly().waitFor());
    }
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster.config().nodes().stream()
                    .allMatch(node -> cluster.probeNode(node.name()).isPresent()));
    runCli("adopt", shardFile, "events");
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void changeSurvivesFailoversDuringTheCopyAndAfterTheVote() throws Exception {
    // Only a swap updates this table, so shard 1 stays PREPARED.
    Jdbc.execute(
        registerResource(primaries.getLast().connectAsAdmin()),
        "BEGIN; LOCK TABLE lockstep.managed_table IN SHARE MODE");
    runCli(
        "alter",
        "--id=moved",
        "--detach",
        "--max-rows-per-second=200",
        "-c",
        "ALTER TABLE events ADD doubled bigint GENERATED ALWAYS AS (amount * 2) STORED");
    await()
        .atMost(TIMEOUT)
        .until(() -> runCli("status", "--json").parseJson().get("percent").asDouble() > 0);
    for (PlainServer primary : primaries) {
      primary.executeAsAdmin("UPDATE events SET amount = 1 WHERE id >= -10");
    }

    standbys.getFirst().pausePrimary();
    standbys.getFirst().promoteStandby();
    assertThat(runCli("status", "--json").parseJson().get("phase").asText()).isEqualTo("COPYING");
    runCli("wait", "moved");
    primaries.getLast().getServer().stopImmediately();
    standbys.getLast().promoteStandby();

    try (Connection gateway = cluster.getOperatorEndpoints().getFirst().openConnection()) {
      String totals =
          Jdbc.queryOne(
              gateway,
              "SELECT count(*), sum(doubled) FROM events",
              row -> row.getLong(1) + " " + row.getLong(2));
      assertThat(totals).isEqualTo("8000 80");
      Jdbc.execute(gateway, "INSERT INTO events (bucket) VALUES (0), (3)");
    }
    runCli("verify");
    runCli("release", "events");
  }

  private <T extends AutoCloseable> T registerResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  private ProcessBuilder createCliProcess(String... arguments) {
    return TestCluster.createCliProcess(directory.resolve("cluster"), List.of(arguments));
  }

  private CommandOutput runCli(String... arguments) throws Exception {
    CommandOutput output = CommandOutput.runProcess(createCliProcess(arguments));
    assertThat(output.exitCode()).as("%s: %s", List.of(arguments), output).isZero();
    return output;
  }
}
