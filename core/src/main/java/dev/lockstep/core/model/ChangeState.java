package dev.lockstep.core.model;

/** The state reported to clients. UNKNOWN means that no metadata quorum answered. */
public enum ChangeState {
  RUNNING,
  COMMITTED,
  ABORTED,
  UNKNOWN
}
