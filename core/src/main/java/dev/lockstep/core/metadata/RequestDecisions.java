package dev.lockstep.core.metadata;

/** Stores the aborted catalog requests among the recent ones, under a prefix that no id has. */
final class RequestDecisions {
  private static final String ABORTED_PREFIX = "aborted:";

  private RequestDecisions() {}

  /** Returns whether the request of {@code command}, which has not been accepted, never will be. */
  static boolean resolveAbort(MetadataState state, CatalogCommand command) {
    String entry = ABORTED_PREFIX + command.requestId();
    if (command instanceof CatalogCommand.DecideRequest decision && !decision.commit()) {
      state.recentRequests.add(entry);
    }
    return state.recentRequests.contains(entry);
  }

  static CommandResult rejectAborted() {
    return new CommandResult.Rejected(
        RejectionCode.INVALID_STATE, "a shard has aborted the transaction of this DDL statement");
  }
}
