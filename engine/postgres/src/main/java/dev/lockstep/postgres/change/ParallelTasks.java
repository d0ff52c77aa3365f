package dev.lockstep.postgres.change;

import dev.lockstep.common.Parallel;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** Runs database tasks concurrently on virtual threads. */
public final class ParallelTasks {
  /** One of several tasks, identified by its index. */
  @FunctionalInterface
  public interface Task {
    void run(int index) throws SQLException, InterruptedException;
  }

  private ParallelTasks() {}

  /**
   * Runs {@code task} once for each index below {@code taskCount}. The first failure interrupts the
   * other tasks and is thrown after they have ended.
   */
  public static void runTasks(int taskCount, Task task) throws SQLException, InterruptedException {
    if (taskCount == 1) {
      task.run(0);
      return;
    }
    try {
      Parallel.invokeAll(
          IntStream.range(0, taskCount).boxed().toList(),
          index -> {
            task.run(index);
            return true;
          });
    } catch (ExecutionException failure) {
      throw unwrapFailure(failure);
    }
  }

  /** Returns the {@link SQLException} that a task threw; any other cause is a defect. */
  public static SQLException unwrapFailure(ExecutionException failure) {
    if (failure.getCause() instanceof SQLException cause) {
      return cause;
    }
    throw new IllegalStateException("a parallel task failed", failure);
  }

  /**
   * Interrupts {@code threads} and waits until they have ended, even if the caller is interrupted.
   */
  public static void stopThreads(List<Thread> threads) {
    threads.forEach(Thread::interrupt);
    boolean interrupted = false;
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        try {
          thread.join();
        } catch (InterruptedException deferred) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
