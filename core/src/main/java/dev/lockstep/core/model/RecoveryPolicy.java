package dev.lockstep.core.model;

/** What a new coordinator does with an undecided change that its predecessor started. */
public enum RecoveryPolicy {
  RESUME,
  ABORT
}
