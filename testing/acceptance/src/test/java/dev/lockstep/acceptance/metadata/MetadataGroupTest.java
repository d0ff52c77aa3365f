package dev.lockstep.acceptance.metadata;

import static dev.lockstep.acceptance.metadata.MetadataGroup.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataMethods;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetadataGroupTest {
  @Test
  void writesSurviveTheLossOfTwoLeadersAndARestartFromSnapshots() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      assertWriteNeedsNoConnectionToTheLeader(group);
      for (String key : List.of("a", "b")) {
        group.writeKey(key);
        IntStream.range(0, 5)
            .filter(index -> group.getReplica(index).findProcess().isPresent())
            .forEach(index -> group.assertReplicaContainsKey(index, key));
        group.killReplicas(group.waitForLeader());
      }
      group.writeKey("c");
      group.getCluster().stop();
      group.startReplicas(0, 1, 2, 3, 4);
      for (int index = 0; index < 5; index++) {
        for (String key : List.of("a", "b", "c")) {
          group.assertReplicaContainsKey(index, key);
        }
      }
    }
  }

  private static void assertWriteNeedsNoConnectionToTheLeader(MetadataGroup group) {
    ClusterConnection connection = group.getCluster().connection();
    ClusterConfig config = connection.config();
    NodeConfig leader = config.getNode("metadata-" + group.waitForLeader());
    ClusterConfig withoutLeader =
        new ClusterConfig(
            config.formatVersion(),
            config.clusterId(),
            config.shardCount(),
            config.nodes().stream().filter(node -> !node.equals(leader)).toList(),
            false,
            config.membership());

    new MetadataClient(withoutLeader, connection.rpcClient())
        .execute(new ChangeCommand.ResolveStatus("forwarded", 0), TIMEOUT);

    assertThat(group.containsKey("forwarded", TIMEOUT)).isTrue();
  }

  @Test
  void replicaRestartsARaftServerThatClosedItself() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("before");
      int leader = group.waitForLeader();
      int follower = (leader + 1) % 5;
      IntStream.range(0, 5).forEach(index -> group.assertReplicaContainsKey(index, "before"));
      // A new term closes the open segment, and the log worker fails if that file is missing.
      try (Stream<Path> files = Files.walk(group.getReplica(follower).getDataDirectory())) {
        Files.delete(
            files
                .filter(file -> file.getFileName().toString().startsWith("log_inprogress_"))
                .findAny()
                .orElseThrow());
      }
      group.killReplicas(leader);
      group.writeKey("after");
      group.startReplicas(leader);
      group.writeKey("last");
      group.assertReplicaContainsKey(follower, "last");
      group.assertReplicaContainsKey(follower, "before");
    }
  }

  @Test
  void deposedLeaderServesNoStaleRead() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("key-0");
      for (int round = 1; round <= 3; round++) {
        int leader = group.waitForLeader();
        group.assertReplicaContainsKey(leader, "key-" + (round - 1));
        group.getReplica(leader).pause();
        String key = "key-" + round;
        group.writeKey(key);
        List<CompletableFuture<Boolean>> staleReads =
            IntStream.range(0, 20)
                .mapToObj(
                    _ ->
                        group
                            .queryReplica(leader, key)
                            .handle((found, failure) -> failure == null && !found))
                .toList();
        group.getReplica(leader).resume();
        assertThat(staleReads).noneMatch(CompletableFuture::join);
      }
    }
  }

  @Test
  void leaseAgeCoversARenewalThroughAnyReplica() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("key");
      ClusterConnection connection = group.getCluster().connection();
      MetadataClient metadata = connection.metadata();
      var renewal = new MetadataMethods.QueryRequest(new Query.GetShardView(0, List.of(), 0));
      for (int index = 0; index < 5; index++) {
        group.assertReplicaContainsKey(index, "key");
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    metadata.readLeaseAge(0).exceptionally(_ -> Duration.ZERO).get().toMillis()
                        > 300);
        long sentNanos = System.nanoTime();
        connection.rpcClient().call("metadata-" + index, MetadataMethods.QUERY, renewal, TIMEOUT);
        assertThat(metadata.readLeaseAge(0).get())
            .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - sentNanos));
      }

      long sentNanos = System.nanoTime();
      connection.rpcClient().call("metadata-4", MetadataMethods.QUERY, renewal, TIMEOUT);
      group.killReplicas(4);
      Duration age =
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> metadata.readLeaseAge(0).exceptionally(_ -> Duration.ZERO).get(),
                  Duration::isPositive);
      assertThat(age).isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - sentNanos));

      group.killReplicas(2, 3);
      assertThat(metadata.readLeaseAge(0)).failsWithin(TIMEOUT);
    }
  }

  @Test
  void waitingReadsFindEachLeaderAndReturnItsState() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      MetadataClient metadata = group.getCluster().connection().metadata();
      metadata.execute(
          new PlacementCommand.InitializeTopology(List.of(List.of("shard-0"))), TIMEOUT);
      for (String name : List.of("a", "b")) {
        Catalog known = metadata.query(new Query.GetCatalog(), TIMEOUT);
        await()
            .atMost(TIMEOUT)
            .ignoreException(MetadataUnavailableException.class)
            .until(() -> metadata.awaitCatalog(known).equals(known));

        metadata.execute(
            new CatalogCommand.CreateTable(
                name,
                new TableDefinition(name, "", Map.of(), "day", KeyType.DATE),
                TableSchema.EMPTY),
            TIMEOUT);

        Catalog newest =
            await()
                .atMost(TIMEOUT)
                .ignoreException(MetadataUnavailableException.class)
                .until(() -> metadata.awaitCatalog(known), _ -> true);
        assertThat(newest.findTable(name)).isPresent();
        assertThat(newest).isEqualTo(metadata.query(new Query.GetCatalog(), TIMEOUT));
        group.killReplicas(group.waitForLeader());
      }
    }
  }

  @Test
  void candidateTakesTheLeaseOverWithAHigherEpoch() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      ClusterConnection connection = group.getCluster().connection();
      group
          .getCluster()
          .startNodes(
              IntStream.range(0, 3)
                  .mapToObj(index -> connection.getLocalNode("coordinator-" + index))
                  .toList());
      CoordinatorLease lease = waitForOtherHolder(connection, null);
      for (int round = 0; round < 2; round++) {
        group.waitForLeaseRenewals();
        long startNanos = System.nanoTime();
        if (round == 0) {
          connection.getLocalNode(lease.holder()).kill();
        } else {
          connection.getLocalNode(lease.holder()).pause();
        }
        CoordinatorLease next = waitForOtherHolder(connection, lease.holder());
        System.out.printf(
            "takeover after %s: %d ms%n",
            round == 0 ? "SIGKILL" : "SIGSTOP", (System.nanoTime() - startNanos) / 1_000_000);
        assertThat(next.epoch()).isGreaterThan(lease.epoch());
        lease = next;
      }
    }
  }

  private static CoordinatorLease waitForOtherHolder(ClusterConnection connection, String holder) {
    return await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(20))
        .until(
            () -> connection.metadata().query(new Query.GetSummary(), TIMEOUT).lease(),
            lease -> !Objects.equals(lease.holder(), holder));
  }
}
