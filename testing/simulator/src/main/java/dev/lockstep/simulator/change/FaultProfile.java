package dev.lockstep.simulator.change;

/** The faults that a run injects. */
enum FaultProfile {
  /** No faults, lock waits or copy time: measures the protocol's fixed cost. */
  NONE,
  /** Only coordinators fail, so every change must commit. */
  COORDINATORS,
  /** Any node, message or metadata write fails, and the operator also cancels and pauses. */
  ALL
}
