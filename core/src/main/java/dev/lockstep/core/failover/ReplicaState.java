package dev.lockstep.core.failover;

/** What a replica is doing in its current term. */
public enum ReplicaState {
  /** Has not yet determined the end of its WAL. */
  STARTING,
  /** Acknowledges no WAL from any primary, and has reported its position if it has data. */
  DETACHED,
  /** A standby that receives no WAL from the primary. */
  DISCONNECTED,
  /** A standby that is being rewound or cloned, or is not yet consistent. */
  REBUILDING,
  /** A standby that receives WAL. */
  STREAMING,
  /** The primary, before it serves. */
  PROMOTING,
  /** The serving primary. */
  PRIMARY,
  /** Named as the primary, but cannot serve in this term. */
  RESIGNED
}
