package dev.lockstep.metadata;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryJobs;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RestorePointRules;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Restores a new cluster to a point of a repository. Every replica stages its data beside the
 * running server. The replacement of the metadata then commits the restore: a replica installs the
 * staged data when it sees the new placement, also after a crash.
 */
public final class ClusterRestore {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private record Copy(String nodeName, int shardId, WalPosition position) {}

  private final RpcClient rpc;
  private final MetadataClient metadata;
  private final String location;
  private final RestorePoint point;
  private final String restoreId = UUID.randomUUID().toString();

  public ClusterRestore(
      RpcClient rpc, MetadataClient metadata, String location, RestorePoint point) {
    this.rpc = rpc;
    this.metadata = metadata;
    this.location = location;
    this.point = point;
  }

  /**
   * Returns once the restore is committed. The shards serve after they have replayed their WAL.
   *
   * @param emptinessCheck throws if the shards have data that the metadata does not know
   * @throws IOException that says whether the cluster was modified
   */
  public void restoreCluster(Callable<?> emptinessCheck) throws IOException, InterruptedException {
    MetadataSnapshot stored = Repository.open(location).readMetadata(point.metadataId());
    List<Copy> copies = new ArrayList<>();
    RestoreRequest request;
    try {
      MetadataSnapshot target = readEmptyTarget(stored, emptinessCheck);
      for (Map.Entry<Integer, WalPosition> shard : point.positions().entrySet()) {
        for (String nodeName : target.placements().get(shard.getKey()).replicas()) {
          copies.add(new Copy(nodeName, shard.getKey(), shard.getValue()));
        }
      }
      Parallel.forEach(copies, this::stageCopy);
      request =
          new RestoreRequest(
              SnapshotRebuilder.skipCounter(
                  listReplicas().stream()
                      .map(new MetadataRecovery(rpc)::readStatus)
                      .mapToLong(ReplicaSurvey.Status::currentTerm)),
              RestorePointRules.buildRestoredSnapshot(
                  stored,
                  point.positions(),
                  readEmptyTarget(stored, emptinessCheck),
                  restoreId,
                  System.currentTimeMillis()));
    } catch (InterruptedException interruption) {
      throw interruption;
    } catch (Exception failure) {
      discardCopies(copies);
      throw new IOException(failure.getMessage() + "; the cluster is unmodified", failure);
    }
    try {
      var _ = new MetadataRecovery(rpc).restoreReplicas(listReplicas(), request);
    } catch (IllegalStateException failure) {
      throw new IOException(
          failure.getMessage() + "; repeat the restore on a new cluster", failure);
    }
  }

  private MetadataSnapshot readEmptyTarget(MetadataSnapshot stored, Callable<?> emptinessCheck)
      throws Exception {
    // After this query, the longest log has every committed entry.
    var _ = metadata.query(new Query.GetTopology());
    MetadataSnapshot target =
        Parallel.map(
                listReplicas(),
                node ->
                    rpc.call(
                        node.name(),
                        MetadataRecovery.REPLAY_LOG,
                        Credentials.CLIENT_IDENTITY,
                        TIMEOUT))
            .stream()
            .max(Comparator.comparingLong(MetadataSnapshot::position))
            .orElseThrow();
    // Gateways cache by table id, so the restored ids must be new to them.
    if (target.lastId() != 0 || target.membership().version() != 0) {
      throw new IOException(
          "a restore requires a new cluster, but this one has had tables, or other shards");
    } else if (target.repositoryLocation() != null) {
      throw new IOException(
          "a restore requires a new cluster, but this one archives to "
              + target.repositoryLocation());
    } else if (target.placements().size() != stored.membership().shardCount()) {
      throw new IOException(
          "the restore point requires a cluster of %d shards, but this one has %d"
              .formatted(stored.membership().shardCount(), target.placements().size()));
    }
    emptinessCheck.call();
    return target;
  }

  private void stageCopy(Copy copy) throws IOException {
    new RepositoryJobs(rpc)
        .runJob(
            copy.nodeName(),
            RepositoryMethods.STAGE_RESTORE,
            new RepositoryMethods.StageRequest(
                copy.shardId(), location, restoreId, copy.position()));
  }

  /** A node that does not answer keeps its staged files until the next restore. */
  private void discardCopies(List<Copy> copies) {
    copies.stream()
        .map(
            copy ->
                rpc.callAsync(
                        copy.nodeName(), RepositoryMethods.DISCARD_RESTORE, copy.shardId(), TIMEOUT)
                    .exceptionally(_ -> false))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private List<NodeConfig> listReplicas() {
    return rpc.getCluster().getNodes(NodeRole.METADATA);
  }
}
