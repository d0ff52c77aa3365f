package dev.lockstep.shard.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Loads a host briefly, to measure what it could deliver. */
final class CapacityTests {
  /** Spans several periods of a cgroup's CPU quota. */
  private static final Duration MAX_DURATION = Duration.ofMillis(400);

  private static final int CHUNK_BYTES = 4 << 20;

  /** Exceeds the burst that a throttled disk admits. */
  private static final int MAX_BYTES = 32 << 20;

  private CapacityTests() {}

  /** Returns the processors that {@code threadCount} busy threads receive. */
  static double measureCores(int threadCount) throws InterruptedException {
    ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
    long startNanos = System.nanoTime();
    AtomicLong cpuNanos = new AtomicLong();
    Runnable spin =
        () -> {
          while (System.nanoTime() - startNanos < MAX_DURATION.toNanos()) {}
          cpuNanos.addAndGet(clocks.getCurrentThreadCpuTime());
        };
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(spin)).limit(threadCount).toList();
    for (Thread thread : threads) {
      thread.join();
    }
    return (double) cpuNanos.get() / (System.nanoTime() - startNanos);
  }

  /** Returns the rate of flushed sequential writes in {@code directory}. */
  static double measureBytesPerSecond(Path directory) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
    RandomGenerator.getDefault().nextBytes(chunk.array());
    try (FileChannel channel =
        FileChannel.open(directory.resolve("capacity-test"), CREATE, WRITE, DELETE_ON_CLOSE)) {
      long startNanos = System.nanoTime();
      long byteCount = 0;
      do {
        byteCount += channel.write(chunk.clear());
        channel.force(false);
      } while (byteCount < MAX_BYTES && System.nanoTime() - startNanos < MAX_DURATION.toNanos());
      return byteCount * 1e9 / (System.nanoTime() - startNanos);
    }
  }
}
