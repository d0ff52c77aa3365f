package dev.lockstep.rpc;

/** A node that competes for leadership among the nodes of its role. */
public interface LeaderCandidate {
  /** Returns the node's own belief, for display only. */
  boolean isLeader();
}
