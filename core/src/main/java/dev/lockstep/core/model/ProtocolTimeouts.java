package dev.lockstep.core.model;

/** The durations on which shards, coordinators and clients must agree. */
public final class ProtocolTimeouts {
  /** The validity of a serving lease, measured from when the shard sent its view query. */
  public static final long SERVING_LEASE_MILLIS = 2_000;

  /** The wait after which another node's serving lease has expired, allowing 10% clock drift. */
  public static final long SERVING_LEASE_EXPIRY_MILLIS = 2_200;

  /** The shortest time between two renewals of the coordinator lease. */
  public static final long LEASE_RENEWAL_INTERVAL_MILLIS = 300;

  /** The longest time for which a candidate waits for a renewal of the coordinator lease. */
  public static final long MAX_TAKEOVER_TIMEOUT_MILLIS = 15_000;

  /** Without a renewal for this long, the holder resigns, and no coordinator counts as running. */
  public static final long COORDINATOR_TIMEOUT_MILLIS = MAX_TAKEOVER_TIMEOUT_MILLIS + 5_000;

  /**
   * The time on the quorum clock that remains for a change after a quorum loss in its vote. Clients
   * may have received UNKNOWN, and must get a final status within 60 s.
   */
  public static final long INTERRUPTED_VOTE_TIMEOUT_MILLIS = 40_000;

  /** The time on the quorum clock after which an open vote ends. */
  public static final long VOTE_TIMEOUT_MILLIS = 30_000;

  /** The number of votes of one change; the timeout of the last one aborts the change. */
  public static final int MAX_VOTE_ATTEMPTS = 100;

  /** How long after closing its gate a source may still send its handoff vote. */
  public static final long HANDOFF_DRAIN_MILLIS = 500;

  /** How long after closing its gate a source waits for the decision, before it closes the vote. */
  public static final long HANDOFF_DECISION_MILLIS = 700;

  /** The same for a source whose drain precedes those of the busier sources. */
  public static final long EARLY_HANDOFF_DECISION_MILLIS = 900;

  /** The delay between two ticks of the quorum clock. */
  public static final int TICK_INTERVAL_MILLIS = 400;

  /** How much of a gap between two ticks counts as an election, not as a lost quorum. */
  public static final long MAX_TICK_MILLIS = 5_000;

  /** How long a requested revert may outlast its retention. */
  public static final long REVERT_GRACE_MILLIS = 600_000;

  private ProtocolTimeouts() {}
}
