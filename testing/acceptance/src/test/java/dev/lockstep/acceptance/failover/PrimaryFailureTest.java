package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.postgres.Jdbc;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrimaryFailureTest extends LoadedClusterTestBase {
  @Test
  void replacesAPausedPrimaryThatLaterResumes() throws Exception {
    primary.pause();
    loaded.awaitFailover(shardId, term);
    primary.resume();
    loaded.assertRecoveredWithoutLoss();
  }

  @Test
  void fencesThePostgresOfADeadAgent() throws Exception {
    try (Connection orphan = cluster.connectToShard(shardId)) {
      primary.findProcess().orElseThrow().destroyForcibly();
      loaded.awaitFailover(shardId, term);
      orphan.setNetworkTimeout(Runnable::run, 2_000);
      assertThatThrownBy(() -> Jdbc.execute(orphan, "CREATE TABLE public.unacknowledged ()"))
          .hasRootCauseInstanceOf(SocketTimeoutException.class);
    }
    primary.start();
    loaded.assertRecoveredWithoutLoss();
    try (Connection connection = cluster.connectToShard(shardId)) {
      assertThatThrownBy(() -> Jdbc.execute(connection, "TABLE public.unacknowledged"))
          .hasMessageContaining("does not exist");
    }
  }

  @Test
  void electsAnotherReplicaWhenThePortOfThePreferredOneIsInUse() throws Exception {
    List<LocalNode> nodes =
        loaded.readPlacement(shardId).replicas().stream().map(cluster::getNode).toList();
    // The primary stops last, so it is the most advanced replica.
    for (LocalNode node : nodes.reversed()) {
      node.kill();
    }
    int port = primary.config().getPostgresPort(shardId);
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      cluster.getCluster().startNodes(nodes);
      loaded.awaitFailover(shardId, term);
    }
    loaded.assertRecoveredWithoutLoss();
  }

  @Test
  void replacesAPrimaryWhoseClientBackendsHang() throws Exception {
    try (Connection connection = cluster.connectToShard(shardId)) {
      String pids =
          Jdbc.queryOne(
              connection,
              "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE usename ="
                  + " 'application'",
              row -> row.getString(1));
      LoadedCluster.runCommand("sh", "-c", "kill -s STOP " + pids);
    }

    loaded.awaitFailover(shardId, term);
    loaded.assertRecoveredWithoutLoss();
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void replacesAFailedPostgresUnderALiveAgent(String signalName) throws Exception {
    for (ProcessHandle postmaster : primary.listPostmasters()) {
      // SIGKILL reaches only the postmaster, so that its backends stay behind.
      Stream<ProcessHandle> children =
          signalName.equals("STOP") ? postmaster.children() : Stream.empty();
      String pids =
          Stream.concat(Stream.of(postmaster), children)
              .map(process -> Long.toString(process.pid()))
              .collect(Collectors.joining(" "));
      LoadedCluster.runCommand("sh", "-c", "kill -s " + signalName + " " + pids + " || true");
    }
    loaded.awaitFailover(shardId, term);
    loaded.assertRecoveredWithoutLoss();
  }
}
