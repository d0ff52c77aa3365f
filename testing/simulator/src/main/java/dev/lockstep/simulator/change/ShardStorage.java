package dev.lockstep.simulator.change;

import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;

/**
 * A shard's database. A commit is visible at once and replicates later; a restart may roll the disk
 * back to the replicated state, as the promotion of a standby does.
 */
final class ShardStorage {
  private record Version(long position, ShardData data) {}

  private final Scheduler scheduler;
  private Version current = new Version(0, ShardData.INITIAL);
  private Version replicated = current;

  ShardStorage(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  ShardData getData() {
    return current.data();
  }

  void commit(ShardData data) {
    current = new Version(current.position() + 1, data);
  }

  /** Runs {@code callback} on {@code node} once the current state has replicated. */
  void confirmReplication(SimulatedNode node, Runnable callback) {
    Version required = current;
    node.scheduleTimer(
        required.position() == replicated.position() ? 0 : scheduler.drawInt(30),
        () -> {
          if (required.position() > replicated.position()) {
            replicated = required;
          }
          callback.run();
        });
  }

  void recoverAfterCrash() {
    if (current.position() > replicated.position() && scheduler.drawBoolean(0.5)) {
      scheduler.recordEvent("disk rolled back", current.position(), replicated.position());
      current = replicated;
    }
  }
}
