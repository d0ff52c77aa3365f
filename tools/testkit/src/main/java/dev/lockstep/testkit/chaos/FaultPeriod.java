package dev.lockstep.testkit.chaos;

/** Determines how long a fault lasts. */
@FunctionalInterface
interface FaultPeriod {
  /** Called once the fault is in effect. The fault is undone when this method returns. */
  void waitForEnd() throws InterruptedException;
}
