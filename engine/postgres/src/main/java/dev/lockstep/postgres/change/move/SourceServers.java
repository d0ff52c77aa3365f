package dev.lockstep.postgres.change.move;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.PeerServers;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A target's connections to the primary and the standbys of one source shard. Thread-safe. */
final class SourceServers implements AutoCloseable {

  /** About 3,000 writes per second. */
  private static final double BUSY_WAL_BYTES_PER_SECOND = 1 << 20;

  private static final Duration MIN_WAL_SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** The commit flushes the message, so a standby reaches its position without further writes. */
  private static final String QUERY_POSITION =
      """
      SELECT lsn - '0/0', substr(pg_walfile_name(lsn), 1, 8)
      FROM pg_logical_emit_message(true, 'lockstep', ''::text) lsn
      """;

  /** A point in the primary's WAL that follows every earlier commit. */
  record Position(long timeline, long lsn) {}

  /**
   * Where a partition may be read.
   *
   * @param standbys empty if the primary has few writes, and so the capacity to serve the reads
   */
  record ReadPlan(Position position, int processorCount, List<Standby> standbys) {}

  /** The connections to one standby, which is avoided for a while after a failure. */
  static final class Standby {
    private static final Duration MIN_BACKOFF = Duration.ofMillis(200);
    private static final int BACKOFF_RATIO = 10;

    private final ChangeConnections connections;
    private volatile long retryNanos = System.nanoTime();

    Standby(ChangeConnections connections) {
      this.connections = connections;
    }

    ChangeConnections getConnections() {
      return connections;
    }

    boolean isAvoided() {
      return System.nanoTime() - retryNanos < 0;
    }

    /** The backoff keeps the time that timeouts cost below a tenth. */
    void recordFailure(long lostNanos) {
      retryNanos = System.nanoTime() + Math.max(MIN_BACKOFF.toNanos(), BACKOFF_RATIO * lostNanos);
    }
  }

  private record WalSample(long lsn, long nanos) {}

  private final PeerServers peers;
  private final int shardId;
  private final TableLayout layout;
  private final Map<String, String> settings;
  private final ChangeConnections primary;
  private final ChangeConnections bulkPrimary;
  private final Map<String, Standby> standbys = new ConcurrentHashMap<>();
  private final ReentrantLock sampleLock = new ReentrantLock();

  // Guarded by sampleLock.
  private @Nullable WalSample lastSample;
  private boolean busy;

  SourceServers(PeerServers peers, int shardId, TableLayout layout, SessionSettings planSettings) {
    this.peers = peers;
    this.shardId = shardId;
    this.layout = layout;
    this.settings = new HashMap<>(planSettings.values());
    settings.putAll(PeerServers.SOURCE_TIMEOUTS);
    this.primary = peers.createConnections(shardId, layout, planSettings);
    this.bulkPrimary = createBulkConnections(() -> peers.openConnection(shardId));
  }

  private ChangeConnections createBulkConnections(ConnectionSource server) {
    Map<String, String> bulkSettings = new HashMap<>(settings);
    bulkSettings.put("application_name", BackendIsolation.APPLICATION_NAME_PREFIX);
    return new ChangeConnections(server, layout, new SessionSettings(bulkSettings));
  }

  /** Returns the connections for the replay and other short statements. */
  ChangeConnections getPrimary() {
    return primary;
  }

  ChangeConnections getBulkPrimary() {
    return bulkPrimary;
  }

  /**
   * Plans reads that see every transaction which has committed so far.
   *
   * @param sparesPrimary whether the standbys are preferred even if the primary has few writes
   */
  ReadPlan planReads(boolean sparesPrimary) throws SQLException, InterruptedException {
    PeerServers.ShardServers servers = peers.describeServers(shardId);
    List<String> names =
        servers.standbyNames().isEmpty() || !(sparesPrimary || isBusy())
            ? List.of()
            : servers.standbyNames();
    return new ReadPlan(
        names.isEmpty()
            ? new Position(0, 0)
            : primary.callInTransaction(Durability.LOCAL, SourceServers::writePosition),
        servers.processorCount(),
        names.stream().map(this::getStandby).toList());
  }

  private Standby getStandby(String name) {
    return standbys.computeIfAbsent(
        name,
        _ -> new Standby(createBulkConnections(() -> peers.openStandbyConnection(shardId, name))));
  }

  private static Position writePosition(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        QUERY_POSITION,
        row -> new Position(Long.parseLong(row.getString(2), 16), row.getLong(1)));
  }

  /** The standbys of a quiet shard can be on the host of a busy one. */
  private boolean isBusy() throws SQLException, InterruptedException {
    sampleLock.lockInterruptibly();
    try {
      WalSample previous = lastSample;
      if (previous == null) {
        previous = sampleWal();
        Thread.sleep(MIN_WAL_SAMPLE_INTERVAL);
      }
      if (System.nanoTime() - previous.nanos() >= MIN_WAL_SAMPLE_INTERVAL.toNanos()) {
        WalSample sample = sampleWal();
        busy =
            (sample.lsn() - previous.lsn()) * 1e9 / (sample.nanos() - previous.nanos())
                >= BUSY_WAL_BYTES_PER_SECOND;
        lastSample = sample;
      }
      return busy;
    } finally {
      sampleLock.unlock();
    }
  }

  private WalSample sampleWal() throws SQLException, InterruptedException {
    return primary.callWithConnection(
        connection ->
            VerbatimSql.queryOne(
                connection,
                "SELECT pg_current_wal_insert_lsn() - '0/0'",
                row -> new WalSample(row.getLong(1), System.nanoTime())));
  }

  /** Frees the source's backends that only bulk reads use. */
  void closeIdleReaders() {
    bulkPrimary.closeIdleConnections(0);
    standbys.values().forEach(standby -> standby.connections.closeIdleConnections(0));
  }

  @Override
  public void close() {
    primary.close();
    bulkPrimary.close();
    standbys.values().forEach(standby -> standby.connections.close());
  }
}
