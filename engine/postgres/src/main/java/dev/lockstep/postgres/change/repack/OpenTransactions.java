package dev.lockstep.postgres.change.repack;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.LockHolder;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the clients' transactions that a schema change would fail. One thread at a time waits;
 * any thread may call {@link #findWait}.
 */
final class OpenTransactions {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Neither a vacuum nor the backends of a change read the copy in place of the live partition. */
  private static final String QUERY_OLD_SNAPSHOTS =
      """
      SELECT pid FROM pg_stat_activity
      WHERE datname = current_database() AND age(backend_xmin) > age(?::xid)
        AND backend_type <> 'autovacuum worker' AND pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)
        AND (usename = session_user AND application_name ~ '^lockstep_t[0-9]+_w[0-9]+$') IS NOT TRUE
      ORDER BY xact_start LIMIT 5
      """;

  private final TableLayout layout;
  private final ChangeConnections connections;
  private volatile @Nullable String waitReason;

  OpenTransactions(TableLayout layout, ChangeConnections connections) {
    this.layout = layout;
    this.connections = connections;
  }

  Optional<String> findWait() {
    return Optional.ofNullable(waitReason);
  }

  /**
   * Waits until every snapshot includes the start of the mirroring, which must have committed. The
   * copy then has the same rows as the live partition for all of them.
   */
  void awaitOldSnapshots() throws SQLException, InterruptedException {
    String horizon =
        connections.callWithConnection(
            connection ->
                Jdbc.queryOne(
                    connection,
                    "SELECT pg_snapshot_xmax(pg_current_snapshot())::xid::text",
                    row -> row.getString(1)));
    try {
      // A scan is not atomic: it can pass an importer before the import, and its exporter after.
      for (int emptyScanCount = 0; emptyScanCount < 2; ) {
        List<Integer> pids =
            connections.callWithConnection(
                connection ->
                    Jdbc.queryList(connection, QUERY_OLD_SNAPSHOTS, row -> row.getInt(1), horizon));
        emptyScanCount = pids.isEmpty() ? emptyScanCount + 1 : 0;
        if (!pids.isEmpty()) {
          waitReason = "snapshots that predate the copy to end (backend pids " + pids + ")";
          Thread.sleep(POLL_INTERVAL);
        }
      }
    } finally {
      waitReason = null;
    }
  }

  /** Waits for the long write transactions that are open now, and returns whether there was one. */
  boolean awaitLongWriters() throws SQLException, InterruptedException {
    List<LockHolder> writers = connections.callWithConnection(this::readLongWriters);
    List<String> transactionIds = writers.stream().map(LockHolder::transactionId).toList();
    try {
      while (!writers.isEmpty()) {
        waitReason = describeWriters(writers);
        Thread.sleep(POLL_INTERVAL);
        writers =
            connections.callWithConnection(this::readLongWriters).stream()
                .filter(writer -> transactionIds.contains(writer.transactionId()))
                .toList();
      }
    } finally {
      waitReason = null;
    }
    return !transactionIds.isEmpty();
  }

  /** Throws 55P03 if there is a write transaction that a lock request could terminate. */
  void checkNoLongWriter(Connection connection) throws SQLException {
    List<LockHolder> writers = readLongWriters(connection);
    if (!writers.isEmpty()) {
      throw new SQLException(describeWriters(writers), SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  private List<LockHolder> readLongWriters(Connection connection) throws SQLException {
    return LockHolder.readBlockers(connection, layout.getLiveTable(), "SHARE").stream()
        .filter(holder -> holder.kind() == LockHolder.Kind.CLIENT)
        .filter(holder -> holder.age().compareTo(LockPolicy.LONG_TRANSACTION_AGE) >= 0)
        .toList();
  }

  private String describeWriters(List<LockHolder> writers) {
    return "open write transactions on %s (%s)"
        .formatted(layout.getLiveTable(), LockHolder.describeHolders(writers));
  }
}
