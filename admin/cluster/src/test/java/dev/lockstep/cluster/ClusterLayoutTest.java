package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 120})
  void placesThreeCopiesOfEveryShard(int shardCount) {
    var config = ClusterLayout.ofLocalNodes(shardCount, 3, 5, 3, 2).createConfig();
    for (int shardId = 0; shardId < shardCount; shardId++) {
      assertThat(config.getReplicas(shardId)).hasSize(3);
      assertThat(config.getReplicas(shardId).getFirst().name()).isEqualTo("shard-" + shardId);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a,b,c", "a,b,c,d", "a,b,c,d,e", "a,b,c,d,e,f,g", "a,a,b,b,c,c", "a,b,a,c"})
  void placesReplicasOnDifferentHosts(String hosts) {
    for (int shardCount = 1; shardCount <= 20; shardCount++) {
      var config =
          ClusterLayout.ofLocalNodes(shardCount, 3, 5, 3, 2)
              .withShardHosts(List.of(hosts.split(",")))
              .createConfig();
      for (int shardId = 0; shardId < shardCount; shardId++) {
        assertThat(config.getReplicas(shardId).stream().map(NodeConfig::host))
            .as("shard %d of %d", shardId, shardCount)
            .hasSize(3)
            .doesNotHaveDuplicates();
        assertThat(config.getReplicas(shardId).getFirst().name()).isEqualTo("shard-" + shardId);
      }
    }
  }

  @Test
  void refusesTwoHostsForThreeReplicas() {
    assertThatThrownBy(
            () -> ClusterLayout.ofLocalNodes(3, 3, 5, 3, 2).withShardHosts(List.of("a", "b", "a")))
        .hasMessage("the 3 replicas of a shard require 3 different hosts, but --hosts is a,b,a");
  }

  @Test
  void refusesTwoCopies() {
    assertThatThrownBy(() -> ClusterLayout.ofLocalNodes(3, 2, 5, 3, 2))
        .hasMessage("the replica count must be 1 or 3, not 2");
  }
}
