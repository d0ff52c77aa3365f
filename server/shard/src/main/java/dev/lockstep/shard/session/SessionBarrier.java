package dev.lockstep.shard.session;

import dev.lockstep.shard.transaction.CrossShardCommits;
import dev.lockstep.shard.transaction.PreparedTransactionResolver;
import dev.lockstep.wire.link.BarrierReply;
import dev.lockstep.wire.link.BarrierRequest;
import dev.lockstep.wire.link.StatementTemplate;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The snapshot barrier and the reserved connection of one session link. Not thread-safe. */
final class SessionBarrier implements AutoCloseable {
  private final CrossShardCommits commits;
  private final PreparedTransactionResolver resolver;
  private final GatedSession session;
  private CrossShardCommits.@Nullable Barrier barrier;
  private boolean connectionReserved;
  private long snapshotEndCount;
  private int remainingStatementCount;
  private boolean releasesAtBind;

  SessionBarrier(
      CrossShardCommits commits, PreparedTransactionResolver resolver, GatedSession session) {
    this.resolver = resolver;
    this.commits = commits;
    this.session = session;
  }

  boolean hasBarrier() {
    return barrier != null;
  }

  boolean isConnectionReserved() {
    return connectionReserved;
  }

  /** Keeps a connection until the next statement; returns false if there is none to keep. */
  boolean reserveConnection(boolean waits) throws IOException, InterruptedException {
    if (waits) {
      session.acquireLease();
    }
    connectionReserved = session.tryAcquireLease();
    return connectionReserved;
  }

  /** The connection comes first, because deferred commits could otherwise hold the whole pool. */
  BarrierReply pollBarrier(BarrierRequest request) throws IOException, InterruptedException {
    if (!reserveConnection(false)) {
      return new BarrierReply(BarrierReply.State.NO_CONNECTION, List.of());
    }
    if (barrier == null) {
      List<String> globalIds =
          resolver.expirePartialCommits(commits.findMultiShardRequests(request));
      barrier = commits.addBarrier(request);
      commits.addPrecedingIds(barrier, globalIds);
    }
    return commits.pollBarrier(barrier, request, snapshotEndCount);
  }

  void releaseBarrierAfter(int statementCount) {
    remainingStatementCount = statementCount;
  }

  /** Must precede each statement. */
  void beginStatement(StatementTemplate template) {
    connectionReserved = false;
    if (!session.isInTransaction()) {
      snapshotEndCount = commits.getEndCount();
    }
    if (remainingStatementCount > 0 && template.versions().dependsOnCatalog()) {
      releasesAtBind = --remainingStatementCount == 0;
    }
  }

  /**
   * Must follow a statement's BindComplete, by which a query has its snapshot, or its failure.
   * Returns false if it was the last statement of a barrier that has been revoked.
   */
  boolean completeBind() {
    return !releasesAtBind || releaseBarrier(false);
  }

  boolean releasesAtBind() {
    return releasesAtBind;
  }

  /** Returns whether the barrier was in effect until now. */
  boolean releaseBarrier(boolean keepsConnection) {
    boolean wasInEffect = barrier != null && commits.removeBarrier(barrier);
    barrier = null;
    remainingStatementCount = 0;
    releasesAtBind = false;
    connectionReserved &= keepsConnection;
    return wasInEffect;
  }

  @Override
  public void close() {
    releaseBarrier(false);
  }
}
