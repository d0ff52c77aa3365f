package dev.lockstep.client;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces concurrent reads. Each caller receives the result or the failure of a read that started
 * after its call, which preserves linearizability. Thread-safe.
 */
public final class SharedRead<T> {
  private final Supplier<T> source;
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile long startedCount;
  private @Nullable Supplier<T> lastOutcome;

  public SharedRead(Supplier<T> source) {
    this.source = source;
  }

  public T read() {
    long countAtCall = startedCount;
    lock.lock();
    try {
      if (lastOutcome == null || startedCount == countAtCall) {
        startedCount = countAtCall + 1;
        lastOutcome = captureOutcome();
      }
      return lastOutcome.get();
    } finally {
      lock.unlock();
    }
  }

  private Supplier<T> captureOutcome() {
    try {
      T value = source.get();
      return () -> value;
    } catch (RuntimeException failure) {
      return () -> {
        throw failure;
      };
    }
  }
}
