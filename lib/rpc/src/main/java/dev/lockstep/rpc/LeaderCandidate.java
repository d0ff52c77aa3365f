package dev.lockstep.rpc;

import org.jspecify.annotations.Nullable;

/** A node that competes for leadership among the nodes of its role. */
public interface LeaderCandidate {
  /** Returns the node's own belief, for display only. */
  boolean isLeader();

  /** Returns why the running node cannot compete, or null if it can. */
  default @Nullable String findProblem() {
    return null;
  }
}
