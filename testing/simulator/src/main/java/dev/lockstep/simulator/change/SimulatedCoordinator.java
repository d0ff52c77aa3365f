package dev.lockstep.simulator.change;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.coordinator.Coordinator;
import dev.lockstep.core.coordinator.CoordinatorEnvironment;
import dev.lockstep.core.coordinator.HolderStatus;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link Coordinator} on the simulated clock and network. */
final class SimulatedCoordinator extends SimulatedNode implements CoordinatorEnvironment {
  private final SimulatedCluster cluster;
  private @Nullable Coordinator coordinator;
  private boolean iterationScheduled;

  SimulatedCoordinator(SimulatedCluster cluster, int index) {
    super(cluster.scheduler, "coordinator-" + index);
    this.cluster = cluster;
  }

  @Override
  protected void initializeProcess() {
    coordinator = new Coordinator(getName(), getIncarnation(), this);
    iterationScheduled = false;
    schedulePeriodicTimer(50, coordinator::sendDueRequests);
  }

  @Override
  public long getWallClockMillis() {
    if (cluster.retainsChanges) {
      return scheduler.getNowMillis() + scheduler.drawInt(1_000);
    }
    // An arbitrary value models a wall clock that jumps in both directions.
    return scheduler.drawInt(Integer.MAX_VALUE);
  }

  @Override
  public void readView(Consumer<Optional<CoordinatorView>> callback) {
    cluster.metadata.executeQuery(this, new Query.GetCoordinatorView(), wrapCallback(callback));
  }

  @Override
  public void probeHolder(String nodeName, Consumer<Optional<HolderStatus>> callback) {
    SimulatedCoordinator holder = cluster.findCoordinator(nodeName).orElseThrow();
    cluster.network.call(
        this,
        holder,
        PROBE_TIMEOUT_MILLIS,
        reply ->
            reply.accept(
                requireNonNull(holder.coordinator).getHeldEpoch() == 0
                    ? HolderStatus.STOPPED
                    : HolderStatus.ACTIVE),
        wrapCallback(callback));
  }

  @Override
  public void executeCommand(Command command, Consumer<Optional<CommandResult>> callback) {
    cluster.metadata.executeCommand(this, command, wrapCallback(callback));
  }

  @Override
  public void sendStep(int shardId, Step step, Consumer<Optional<StepResult>> callback) {
    SimulatedShard shard = cluster.shards.get(shardId);
    cluster.network.call(
        this,
        shard,
        SHARD_TIMEOUT_MILLIS,
        reply -> shard.receiveStep(step, reply),
        wrapCallback(callback));
  }

  @Override
  public void requestReport(
      int shardId,
      String changeId,
      int buildingShardCount,
      Consumer<Optional<ShardReport>> callback) {
    SimulatedShard shard = cluster.shards.get(shardId);
    cluster.network.call(
        this,
        shard,
        SHARD_TIMEOUT_MILLIS,
        reply -> shard.sendReport(changeId, reply),
        wrapCallback(callback));
  }

  @Override
  public void requestOffers(
      int shardId,
      String changeId,
      List<Long> partitionIds,
      Consumer<Optional<List<PartitionLoad>>> callback) {
    cluster.network.call(
        this,
        cluster.shards.get(shardId),
        SHARD_TIMEOUT_MILLIS,
        reply ->
            reply.accept(
                partitionIds.stream().map(id -> new PartitionLoad(id, 0, 0, Map.of())).toList()),
        wrapCallback(callback));
  }

  /** Like the node's event loop, runs one iteration for all callbacks that are ready together. */
  private <T> Consumer<T> wrapCallback(Consumer<T> callback) {
    return callback.andThen(
        _ -> {
          if (!iterationScheduled) {
            iterationScheduled = true;
            scheduleTimer(
                0,
                () -> {
                  iterationScheduled = false;
                  requireNonNull(coordinator).sendDueRequests();
                });
          }
        });
  }
}
