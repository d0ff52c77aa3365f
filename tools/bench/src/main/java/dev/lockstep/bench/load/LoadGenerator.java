package dev.lockstep.bench.load;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.wire.io.EventLoop;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop traffic on an {@link EventTable}. Operations are scheduled at a fixed rate, any idle
 * connection takes the next one, and latency counts from the scheduled start. For every 1,000
 * writes (850 inserts, 100 updates, 50 upserts) there are 20 point reads and one cross-shard read.
 */
public final class LoadGenerator implements Traffic {
  /**
   * The shape of the traffic.
   *
   * @param midnightSeconds for this long, the second newest partition is today's
   */
  public record Settings(
      int writesPerSecond, int connectionCount, int rowsPerInsert, int midnightSeconds) {
    public Settings {
      if (writesPerSecond < 0 || connectionCount < 1 || rowsPerInsert < 1 || midnightSeconds < 0) {
        throw new IllegalArgumentException(
            "invalid load: writesPerSecond=%d, connectionCount=%d, rowsPerInsert=%d, midnightSeconds=%d"
                .formatted(writesPerSecond, connectionCount, rowsPerInsert, midnightSeconds));
      }
    }

    public Settings(int writesPerSecond, int connectionCount, int rowsPerInsert) {
      this(writesPerSecond, connectionCount, rowsPerInsert, 0);
    }
  }

  private static final int CYCLE_LENGTH = 1021;
  private static final int WRITES_PER_CYCLE = 1000;

  /** Coprime to the cycle length, so that it permutes the operations of a cycle. */
  private static final int CYCLE_STRIDE = 631;

  private static final long RECONNECT_DELAY_NANOS = 100_000_000;
  private static final int NETWORK_TIMEOUT_MILLIS = 90_000;

  private final EventTable table;
  private final Settings settings;
  private final List<SqlEndpoint> servers;
  private final LoadShare share;
  private final TrafficRecord record;
  private final @Nullable PartitionOwners owners;
  private final ExecutorService workers =
      Executors.newThreadPerTaskExecutor(EventLoop.getThreadFactory());
  private final AtomicLong nextOperation = new AtomicLong();
  private final Semaphore connectedWorkers = new Semaphore(0);
  private final CompletableFuture<Long> scheduleStart = new CompletableFuture<>();
  private volatile long stopNanos = Long.MAX_VALUE;

  /** Opens the connections, then starts the traffic on a table that holds only its initial rows. */
  public LoadGenerator(EventTable table, Settings settings, List<SqlEndpoint> servers) {
    this(table, settings, LoadShare.ALL, servers, null);
  }

  /** Sends the traffic through all gateways of {@code cluster}, and records latency by shard. */
  public LoadGenerator(EventTable table, Settings settings, ClusterConnection cluster) {
    this(table, settings, LoadShare.ALL, cluster.getApplicationEndpoints(), cluster);
  }

  /** Sends only {@code share} of the traffic that {@code settings} describes. */
  LoadGenerator(
      EventTable table,
      Settings settings,
      LoadShare share,
      List<SqlEndpoint> servers,
      @Nullable ClusterConnection cluster) {
    if (settings.writesPerSecond() > 0 && table.rowsPerPartition() == 0) {
      throw new IllegalArgumentException("traffic requires at least one row per partition");
    } else if (settings.midnightSeconds() > 0 && table.partitionCount() == 1) {
      throw new IllegalArgumentException(
          "traffic across midnight requires at least two partitions");
    }
    this.owners = cluster == null ? null : new PartitionOwners(cluster, table);
    this.table = table;
    this.settings = settings;
    this.servers = servers;
    this.share = share;
    this.record = new TrafficRecord(table, share);
    int workerCount =
        settings.writesPerSecond() == 0
            ? 0
            : Math.max(1, share.divideTotal(settings.connectionCount()));
    IntStream.range(0, workerCount).forEach(index -> workers.execute(() -> runWorker(index)));
    connectedWorkers.acquireUninterruptibly(workerCount);
    scheduleStart.complete(System.nanoTime());
  }

  public LatencyLog getWriteLatencies() {
    return record.getWriteLatencies();
  }

  public List<String> describeErrors() {
    return record.describeErrors();
  }

  /**
   * Stops the traffic, and describes each wrong answer and each difference between the clients'
   * record and the shards' PostgreSQL, read directly.
   */
  public List<String> findViolations(ClusterConnection cluster)
      throws IOException, InterruptedException {
    return stopTraffic().findViolations(cluster);
  }

  @Override
  public TrafficRecord stopTraffic() {
    close();
    return record;
  }

  private void runWorker(int workerIndex) {
    for (int attempt = workerIndex; System.nanoTime() < stopNanos; attempt++) {
      try (Connection connection = openConnection(servers.get(attempt % servers.size()))) {
        connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
        runOperations(connection);
      } catch (SQLException failure) {
        record.recordError(failure);
        LockSupport.parkNanos(RECONNECT_DELAY_NANOS);
      }
    }
  }

  /** A failed attempt counts too, so that an unreachable gateway does not prevent the start. */
  private Connection openConnection(SqlEndpoint server) throws SQLException {
    try {
      return server.openConnection(Map.of("socketFactory", PolledSocketFactory.class.getName()));
    } finally {
      connectedWorkers.release();
    }
  }

  private void runOperations(Connection connection) throws SQLException {
    EventClient client =
        new EventClient(connection, table, settings.rowsPerInsert(), share, record);
    long startNanos = scheduleStart.join();
    long midnightNanos = startNanos + settings.midnightSeconds() * LatencyLog.SECOND_NANOS;
    double intervalNanos = 1e9 * WRITES_PER_CYCLE / CYCLE_LENGTH / settings.writesPerSecond();
    while (!connection.isClosed()) {
      long operation = nextOperation.getAndIncrement() * share.hostCount() + share.hostIndex();
      long scheduledNanos = startNanos + (long) (operation * intervalNanos);
      if (!waitUntil(scheduledNanos)) {
        return;
      }
      long sendNanos = System.nanoTime();
      int slot = (int) (operation * CYCLE_STRIDE % CYCLE_LENGTH);
      int age = client.drawAge(scheduledNanos < midnightNanos ? 1 : 0);
      try {
        executeOperation(client, slot, age);
      } catch (SQLException failure) {
        record.recordError(failure);
      }
      if (slot < WRITES_PER_CYCLE) {
        long endNanos = System.nanoTime();
        record.getWriteLatencies().recordLatency(scheduledNanos, endNanos);
        if (owners != null) {
          record
              .getShardLog(owners.getShardId(client.getLastWrittenEvent()))
              .recordLatency(scheduledNanos, endNanos);
        }
        record.getSendDelays().recordLatency(scheduledNanos, sendNanos);
      }
    }
  }

  /** Returns false if the traffic stops before {@code scheduledNanos}. */
  private boolean waitUntil(long scheduledNanos) {
    while (scheduledNanos < stopNanos) {
      long nowNanos = System.nanoTime();
      if (scheduledNanos <= nowNanos) {
        return true;
      }
      EventLoop.parkUntil(Math.min(scheduledNanos, nowNanos + RECONNECT_DELAY_NANOS));
    }
    return false;
  }

  private static void executeOperation(EventClient client, int slot, int age) throws SQLException {
    if (slot < 850) {
      client.insertEvents(age);
    } else if (slot < 950) {
      client.updateEvent(age);
    } else if (slot < WRITES_PER_CYCLE) {
      client.upsertEvent(age);
    } else if (slot < CYCLE_LENGTH - 1) {
      client.readEvent(age);
    } else {
      client.readHistory(age);
    }
  }

  /** Stops scheduling, and waits for the operations that were already due. */
  @Override
  public void close() {
    long now = System.nanoTime();
    if (now < stopNanos) {
      stopNanos = now;
    }
    workers.close();
    if (owners != null) {
      owners.close();
    }
  }
}
