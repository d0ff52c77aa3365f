package dev.lockstep.core.participant;

/** Decides whether a shard may run a statement that carries a schema version. */
public final class VersionGate {
  /** The outcome of the version check. */
  public enum Verdict {
    SERVE,
    /** The shard reads the metadata, applies any decision and checks again. */
    CATCH_UP,
    /** The shard refuses; the gateway refreshes its catalog and retries. */
    STALE
  }

  private VersionGate() {}

  /**
   * Checks the version of one table.
   *
   * @param prepared the shard has voted yes on a change of the table and has not applied a decision
   * @param leaseValid a read that satisfies {@link Participant#renewsSourceVersionLease} was sent
   *     less than one serving lease ago
   */
  public static Verdict checkVersion(
      long requestedVersion, long localVersion, boolean prepared, boolean leaseValid) {
    if (requestedVersion < localVersion) {
      return Verdict.STALE;
    }
    if (requestedVersion > localVersion || (prepared && !leaseValid)) {
      return Verdict.CATCH_UP;
    }
    return Verdict.SERVE;
  }
}
