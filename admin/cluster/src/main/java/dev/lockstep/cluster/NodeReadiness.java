package dev.lockstep.cluster;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.metadata.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Determines whether nodes are up and have caught up with their peers. Thread-safe. */
public record NodeReadiness(ClusterConnection connection) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** Returns the names of the {@code nodes} that are still not ready after {@code timeout}. */
  public List<String> waitUntilReady(List<NodeConfig> nodes, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      List<Boolean> ready = Parallel.map(nodes, this::isReady);
      if (!ready.contains(false) || System.nanoTime() - startNanos > timeout.toNanos()) {
        return IntStream.range(0, nodes.size())
            .filter(index -> !ready.get(index))
            .mapToObj(index -> nodes.get(index).name())
            .toList();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean isReady(NodeConfig node) {
    return switch (node.role()) {
      case COORDINATOR, GATEWAY -> connection.probeNode(node.name()).isPresent();
      case METADATA -> answersQueries(node);
      case SHARD ->
          node.listRunningShardIds(connection.config().membership()).stream()
              .allMatch(
                  shardId ->
                      connection
                          .probeReplica(node.name(), shardId)
                          .filter(NodeReadiness::isCaughtUp)
                          .isPresent());
    };
  }

  private boolean answersQueries(NodeConfig replica) {
    var request = new MetadataMethods.QueryRequest(new Query.GetSummary());
    return !connection
        .rpcClient()
        .collectReplies(List.of(replica), MetadataMethods.QUERY, request, QUERY_TIMEOUT)
        .isEmpty();
  }

  static boolean isCaughtUp(ReplicaStatus status) {
    return status.state() == ReplicaState.PRIMARY
        || (status.state() == ReplicaState.STREAMING && status.caughtUp());
  }
}
