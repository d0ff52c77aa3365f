package dev.lockstep.postgres.change.move;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.Polling;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.RowSource;
import dev.lockstep.postgres.change.move.SourceServers.ReadPlan;
import dev.lockstep.postgres.change.move.SourceServers.Standby;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a moving partition from the standbys of a busy or slow source while they are caught up, and
 * otherwise from its primary.
 *
 * <p>Each read holds one of a server's slots, which are advisory locks that all targets share. A
 * read's snapshot can block a standby's replay, so a standby admits none while its replay lags. See
 * journal/parallel-moves.md.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
final class RemoteRowSource implements RowSource {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteRowSource.class);
  private static final int MAX_READER_COUNT = 4;

  /** Bounds the connections to one server, unless a source has more partitions than this. */
  private static final int READERS_PER_SOURCE = 24;

  /** The replay of a busy shard needs a fraction of a second for this much WAL. */
  private static final long MAX_REPLAY_LAG_BYTES = 4 << 20;

  /** A standby lags for about as long as the reads that have blocked its replay. */
  private static final Duration STANDBY_TIMEOUT = Duration.ofMillis(300);

  private static final Duration URGENT_POLL_INTERVAL = Duration.ofMillis(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(1);

  /** Returns no row if the server is unusable, and otherwise whether a slot was free. */
  private static final String ACQUIRE_SLOT =
      """
      SELECT EXISTS (SELECT FROM generate_series(1, %d) slot
        WHERE pg_try_advisory_xact_lock(hashtextextended('lockstep bulk read', slot))) %s
      """;

  /** A standby that streams the primary's timeline has replayed only that primary's history. */
  private static final String IS_CAUGHT_UP =
      """
      FROM pg_stat_wal_receiver WHERE status = 'streaming' AND received_tli = %d
        AND pg_last_wal_replay_lsn() - '0/0' >= greatest(%d, flushed_lsn - '0/0' - %d)
      """;

  private static final String QUERY_WRITERS =
      """
      SELECT virtualtransaction FROM pg_locks WHERE relation = to_regclass(?) AND mode = 'RowExclusiveLock'
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  private sealed interface Attempt<T> {}

  private record Served<T>(T result) implements Attempt<T> {}

  private record Occupied<T>() implements Attempt<T> {}

  private record Lagging<T>() implements Attempt<T> {}

  private record Failed<T>() implements Attempt<T> {}

  private final SourceServers servers;
  private final String table;
  private final Semaphore readPermits;
  private final int sourceMoveCount;
  private final boolean urgent;
  private final boolean sparesPrimary;
  private volatile @Nullable ReadPlan plan;

  /** When a standby was last caught up, or the first plan was made. */
  private volatile long caughtUpNanos;

  /**
   * Creates a source that requires {@link #advancePosition} before its first read.
   *
   * @param readPermits bound the reads of all partitions of the target
   * @param sourceMoveCount the number of partitions that leave the source
   * @param urgent whether this is the busiest of them, whose backlog grows while it waits
   * @param sparesPrimary whether the partition moves because its source is slow
   */
  RemoteRowSource(
      SourceServers servers,
      String table,
      Semaphore readPermits,
      int sourceMoveCount,
      boolean urgent,
      boolean sparesPrimary) {
    this.servers = servers;
    this.table = table;
    this.readPermits = readPermits;
    this.sourceMoveCount = sourceMoveCount;
    this.urgent = urgent;
    this.sparesPrimary = sparesPrimary;
  }

  @Override
  public ChangeConnections getPrimary() {
    return servers.getPrimary();
  }

  @Override
  public int getReaderCount() {
    return urgent
        ? MAX_READER_COUNT
        : Math.clamp(READERS_PER_SOURCE / sourceMoveCount, 1, MAX_READER_COUNT);
  }

  @Override
  public void advancePosition() throws SQLException, InterruptedException {
    plan = servers.planReads(sparesPrimary);
    caughtUpNanos = System.nanoTime();
  }

  void closeIdleReaders() {
    servers.closeIdleReaders();
  }

  @Override
  public <T> T callRead(Read<T> read) throws SQLException, InterruptedException {
    ReadPlan current = requireNonNull(plan);
    boolean requiresPrimary = current.standbys().isEmpty();
    while (true) {
      if (!requiresPrimary) {
        Attempt<T> attempt = tryStandbys(current, read);
        if (attempt instanceof Served<T>(T result)) {
          return result;
        }
        requiresPrimary = attempt instanceof Failed;
      }
      if ((requiresPrimary || System.nanoTime() - caughtUpNanos > STANDBY_TIMEOUT.toNanos())
          && tryPrimary(current, read) instanceof Served<T>(T result)) {
        return result;
      }
      Thread.sleep(urgent ? URGENT_POLL_INTERVAL : POLL_INTERVAL);
    }
  }

  /** The clients of a busy primary leave it one processor for these reads. */
  private <T> Attempt<T> tryPrimary(ReadPlan current, Read<T> read)
      throws SQLException, InterruptedException {
    int slotCount = current.standbys().isEmpty() ? computeSlotCount(current) : 1;
    return tryServer(servers.getBulkPrimary(), ACQUIRE_SLOT.formatted(slotCount, ""), read, false);
  }

  /** After any failure, such as a recovery conflict, the primary decides the read's result. */
  private <T> Attempt<T> tryStandbys(ReadPlan current, Read<T> read) throws InterruptedException {
    String admission =
        ACQUIRE_SLOT.formatted(
            computeSlotCount(current),
            IS_CAUGHT_UP.formatted(
                current.position().timeline(), current.position().lsn(), MAX_REPLAY_LAG_BYTES));
    List<Standby> candidates = new ArrayList<>(current.standbys());
    candidates.removeIf(Standby::isAvoided);
    Collections.shuffle(candidates);
    for (Standby standby : candidates) {
      long startNanos = System.nanoTime();
      try {
        Attempt<T> attempt = tryServer(standby.getConnections(), admission, read, true);
        if (!(attempt instanceof Lagging)) {
          caughtUpNanos = System.nanoTime();
        }
        if (attempt instanceof Served) {
          return attempt;
        }
      } catch (SQLException failure) {
        LOG.debug("a standby's read of {} failed with SQLSTATE {}", table, failure.getSQLState());
        standby.recordFailure(System.nanoTime() - startNanos);
        return new Failed<>();
      }
    }
    return new Occupied<>();
  }

  /** The other partitions share half of the processors, and leave a quarter to the urgent one. */
  private int computeSlotCount(ReadPlan current) {
    int sharedCount = Math.max(1, current.processorCount() / 2);
    return urgent ? sharedCount + Math.max(1, current.processorCount() / 4) : sharedCount;
  }

  /** The read follows the admission, so its snapshot has the position that the admission saw. */
  private <T> Attempt<T> tryServer(
      ChangeConnections server, String admission, Read<T> read, boolean isStandby)
      throws SQLException, InterruptedException {
    readPermits.acquire();
    try {
      return server.<Attempt<T>>callWithConnection(
          connection -> {
            connection.setAutoCommit(false);
            List<Boolean> acquired =
                VerbatimSql.queryList(connection, admission, row -> row.getBoolean(1));
            if (acquired.isEmpty()) {
              return new Lagging<>();
            }
            return acquired.getFirst()
                ? new Served<>(read.call(connection, isStandby))
                : new Occupied<>();
          });
    } finally {
      readPermits.release();
    }
  }

  /**
   * A standby shows a commit while the primary still waits for its acknowledgement. That writer
   * holds its lock until the primary shows it too, but a long transaction looks the same. So only a
   * failure of {@code work} makes this wait for every writer.
   */
  @Override
  public <T> T callAfterReads(DependentWork<T> work) throws SQLException, InterruptedException {
    List<String> writers = readWriters();
    if (awaitWriters(writers)) {
      return work.call();
    }
    try {
      return work.call();
    } catch (SQLException failure) {
      if (SqlFailures.isTransient(failure)) {
        throw failure;
      }
      while (!awaitWriters(writers)) {
        LOG.debug("waiting for the transactions {} on {}", writers, table);
      }
      return work.call();
    }
  }

  private boolean awaitWriters(List<String> writers) throws SQLException, InterruptedException {
    return Polling.waitUntil(
        WRITER_TIMEOUT,
        POLL_INTERVAL,
        () -> writers.isEmpty() || Collections.disjoint(writers, readWriters()));
  }

  private List<String> readWriters() throws SQLException, InterruptedException {
    return getPrimary()
        .callWithConnection(
            connection ->
                Jdbc.queryList(connection, QUERY_WRITERS, row -> row.getString(1), table));
  }
}
