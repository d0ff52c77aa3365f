package dev.lockstep.core.metadata;

import dev.lockstep.core.TypeName;
import java.util.List;

/** Commands on the timers of undecided changes. The result is Accepted or Rejected. */
public sealed interface TimerCommand extends Command {
  /**
   * Advances the quorum clock if it still equals {@code observedClockMillis}, and expires the
   * deadlines that have passed. The metadata leader sends it while a change is undecided.
   */
  @TypeName("Tick")
  record Tick(
      long observedClockMillis,
      long elapsedMillis,
      List<Integer> unreachableShardIds,
      boolean coordinatorRunning,
      long timestampMillis)
      implements TimerCommand {}

  /**
   * The tick of format version 3. A replica of version 2 would decide differently, so the type is
   * one that it cannot read.
   *
   * @param interruptedChangeIds the changes whose vote was open during a recent quorum loss
   */
  @TypeName("QuorumTick")
  record QuorumTick(Tick tick, List<String> interruptedChangeIds) implements TimerCommand {}

  /** Reports shards that did not answer while a restarted majority waited for its witnesses. */
  @TypeName("ReportUnreachable")
  record ReportUnreachable(List<Integer> shardIds, long durationMillis) implements TimerCommand {}

  /** An entry of format version 1. It has no effect. */
  @TypeName("AdvanceClock")
  record AdvanceClock(List<Integer> unreachableShardIds) implements TimerCommand {}
}
