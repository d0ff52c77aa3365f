package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.participant.ObservedChange;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.SourceChange;
import dev.lockstep.postgres.change.TargetChange;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.state.StoredState;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The in-memory state of a change from its Begin to the end of its cleanup. Thread-safe. */
final class LocalChange {
  private static final BuildProgress.PartitionState PENDING =
      new BuildProgress.PartitionState(PartitionPhase.PENDING, 0, 0);

  private final ChangeEngine engine;
  private final ChangeExecution execution;
  private final BuildLoadMonitor loadMonitor;
  private final int openedRevision;
  private volatile ShardChange record;
  private volatile StoredState.StoredChange stored;
  private volatile @Nullable LeasedView sourceVersionLease;
  private volatile BuildProgress.@Nullable Failure externalFailure;
  private volatile @Nullable String routineDigest;

  private volatile boolean preparing;
  private volatile boolean prepareAttempted;

  /** Initially true, because an earlier primary of a prepared source may have handed off. */
  private volatile boolean handedOff = true;

  LocalChange(
      ShardChange record,
      ChangeEngine engine,
      PeerServers peers,
      BuildLoadMonitor.Factory loadMonitors,
      StoredState state)
      throws SQLException {
    this.engine = engine;
    this.record = record;
    this.stored = new StoredState.StoredChange(ShardPhase.IDLE, record);
    Intent intent = Objects.requireNonNull(record.intent());
    StoredState.StoredTable table = state.tables().get(intent.tableId());
    this.execution =
        engine.openExecution(intent, table == null ? null : table.adoptedNamespace(), peers);
    this.openedRevision = intent.plan().moveRevision();
    this.loadMonitor =
        loadMonitors.createMonitor(
            intent, execution::getProgress, () -> stored.phase() == ShardPhase.COPYING);
  }

  /** Returns whether a Begin would create the objects of the moves in {@code latest}. */
  boolean isOpenedWith(ShardChange latest) {
    return openedRevision == getMoveRevision(latest);
  }

  /** Starts or resumes the background work. Idempotent. */
  void startBuild() {
    execution.setControls(record.controls());
    execution.startBuild();
    loadMonitor.startSampling();
  }

  boolean isSource() {
    return getIntent().plan().isSource(getIntent().shardId());
  }

  /** Requires {@link #isSource}. */
  SourceChange getSource() {
    return execution.findLayer(SourceChange.class).orElseThrow();
  }

  Optional<TargetChange> findTarget() {
    return execution
        .findLayer(TargetChange.class)
        .filter(_ -> getIntent().plan().isTarget(getIntent().shardId()));
  }

  void close() {
    loadMonitor.close();
    execution.close();
  }

  ChangeExecution getExecution() {
    return execution;
  }

  ShardChange getRecord() {
    return record;
  }

  Intent getIntent() {
    return Objects.requireNonNull(record.intent());
  }

  /** Makes the shard vote no, for a permanent cause outside the build. */
  void recordFailure(BuildProgress.Failure failure) {
    externalFailure = failure;
  }

  StoredState.StoredChange getStoredChange() {
    return stored;
  }

  /** The added moves start first, so that no report has their revision without their builds. */
  void setStoredChange(StoredState.StoredChange change) {
    execution.startMoves(Objects.requireNonNull(change.record().intent()).plan());
    stored = change;
  }

  ObservedChange observeChange(boolean coveredByView) {
    StoredState.StoredChange current = stored;
    Intent intent = getIntent();
    return new ObservedChange(
        intent.changeId(),
        intent.tableId(),
        intent.sourceVersion(),
        getPhase(current),
        current.phase() != ShardPhase.IDLE,
        current.record().voteAttempt(),
        coveredByView,
        isHandedOff(),
        getMoveRevision(current.record()));
  }

  private static int getMoveRevision(ShardChange change) {
    return Objects.requireNonNull(change.intent()).plan().moveRevision();
  }

  ShardPhase getPhase() {
    return getPhase(stored);
  }

  /** Returns the stored phase, or READY while a COPYING change could prepare. */
  private ShardPhase getPhase(StoredState.StoredChange current) {
    ShardPhase phase = current.phase();
    return phase == ShardPhase.COPYING && execution.getProgress().ready()
        ? ShardPhase.READY
        : phase;
  }

  boolean isPrepared() {
    return stored.phase() == ShardPhase.PREPARED;
  }

  void setPreparing(boolean preparing) {
    this.preparing = preparing;
    if (preparing) {
      prepareAttempted = true;
    }
  }

  /** The triggers that a prepare step installs can stay active until the swap or the cleanup. */
  boolean mayMirrorWrites() {
    return (prepareAttempted || isPrepared()) && stored.phase() != ShardPhase.COMMITTED;
  }

  /** Returns whether a swap that would terminate a running query may follow at any moment. */
  boolean excludesStreamingReads() {
    return (preparing || isPrepared()) && execution.excludesReaders();
  }

  boolean hasVoted(int voteAttempt) {
    StoredState.StoredChange current = stored;
    return current.phase() == ShardPhase.PREPARED && current.record().voteAttempt() == voteAttempt;
  }

  void setHandedOff(boolean handedOff) {
    this.handedOff = handedOff;
  }

  /** See {@link ObservedChange#handedOff}. */
  boolean isHandedOff() {
    return isSource() && isPrepared() && handedOff;
  }

  boolean isCommitted() {
    Decision decision = record.decision();
    return decision != null && decision.outcome() == Outcome.COMMIT;
  }

  /**
   * Returns whether a failed build is worth repeating: it has not reached a partition, so that is
   * cheap, or it has not seen the routines and enum values of {@code currentDigest}.
   */
  boolean isRetryDue(String currentDigest) {
    BuildProgress progress = execution.getProgress();
    return progress.failure() != null
        && (progress.partitions().isEmpty() || !currentDigest.equals(routineDigest));
  }

  void setRoutineDigest(String digest) {
    routineDigest = digest;
  }

  boolean isAborted() {
    Decision decision = record.decision();
    return decision != null && decision.outcome() == Outcome.ABORT;
  }

  boolean isRunning() {
    ShardPhase phase = stored.phase();
    return phase == ShardPhase.COPYING || phase == ShardPhase.PREPARED;
  }

  /** Adopts the controls and the lease that a metadata read grants. Reads arrive in order. */
  void observeView(LeasedView leased) {
    ShardChange latest = leased.view().findChange(record.changeId()).orElse(null);
    if (latest != null && latest.intent() != null) {
      setRecord(latest);
    }
    if (Participant.renewsSourceVersionLease(record.changeId(), leased.view())) {
      sourceVersionLease = leased;
    }
  }

  void setRecord(ShardChange latest) {
    record = latest;
    execution.setControls(latest.controls());
    findTarget().ifPresent(target -> target.updateMoves(getIntent().plan()));
  }

  boolean holdsSourceVersionLease() {
    LeasedView lease = sourceVersionLease;
    return lease != null && lease.isValid() && !isHandedOff();
  }

  /** Ends the lease after a swap attempt, whose outcome may be unknown. */
  void revokeSourceVersionLease() {
    sourceVersionLease = null;
  }

  /** {@code operationDelay} describes what delays the change's current operation. */
  ShardReport buildReport(@Nullable String operationDelay) {
    StoredState.StoredChange current = stored;
    ShardPhase phase = getPhase(current);
    BuildProgress progress = execution.getProgress();
    BuildProgress.Failure failure = externalFailure != null ? externalFailure : progress.failure();
    // A yes vote is final.
    boolean votesNo = phase != ShardPhase.PREPARED && phase != ShardPhase.COMMITTED;
    Intent intent = getIntent();
    Optional<String> wait = Optional.ofNullable(progress.waitingFor());
    return new ShardReport(
        intent.shardId(),
        intent.changeId(),
        phase,
        failure != null && votesNo
            ? AbortReasons.formatReason(failure.message(), failure.sqlState())
            : null,
        Optional.ofNullable(operationDelay)
            .or(() -> wait.filter(text -> !Throttle.describesGrantLimit(text)))
            .or(loadMonitor::describeHotRows)
            .or(() -> wait)
            .orElse(null),
        intent.listBuiltPartitions().stream()
            .map(partition -> describePartition(partition, progress))
            .toList(),
        execution.requiresDrain(),
        current.record().voteAttempt(),
        progress.listInvalidRows(),
        engine.findIsolationProblem().orElse(null),
        getMoveRevision(current.record()),
        loadMonitor.getLoad(),
        execution.getRetainedBytes());
  }

  private static PartitionProgress describePartition(Partition partition, BuildProgress progress) {
    var state = progress.partitions().getOrDefault(partition.name(), PENDING);
    return new PartitionProgress(
        partition.partitionId(),
        state.phase(),
        state.copiedRows(),
        state.totalRows(),
        state.phase().isRunning() ? partition.name() : null);
  }
}
