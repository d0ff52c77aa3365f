package dev.lockstep.shard.host;

import dev.lockstep.core.failover.HostLoad;
import dev.lockstep.core.failover.HostReport;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.SlowHostState;
import dev.lockstep.core.failover.Slowness;
import dev.lockstep.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a {@link SlowHostState} to this node's host. It measures only while the coordinator asks
 * for that or the node is quarantined. Thread-safe.
 */
public final class HostMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostMonitor.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_TEST_THREAD_COUNT = 8;

  private final Path dataDirectory;
  private final Supplier<Map<Integer, Long>> writeDelays;
  private final SlowHostState state = new SlowHostState();
  private final Semaphore requests = new Semaphore(0);
  private volatile @Nullable Thread thread;
  private volatile @Nullable HostLoad load;

  // Used only by the thread.
  private @Nullable Slowness loggedSlowness;

  /** {@code writeDelays} supplies {@link HostReport#writeDelayMillis}. */
  public HostMonitor(Path dataDirectory, Supplier<Map<Integer, Long>> writeDelays) {
    this.dataDirectory = dataDirectory;
    this.writeDelays = writeDelays;
  }

  /** Starts a platform thread, because a backlog of clients must not delay the samples. */
  public void start(Collection<PostgresServer> servers) {
    thread = Thread.ofPlatform().daemon().name("host monitor").start(() -> runMonitor(servers));
  }

  /** Applies the requests in {@code probe}, and returns the current report without blocking. */
  public HostReport handleProbe(ReplicaProbe probe) {
    state.recordProbe(probe, readClockMillis());
    if (probe.measuresLoad()) {
      requests.release();
    }
    return new HostReport(writeDelays.get(), load, findSlowness().orElse(null));
  }

  public Optional<Slowness> findSlowness() {
    return state.findSlowness(readClockMillis());
  }

  public boolean suspendsBulkWork() {
    return state.suspendsBulkWork(readClockMillis());
  }

  private void runMonitor(Collection<PostgresServer> servers) {
    try {
      // A starved host would need seconds to load the samplers' classes.
      sampleLoad(servers);
      while (true) {
        if (requests.tryAcquire(IDLE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
          sampleLoad(servers);
          requests.drainPermits();
        }
        runDueTest();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void sampleLoad(Collection<PostgresServer> servers) throws InterruptedException {
    try {
      ProcessorSampler processors = new ProcessorSampler(servers);
      DiskSampler disk = new DiskSampler(dataDirectory);
      do {
        Thread.sleep(SAMPLE_INTERVAL);
        load = new HostLoad(processors.takeSample(), disk.takeSample());
        LOG.debug("{} {}", writeDelays.get(), load);
        runDueTest();
      } while (state.measuresLoad(readClockMillis()));
    } catch (RuntimeException failure) {
      LOG.warn("cannot measure this host: {}", failure.toString());
      Thread.sleep(IDLE_INTERVAL);
    } finally {
      load = null;
    }
  }

  private void runDueTest() throws InterruptedException {
    Slowness.Resource resource = state.findDueTest(readClockMillis()).orElse(null);
    if (resource == Slowness.Resource.PROCESSORS) {
      int threadCount = Math.min(MAX_TEST_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
      state.recordProcessorTest(
          CapacityTests.measureCores(threadCount), threadCount, readClockMillis());
    } else if (resource == Slowness.Resource.DISK) {
      state.recordDiskTest(measureDisk(), readClockMillis());
    }
    logTransition(findSlowness().orElse(null));
  }

  private double measureDisk() {
    try {
      return CapacityTests.measureBytesPerSecond(dataDirectory);
    } catch (IOException failure) {
      LOG.warn("cannot test the disk of {}: {}", dataDirectory, failure.toString());
      return 0;
    }
  }

  private void logTransition(@Nullable Slowness current) {
    Slowness previous = loggedSlowness;
    loggedSlowness = current;
    if (current != null && (previous == null || previous.handsOver() != current.handsOver())) {
      LOG.warn("this host is {}", current.formatText());
    } else if (current == null && previous != null) {
      LOG.info("this host no longer counts as slow");
    }
  }

  private static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void close() {
    Optional.ofNullable(thread).ifPresent(Thread::interrupt);
  }
}
