package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.List;

/**
 * Stops all coordinators at a random point before a change's vote. The change must abort in time if
 * shards are lost as well, and must otherwise keep running.
 */
record CoordinatorOutage(SimulatedCluster cluster, Scheduler scheduler) {
  private static final String CHANGE_ID = "without-coordinators";

  /** The shard timeout on the fastest simulated clock. */
  private static final long MIN_ABORT_MILLIS =
      ChangeOptions.DEFAULT.shardTimeoutMillis() * 100 / 104;

  /** Requires a cluster without faults and without a running change, and leaves one. */
  void checkShardTimeout() {
    cluster.submitChange(CHANGE_ID);
    cluster.metadata.applyCommand(new ChangeCommand.SetPaused(CHANGE_ID, true, 0));
    if (scheduler.drawBoolean(0.25)) {
      stopNodes(cluster.coordinators);
      checkInvariant(
          !scheduler.runUntil(this::hasAborted, ChangeSimulation.FINAL_ANSWER_TIMEOUT_MILLIS),
          "P9: coordinator faults alone aborted a change");
      cluster.metadata.applyCommand(new ChangeCommand.Cancel(CHANGE_ID, "cancelled", 0));
    } else {
      checkAbortTime();
    }
    cluster.recoverAllNodes();
  }

  private void checkAbortTime() {
    long startMillis = scheduler.getNowMillis();
    stopNodes(
        scheduler.drawBoolean(0.25)
            ? cluster.shards
            : List.of(scheduler.drawElement(cluster.shards)));
    scheduler.runFor(scheduler.drawInt(10 << scheduler.drawInt(13)));
    stopNodes(cluster.coordinators);
    // No process observes the whole timeout, so the metadata must keep its progress.
    for (SimulatedMonitor monitor : cluster.monitors) {
      var _ = scheduler.runUntil(this::hasAborted, scheduler.drawInt(15_000));
      monitor.crash();
      monitor.start();
    }
    var _ = scheduler.runUntil(this::hasAborted, ChangeSimulation.FINAL_ANSWER_TIMEOUT_MILLIS);
    long elapsedMillis = scheduler.getNowMillis() - startMillis;
    checkInvariant(
        elapsedMillis >= MIN_ABORT_MILLIS, "P9: the shard timeout expired early", elapsedMillis);
    checkInvariant(
        hasAborted() && elapsedMillis <= ChangeSimulation.FINAL_ANSWER_TIMEOUT_MILLIS,
        "P4: no abort within 60 s of the loss of a shard",
        elapsedMillis);
    scheduler.incrementCounter("aborted without a coordinator");
  }

  private void stopNodes(List<? extends SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      if (scheduler.drawBoolean(0.5)) {
        node.crash();
      } else {
        node.pause();
      }
    }
  }

  private boolean hasAborted() {
    return cluster.checker.getMetadata().changes().getLast().state() == ChangeState.ABORTED;
  }
}
