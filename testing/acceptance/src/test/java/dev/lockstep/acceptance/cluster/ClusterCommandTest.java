package dev.lockstep.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.testkit.CommandOutput;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startMinimal(2);
  }

  @Test
  void keepsDataAcrossDownAndUp() throws Exception {
    new EventTable("events", 4, 10).createAndLoad(cluster.getConnection().getOperatorEndpoints());
    String expected = runSuccessfully("verify").stdout();

    runSuccessfully("cluster", "down");
    assertThat(cluster.getCluster().getNodes())
        .allMatch(node -> node.findProcess().isEmpty() && node.listPostmasters().isEmpty());
    runSuccessfully("cluster", "up");

    assertThat(runSuccessfully("verify").stdout()).isEqualTo(expected).contains("40 rows");
  }

  @Test
  void signalsNodes() throws Exception {
    long firstPid = readGatewayStatus().get("pid").asLong();
    runSuccessfully("cluster", "pause", "gateway-1");
    assertThat(readGatewayStatus().get("up").asBoolean()).isFalse();
    runSuccessfully("cluster", "resume", "gateway-1");
    assertThat(readGatewayStatus().get("up").asBoolean()).isTrue();
    runSuccessfully("cluster", "kill", "gateway-1");
    assertThat(readGatewayStatus().get("pid").isNull()).isTrue();
    runSuccessfully("cluster", "start", "gateway-1");
    assertThat(readGatewayStatus().get("pid").asLong()).isPositive().isNotEqualTo(firstPid);
  }

  @Test
  void nodeLogsTheSignalThatStopsIt() throws Exception {
    LocalNode node = cluster.getNode("gateway-1");
    int logOffset = Files.readString(node.getLogFile()).length();
    try {
      node.stop();
      assertThat(Files.readString(node.getLogFile()).substring(logOffset))
          .contains("node=gateway-1 stopping on SIGTERM");
    } finally {
      runSuccessfully("cluster", "up");
    }
  }

  @Test
  void killFreesTheSharedMemoryOfPostgres() throws Exception {
    long pid = cluster.getNode("shard-1").listPostmasters().getFirst().pid();
    String mappings = Files.readString(Path.of("/proc/" + pid + "/maps"));
    List<Path> files =
        Pattern.compile("/dev/shm/\\S+")
            .matcher(mappings)
            .results()
            .map(match -> Path.of(match.group()))
            .toList();
    Path segmentTable = Path.of("/proc/sysvipc/shm");
    // The inode number of the mapping is the segment's id, which is the table's second column.
    String segmentId =
        Pattern.compile("(\\d+) +/SYSV")
            .matcher(mappings)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    String segmentPattern = "(?m)^ *\\S+ +" + segmentId + " ";
    assertThat(files).isNotEmpty().allMatch(Files::exists);
    assertThat(Files.readString(segmentTable)).containsPattern(segmentPattern);
    try {
      runSuccessfully("cluster", "kill", "shard-1");
      assertThat(files).noneMatch(Files::exists);
      assertThat(Files.readString(segmentTable)).doesNotContainPattern(segmentPattern);
    } finally {
      runSuccessfully("cluster", "up");
    }
  }

  @Test
  void showsPasswordsOnlyOnRequest() throws Exception {
    String password = cluster.getConnection().credentials().getPasswords().operator();
    assertThat(runSuccessfully("cluster", "status", "--json").stdout()).doesNotContain(password);
    assertThat(runSuccessfully("cluster", "status", "--show-credentials").stdout())
        .contains(password);
  }

  @Test
  void namesTheCauseOfInvalidInput() throws Exception {
    CommandOutput unknownNode = cluster.runCli("cluster", "kill", "gateway-0", "shard-9");
    assertThat(unknownNode.exitCode()).isEqualTo(2);
    assertThat(unknownNode.stderr()).contains("no node named shard-9");
    assertThat(cluster.getNode("gateway-0").findProcess()).isPresent();
    assertThat(cluster.runCli("cluster", "kill", "\033[2J").stderr()).contains("named \\u001b[2J");
    assertThat(cluster.runCli("cluster", "up", "--shards", "7").stderr())
        .contains("the existing cluster has 2");
  }

  @Test
  void refusesACertificateOfAnotherCluster(@TempDir Path otherDirectory) throws Exception {
    ClusterInitializer.initializeCluster(otherDirectory, ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1));
    // The client trusts this cluster, so only the server can refuse the connection.
    Files.copy(
        cluster.getConnection().credentials().getCaCertificateFile(),
        otherDirectory.resolve("credentials/ca.crt"),
        StandardCopyOption.REPLACE_EXISTING);
    var credentials =
        new Credentials(ClusterConfig.resolveFile(otherDirectory), Credentials.CLIENT_IDENTITY);
    assertThat(cluster.getConnection().probeNode("shard-0")).isPresent();
    try (var client = new RpcClient(cluster.getConnection().config(), credentials)) {
      assertThatThrownBy(
              () -> client.call("shard-0", NodeHealth.METHOD, "shard-0", Duration.ofSeconds(30)))
          .isInstanceOf(RpcException.class);
    }
  }

  @Test
  void explainsAMethodThatANodeHasNotRegistered() {
    RpcClient client = cluster.getConnection().rpcClient();
    assertThatThrownBy(
            () ->
                client.call("gateway-0", ReplicaMethods.SET_DRAINED, false, Duration.ofSeconds(30)))
        .hasMessageEndingWith("the node is still starting, or runs an earlier release");
  }

  private static JsonNode readGatewayStatus() throws Exception {
    return runSuccessfully("cluster", "status", "--json")
        .parseJson()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("name").asText().equals("gateway-1"))
        .findFirst()
        .orElseThrow();
  }

  private static CommandOutput runSuccessfully(String... arguments) throws Exception {
    CommandOutput output = cluster.runCli(arguments);
    assertThat(output.exitCode()).as("%s", output).isZero();
    return output;
  }
}
