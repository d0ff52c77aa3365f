package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.NodeRelocation;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.testkit.CommandOutput;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostReplacementTest extends LoadedClusterTestBase {
  @Test
  void movedNodesRejoinTheirQuorums() throws Exception {
    String shardNode = primary.config().name();
    try (PortReservation ports = new PortReservation(2 * NodeConfig.PORT_COUNT);
        RpcClient oldHost =
            new RpcClient(
                cluster.getConnection().config(),
                new Credentials(
                    ClusterConfig.resolveFile(cluster.getConnection().directory()), shardNode))) {
      oldHost.call("gateway-0", NodeHealth.METHOD, "", LoadedCluster.TIMEOUT);
      String[] command = {
        "cluster",
        "replace-host",
        ClusterLayout.LOOPBACK,
        ClusterLayout.LOOPBACK,
        "--nodes=metadata-0," + shardNode,
        "--base-port=" + ports.getBasePort()
      };
      assertThat(cluster.runCli(command).stderr()).contains("is running");

      for (LocalNode node : List.of(primary, cluster.getNode("metadata-0"))) {
        node.kill();
        LoadedCluster.runCommand("rm", "-r", node.getDataDirectory());
      }
      loaded.awaitFailover(shardId, term);
      CommandOutput output = cluster.runCli(command);
      assertThat(output.exitCode()).as(output.toString()).isZero();
      assertThatThrownBy(
              () -> oldHost.call("gateway-0", NodeHealth.METHOD, "", LoadedCluster.TIMEOUT))
          .hasMessageContaining("is revoked");
      ClusterConfig updated = ClusterConfig.readFile(cluster.getConnection().directory());
      assertThat(updated.getNode("metadata-0").basePort()).isEqualTo(ports.getBasePort());
      cluster.getConnection().rpcClient().relocateNodes(new NodeRelocation(updated.nodes()));
      cluster.startNodes("metadata-0", shardNode);

      var query = new MetadataMethods.QueryRequest(new Query.GetSummary());
      await()
          .atMost(LoadedCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  cluster
                          .getConnection()
                          .rpcClient()
                          .call("metadata-0", MetadataMethods.QUERY, query, LoadedCluster.TIMEOUT)
                      != null);
      cluster.getNode("metadata-1").kill();
      loaded.assertRecoveredWithoutLoss();
    }
  }
}
