package dev.lockstep.simulator.change;

import dev.lockstep.core.coordinator.ShardLossMonitor;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Runs the production {@link ShardLossMonitor} of one metadata replica. */
final class SimulatedMonitor extends SimulatedNode {
  private final SimulatedCluster cluster;

  SimulatedMonitor(SimulatedCluster cluster, int index) {
    super(cluster.scheduler, "monitor-" + index);
    this.cluster = cluster;
  }

  @Override
  protected void initializeProcess() {
    ShardLossMonitor monitor = new ShardLossMonitor(() -> 0);
    readView(monitor);
    scheduleRound(monitor);
  }

  private void readView(ShardLossMonitor monitor) {
    cluster.metadata.executeQuery(
        this,
        new Query.GetCoordinatorView(),
        reply -> {
          reply.stream()
              .flatMap(view -> monitor.observeView(view, getMonotonicMillis()).stream())
              .forEach(command -> cluster.metadata.executeCommand(this, command, _ -> {}));
          scheduleTimer(ShardLossMonitor.POLL_INTERVAL_MILLIS, () -> readView(monitor));
        });
  }

  private void scheduleRound(ShardLossMonitor monitor) {
    scheduleTimer(
        ShardLossMonitor.POLL_INTERVAL_MILLIS,
        () ->
            monitor
                .findProbedChangeId()
                .ifPresentOrElse(
                    changeId -> probeShards(monitor, changeId), () -> scheduleRound(monitor)));
  }

  private void probeShards(ShardLossMonitor monitor, String changeId) {
    long startMillis = getMonotonicMillis();
    Set<Integer> completedShardIds = new HashSet<>();
    SortedSet<Integer> unreachableShardIds = new TreeSet<>();
    for (int index = 0; index < cluster.shards.size(); index++) {
      int shardId = index;
      SimulatedShard shard = cluster.shards.get(shardId);
      cluster.network.<ShardReport>call(
          this,
          shard,
          ShardLossMonitor.PROBE_TIMEOUT_MILLIS,
          reply -> shard.sendReport(changeId, reply),
          reply -> {
            completedShardIds.add(shardId);
            if (reply.isEmpty()) {
              unreachableShardIds.add(shardId);
            }
            if (completedShardIds.size() == cluster.shards.size()) {
              monitor.recordRound(
                  new ShardLossMonitor.ProbeRound(startMillis, unreachableShardIds, true));
              scheduleRound(monitor);
            }
          });
    }
  }
}
