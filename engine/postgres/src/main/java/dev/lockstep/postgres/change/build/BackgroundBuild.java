package dev.lockstep.postgres.change.build;

import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.context.BuildFailures.ResumableWork;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs the {@link BuildScheduler} of one change, and the in-memory state that a
 * restart discards. Thread-safe, except that restarts must not overlap.
 */
public final class BackgroundBuild {
  /** Creates the scheduler from the stored definition of the change. */
  @FunctionalInterface
  public interface SchedulerFactory {
    BuildScheduler createScheduler(BuildFailures failures)
        throws SQLException, InterruptedException;
  }

  private final String threadName;
  private final Supplier<BuildFailures> failuresFactory;
  private final SchedulerFactory schedulerFactory;
  private final ResumableWork work;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile BuildFailures failures;
  private volatile Thread thread;
  private volatile @Nullable BuildScheduler scheduler;

  /** The thread repeats {@code work} after transient failures. */
  public BackgroundBuild(
      String threadName,
      Supplier<BuildFailures> failuresFactory,
      SchedulerFactory schedulerFactory,
      ResumableWork work) {
    this.threadName = threadName;
    this.failuresFactory = failuresFactory;
    this.schedulerFactory = schedulerFactory;
    this.work = work;
    this.failures = failuresFactory.get();
    this.thread = createThread();
  }

  public BuildFailures getFailures() {
    return failures;
  }

  /** Returns null until {@link #loadScheduler} has succeeded. */
  public @Nullable BuildScheduler findScheduler() {
    return scheduler;
  }

  public synchronized BuildScheduler loadScheduler() throws SQLException, InterruptedException {
    BuildScheduler current = scheduler;
    if (current == null) {
      current = schedulerFactory.createScheduler(failures);
      scheduler = current;
    }
    return current;
  }

  /** Returns false, and does nothing, if the thread has been started or stopped before. */
  public boolean tryStartThread() {
    if (started.getAndSet(true)) {
      return false;
    }
    thread.start();
    return true;
  }

  public boolean isRunning() {
    return thread.isAlive();
  }

  public void interruptThread() {
    thread.interrupt();
  }

  public void stopThread() {
    if (started.getAndSet(true)) {
      ParallelTasks.stopThreads(List.of(thread));
    }
  }

  /** Discards the in-memory state of the build and resumes it from its checkpoints. */
  public void restartThread() {
    stopThread();
    scheduler = null;
    failures = failuresFactory.get();
    thread = createThread();
    thread.start();
  }

  private Thread createThread() {
    return Thread.ofVirtual().name(threadName).unstarted(() -> failures.runWithRetries(work));
  }
}
