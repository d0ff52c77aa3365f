package dev.lockstep.shard.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.lockstep.core.failover.HostLoad;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the throughput of a disk, and the time to overwrite and flush one block. Not
 * thread-safe.
 */
final class DiskSampler {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSampler.class);
  private static final int BLOCK_BYTES = 8192;

  private final Path directory;
  private final RecentValues flushMillis = new RecentValues();
  private final RecentValues bytesPerSecond = new RecentValues();
  private CompletableFuture<Long> flushEndNanos;
  private long flushStartNanos;
  private long lastFlushNanos;
  private long sampleNanos = System.nanoTime();
  private double transferredBytes;

  DiskSampler(Path directory) {
    this.directory = directory;
    transferredBytes = DiskStatistics.readWeightedBytes(directory);
    flushEndNanos = startFlush();
  }

  /** Does not wait for the disk. */
  HostLoad.Disk takeSample() {
    long nowNanos = System.nanoTime();
    if (flushEndNanos.isDone()) {
      lastFlushNanos = flushEndNanos.join() - flushStartNanos;
      flushEndNanos = startFlush();
    }
    double millis = Math.max(lastFlushNanos, nowNanos - flushStartNanos) / 1e6;
    flushMillis.addValue(millis);
    double totalBytes = DiskStatistics.readWeightedBytes(directory);
    bytesPerSecond.addValue((totalBytes - transferredBytes) * 1e9 / (nowNanos - sampleNanos));
    transferredBytes = totalBytes;
    sampleNanos = nowNanos;
    return new HostLoad.Disk(
        millis,
        flushMillis.summarize().getMax(),
        Double.isNaN(totalBytes) ? -1 : bytesPerSecond.summarize().getAverage());
  }

  private CompletableFuture<Long> startFlush() {
    flushStartNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(this::flushBlock, Thread.ofPlatform().daemon()::start);
  }

  /** The file remains, because a flush that allocates a block also commits the journal. */
  private long flushBlock() {
    try (FileChannel channel = FileChannel.open(directory.resolve("load-probe"), CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
      channel.force(false);
    } catch (IOException failure) {
      LOG.debug("cannot probe the disk of {}", directory, failure);
    }
    return System.nanoTime();
  }
}
