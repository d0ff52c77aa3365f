package dev.lockstep.cluster.membership;

import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MembershipFollower;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.MembershipCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.rpc.NodeHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Modifies the membership in the metadata, and distributes it to the nodes. */
record MembershipEditor(ClusterConnection cluster) {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);

  Membership readMembership() {
    return cluster.metadata().query(new Query.GetTopology(), CALL_TIMEOUT).membership();
  }

  List<Integer> selectShards(List<Integer> shardIds, ShardState state) {
    Membership membership = readMembership();
    return shardIds.stream().filter(shardId -> membership.getState(shardId) == state).toList();
  }

  /** Throws unless the shards are Lockstep's own, and every node can follow a new membership. */
  void checkModifiable() throws IOException {
    if (cluster.config().externalShards()) {
      throw new IllegalArgumentException("the shards of a cluster of adopted servers are fixed");
    }
    publishMembership(ShardState::isMember);
  }

  void setStates(List<Integer> shardIds, ShardState state)
      throws IOException, InterruptedException {
    if (!shardIds.isEmpty()) {
      executeCommand(new MembershipCommand.SetShardStates(shardIds, state));
      if (state == ShardState.JOINING) {
        // The members must apply this before a partition can be placed on a shard that a gateway
        // does not know.
        cluster
            .metadata()
            .execute(
                new CatalogCommand.RaiseMinimumVersion(UUID.randomUUID().toString()), CALL_TIMEOUT);
      }
    }
  }

  /**
   * Waits for the running changes if they prevent {@code command}, and updates the cluster file.
   */
  void executeCommand(MembershipCommand command) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + CALL_TIMEOUT.toNanos();
    while (cluster.metadata().execute(command, CALL_TIMEOUT)
        instanceof CommandResult.Rejected rejection) {
      if (rejection.code() != RejectionCode.CHANGE_IN_PROGRESS
          || System.nanoTime() - deadline > 0) {
        throw new IllegalStateException(rejection.message());
      }
      Thread.sleep(POLL_INTERVAL);
    }
    var _ = storeMembership();
  }

  private Membership storeMembership() throws IOException {
    Membership membership = readMembership();
    ClusterConfig.updateFile(cluster.directory(), config -> config.withMembership(membership));
    return membership;
  }

  /**
   * Sends the membership to all nodes. Those with a shard in a {@code required} state must confirm
   * it; the others also read it from the metadata.
   */
  void publishMembership(Predicate<ShardState> required) throws IOException {
    Membership membership = storeMembership();
    List<NodeConfig> nodes = cluster.config().nodes();
    Set<String> upNames =
        cluster
            .rpcClient()
            .collectRepliesByNode(nodes, NodeHealth.METHOD, "", NODE_TIMEOUT)
            .keySet();
    Set<String> confirmedNames =
        cluster
            .rpcClient()
            .collectRepliesByNode(
                nodes, MembershipFollower.APPLY_MEMBERSHIP, membership, NODE_TIMEOUT)
            .keySet();
    for (NodeConfig node : nodes) {
      if (confirmedNames.contains(node.name())) {
        continue;
      }
      if (upNames.contains(node.name()) && cluster.probeNode(node.name()).isPresent()) {
        var _ =
            cluster
                .rpcClient()
                .call(node.name(), MembershipFollower.APPLY_MEMBERSHIP, membership, NODE_TIMEOUT);
      } else if (node.shardIds().stream().map(membership::getState).anyMatch(required)) {
        throw new IOException(node.name() + " does not answer: start it, and repeat the command");
      }
    }
  }

  ShardClient createShardClient() {
    return new ShardClient(cluster.rpcClient(), new CatalogCache(cluster.metadata()));
  }

  /** Returns the catalog once {@code shardIds} have applied it, with all its schema changes. */
  Catalog synchronizeCatalog(List<Integer> shardIds) throws IOException, InterruptedException {
    Catalog catalog = cluster.metadata().query(new Query.GetCatalog(), CALL_TIMEOUT);
    ShardClient shards = createShardClient();
    Parallel.forEach(
        shardIds,
        shardId ->
            shards.call(
                shardId,
                ShardMethods.SYNC_CATALOG,
                new ShardMethods.SyncRequest(shardId, catalog.version()),
                STEP_TIMEOUT));
    return catalog;
  }
}
