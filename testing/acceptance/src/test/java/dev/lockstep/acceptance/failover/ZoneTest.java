package dev.lockstep.acceptance.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of three zones. Its only gateway is in the first, which no test loses. */
class ZoneTest {
  private static final String LOST_ZONE = "zone-1";

  @Test
  void survivesTheLossOfAZoneAndReportsViolations() throws Exception {
    ClusterLayout layout =
        ClusterLayout.ofLocalNodes(LoadedCluster.SHARD_COUNT, 3, 3, 2, 1).withLocalZones(3);
    try (LoadedCluster loaded = new LoadedCluster(layout)) {
      try {
        loaded.startTraffic();
        verifyZoneLoss(loaded);
      } finally {
        loaded.restoreNodes();
      }
      verifyViolationReports(loaded);
    }
  }

  private static void verifyZoneLoss(LoadedCluster loaded) throws Exception {
    List<LocalNode> lostNodes =
        loaded.cluster.getCluster().getNodes().stream()
            .filter(node -> LOST_ZONE.equals(node.config().zone()))
            .toList();
    assertThat(lostNodes)
        .extracting(node -> node.config().name())
        .containsExactlyInAnyOrder("metadata-1", "coordinator-1", "shard-1");
    for (LocalNode node : lostNodes) {
      node.pause();
    }
    awaitOtherPrimary(loaded, 1);
    loaded.awaitNewRows();
    for (LocalNode node : lostNodes) {
      node.resume();
    }
    loaded.assertRecoveredWithoutLoss();
  }

  private static void awaitOtherPrimary(LoadedCluster loaded, int shardId) {
    await()
        .atMost(LoadedCluster.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> loaded.readPlacement(shardId).primary(),
            primary -> primary != null && !primary.equals("shard-1"));
  }

  private static void verifyViolationReports(LoadedCluster loaded) throws Exception {
    String gatewayViolation = "the loss of zone zone-0 would stop the gateways";
    String shardViolation = "the loss of zone zone-0 would stop shard 1";
    assertThat(loaded.cluster.runCli("cluster", "status").stdout())
        .contains(gatewayViolation)
        .doesNotContain("would stop shard", "would stop the metadata");

    assertThat(loaded.cluster.runCli("cluster", "set-zones", "shard-1").stderr())
        .contains("shard-1 has no zone");
    assertThat(loaded.cluster.runCli("cluster", "set-zones", "shard-1@zone-0").stdout())
        .contains(shardViolation);
    assertThat(loaded.cluster.runCli("cluster", "status").stdout()).contains(shardViolation);
  }
}
