package dev.lockstep.coordinator;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Makes a lease holder resign that is cut off from most shard nodes while another coordinator
 * reaches them. The nodes of an outage answer no coordinator, so that causes no takeover. If no
 * other coordinator answers, they may be down or connected, so the holder only delays its renewals.
 */
final class ReachabilityMonitor implements AutoCloseable {
  private static final RpcMethod<String, Boolean> REACHES_SHARD_NODES =
      new RpcMethod<>(
          "ReachesShardNodes", String.class, Boolean.class, Set.of(NodeRole.COORDINATOR));
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** A node that has just started can answer a peer's probe before the holder's. */
  private static final int REQUIRED_ROUND_COUNT = 3;

  private final NodeContext context;
  private final BooleanSupplier isCutOffHolder;
  private final Runnable resignLease;
  private final Consumer<Boolean> setRenewalsDelayed;
  private final PeriodicTask task = new PeriodicTask("reachability", INTERVAL, this::compareReach);
  private int roundCount;
  private int unansweredRoundCount;

  ReachabilityMonitor(
      NodeContext context,
      BooleanSupplier isCutOffHolder,
      Runnable resignLease,
      Consumer<Boolean> setRenewalsDelayed) {
    this.setRenewalsDelayed = setRenewalsDelayed;
    this.context = context;
    this.isCutOffHolder = isCutOffHolder;
    this.resignLease = resignLease;
  }

  void start() {
    context.rpcServer().register(REACHES_SHARD_NODES, _ -> reachesShardNodes());
    task.start();
  }

  private boolean reachesShardNodes() {
    List<NodeConfig> nodes = context.cluster().getNodes(NodeRole.SHARD);
    return 2
            * context.rpcClient().collectReplies(nodes, NodeHealth.METHOD, "", PROBE_TIMEOUT).size()
        > nodes.size();
  }

  private void compareReach() {
    List<NodeConfig> peers =
        context.cluster().getNodes(NodeRole.COORDINATOR).stream()
            .filter(node -> !node.name().equals(context.node().name()))
            .toList();
    boolean asksPeers = !peers.isEmpty() && isCutOffHolder.getAsBoolean();
    List<Boolean> replies =
        asksPeers
            ? context
                .rpcClient()
                .collectReplies(peers, REACHES_SHARD_NODES, "", PROBE_TIMEOUT.multipliedBy(2))
            : List.of();
    roundCount = replies.contains(true) ? roundCount + 1 : 0;
    unansweredRoundCount = asksPeers && replies.isEmpty() ? unansweredRoundCount + 1 : 0;
    setRenewalsDelayed.accept(unansweredRoundCount >= REQUIRED_ROUND_COUNT);
    if (roundCount >= REQUIRED_ROUND_COUNT) {
      roundCount = 0;
      resignLease.run();
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
