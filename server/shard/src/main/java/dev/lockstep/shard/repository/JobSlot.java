package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods.JobState;
import dev.lockstep.common.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one long job at a time. It uses a platform thread, because a virtual thread that blocks on a
 * hung file system would take a carrier from the data path. Thread-safe.
 */
final class JobSlot {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private final String threadName;

  /** The results that no poll has returned yet, by job id. */
  private final Map<String, JobState> results = new HashMap<>();

  private @Nullable Thread thread;

  JobSlot(String threadName) {
    this.threadName = threadName;
  }

  /** Starts {@code body} unless a job runs, and waits briefly. A result is returned once. */
  JobState pollJob(String jobId, PeriodicTask.Body body) throws InterruptedException {
    Thread running;
    synchronized (this) {
      JobState result = results.remove(jobId);
      if (result != null) {
        return result;
      } else if (thread == null || !thread.isAlive()) {
        thread = Thread.ofPlatform().daemon().name(threadName).start(() -> runJob(jobId, body));
      }
      running = thread;
    }
    var _ = running.join(POLL_TIMEOUT);
    synchronized (this) {
      return Objects.requireNonNullElse(results.remove(jobId), new JobState(false, null));
    }
  }

  /** Interrupts the running job, and returns whether it has ended within {@code timeout}. */
  boolean cancelJob(Duration timeout) throws InterruptedException {
    Thread running;
    synchronized (this) {
      running = thread;
    }
    if (running != null) {
      running.interrupt();
    }
    return running == null || running.join(timeout);
  }

  private void runJob(String jobId, PeriodicTask.Body body) {
    String description = null;
    try {
      body.run();
    } catch (Exception | LinkageError failure) {
      description = Repository.describeFailure(failure);
    }
    synchronized (this) {
      results.put(jobId, new JobState(true, description));
    }
  }
}
