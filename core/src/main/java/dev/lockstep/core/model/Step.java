package dev.lockstep.core.model;

/** An idempotent instruction from a coordinator to a shard, fenced by the coordinator's epoch. */
public sealed interface Step {
  long epoch();

  /** A step that concerns one change. */
  sealed interface ChangeStep extends Step {
    String changeId();
  }

  /** Raises the shard's stored epoch. */
  record Fence(long epoch) implements Step {}

  /** Marks the shard as changing and starts the copy. */
  record Begin(long epoch, String changeId) implements ChangeStep {}

  /** Starts mirroring an adopted table, and polls for the snapshots that predate the mirroring. */
  record Drain(long epoch, String changeId) implements ChangeStep {}

  /** Requests the shard's vote. */
  record Prepare(long epoch, String changeId) implements ChangeStep {}

  /** Makes the source of moves stop serving the table, drain into its targets and vote again. */
  record HandOff(long epoch, String changeId) implements ChangeStep {}

  /** Applies a COMMIT decision. */
  record Commit(long epoch, String changeId) implements ChangeStep {}

  /** Applies an ABORT decision. */
  record Abort(long epoch, String changeId) implements ChangeStep {}
}
