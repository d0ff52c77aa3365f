package dev.lockstep.postgres.change.move;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Measures how fast a moving partition grows on its source, while it is being built. */
final class GrowthMonitor implements AutoCloseable {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** PostgreSQL extends a heap by up to 4 MiB at once, so the rate needs several seconds. */
  private static final int MAX_SAMPLE_COUNT = 16;

  private record Sample(long nanos, long byteCount) {}

  private final SourcePartition source;
  private final IncomingBuild build;
  private final PeriodicTask task = new PeriodicTask("growth", SAMPLE_INTERVAL, this::sampleSize);
  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile double bytesPerSecond;
  private volatile boolean closed;

  /** {@code build} receives each sample of the heap's size, and checks its log with it. */
  GrowthMonitor(SourcePartition source, IncomingBuild build) {
    this.source = source;
    this.build = build;
  }

  private boolean isBuilding() {
    return build.getPhase() != PartitionPhase.READY;
  }

  void start() {
    task.start();
  }

  /** Returns bytes per second, or 0 if the build has ended or the source does not answer. */
  double getRate() {
    return !closed && isBuilding() ? bytesPerSecond : 0;
  }

  private void sampleSize() throws InterruptedException {
    if (!isBuilding()) {
      discardSamples();
      return;
    }
    try {
      samples.addLast(readSample());
      source.getPrimary().runInTransaction(Durability.ASYNCHRONOUS, build::checkLogSize);
    } catch (SQLException _) {
      // The build reports the failures of its source.
      discardSamples();
      return;
    }
    build.recordSourceSize(samples.getLast().byteCount());
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    if (samples.size() > 1) {
      long grownBytes = samples.getLast().byteCount() - samples.getFirst().byteCount();
      bytesPerSecond = grownBytes * 1e9 / (samples.getLast().nanos() - samples.getFirst().nanos());
    }
  }

  private void discardSamples() {
    samples.clear();
    bytesPerSecond = 0;
  }

  private Sample readSample() throws SQLException, InterruptedException {
    return source
        .getPrimary()
        .callWithConnection(
            connection ->
                Jdbc.queryOne(
                    connection,
                    "SELECT pg_relation_size(?::regclass)",
                    row -> new Sample(System.nanoTime(), row.getLong(1)),
                    source.getTable()));
  }

  @Override
  public void close() {
    closed = true;
    task.close();
  }
}
