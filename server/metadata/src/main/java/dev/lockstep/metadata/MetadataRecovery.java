package dev.lockstep.metadata;

import dev.lockstep.client.DecisionWitness;
import dev.lockstep.client.MembershipFollower;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.MetadataWitness;
import dev.lockstep.client.WitnessedPosition;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Rebuilds a metadata group that has lost a majority of its disks. */
public record MetadataRecovery(RpcClient rpc) {
  /** Returns the state at the end of a replica's log. It requires no quorum. */
  static final RpcMethod<String, MetadataSnapshot> REPLAY_LOG =
      new RpcMethod<>("ReplayMetadataLog", String.class, MetadataSnapshot.class, Set.of());

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The summary of a recovery; {@code backupDirectories} hold the replicas' previous logs. */
  public record Result(
      long epoch, int tableCount, int changeCount, List<String> backupDirectories) {}

  /**
   * Replaces the log of every replica. It requires every replica to be running, most shard nodes,
   * and of each shard the primary with a standby, or all nodes, and can be repeated after a
   * failure.
   *
   * @param operatorOutcomes by change id, the outcomes that only the operator can know
   * @throws IllegalStateException before any modification, if such an outcome is missing, a node
   *     does not answer or the group has a quorum
   */
  public Result recoverGroup(Map<String, Outcome> operatorOutcomes) throws InterruptedException {
    List<NodeConfig> replicas = rpc.getCluster().getNodes(NodeRole.METADATA);
    checkNoQuorum();
    List<ReplicaSurvey.Status> statuses = replicas.stream().map(this::readStatus).toList();
    NodeConfig newestReplica =
        replicas.get(
            statuses.indexOf(
                Collections.max(
                    statuses, Comparator.comparing(ReplicaSurvey.Status::getLastEntry))));
    MetadataSnapshot survivingLog =
        rpc.call(newestReplica.name(), REPLAY_LOG, Credentials.CLIENT_IDENTITY, TIMEOUT);
    rpc.applyMembership(survivingLog.membership());
    MembershipFollower.adoptNewestMembership(rpc, TIMEOUT);
    Map<String, WitnessedPosition> witnesses = readWitnessedPositions();
    Collection<WitnessedPosition> witnessed = witnesses.values();
    List<ShardSurvey.Result> shards = surveyShards(survivingLog.placements());
    long position =
        SnapshotRebuilder.skipCounter(
            LongStream.concat(
                witnessed.stream().mapToLong(WitnessedPosition::index),
                statuses.stream().mapToLong(ReplicaSurvey.Status::lastIndex)));
    MetadataSnapshot snapshot =
        new SnapshotRebuilder(
                shards.stream().flatMap(shard -> Stream.ofNullable(shard.state())).toList(),
                readDecisions(witnesses.keySet()),
                survivingLog,
                operatorOutcomes,
                System.currentTimeMillis())
            .buildSnapshot(
                position,
                shards.stream().map(ShardSurvey.Result::placement).toList(),
                rpc.getCluster().membership());
    RestoreRequest request =
        new RestoreRequest(
            SnapshotRebuilder.skipCounter(
                LongStream.concat(
                    witnessed.stream().mapToLong(WitnessedPosition::term),
                    statuses.stream().mapToLong(ReplicaSurvey.Status::currentTerm))),
            snapshot);
    List<String> backups = restoreReplicas(replicas, request);
    return new Result(
        new MetadataClient(rpc.getCluster(), rpc)
            .query(new Query.GetSummary(), TIMEOUT.multipliedBy(2))
            .lease()
            .epoch(),
        snapshot.catalog().tables().size(),
        snapshot.changes().size(),
        backups);
  }

  /** One at a time, a restored majority could elect a leader while the last replica is closing. */
  List<String> restoreReplicas(List<NodeConfig> replicas, RestoreRequest request)
      throws InterruptedException {
    try {
      return Parallel.map(
          replicas, node -> rpc.call(node.name(), RestoreRequest.METHOD, request, TIMEOUT));
    } catch (IOException failure) {
      throw new IllegalStateException(failure.getMessage(), failure);
    }
  }

  private Map<String, WitnessedPosition> readWitnessedPositions() {
    List<NodeConfig> nodes = rpc.getCluster().getNodes(NodeRole.SHARD);
    Map<String, WitnessedPosition> positions =
        rpc.collectRepliesByNode(
            nodes, MetadataWitness.GET_POSITION, Credentials.CLIENT_IDENTITY, TIMEOUT);
    if (positions.size() <= nodes.size() / 2) {
      throw new IllegalStateException(
          "only %d of %d shard nodes answer; start a majority first, with empty data directories if necessary"
              .formatted(positions.size(), nodes.size()));
    }
    return positions;
  }

  private List<Change> readDecisions(Set<String> witnessNames) {
    Set<Change> changes = new HashSet<>();
    for (String name : witnessNames) {
      changes.addAll(
          rpc.call(name, DecisionWitness.READ, Credentials.CLIENT_IDENTITY, TIMEOUT).changes());
    }
    return List.copyOf(changes);
  }

  private void checkNoQuorum() {
    try {
      new MetadataClient(rpc.getCluster(), rpc).query(new Query.GetSummary());
    } catch (MetadataUnavailableException _) {
      return;
    }
    throw new IllegalStateException("the metadata group has a quorum, so it requires no recovery");
  }

  ReplicaSurvey.Status readStatus(NodeConfig replica) {
    try {
      return rpc.call(
          replica.name(), DiskVerifier.GET_STATUS, Credentials.CLIENT_IDENTITY, TIMEOUT);
    } catch (RpcException failure) {
      throw new IllegalStateException(
          "start "
              + replica.name()
              + " first, with an empty data directory if necessary: "
              + failure.getMessage(),
          failure);
    }
  }

  /** Any shard may be the only one that has applied a COMMIT, so none can be skipped. */
  private List<ShardSurvey.Result> surveyShards(List<ShardPlacement> logged)
      throws InterruptedException {
    try {
      return Parallel.map(
          IntStream.range(0, rpc.getCluster().shardCount()).boxed().toList(),
          shardId ->
              new ShardSurvey(rpc, shardId, shardId < logged.size() ? logged.get(shardId) : null)
                  .surveyShard());
    } catch (IOException failure) {
      throw new IllegalStateException(failure.getMessage(), failure);
    }
  }
}
