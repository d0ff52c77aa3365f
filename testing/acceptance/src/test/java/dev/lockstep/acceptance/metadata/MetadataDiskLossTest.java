package dev.lockstep.acceptance.metadata;

import static dev.lockstep.acceptance.metadata.MetadataGroup.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataDiskLossTest {
  @Test
  void majorityWithAnOldDiskWaitsForTheMissingWrites() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("on-all");
      IntStream.range(0, 5).forEach(index -> group.assertReplicaContainsKey(index, "on-all"));
      Path oldDisk = copyDisk(group.getReplica(2));
      group.killReplicas(3, 4);
      group.writeKey("on-three");
      group.killReplicas(0, 1, 2);
      removeDisk(group.getReplica(2));
      Files.move(oldDisk, group.getReplica(2).getDataDirectory());

      group.deleteDiskFingerprints();
      group.startReplicas(2, 3, 4);
      assertThatThrownBy(() -> group.containsKey("on-three", Duration.ofSeconds(10)))
          .isInstanceOf(MetadataUnavailableException.class);
      group.startReplicas(0);
      group.assertReplicaContainsKey(2, "on-three");
    }
  }

  @Test
  void restartedBareMajorityAnswers() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("key");
      IntStream.range(0, 5).forEach(index -> group.assertReplicaContainsKey(index, "key"));
      group.updateWitness();
      group.killReplicas(0, 1, 2, 3, 4);
      long startNanos = System.nanoTime();
      group.startReplicas(1, 2, 4);
      assertThat(group.containsKey("key", TIMEOUT)).isTrue();
      System.out.printf(
          "bare majority answered after %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
      group.writeKey("after-restart");

      group.stopWitness();
      ClusterConnection connection = group.getCluster().connection();
      group.getCluster().startNodes(List.of(connection.getLocalNode("coordinator-0")));
      group.waitForLeaseRenewals();
    }
  }

  @Test
  void oldAndEmptyDisksCatchUpUnderAnUnchangedLeader() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("first");
      int follower = (group.waitForLeader() + 1) % 5;
      LocalNode node = group.getReplica(follower);
      group.assertReplicaContainsKey(follower, "first");
      Path oldDisk = copyDisk(node);
      for (int index = 0; index < 20; index++) {
        group.writeKey("second-" + index);
      }
      group.assertReplicaContainsKey(follower, "second-19");
      node.kill();
      removeDisk(node);
      Files.move(oldDisk, node.getDataDirectory());
      group.startReplicas(follower);
      group.assertReplicaContainsKey(follower, "second-19");

      fillLogBeyondASnapshot(group);
      for (String key : List.of("third", "fourth")) {
        group.writeKey(key);
        group.assertReplicaContainsKey(follower, key);
        node.kill();
        removeDisk(node);
        group.startReplicas(follower);
        group.assertReplicaContainsKey(follower, key);
        group.assertReplicaContainsKey(follower, "first");
      }
      assertThat(node.getLogFile()).content().contains("loaded snapshot");
    }
  }

  /** A file size limit of 0 fails every write, as a full disk does, and requires no privilege. */
  @Test
  void replicaResumesWhenItsDiskAcceptsWritesAgain() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      group.writeKey("before");
      int leader = group.waitForLeader();
      LocalNode node = group.getReplica(leader);
      ClusterConnection connection = group.getCluster().connection();
      Supplier<String> problem =
          () -> connection.probeNode(node.config().name()).orElseThrow().problem();

      setFileSizeLimit(node, "0");
      group.writeKey("while-full");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(problem.get()).contains("cannot write to its disk"));
      setFileSizeLimit(node, "unlimited");

      group.assertReplicaContainsKey(leader, "while-full");
      assertThat(problem.get()).isNull();

      node.kill();
      Files.write(
          node.getDataDirectory()
              .resolve(Path.of("raft", connection.config().clusterId(), "current", "raft-meta")),
          new byte[0]);
      group.startReplicas(leader);
      group.assertReplicaContainsKey(leader, "while-full");
      group.killReplicas((leader + 1) % 5, (leader + 2) % 5);
      group.writeKey("after");
      group.assertReplicaContainsKey(leader, "after");
    }
  }

  private static void setFileSizeLimit(LocalNode node, String limit) throws Exception {
    long pid = node.findProcess().orElseThrow().pid();
    assertThat(
            new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + limit + ":")
                .start()
                .waitFor())
        .isZero();
  }

  /** The only shard is down, so the restarted majority waits 30 s for its witness. */
  @Test
  void waitForTheWitnessesCountsTowardTheShardTimeout() throws Exception {
    try (MetadataGroup group = new MetadataGroup()) {
      MetadataClient metadata = group.getCluster().connection().metadata();
      metadata.execute(
          new PlacementCommand.InitializeTopology(List.of(List.of("shard-0"))), TIMEOUT);
      metadata.execute(
          new CatalogCommand.CreateTable(
              "create",
              new TableDefinition("events", "", Map.of(), "day", KeyType.DATE),
              TableSchema.EMPTY),
          TIMEOUT);
      metadata.execute(
          new ChangeCommand.Submit("change", 1, 1, ChangePlan.EMPTY, ChangeOptions.DEFAULT, 0),
          TIMEOUT);
      IntStream.range(0, 5).forEach(index -> group.assertReplicaContainsKey(index, "change"));
      group.killReplicas(0, 1, 2, 3, 4);
      group.stopWitness();

      group.startReplicas(0, 1, 2);

      Change change =
          await()
              .atMost(TIMEOUT.multipliedBy(2))
              .ignoreExceptions()
              .until(
                  () -> metadata.query(new Query.GetChange("change")).findFirst().orElseThrow(),
                  current -> current.decision() != null);
      assertThat(change.reason()).isEqualTo("shard 0 had no reachable primary for 45000 ms");
      assertThat(metadata.query(new Query.GetCoordinatorView()).quorumClockMillis())
          .as("the time with a quorum")
          .isLessThan(40_000);
    }
  }

  /** Appends enough entries for a snapshot, and enough bytes for the first segment to be purged. */
  private static void fillLogBeyondASnapshot(MetadataGroup group) throws Exception {
    Command padding = new ChangeCommand.Cancel("first", "x".repeat(1_000), 0);
    Parallel.forEach(
        IntStream.range(0, 50).boxed().toList(),
        _ -> {
          for (int index = 0; index < 90; index++) {
            group.getCluster().connection().metadata().execute(padding, TIMEOUT);
          }
        });
  }

  private static Path copyDisk(LocalNode node) throws Exception {
    Path copy = node.getDataDirectory().resolveSibling("old-disk");
    assertThat(
            new ProcessBuilder("cp", "-a", node.getDataDirectory().toString(), copy.toString())
                .start()
                .waitFor())
        .isZero();
    return copy;
  }

  private static void removeDisk(LocalNode node) throws IOException {
    Files.move(
        node.getDataDirectory(),
        node.getDataDirectory().resolveSibling("removed-" + UUID.randomUUID()));
  }
}
