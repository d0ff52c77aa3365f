package dev.lockstep.core.model;

/** The durations on which shards, coordinators and clients must agree. */
public final class ProtocolTimeouts {
  /** The validity of a serving lease, measured from when the shard sent its view query. */
  public static final long SERVING_LEASE_MILLIS = 2_000;

  /** The wait after which another node's serving lease has expired, allowing 10% clock drift. */
  public static final long SERVING_LEASE_EXPIRY_MILLIS = 2_200;

  /** The time on the quorum clock after which an open vote ends. */
  public static final long VOTE_TIMEOUT_MILLIS = 30_000;

  /** The number of votes of one change; the timeout of the last one aborts the change. */
  public static final int MAX_VOTE_ATTEMPTS = 100;

  /** How long after closing its gate a source may still send its handoff vote. */
  public static final long HANDOFF_DRAIN_MILLIS = 500;

  /** How long after closing its gate a source waits for the decision, before it closes the vote. */
  public static final long HANDOFF_DECISION_MILLIS = 700;

  /** The delay between two ticks of the quorum clock. */
  public static final int TICK_INTERVAL_MILLIS = 400;

  /** How much of a gap between two ticks counts as an election, not as a lost quorum. */
  public static final long MAX_TICK_MILLIS = 5_000;

  private ProtocolTimeouts() {}
}
