package dev.lockstep.core.failover;

/**
 * The finding that a host delays its clients' writes, and that another would not.
 *
 * @param usedCores the processors that the node received
 * @param handsOver false while the host only suspends bulk work
 */
public record Slowness(Resource resource, double usedCores, String reason, boolean handsOver) {
  /** What the host lacks. */
  public enum Resource {
    PROCESSORS,
    DISK
  }

  /** Describes the finding and its effect to an operator. */
  public String formatText() {
    return "slow, %s: %s"
        .formatted(handsOver ? "receives no primary" : "suspends bulk work", reason);
  }

  Slowness withHandover() {
    return new Slowness(resource, usedCores, reason, true);
  }
}
