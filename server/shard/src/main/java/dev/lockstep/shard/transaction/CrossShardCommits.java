package dev.lockstep.shard.transaction;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.wire.link.BarrierReply;
import dev.lockstep.wire.link.BarrierReply.State;
import dev.lockstep.wire.link.BarrierRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The two-phase commits in progress on one primary, by global id, and the shard's side of {@link
 * dev.lockstep.wire.link.SnapshotBarrier}. A commit is in progress from before its PREPARE or its
 * decision until its outcome is visible here. Once it is prepared, a client may have seen it, or
 * obtained its locks, on another shard, so later reads wait for its end. Thread-safe.
 */
public final class CrossShardCommits {
  /** Twice this is below the age at which the resolver aborts a prepared transaction. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofMillis(400);

  /** One reader's barrier. It is revoked once it has been removed. */
  public static final class Barrier {
    private final long priority;
    private final BitSet shardIds;
    private final Set<String> deferredIds = new HashSet<>();

    /** The commits that were prepared when the barrier was set, whichever shards they write. */
    private final Set<String> precedingIds = new HashSet<>();

    private Barrier(BarrierRequest request) {
      priority = request.priority();
      shardIds = request.shardIds();
    }
  }

  private final class Commit {
    /** The written shards; empty if they are unknown, which conflicts with every barrier. */
    final BitSet shardIds;

    /**
     * While the commit waits, a new barrier up to this priority also defers it, and any other waits
     * for it. So the wait ends, and priorities decrease along every chain of waits.
     */
    long maxPriority = Long.MIN_VALUE;

    final @Nullable DdlTransactionId ddlId;
    final long startNanos = System.nanoTime();
    boolean prepared;

    /** Whether COMMIT PREPARED may have started. */
    boolean finishing;

    /** The written tables; empty if they are unknown, which includes every table. */
    Set<Long> tableIds = Set.of();

    /** When a statement first waited for the commit. */
    @Nullable Long firstWaitNanos;

    Commit(String globalId, BitSet shardIds) {
      this.shardIds = shardIds;
      ddlId = DdlTransactionId.parse(globalId).orElse(null);
    }

    /** A transaction with a change stays prepared, and invisible everywhere, while that runs. */
    boolean isWaitingForChange() {
      return ddlId != null && ddlId.isChange() && !isChangeCommitted.test(ddlId.decisionId());
    }

    /** Returns whether it may be visible elsewhere and have written what a statement reads. */
    boolean precedesRead(Collection<Long> readTableIds) {
      if (ddlId != null) {
        // The other writes of a change's transaction concern no sharded table.
        return prepared && ddlId.isChange() && readTableIds.isEmpty() && !isWaitingForChange();
      }
      return prepared && mayHaveWritten(readTableIds);
    }

    boolean mayHaveWritten(Collection<Long> readTableIds) {
      return tableIds.isEmpty()
          || readTableIds.isEmpty()
          || !Collections.disjoint(tableIds, readTableIds);
    }

    boolean conflictsWith(Barrier barrier) {
      BitSet commonIds = (BitSet) shardIds.clone();
      commonIds.and(barrier.shardIds);
      return (shardIds.isEmpty() || commonIds.cardinality() > 1) && !isWaitingForChange();
    }
  }

  private final Predicate<String> isChangeCommitted;

  /** Modified only under the monitor. */
  private final Map<String, Commit> commits = new ConcurrentHashMap<>();

  private final Set<Barrier> barriers = new HashSet<>();
  private final AtomicLong endCount = new AtomicLong();

  /** The value of {@link #endCount} after the last commit that included a shard. */
  private final Map<Integer, Long> endCountsByShardId = new HashMap<>();

  private long endCountOfUnknownShards;

  /** {@code isChangeCommitted} tests a change id against the shard's catalog without blocking. */
  public CrossShardCommits(Predicate<String> isChangeCommitted) {
    this.isChangeCommitted = isChangeCommitted;
  }

  /** Returns whether no commit is in progress. Does not block. */
  public boolean isIdle() {
    return commits.isEmpty();
  }

  /** Returns the number of ended commits. A session reads it before it takes a snapshot. */
  public long getEndCount() {
    return endCount.get();
  }

  /** Must precede PREPARE TRANSACTION, and the commit that records a decision. */
  public synchronized void beginCommit(String globalId, BitSet shardIds)
      throws InterruptedException {
    Commit commit = new Commit(globalId, shardIds);
    commits.put(globalId, commit);
    for (Barrier barrier : barriers) {
      if (commit.conflictsWith(barrier)) {
        barrier.deferredIds.add(globalId);
        commit.maxPriority = Math.max(commit.maxPriority, barrier.priority);
      }
    }
    awaitBarriers(globalId);
    commit.maxPriority = Long.MIN_VALUE;
  }

  /** Must precede COMMIT PREPARED. Revokes the barriers that exceed the maximum delay. */
  public synchronized void awaitBarriers(String globalId) throws InterruptedException {
    Commit commit = commits.get(globalId);
    if (commit != null) {
      commit.finishing = commit.prepared;
    }
    if (!waitUntil(
        () -> barriers.stream().noneMatch(barrier -> barrier.deferredIds.contains(globalId)),
        MAX_COMMIT_DELAY)) {
      barriers.removeIf(barrier -> barrier.deferredIds.contains(globalId));
      notifyAll();
    }
  }

  /**
   * Records that PREPARE TRANSACTION has ended, possibly under an earlier primary.
   *
   * @param tableIds the written tables; empty if they are unknown
   */
  public synchronized void markPrepared(String globalId, Set<Long> tableIds) {
    Commit commit = commits.computeIfAbsent(globalId, _ -> new Commit(globalId, new BitSet()));
    commit.prepared = true;
    commit.tableIds = tableIds;
  }

  /**
   * Returns the commits that must end before a statement takes its snapshot.
   *
   * @param tableIds the tables that it reads; empty if it can read any, or an unpartitioned one
   */
  public synchronized List<String> findPrecedingIds(Collection<Long> tableIds) {
    return commits.entrySet().stream()
        .filter(entry -> entry.getValue().precedesRead(tableIds))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the transactions that have the outcome of a change. Does not block. */
  public List<DdlTransactionId> listMigrations() {
    return commits.values().stream()
        .flatMap(commit -> Stream.ofNullable(commit.ddlId))
        .filter(DdlTransactionId::isChange)
        .toList();
  }

  /**
   * Returns the prepared transactions with a catalog request whose writes a statement on {@code
   * tableIds} must see together with that request. Those with unknown tables concern only a
   * statement on several tables, or on an unpartitioned one.
   */
  public List<DdlTransactionId> findRequests(Collection<Long> tableIds) {
    return commits.values().stream()
        .filter(commit -> commit.ddlId != null && !commit.ddlId.isChange())
        .filter(commit -> isPreparedWriter(commit, tableIds))
        .flatMap(commit -> Stream.ofNullable(commit.ddlId))
        .toList();
  }

  private synchronized boolean isPreparedWriter(Commit commit, Collection<Long> tableIds) {
    return commit.prepared
        && commit.mayHaveWritten(tableIds)
        && (tableIds.size() != 1 || !commit.tableIds.isEmpty());
  }

  /**
   * Returns the prepared transactions with a catalog request that may have written one of {@code
   * tableIds} and another shard, each with its shards. {@link #findPrecedingIds} omits them.
   */
  public Map<DdlTransactionId, BitSet> findMultiShardRequests(Collection<Long> tableIds) {
    return collectMultiShardRequests(commit -> commit.mayHaveWritten(tableIds));
  }

  /** Returns those of all tables for which the barrier of {@code request} would not wait. */
  public Map<DdlTransactionId, BitSet> findMultiShardRequests(BarrierRequest request) {
    return collectMultiShardRequests(commit -> !commit.conflictsWith(new Barrier(request)));
  }

  private synchronized Map<DdlTransactionId, BitSet> collectMultiShardRequests(
      Predicate<Commit> filter) {
    Map<DdlTransactionId, BitSet> requests = new HashMap<>();
    for (Commit commit : commits.values()) {
      if (commit.ddlId != null
          && !commit.ddlId.isChange()
          && commit.prepared
          && commit.shardIds.cardinality() != 1
          && filter.test(commit)) {
        requests.put(commit.ddlId, commit.shardIds);
      }
    }
    return requests;
  }

  /**
   * Returns whether the transaction is certain to be uncommitted here. An earlier agent may have
   * started the commit of one whose shards are unknown.
   */
  public synchronized boolean isPending(String globalId) {
    Commit commit = commits.get(globalId);
    return commit != null && !commit.finishing && !commit.shardIds.isEmpty();
  }

  /**
   * Returns whether {@code globalIds} have ended. {@code timeout} counts from the first wait for a
   * commit, so that statements do not queue behind one that is in doubt.
   */
  public synchronized boolean awaitCommits(List<String> globalIds, Duration timeout)
      throws InterruptedException {
    long nowNanos = System.nanoTime();
    long startNanos = nowNanos;
    for (String globalId : globalIds) {
      Commit commit = commits.get(globalId);
      if (commit != null) {
        commit.firstWaitNanos = requireNonNullElse(commit.firstWaitNanos, nowNanos);
        startNanos = commit.firstWaitNanos - startNanos < 0 ? commit.firstWaitNanos : startNanos;
      }
    }
    return waitUntil(
        () -> globalIds.stream().noneMatch(commits::containsKey),
        timeout.minusNanos(nowNanos - startNanos));
  }

  /** Returns whether a prepared transaction keeps its locks until its DDL has been applied. */
  public synchronized boolean hasWaitingMigration() {
    return commits.values().stream()
        .anyMatch(
            commit ->
                commit.isWaitingForChange() || (commit.ddlId != null && !commit.ddlId.isChange()));
  }

  /** Returns whether a prepared transaction without DDL has had no outcome for {@code age}. */
  public synchronized boolean hasCommitInDoubt(Duration age) {
    long nowNanos = System.nanoTime();
    return commits.values().stream()
        .anyMatch(
            commit ->
                commit.prepared
                    && commit.ddlId == null
                    && nowNanos - commit.startNanos > age.toNanos());
  }

  synchronized Set<String> getPreparedIds() {
    return commits.entrySet().stream()
        .filter(entry -> entry.getValue().prepared)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Records that a transaction has committed or rolled back here. */
  public synchronized void endCommit(String globalId) {
    Commit commit = commits.remove(globalId);
    if (commit != null) {
      recordEnd(commit.shardIds);
      notifyAll();
    }
  }

  /** A decision can become visible after its connection has failed, and so after its endCommit. */
  public synchronized void recordLateDecision() {
    recordEnd(new BitSet());
  }

  private void recordEnd(BitSet shardIds) {
    long count = endCount.incrementAndGet();
    if (shardIds.isEmpty()) {
      endCountOfUnknownShards = count;
    }
    shardIds.stream().forEach(shardId -> endCountsByShardId.put(shardId, count));
  }

  public synchronized Barrier addBarrier(BarrierRequest request) {
    Barrier barrier = new Barrier(request);
    commits.forEach(
        (globalId, commit) -> {
          if (barrier.priority <= commit.maxPriority && commit.conflictsWith(barrier)) {
            barrier.deferredIds.add(globalId);
          } else if (commit.prepared && commit.ddlId == null) {
            barrier.precedingIds.add(globalId);
          }
        });
    barriers.add(barrier);
    return barrier;
  }

  /** Makes {@code barrier} also wait for {@code globalIds} before it is drained. */
  public synchronized void addPrecedingIds(Barrier barrier, List<String> globalIds) {
    barrier.precedingIds.addAll(globalIds);
  }

  /** Answers {@code request}; {@code snapshotEndCount} precedes the session's snapshot, if any. */
  public synchronized BarrierReply pollBarrier(
      Barrier barrier, BarrierRequest request, long snapshotEndCount) throws InterruptedException {
    barrier.deferredIds.addAll(request.deferredIds());
    boolean drained =
        waitUntil(() -> isDrained(barrier), Duration.ofMillis(request.timeoutMillis()));
    State state = drained ? State.DRAINED : State.DRAINING;
    if (request.newPeerIds().stream()
        .anyMatch(peerId -> getLastEndCount(peerId) > snapshotEndCount)) {
      state = State.OUTDATED;
    } else if (!barriers.contains(barrier)) {
      state = State.REVOKED;
    }
    Set<String> knownIds = Set.copyOf(request.deferredIds());
    return new BarrierReply(
        state, barrier.deferredIds.stream().filter(id -> !knownIds.contains(id)).toList());
  }

  private long getLastEndCount(int shardId) {
    return Math.max(endCountOfUnknownShards, endCountsByShardId.getOrDefault(shardId, 0L));
  }

  private boolean isDrained(Barrier barrier) {
    return commits.entrySet().stream()
        .allMatch(
            entry ->
                barrier.deferredIds.contains(entry.getKey())
                    || !(barrier.precedingIds.contains(entry.getKey())
                        || entry.getValue().conflictsWith(barrier)));
  }

  /** Returns false if {@code barrier} had been revoked. */
  public synchronized boolean removeBarrier(Barrier barrier) {
    if (!barrier.deferredIds.isEmpty()) {
      notifyAll();
    }
    return barriers.remove(barrier);
  }

  /** Lets every deferred commit continue. */
  public synchronized void revokeBarriers() {
    barriers.clear();
    notifyAll();
  }

  private boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }
}
