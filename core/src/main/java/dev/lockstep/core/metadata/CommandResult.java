package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;

/** The reply to a command. */
public sealed interface CommandResult {
  /** The command took effect; a catalog at {@code catalogVersion} or later reflects it. */
  record Accepted(long catalogVersion) implements CommandResult {}

  /** The sender holds the coordinator lease. */
  record LeaseGranted(long epoch) implements CommandResult {}

  /** The change after the command. */
  record ChangeResult(Change change) implements CommandResult {}

  /** A precondition failed and the state is unmodified. */
  record Rejected(RejectionCode code, String message) implements CommandResult {}
}
