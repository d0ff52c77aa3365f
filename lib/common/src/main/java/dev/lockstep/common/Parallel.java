package dev.lockstep.common;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a blocking task for each input, each on its own virtual thread. */
public final class Parallel {
  /** A task with a result. */
  @FunctionalInterface
  public interface Mapper<T, R> {
    R apply(T input) throws Exception;
  }

  /** A task without a result. */
  @FunctionalInterface
  public interface Action<T> {
    void run(T input) throws Exception;
  }

  private Parallel() {}

  /**
   * Returns the results in the order of {@code inputs}.
   *
   * @throws IOException caused by the first failure, which interrupts the other tasks
   */
  public static <T, R> List<R> map(Collection<T> inputs, Mapper<T, R> mapper)
      throws IOException, InterruptedException {
    try {
      return invokeAll(inputs, mapper);
    } catch (ExecutionException failure) {
      Throwable cause = failure.getCause() == null ? failure : failure.getCause();
      throw new IOException(cause.getMessage(), cause);
    }
  }

  /** Like {@link #map}, for a caller that translates the first failure itself. */
  public static <T, R> List<R> invokeAll(Collection<T> inputs, Mapper<T, R> mapper)
      throws ExecutionException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var completions = new ExecutorCompletionService<R>(executor);
      List<Future<R>> results = new ArrayList<>();
      inputs.forEach(input -> results.add(completions.submit(() -> mapper.apply(input))));
      try {
        for (int count = 0; count < results.size(); count++) {
          completions.take().get();
        }
      } finally {
        executor.shutdownNow();
      }
      return results.stream().map(Future::resultNow).toList();
    }
  }

  /** Runs {@code action} for each input, with the failure handling of {@link #map}. */
  public static <T> void forEach(Collection<T> inputs, Action<T> action)
      throws IOException, InterruptedException {
    map(
        inputs,
        input -> {
          action.run(input);
          return true;
        });
  }
}
