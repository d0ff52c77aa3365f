package dev.lockstep.postgres.change.adopted.snapshot;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.SubmittingTransaction;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for the snapshots in which the copy of an adopted table lacks rows: those that predate the
 * commit that started the mirroring. Once none is left, none can appear, because a snapshot can be
 * imported only while its exporter runs; a marker table records that state.
 *
 * <p>One thread at a time polls; any thread may read the state.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public final class StaleSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(StaleSnapshots.class);
  private static final String MARKER_TABLE = "snapshots_drained";
  private static final String START_TABLE = "drain_start";

  /** Long, because an abort discards the copy on every shard. See journal/adopted-snapshots.md. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofHours(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration TERMINATION_GRACE = Duration.ofSeconds(3);
  private static final Duration SWAP_TIMEOUT = Duration.ofSeconds(4);

  /**
   * The newest checkpoint row has the id of the last transaction that started mirroring. While an
   * older write transaction runs, new snapshots cannot be told from stale ones, so no session is
   * terminable. Nor is one that has not used the table, or that the agent may not signal. A
   * transaction that has submitted a change outlasts the drain, and never uses the table.
   */
  private static final String QUERY_SESSIONS =
      """
      WITH checkpoint AS (SELECT id FROM (SELECT xmin FROM %1$s UNION ALL SELECT xmin FROM %2$s) checkpoints(id)
          ORDER BY age(id) LIMIT 1),
        horizon AS (SELECT age(id) FROM checkpoint),
        submitters(id) AS (SELECT transaction FROM pg_prepared_xacts WHERE gid ~ '^lockstep:2:(change|catalog):'
          UNION ALL SELECT backend_xid FROM pg_stat_activity WHERE application_name = '%3$s')
      SELECT pid, age(pg_snapshot_xmin(pg_current_snapshot())::xid) >= (TABLE horizon),
        pid IN (SELECT pid FROM pg_locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND relation IN (SELECT ?::regclass::oid UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = ?::regclass))
        AND (current_setting('is_superuser')::boolean OR NOT (SELECT rolsuper FROM pg_roles WHERE oid = usesysid)),
        concat(pid, ' ', extract(epoch FROM xact_start)),
        (SELECT id::text FROM checkpoint WHERE age(id) <= ANY (SELECT age(id) FROM submitters))
      FROM pg_stat_activity
      WHERE datname = current_database() AND age(backend_xmin) >= (TABLE horizon)
        AND (backend_type IN ('autovacuum worker', 'parallel worker')) IS NOT TRUE
        AND pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)
        AND (usename = session_user AND application_name ~ '^lockstep_t[0-9]+_w[0-9]+$') IS NOT TRUE
        AND application_name IS DISTINCT FROM '%3$s'
      ORDER BY xact_start
      """;

  /**
   * A migration's transaction keeps its locks until the change ends, so a stale snapshot whose
   * statement waits for one is deadlocked.
   */
  private static final String QUERY_DEADLOCKED_PIDS =
      """
      WITH migration AS (
        SELECT virtualtransaction, coalesce(pid, 0) AS pid FROM pg_locks WHERE granted AND transactionid IN (
          SELECT transaction FROM pg_prepared_xacts WHERE gid ~ '^lockstep:2:(change|catalog):'
          UNION ALL SELECT backend_xid FROM pg_stat_activity WHERE application_name = ?))
      SELECT DISTINCT waiter.pid FROM pg_locks waiter JOIN pg_stat_activity USING (pid), pg_locks held
        JOIN migration USING (virtualtransaction)
      WHERE waiter.pid = ANY (?) AND NOT waiter.granted AND waiter.waitstart < now() - interval '5 s'
        AND migration.pid = ANY (pg_blocking_pids(waiter.pid))
        AND (waiter.locktype, waiter.relation, waiter.transactionid::text, waiter.objid)
          IS NOT DISTINCT FROM (held.locktype, held.relation, held.transactionid::text, held.objid)
        AND (current_setting('is_superuser')::boolean OR NOT (SELECT rolsuper FROM pg_roles WHERE oid = usesysid))
      """;

  private static final String QUERY_BLOCKERS =
      """
      WITH oldest_writer AS (SELECT pg_snapshot_xmin(pg_current_snapshot())::xid WHERE ?)
      (SELECT format('pid %s (user %s, application %L, transaction start %s)', pid, usename, application_name, xact_start)
       FROM pg_stat_activity WHERE pid = ANY (?) OR backend_xid = (TABLE oldest_writer) ORDER BY xact_start LIMIT 5)
      UNION ALL SELECT format('prepared transaction %L', gid) FROM pg_prepared_xacts WHERE transaction = (TABLE oldest_writer)
      """;

  /**
   * A session whose xmin predates the mirroring.
   *
   * @param pinnedHorizon the checkpoint's transaction id if a change's own transaction is older
   */
  private record Holder(
      int pid,
      boolean hasOlderWriter,
      boolean terminable,
      String transactionKey,
      @Nullable String pinnedHorizon) {}

  private final ShardEnvironment environment;
  private final TableLayout layout;
  private final ChangeConnections connections;
  private final TransactionGenerations generations = new TransactionGenerations();
  private @Nullable Long firstPollNanos;
  private List<Holder> lastHolders = List.of();
  private volatile boolean drained;
  private volatile @Nullable String waitReason;

  public StaleSnapshots(
      ShardEnvironment environment, TableLayout layout, ChangeConnections connections) {
    this.environment = environment;
    this.layout = layout;
    this.connections = connections;
  }

  /** Records that the caller's transaction copies rows which older snapshots will not see. */
  public static void invalidateDrain(Connection connection, TableLayout layout)
      throws SQLException {
    Jdbc.execute(connection, "DROP TABLE IF EXISTS " + layout.qualifyWork(MARKER_TABLE));
  }

  /** Returns the result of the last poll. */
  public boolean isDrained() {
    return drained;
  }

  public Optional<String> findWait() {
    return Optional.ofNullable(waitReason);
  }

  /** Polls for a few seconds, and throws 55000 if a stale snapshot remains. */
  public void awaitDrain() throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + SWAP_TIMEOUT.toNanos();
    for (pollSnapshots(); !drained; pollSnapshots()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new SQLException(
            "the swap waits for " + waitReason, SqlState.NOT_IN_PREREQUISITE_STATE);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Looks for stale snapshots. After a grace period it terminates their sessions if all of them use
   * the table, as the swap would have to.
   */
  public void pollSnapshots() throws SQLException, InterruptedException {
    List<Holder> holders = connections.callWithConnection(this::drainHolders);
    lastHolders = holders;
    drained = holders.isEmpty();
    if (holders.isEmpty()) {
      firstPollNanos = null;
      waitReason = null;
    } else {
      waitReason =
          "snapshots that predate the copy to end (backend pids %s)%s"
              .formatted(
                  holders.stream().map(Holder::pid).limit(5).toList(),
                  holders.getFirst().hasOlderWriter()
                      ? ", and for the server's oldest write transaction"
                      : "");
    }
  }

  /**
   * Throws 55000, naming the sessions, if the last poll found a stale snapshot and the timeout has
   * expired. The start time is stored, so no restart extends the timeout.
   */
  public void checkTimeout() throws SQLException, InterruptedException {
    if (!lastHolders.isEmpty()
        && connections.callInTransaction(Durability.LOCAL, this::isExpired)) {
      throw new SQLException(
          "snapshots that predate the copy did not end within %d minutes: %s"
              .formatted(
                  DRAIN_TIMEOUT.toMinutes(),
                  String.join(", ", connections.callWithConnection(this::describeBlockers))),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  private boolean isExpired(Connection connection) throws SQLException {
    String table = layout.qualifyWork(START_TABLE);
    Jdbc.execute(
        connection, "CREATE TABLE IF NOT EXISTS " + table + " AS SELECT now() AS start_time");
    return Jdbc.queryOne(
        connection,
        "SELECT now() >= start_time + ? * interval '1 second' FROM " + table,
        row -> row.getBoolean(1),
        DRAIN_TIMEOUT.toSeconds());
  }

  private List<String> describeBlockers(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_BLOCKERS,
        row -> row.getString(1),
        lastHolders.getFirst().hasOlderWriter(),
        lastHolders.stream().mapToInt(Holder::pid).toArray());
  }

  private List<Holder> drainHolders(Connection connection) throws SQLException {
    String marker = layout.qualifyWork(MARKER_TABLE);
    if (Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), marker)) {
      return List.of();
    }
    List<Holder> holders = findHolders(connection);
    if (holders.isEmpty()) {
      // A scan is not atomic: it can pass an importer before the import, and its exporter after.
      holders = findHolders(connection);
    }
    if (firstPollNanos == null) {
      firstPollNanos = System.nanoTime();
    }
    if (holders.isEmpty()) {
      Jdbc.execute(connection, "CREATE TABLE IF NOT EXISTS " + marker + " ()");
    } else if (System.nanoTime() - firstPollNanos >= TERMINATION_GRACE.toNanos()
        && holders.stream().allMatch(holder -> holder.terminable() && !holder.hasOlderWriter())) {
      for (Holder holder : holders) {
        Jdbc.execute(connection, "SELECT pg_terminate_backend(" + holder.pid() + ")");
        LOG.warn(
            "terminated backend {}, which uses {} with a snapshot that predates the copy",
            holder.pid(),
            layout.getLiveTable());
      }
    }
    if (!holders.isEmpty() && holders.getFirst().pinnedHorizon() != null) {
      cancelDeadlockedStatements(connection, holders);
    }
    return holders;
  }

  private void cancelDeadlockedStatements(Connection connection, List<Holder> holders)
      throws SQLException {
    for (int pid :
        Jdbc.queryList(
            connection,
            QUERY_DEADLOCKED_PIDS,
            row -> row.getInt(1),
            SubmittingTransaction.APPLICATION_NAME,
            holders.stream().mapToInt(Holder::pid).toArray())) {
      if (!environment.cancelGatewayStatement(pid)) {
        Jdbc.execute(connection, "SELECT pg_cancel_backend(" + pid + ")");
      }
      LOG.warn(
          "cancelled the statement of backend {}, which waits for a migration of {} with a snapshot"
              + " that predates the copy",
          pid,
          layout.getLiveTable());
    }
  }

  private List<Holder> findHolders(Connection connection) throws SQLException {
    List<Holder> holders =
        Jdbc.queryList(
            connection,
            QUERY_SESSIONS.formatted(
                layout.qualifyWork("change"),
                layout.qualifyWork("partitions"),
                SubmittingTransaction.APPLICATION_NAME),
            row ->
                new Holder(
                    row.getInt(1),
                    row.getBoolean(2),
                    row.getBoolean(3),
                    row.getString(4),
                    row.getString(5)),
            layout.getLiveTable(),
            layout.getLiveTable());
    String pinnedHorizon = holders.isEmpty() ? null : holders.getFirst().pinnedHorizon();
    if (pinnedHorizon == null) {
      return holders;
    }
    Set<String> keys =
        generations.selectTransactions(
            pinnedHorizon,
            holders.stream().map(Holder::transactionKey).collect(Collectors.toSet()));
    return holders.stream().filter(holder -> keys.contains(holder.transactionKey())).toList();
  }
}
