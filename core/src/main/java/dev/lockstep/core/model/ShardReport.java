package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's account of one change. The phase PREPARED is a yes vote, so a shard reports PREPARED or
 * COMMITTED only after that state has replicated.
 *
 * @param failure if not null, a no vote with its reason
 * @param waitingFor what currently delays the shard, such as a lock or standby lag
 * @param requiresDrain whether direct clients may hold snapshots in which the copy lacks rows
 * @param voteAttempt the attempt in which a PREPARED shard voted
 * @param invalidRows the rows whose correction the shard awaits
 * @param isolationProblem why the shard can only pace its bulk work, and not isolate it
 * @param moveRevision the {@link ChangePlan#moveRevision} that the shard has adopted
 * @param load null unless the change is scheduled and the shard has measured it
 * @param retainedBytes the disk space that the end of a reverse change would free on each replica
 */
public record ShardReport(
    int shardId,
    String changeId,
    ShardPhase phase,
    @Nullable String failure,
    @Nullable String waitingFor,
    List<PartitionProgress> partitions,
    boolean requiresDrain,
    @OptionalField int voteAttempt,
    @OptionalField List<InvalidRow> invalidRows,
    @OptionalField @Nullable String isolationProblem,
    @OptionalField int moveRevision,
    @OptionalField @Nullable BuildLoad load,
    @OptionalField long retainedBytes) {
  /** Creates a report for a change whose moves are fixed. */
  public ShardReport(
      int shardId,
      String changeId,
      ShardPhase phase,
      @Nullable String failure,
      @Nullable String waitingFor,
      List<PartitionProgress> partitions,
      boolean requiresDrain,
      int voteAttempt,
      List<InvalidRow> invalidRows,
      @Nullable String isolationProblem) {
    this(
        shardId,
        changeId,
        phase,
        failure,
        waitingFor,
        partitions,
        requiresDrain,
        voteAttempt,
        invalidRows,
        isolationProblem,
        0,
        null,
        0);
  }

  /** Creates a report without invalid rows. */
  public ShardReport(
      int shardId,
      String changeId,
      ShardPhase phase,
      @Nullable String failure,
      @Nullable String waitingFor,
      List<PartitionProgress> partitions,
      boolean requiresDrain,
      int voteAttempt) {
    this(
        shardId,
        changeId,
        phase,
        failure,
        waitingFor,
        partitions,
        requiresDrain,
        voteAttempt,
        List.of(),
        null);
  }

  /** Creates a report of the first vote attempt. */
  public ShardReport(
      int shardId,
      String changeId,
      ShardPhase phase,
      @Nullable String failure,
      @Nullable String waitingFor,
      List<PartitionProgress> partitions,
      boolean requiresDrain) {
    this(shardId, changeId, phase, failure, waitingFor, partitions, requiresDrain, 0);
  }

  /** Returns a report with no failure and no partition progress. */
  public static ShardReport of(int shardId, String changeId, ShardPhase phase) {
    return new ShardReport(shardId, changeId, phase, null, null, List.of(), false);
  }

  public ShardReport withLoad(int adoptedRevision, @Nullable BuildLoad newLoad) {
    return new ShardReport(
        shardId,
        changeId,
        phase,
        failure,
        waitingFor,
        partitions,
        requiresDrain,
        voteAttempt,
        invalidRows,
        isolationProblem,
        adoptedRevision,
        newLoad,
        retainedBytes);
  }

  public ShardReport withRetainedBytes(long bytes) {
    return new ShardReport(
        shardId,
        changeId,
        phase,
        failure,
        waitingFor,
        partitions,
        requiresDrain,
        voteAttempt,
        invalidRows,
        isolationProblem,
        moveRevision,
        load,
        bytes);
  }
}
