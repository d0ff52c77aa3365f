package dev.lockstep.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The log output of a node, which must keep working while the log's disk or pipe hangs. A write
 * normally returns after {@code output} has received it. After one has exceeded {@code timeout},
 * later ones are only queued until the queue is empty, and discarded if it is full. Thread-safe.
 */
final class NonBlockingOutputStream extends OutputStream {
  private static final int MAX_QUEUED_WRITE_COUNT = 10_000;

  private final OutputStream output;
  private final Duration timeout;
  private final ArrayBlockingQueue<Runnable> queue =
      new ArrayBlockingQueue<>(MAX_QUEUED_WRITE_COUNT);
  private final Executor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          queue,
          Thread.ofPlatform().daemon().name("log-writer").factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile boolean stalled;

  NonBlockingOutputStream(OutputStream output, Duration timeout) {
    this.output = output;
    this.timeout = timeout;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    writer.execute(
        () -> {
          try {
            output.write(copy);
            output.flush();
          } catch (IOException _) {
            // As with System.err, no other output can report the failure.
          }
          if (queue.isEmpty()) {
            stalled = false;
          }
          completion.complete(true);
        });
    if (!stalled
        && !completion.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS).join()) {
      stalled = true;
    }
  }
}
