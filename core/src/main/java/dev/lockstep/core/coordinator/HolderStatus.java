package dev.lockstep.core.coordinator;

/** The result of probing the node that holds the coordinator lease. */
public enum HolderStatus {
  /** It answers and acts as the holder. */
  ACTIVE,
  /** Its host refuses the connection, or it has restarted or resigned. */
  STOPPED
}
