package dev.lockstep.core.model;

/** The value of a decision. */
public enum Outcome {
  COMMIT,
  ABORT
}
