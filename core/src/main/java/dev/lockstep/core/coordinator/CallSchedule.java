package dev.lockstep.core.coordinator;

/** Limits a repeated call to one in flight, with a delay between calls. Not thread-safe. */
final class CallSchedule {
  private boolean inFlight;
  private boolean expedited = true;
  private long nextCallMillis;
  private long startMillis;

  /** Returns whether a call is due; if so, the caller must make it and then complete it. */
  boolean tryStartCall(long nowMillis) {
    if (inFlight || (!expedited && nowMillis < nextCallMillis)) {
      return false;
    }
    inFlight = true;
    startMillis = nowMillis;
    expedited = false;
    return true;
  }

  /** Returns the age of the call in flight, or 0 if there is none. */
  long getPendingMillis(long nowMillis) {
    return inFlight ? nowMillis - startMillis : 0;
  }

  void completeCall(long nextCallMillis) {
    this.inFlight = false;
    this.nextCallMillis = nextCallMillis;
  }

  /** Makes the next call due as soon as none is in flight. */
  void expediteNextCall() {
    expedited = true;
  }
}
