package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.NodeConfig;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a@x,b@y,c@z",
        "a@x,b@x,c@y,d@y,e@z,f@z",
        "a@x,b@x,c@x,d@y,e@z",
        "a@w,b@w,c@x,d@x,e@y,f@y,g@z,h@z"
      })
  void survivesTheLossOfAnyZone(String text) {
    List<String> hosts = List.of(text.split(","));
    IntFunction<List<String>> spread =
        count ->
            ZonedHost.selectSpread(ZonedHost.parseAll(hosts), count).stream()
                .map(ZonedHost::toString)
                .toList();
    for (int shardCount = 1; shardCount <= 20; shardCount++) {
      var config =
          new ClusterLayout(
                  shardCount, 3, hosts, spread.apply(5), spread.apply(3), spread.apply(2), 7400)
              .createConfig();
      assertThat(ZoneRules.listViolations(config)).isEmpty();
      for (int shardId = 0; shardId < shardCount; shardId++) {
        assertThat(config.getReplicas(shardId).stream().map(NodeConfig::zone))
            .hasSize(3)
            .doesNotContainNull()
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void usesEveryHostOfAListThatIsOrderedByZone() {
    List<String> hosts =
        IntStream.range(0, 120).mapToObj(index -> "host-" + index + "@zone-" + index / 30).toList();
    assertThat(
            ClusterLayout.ofLocalNodes(120, 3, 5, 3, 2).withShardHosts(hosts).listShardNodeHosts())
        .hasSize(120)
        .doesNotHaveDuplicates();
  }

  @Test
  void namesWhatTheLossOfAZoneWouldStop() {
    var config = ClusterLayout.ofLocalNodes(1, 3, 3, 2, 2).withLocalZones(3).createConfig();
    List<String> movedNames = List.of("shard-1", "metadata-2", "gateway-1");
    assertThat(
            ZoneRules.listViolations(
                config.mapNodes(
                    node -> movedNames.contains(node.name()) ? node.withZone("zone-0") : node)))
        .containsExactly(
            "the loss of zone zone-0 would stop the metadata: it holds metadata-0, metadata-2",
            "the loss of zone zone-0 would stop the gateways: it holds gateway-0, gateway-1",
            "the loss of zone zone-0 would stop shard 0: it holds shard-0, shard-1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a@x,b@y,c@y | require 3 different zones",
        "a@x,b@y,c | host c requires a zone",
        "a@x,b@y,a@z | host a cannot be in both x and z",
        "a@x,b@y,c@ | is neither HOST nor HOST@ZONE"
      })
  void refusesInvalidZones(String hosts, String message) {
    assertThatThrownBy(
            () ->
                ClusterLayout.ofLocalNodes(3, 3, 5, 3, 2).withShardHosts(List.of(hosts.split(","))))
        .hasMessageContaining(message);
  }

  @Test
  void refusesTwoCopies() {
    assertThatThrownBy(() -> ClusterLayout.ofLocalNodes(3, 2, 5, 3, 2))
        .hasMessage("the replica count must be 1 or 3, not 2");
  }
}
