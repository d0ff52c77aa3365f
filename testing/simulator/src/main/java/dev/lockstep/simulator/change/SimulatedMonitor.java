package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.TickPlanner;
import dev.lockstep.core.metadata.TimerCommand;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link TickPlanner} of one metadata replica. The first running one leads. */
final class SimulatedMonitor extends SimulatedNode {
  private final SimulatedCluster cluster;
  private TickPlanner planner = new TickPlanner();
  private @Nullable CoordinatorView view;

  SimulatedMonitor(SimulatedCluster cluster, int index) {
    super(cluster.scheduler, "monitor-" + index);
    this.cluster = cluster;
    cluster.metadata.addRenewalListener(
        renewal -> {
          if (isLeader()) {
            planner.recordRenewal(renewal, getMonotonicMillis());
          }
        });
  }

  @Override
  protected void initializeProcess() {
    planner = new TickPlanner();
    view = null;
    readView();
    probeShards();
  }

  /** A paused leader stays one, which models an outage of the quorum clock and delayed ticks. */
  private boolean isLeader() {
    return cluster.monitors.stream()
        .filter(monitor -> monitor.isRunning() && monitor.view != null)
        .findFirst()
        .filter(this::equals)
        .isPresent();
  }

  private void readView() {
    cluster.metadata.executeQuery(
        this,
        new Query.GetCoordinatorView(),
        reply -> reply.ifPresentOrElse(this::sendTick, this::scheduleRead));
  }

  private void scheduleRead() {
    scheduleTimer(ProtocolTimeouts.TICK_INTERVAL_MILLIS, this::readView);
  }

  private void sendTick(CoordinatorView current) {
    view = current;
    long nowMillis = getMonotonicMillis();
    planner.observeView(current, nowMillis);
    TimerCommand.QuorumTick tick =
        isLeader()
            ? planner
                .planTick(
                    current,
                    nowMillis,
                    cluster.retainsChanges ? scheduler.getNowMillis() : cluster.tickTimestampMillis)
                .orElse(null)
            : null;
    if (tick == null) {
      scheduleRead();
      return;
    }
    cluster.metadata.executeCommand(
        this,
        tick,
        reply -> {
          if (reply.orElse(null) instanceof CommandResult.Accepted) {
            planner.recordAcceptance(tick, nowMillis);
          }
          scheduleRead();
        });
  }

  private void probeShards() {
    long startMillis = getMonotonicMillis();
    List<Integer> shardIds =
        view != null && isLeader() ? planner.listSuspectedShardIds(view, startMillis) : List.of();
    if (view == null || shardIds.isEmpty()) {
      scheduleTimer(ProtocolTimeouts.TICK_INTERVAL_MILLIS, this::probeShards);
      return;
    }
    String changeId = view.listUndecidedChanges().getFirst().change().changeId();
    Map<Integer, Boolean> reachability = new HashMap<>();
    for (int shardId : shardIds) {
      SimulatedShard shard = cluster.shards.get(shardId);
      cluster.network.<ShardReport>call(
          this,
          shard,
          TickPlanner.PROBE_TIMEOUT_MILLIS,
          reply -> shard.sendReport(changeId, reply),
          reply -> {
            reachability.put(shardId, reply.isPresent());
            if (reachability.size() == shardIds.size()) {
              planner.recordRound(new TickPlanner.ProbeRound(startMillis, reachability, true));
              scheduleTimer(ProtocolTimeouts.TICK_INTERVAL_MILLIS, this::probeShards);
            }
          });
    }
  }
}
