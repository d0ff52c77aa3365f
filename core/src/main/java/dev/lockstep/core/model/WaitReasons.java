package dev.lockstep.core.model;

/** The values of {@link ShardReport#waitingFor} that several modules must recognize. */
public final class WaitReasons {
  /** The bulk work runs at a reduced rate. This is common, so any other reason takes precedence. */
  public static final String THROTTLE =
      "the throttle, which gives priority to clients' writes and to growing partitions";

  private WaitReasons() {}
}
