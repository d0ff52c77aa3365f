package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks.LockedTransaction;
import dev.lockstep.postgres.change.copy.Checkpoints.Stage;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Switches a finished build from logging to mirroring. Writers wait only while the last few log
 * entries are replayed; everything else happens earlier in the same transaction. Used once, while
 * the scheduler is excluded.
 */
final class PrepareStep {
  private static final Duration BLOCKER_GRACE = Duration.ofSeconds(3);

  /** Well below the vote's timeout. */
  private static final Duration MAX_CATCH_UP_TIME = Duration.ofSeconds(3);

  private static final long MIN_PARALLEL_ENTRY_COUNT = 200;

  private final BuildScheduler scheduler;
  private final BuildContext context;
  private final ShadowHierarchy hierarchy;
  private final BuildFailures failures;
  private @Nullable PartitionBuild replayingBuild;
  private long lastEntryCount;

  PrepareStep(BuildScheduler scheduler, ShadowHierarchy hierarchy, BuildFailures failures) {
    this.scheduler = scheduler;
    this.context = scheduler.getContext();
    this.hierarchy = hierarchy;
    this.failures = failures;
  }

  void prepareChange(TransactionHook hook) throws SQLException, InterruptedException {
    try {
      context
          .locks()
          .runWithGrace(
              new LockedTransaction(
                  context.layout().getLiveTable(),
                  "SHARE ROW EXCLUSIVE",
                  Durability.LOCAL,
                  hook,
                  this::switchToMirroring,
                  this::replayRemainingEntries),
              BLOCKER_GRACE);
    } catch (SQLException failure) {
      if (replayingBuild == null) {
        throw failure;
      }
      // The search for the key runs after the rollback has released the writers.
      throw failures.recordIfPermanent(
          BuildFailures.addPartitionName(
              replayingBuild.getTables().name(), replayingBuild.getReplayer().addRowKey(failure)));
    }
  }

  /**
   * Writers see the new function bodies only after the commit, when they next acquire their lock.
   */
  private void switchToMirroring(Connection connection) throws SQLException, InterruptedException {
    replayingBuild = null;
    context
        .checkpoints()
        .advanceStage(connection, Set.of(Stage.BUILDING, Stage.PREPARED), Stage.PREPARED);
    try {
      hierarchy.checkLiveDefinition(connection);
      VerbatimSql.executeAll(
          connection,
          CaptureTriggers.buildMirrorFunctions(
              connection,
              context.layout(),
              context.mapping(),
              scheduler.getReadyBuilds().stream().map(PartitionBuild::getTables).toList()));
      lastEntryCount = Long.MAX_VALUE;
      long deadlineNanos = System.nanoTime() + MAX_CATCH_UP_TIME.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        long previousEntryCount = lastEntryCount;
        lastEntryCount = scheduler.replayFinishedPartitions();
        if (lastEntryCount <= LogReplayer.CAUGHT_UP_ENTRY_COUNT
            || (lastEntryCount >= previousEntryCount
                && lastEntryCount <= 4 * LogReplayer.CAUGHT_UP_ENTRY_COUNT)) {
          return;
        }
      }
    } catch (SQLException failure) {
      throw failures.recordIfPermanent(failure);
    }
  }

  /** In READ COMMITTED these statements see every write that committed during the lock wait. */
  private void replayRemainingEntries(Connection connection)
      throws SQLException, InterruptedException {
    if (lastEntryCount >= MIN_PARALLEL_ENTRY_COUNT) {
      // These transactions commit earlier, so this one's commit makes them durable.
      scheduler.replayFinishedPartitions(LogReplayer::replayWhileBlocked);
    }
    for (PartitionBuild build : scheduler.findBuildsWithBacklog(connection)) {
      replayingBuild = build;
      build.getReplayer().replayAll(connection);
    }
    replayingBuild = null;
    if (!scheduler.findBuildsWithBacklog(connection).isEmpty()) {
      throw new SQLException(
          "a log has entries although writers are locked out", SqlState.SERIALIZATION_FAILURE);
    }
  }
}
