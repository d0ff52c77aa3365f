package dev.lockstep.acceptance.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataMethods;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.TemporaryCluster;
import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeHealth;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Five metadata processes and one witness in the test JVM. Its test writes are tombstones. */
final class MetadataGroup implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final TemporaryCluster temporary;
  private final ClusterConnection connection;
  private final NodeContext witnessContext;
  private final MetadataClient witness;

  MetadataGroup() throws Exception {
    temporary = new TemporaryCluster(ClusterLayout.ofLocalNodes(1, 1, 5, 3, 1));
    connection = temporary.getCluster().connection();
    witnessContext =
        NodeContext.open(
            connection.directory(),
            "shard-0",
            connection.getLocalNode("shard-0").getDataDirectory());
    witness = MetadataClient.createWithWitness(witnessContext);
    startReplicas(0, 1, 2, 3, 4);
  }

  void updateWitness() {
    witness.query(new Query.GetShardView(0, List.of()), TIMEOUT);
  }

  void stopWitness() {
    witnessContext.close();
  }

  LocalCluster getCluster() {
    return temporary.getCluster();
  }

  LocalNode getReplica(int index) {
    return connection.getLocalNode("metadata-" + index);
  }

  void startReplicas(int... indexes) throws Exception {
    getCluster().startNodes(IntStream.of(indexes).mapToObj(this::getReplica).toList());
  }

  void killReplicas(int... indexes) throws Exception {
    for (int index : indexes) {
      getReplica(index).kill();
    }
  }

  /** Has the effect of a host restart on the stopped replicas. */
  void deleteDiskFingerprints() throws Exception {
    String directory = DiskFingerprint.getDirectory(connection.config().clusterId()).toString();
    assertThat(new ProcessBuilder("rm", "-r", directory).start().waitFor()).isZero();
  }

  int waitForLeader() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                IntStream.range(0, 5)
                    .filter(
                        index ->
                            connection
                                .probeNode("metadata-" + index)
                                .filter(NodeHealth::leader)
                                .isPresent())
                    .boxed()
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  void waitForLeaseRenewals() {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> connection.metadata().query(new Query.GetSummary(), TIMEOUT).lease(),
            lease -> lease.renewalCount() > 2);
  }

  void writeKey(String key) {
    connection.metadata().execute(new ChangeCommand.ResolveStatus(key, 0), TIMEOUT);
  }

  boolean containsKey(String key, Duration timeout) {
    return connection.metadata().query(new Query.GetChange(key), timeout).findFirst().isPresent();
  }

  /** Queries one replica once. */
  CompletableFuture<Boolean> queryReplica(int index, String key) {
    return connection
        .rpcClient()
        .callAsync(
            "metadata-" + index,
            MetadataMethods.QUERY,
            new MetadataMethods.QueryRequest(new Query.GetChange(key)),
            TIMEOUT)
        .thenApply(result -> !result.get("changes").isEmpty());
  }

  /** Waits for the first answer of a replica, which must contain {@code key}. */
  void assertReplicaContainsKey(int index, String key) {
    assertThat(
            await()
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> queryReplica(index, key).get(), Objects::nonNull))
        .as("replica %d contains %s", index, key)
        .isTrue();
  }

  @Override
  public void close() {
    witnessContext.close();
    temporary.close();
  }
}
