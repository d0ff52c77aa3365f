package dev.lockstep.simulator.kernel;

/** Injects temporary faults into nodes. */
public final class NodeFaults {
  public static final int MAX_FAULT_MILLIS = 32_000;

  private NodeFaults() {}

  /**
   * Crashes, pauses or partitions {@code node}, and recovers it after a log-uniform time of up to
   * 32 s.
   */
  public static void injectRandomFault(Scheduler scheduler, SimulatedNode node) {
    switch (scheduler.drawInt(7)) {
      case 0, 1 -> node.crash();
      case 2, 3 -> node.pause();
      case 4 -> node.blockNetwork(true, true);
      case 5 -> node.blockNetwork(true, false);
      default -> node.blockNetwork(false, true);
    }
    scheduler.schedule(
        scheduler.drawInt((MAX_FAULT_MILLIS / 64) << scheduler.drawInt(7)), node::recover);
  }
}
