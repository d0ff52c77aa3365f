package dev.lockstep.core.model;

/** The durations on which shards, coordinators and clients must agree. */
public final class ProtocolTimeouts {
  /** The validity of a serving lease, measured from when the shard sent its view query. */
  public static final long SERVING_LEASE_MILLIS = 2_000;

  /** The wait after which another node's serving lease has expired, allowing 10% clock drift. */
  public static final long SERVING_LEASE_EXPIRY_MILLIS = 2_200;

  /** The time with a metadata quorum after which an open vote aborts. */
  public static final long VOTE_TIMEOUT_MILLIS = 30_000;

  /** Bounds how much of an outage one delayed renewal can add to the quorum clock. */
  public static final long MAX_CLOCK_STEP_MILLIS = 1_000;

  /** How much of a gap between two metadata reads counts as an election, not as a lost quorum. */
  public static final long MAX_VIEW_GAP_MILLIS = 5_000;

  private ProtocolTimeouts() {}
}
