package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  @Test
  void refusesTwoCopies() {
    assertThatThrownBy(() -> ClusterLayout.ofLocalNodes(3, 2, 5, 3, 2))
        .hasMessage("the replica count must be 1 or 3, not 2");
  }
}
