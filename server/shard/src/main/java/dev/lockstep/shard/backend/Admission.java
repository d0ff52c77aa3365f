package dev.lockstep.shard.backend;

import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The conditions, other than the gate, under which a primary serves statements. Thread-safe. */
public final class Admission {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);

  private final PrimaryContext primary;
  private final ServingAuthority authority;
  private final CommitBarrier commitBarrier = new CommitBarrier();
  private final LaggingVersions laggingVersions = new LaggingVersions();
  private final AtomicLong unreplicatedCommitCount = new AtomicLong();
  private final AtomicLong confirmedCommitCount = new AtomicLong();
  private final AtomicInteger asynchronousRoutineCount = new AtomicInteger();

  public Admission(PrimaryContext primary, ServingAuthority authority) {
    this.primary = primary;
    this.authority = authority;
  }

  public List<String> getDependentTableNames() {
    return authority.getDependentTableNames();
  }

  public List<String> getChangingTableNames() {
    return authority.getChangingTableNames();
  }

  public List<String> getLiveNamespaces() {
    return authority.getLiveNamespaces();
  }

  public boolean mayMirrorWrites(long tableId) {
    return authority.mayMirrorWrites(tableId);
  }

  public boolean isHandingOff(long tableId) {
    return authority.isHandingOff(tableId);
  }

  /** Returns whether {@code template} is a read that must not start to stream its result now. */
  public boolean excludesStreaming(StatementTemplate template) {
    if (template.access() == Access.READ) {
      for (Versions.TableVersion table : template.versions().tables()) {
        if (authority.excludesStreamingReads(table.tableId())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Throws ABORTED unless this replica is the primary and all that it shows has replicated. */
  public void checkServing() {
    if (!confirmReplication() || !authority.confirmPrimary()) {
      throw new LinkException(
          LinkException.Kind.ABORTED, "shard " + primary.shardId() + " has no confirmed primary");
    }
  }

  public ServingAuthority.Verdict checkVersions(Versions versions) {
    return versions.dependsOnCatalog()
        ? authority.checkVersions(versions)
        : ServingAuthority.Verdict.CURRENT;
  }

  /**
   * Returns whether {@code versions} has a table with the schema that {@code changeId} has created.
   */
  public boolean usesChangedTable(Versions versions, String changeId) {
    return versions.tables().stream().anyMatch(table -> authority.includesChange(table, changeId));
  }

  /** Waits while the shard is behind {@code versions}; throws STALE, or ABORTED on a timeout. */
  public void awaitVersions(Versions versions) throws InterruptedException {
    ServingAuthority.Verdict verdict = checkVersions(versions);
    if (verdict == ServingAuthority.Verdict.BEHIND) {
      authority.awaitVersions(versions, CATCH_UP_TIMEOUT);
      verdict = checkVersions(versions);
    }
    if (verdict == ServingAuthority.Verdict.STALE) {
      throw new LinkException(
          LinkException.Kind.STALE,
          "the schema on shard %d is newer than catalog version %d"
              .formatted(primary.shardId(), versions.catalogVersion()));
    } else if (verdict == ServingAuthority.Verdict.BEHIND) {
      throw refuseLagging(LinkException.Kind.ABORTED, versions);
    }
  }

  /**
   * Throws SNAPSHOT_LOST if the shard is still behind {@code versions} after another statement's
   * timeout. The gateway then holds the statement, which occupies no session meanwhile.
   */
  public void checkNotLagging(Versions versions) {
    if (laggingVersions.containsVersions(versions)
        && checkVersions(versions) == ServingAuthority.Verdict.BEHIND) {
      throw refuseLagging(LinkException.Kind.SNAPSHOT_LOST, versions);
    }
  }

  private LinkException refuseLagging(LinkException.Kind kind, Versions versions) {
    laggingVersions.recordRefusal(versions);
    return new LinkException(
        kind,
        authority.isRepairPending()
            ? "shard %d serves once cluster accept-data-loss has finished; repeat it if it was interrupted"
                .formatted(primary.shardId())
            : "shard %d cannot confirm catalog version %d with the metadata"
                .formatted(primary.shardId(), versions.catalogVersion()));
  }

  /** Throws ABORTED unless {@link ServingAuthority#confirmPartitions} holds. */
  public void checkPartitions(Versions versions) {
    if (!authority.confirmPartitions(versions)) {
      throw new LinkException(
          LinkException.Kind.ABORTED,
          "a direct client has removed a partition from shard " + primary.shardId());
    }
  }

  /** Throws STALE if {@link ServingAuthority#mayNameNewerTable} holds. */
  public void checkTableNames(StatementTemplate template) {
    long catalogVersion = template.versions().catalogVersion();
    if (authority.mayNameNewerTable(catalogVersion, template.sql())) {
      throw new LinkException(
          LinkException.Kind.STALE,
          "the statement names a table that is newer than catalog version " + catalogVersion);
    }
  }

  public CommitBarrier getCommitBarrier() {
    return commitBarrier;
  }

  /** Returns whether the pause lasted until now, and every earlier commit has replicated. */
  public boolean resumeCommits(String pauseId) {
    return commitBarrier.resumeCommits(pauseId)
        && primary.replication().confirmReplication(REPLICATION_TIMEOUT);
  }

  /** Stops admission until a later write has replicated. */
  public void recordUnreplicatedCommit() {
    unreplicatedCommitCount.incrementAndGet();
  }

  /**
   * Precedes code that can commit without waiting for a standby. Until {@link
   * #endAsynchronousRoutine}, each statement waits for a replicated write.
   */
  public void beginAsynchronousRoutine() {
    asynchronousRoutineCount.incrementAndGet();
  }

  public void endAsynchronousRoutine() {
    recordUnreplicatedCommit();
    asynchronousRoutineCount.decrementAndGet();
  }

  /**
   * Must follow a statement, whose snapshot can contain a commit that has followed its admission.
   * Throws a failure of {@code kind} unless those commits have replicated.
   */
  public void checkSnapshotReplicated(LinkException.Kind kind) {
    if (!confirmReplication()) {
      throw new LinkException(
          kind, "a commit on shard " + primary.shardId() + " has not replicated");
    }
  }

  /** Throws OUTCOME_UNKNOWN if the last commit of {@code connection} has not replicated. */
  public void checkReplicated(BackendConnection connection) {
    if (connection.pollUnreplicatedCommit()) {
      recordUnreplicatedCommit();
      checkSnapshotReplicated(LinkException.Kind.OUTCOME_UNKNOWN);
    }
  }

  private boolean confirmReplication() {
    if (asynchronousRoutineCount.get() > 0) {
      recordUnreplicatedCommit();
    }
    long commitCount = unreplicatedCommitCount.get();
    if (commitCount > confirmedCommitCount.get()) {
      if (!primary.replication().confirmReplication(REPLICATION_TIMEOUT)) {
        return false;
      }
      confirmedCommitCount.accumulateAndGet(commitCount, Math::max);
    }
    return true;
  }
}
