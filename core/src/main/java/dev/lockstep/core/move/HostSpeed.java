package dev.lockstep.core.move;

/** The share of its processors' speed that a shard receives. See journal/steal-time.md. */
public final class HostSpeed {
  /** A slower shard receives partitions only if no other can. */
  static final double MIN_HEALTHY_SPEED = 0.5;

  /** A target needs this share of the capacity that served the same clients on the source. */
  private static final double MIN_CAPACITY_SHARE = 0.7;

  /** A primary works about this many times as much for a build as a standby does. */
  private static final double PRIMARY_TO_STANDBY_RATIO = 3;

  /** Smaller differences are noise, and must not outweigh the other criteria of a placement. */
  private static final double STEP = 0.125;

  private HostSpeed() {}

  /** The arguments are the shares of the requested processor time that a hypervisor withholds. */
  public static double computeSpeed(double primaryStolenShare, double maxStolenShare) {
    double speed =
        Math.min(1 - primaryStolenShare, PRIMARY_TO_STANDBY_RATIO * (1 - maxStolenShare));
    return Math.clamp(STEP * Math.ceil(speed / STEP), STEP, 1);
  }

  /** Each capacity is a shard's processors, multiplied by its speed. */
  static boolean canReplace(double targetCapacity, double sourceCapacity) {
    return targetCapacity >= MIN_CAPACITY_SHARE * sourceCapacity;
  }
}
