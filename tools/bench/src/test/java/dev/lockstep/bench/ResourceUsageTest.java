package dev.lockstep.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.NodeRole;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResourceUsageTest {
  @Test
  void omitsAHostWhoseNodeIsDown() throws Exception {
    ClusterLayout layout = ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1);
    try (PortReservation ports = new PortReservation(layout.getPortCount())) {
      var nodes = layout.withBasePort(ports.getBasePort()).createConfig().getNodes(NodeRole.SHARD);

      assertThat(ResourceUsage.readDiskBytes(nodes)).isEmpty();
    }
  }

  @Test
  void sumsOnlyTheHostsOfBothReadings() {
    var earlier = new ResourceUsage(0, Map.of("up", 100L, "stopped", 500L, "rebooted", 900L), 0);
    var later = new ResourceUsage(0, Map.of("up", 130L, "started", 700L, "rebooted", 20L), 0);

    assertThat(later.sumDiskBytesSince(earlier)).isEqualTo(30);
  }
}
