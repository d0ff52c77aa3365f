package dev.lockstep.postgres.change.inplace;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.BuildProgress;
import dev.lockstep.postgres.change.BuildProgress.Failure;
import dev.lockstep.postgres.change.ChangeExecution;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.copy.BuildFailures;
import dev.lockstep.postgres.change.copy.CopyAndSwapChange;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An in-place change that falls back to copy-and-swap on this shard alone, when long queries have
 * delayed it for about as long as a copy would take. Both strategies give the same schema and rows,
 * so shards need not agree. The copy's checkpoint table is the durable record of the fallback.
 * Steps and the fallback synchronize on the instance.
 */
public final class FallbackChange implements ChangeExecution {
  private static final Logger LOG = LoggerFactory.getLogger(FallbackChange.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_BLOCKED_TIME = Duration.ofSeconds(4);
  private static final long ESTIMATED_COPY_BYTES_PER_SECOND = 50L << 20;

  private final ShardEnvironment environment;
  private final Intent intent;
  private final InPlaceChange inPlace;
  private final CopyAndSwapChange copy;
  private final BuildFailures failures;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Thread thread;

  private volatile boolean copying;
  private boolean loaded;

  /** Set when a step that ends the change has been accepted, whether or not it committed. */
  private volatile boolean ended;

  public FallbackChange(
      ShardEnvironment environment, Intent intent, InPlaceChange inPlace, CopyAndSwapChange copy) {
    this.environment = environment;
    this.intent = intent;
    this.inPlace = inPlace;
    this.copy = copy;
    this.failures = new BuildFailures(intent);
    this.thread =
        Thread.ofVirtual()
            .name("fallback-" + intent.changeId())
            .unstarted(() -> failures.runWithRetries(this::superviseBuild));
  }

  @Override
  public synchronized void begin(TransactionHook hook) throws SQLException, InterruptedException {
    inPlace.begin(hook);
  }

  @Override
  public void startBuild() {
    if (!started.getAndSet(true)) {
      thread.start();
    }
  }

  @Override
  public BuildProgress getProgress() {
    if (failures.getPermanentFailure() != null) {
      return new BuildProgress(false, failures.getPermanentFailure(), null, Map.of());
    }
    BuildProgress progress = inPlace.getProgress();
    return copying || isRefusal(progress.failure()) ? copy.getProgress() : progress;
  }

  @Override
  public void setControls(ChangeControls controls) {
    inPlace.setControls(controls);
    copy.setControls(controls);
  }

  @Override
  public void observeOpenVote() {
    inPlace.observeOpenVote();
  }

  @Override
  public boolean requiresDrain() {
    return copying && copy.requiresDrain();
  }

  @Override
  public synchronized void drainSnapshots(TransactionHook hook)
      throws SQLException, InterruptedException {
    getActiveChange().drainSnapshots(hook);
  }

  @Override
  public synchronized void prepare(TransactionHook hook) throws SQLException, InterruptedException {
    getActiveChange().prepare(hook);
  }

  @Override
  public synchronized void swap(TransactionHook hook, SwapGate gate)
      throws SQLException, InterruptedException {
    try {
      getActiveChange().swap(markEndedAfter(hook), gate);
    } catch (CopyRequiredException refusal) {
      LOG.info(
          "change={} shard={}: falling back to copy-and-swap after direct DDL: {}",
          intent.changeId(),
          intent.shardId(),
          refusal.getReason());
      loaded = false;
      copy.beginDespiteForeignKeys(inPlace::dropVote);
      copy.swap(markEndedAfter(hook), gate);
    }
  }

  @Override
  public synchronized void abort(TransactionHook hook) throws SQLException, InterruptedException {
    getActiveChange().abort(markEndedAfter(hook));
  }

  @Override
  public synchronized void addPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    getActiveChange().addPartition(partitionName, hook);
  }

  @Override
  public synchronized void dropPartition(String partitionName, TransactionHook hook)
      throws SQLException, InterruptedException {
    getActiveChange().dropPartition(partitionName, hook);
  }

  @Override
  public synchronized void cleanUp() throws SQLException, InterruptedException {
    if (isCopying()) {
      copy.cleanUp();
    }
    inPlace.cleanUp();
  }

  @Override
  public void close() {
    if (started.getAndSet(true)) {
      ParallelTasks.stopThreads(List.of(thread));
    }
    inPlace.close();
    copy.close();
  }

  private TransactionHook markEndedAfter(TransactionHook hook) {
    return connection -> {
      hook.run(connection);
      ended = true;
    };
  }

  private ChangeExecution getActiveChange() throws SQLException, InterruptedException {
    return isCopying() ? copy : inPlace;
  }

  private synchronized boolean isCopying() throws SQLException, InterruptedException {
    if (!loaded) {
      copying = inPlace.callWithConnection(copy::hasBegun);
      loaded = true;
    }
    return copying;
  }

  private void superviseBuild() throws SQLException, InterruptedException {
    if (!isCopying()) {
      inPlace.startBuild();
      while (!ended && !isFallbackDue()) {
        Thread.sleep(POLL_INTERVAL);
      }
      beginCopy();
    }
    if (isCopying()) {
      copy.startBuild();
    }
  }

  private boolean isFallbackDue() {
    InPlaceBuild build = inPlace.getBuild();
    Duration copyTime =
        MIN_BLOCKED_TIME.plusSeconds(build.getTableBytes() / ESTIMATED_COPY_BYTES_PER_SECOND);
    Failure failure = build.getProgress().failure();
    return failure != null
        ? isRefusal(failure)
        : StrategySelector.allowsFallback(intent.plan())
            && build.getBlockedTime().compareTo(copyTime) > 0
            && !build.exceedsVoteDelay(copyTime)
            // Snapshots can be drained only before the vote opens.
            && !(copy.requiresDrain() && build.isVoteOpen())
            && !ChangeEstimator.exceedsUncheckedLimit(environment, build.getTableBytes())
            && environment.getFreeDiskBytes() > build.getTableBytes() + Throttle.DISK_RESERVE_BYTES;
  }

  /** This shard's partitions can require a copy although those of the planning shard did not. */
  private boolean isRefusal(@Nullable Failure failure) {
    return StrategySelector.allowsFallback(intent.plan())
        && failure != null
        && failure.sqlState().equals(SqlState.FEATURE_NOT_SUPPORTED);
  }

  private synchronized void beginCopy() throws SQLException, InterruptedException {
    if (ended || inPlace.isPrepared()) {
      return;
    }
    LOG.info(
        "change={} shard={}: falling back to copy-and-swap after waiting {} ms for long"
            + " transactions",
        intent.changeId(),
        intent.shardId(),
        inPlace.getBuild().getBlockedTime().toMillis());
    inPlace.getBuild().stopBuild();
    // After an exception only the database tells whether the copy has begun.
    loaded = false;
    copy.begin(_ -> {});
  }
}
