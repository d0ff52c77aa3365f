package dev.lockstep.core.metadata;

import java.util.List;

/** Stores the outcomes of catalog requests; an aborted one has a prefix that no id has. */
final class RequestDecisions {
  private static final int MAX_RECENT_REQUESTS = 4_096;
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

  /** Records an accepted request, and forgets the oldest one on which no transaction depends. */
  static void recordAcceptance(MetadataState state, String requestId) {
    state.recentRequests.add(requestId);
    List<String> evictable =
        state.recentRequests.stream()
            .filter(entry -> !entry.endsWith(CatalogCommand.PERMANENT_ID_SUFFIX))
            .toList();
    if (evictable.size() > MAX_RECENT_REQUESTS) {
      state.recentRequests.remove(evictable.getFirst());
    }
  }

  static CommandResult rejectAborted() {
    return new CommandResult.Rejected(
        RejectionCode.INVALID_STATE, "a shard has aborted the transaction of this DDL statement");
  }
}
