package dev.lockstep.postgres.change.capture;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockHolder;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.change.RecurringTransactions;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Drops the triggers of an ended change. DROP TRIGGER queues behind open transactions and blocks
 * every client meanwhile, so an attempt skips busy tables. Only long write transactions that keep
 * replacing each other are terminated. Not thread-safe.
 */
public final class TriggerRemoval {
  private static final String QUERY_TRIGGERS =
      """
      SELECT string_agg(format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), ';'),
        tgrelid::regclass::text, (SELECT relkind = 'p' FROM pg_class WHERE oid = tgrelid)
      FROM pg_trigger WHERE starts_with(tgname, ?) AND tgparentid = 0 GROUP BY tgrelid
      """;

  /** A transaction that waits for a lost shard lasts 30 s, so the triggers stay for a minute. */
  private static final int AWAITED_GENERATION_COUNT = 2;

  private static final Duration BLOCKER_GRACE = Duration.ofSeconds(3);

  /** The number of tables for which one query reads the locks, which costs more than a drop. */
  private static final int BATCH_SIZE = 32;

  private record TableTriggers(String dropScript, String table, boolean partitioned) {}

  private final TableLayout layout;
  private final ChangeConnections connections;
  private final RecurringTransactions recurring =
      new RecurringTransactions(AWAITED_GENERATION_COUNT);

  public TriggerRemoval(TableLayout layout, ChangeConnections connections) {
    this.layout = layout;
    this.connections = connections;
  }

  /** Throws 55P03 if it has skipped a table. */
  public void dropTriggers() throws SQLException, InterruptedException {
    List<TableTriggers> tables =
        connections.callWithConnection(
            connection ->
                Jdbc.queryList(
                    connection,
                    QUERY_TRIGGERS,
                    row -> new TableTriggers(row.getString(1), row.getString(2), row.getBoolean(3)),
                    layout.getTemporaryName("")));
    if (tables.isEmpty()) {
      return;
    }
    recurring.recordSample(
        readLongHolders(layout.getLiveTable()).stream()
            .filter(TriggerRemoval::isWritingClient)
            .toList(),
        System.nanoTime());
    String wait = null;
    for (int start = 0; start < tables.size(); start += BATCH_SIZE) {
      List<TableTriggers> batch =
          tables.subList(start, Math.min(tables.size(), start + BATCH_SIZE));
      wait = dropBatch(batch).orElse(wait);
    }
    if (wait != null) {
      throw new SQLException(wait, SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  /** Returns the blockers of the last table of {@code batch} that it has skipped. */
  private Optional<String> dropBatch(List<TableTriggers> batch)
      throws SQLException, InterruptedException {
    List<String> names = batch.stream().map(TableTriggers::table).toList();
    boolean mayBeBlocked =
        recurring.isDetected()
            || connections
                .callWithConnection(connection -> LockHolder.readRelationHolders(connection, names))
                .stream()
                .anyMatch(TriggerRemoval::isLongHolder);
    String wait = null;
    for (TableTriggers triggers : batch) {
      List<LockHolder> blockers =
          mayBeBlocked || triggers.partitioned() ? readLongHolders(triggers.table()) : List.of();
      if (blockers.isEmpty() && !recurring.isDetected()) {
        dropWithoutTermination(triggers);
      } else if (blockers.stream()
          .allMatch(holder -> isWritingClient(holder) && recurring.includesHolder(holder))) {
        dropWithTermination(triggers);
      } else {
        wait =
            "open transactions on %s (%s)"
                .formatted(triggers.table(), LockHolder.describeHolders(blockers));
      }
    }
    return Optional.ofNullable(wait);
  }

  private void dropWithoutTermination(TableTriggers triggers)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.ASYNCHRONOUS,
        connection ->
            VerbatimSql.executeAll(
                connection,
                List.of(
                    WriterLocks.SET_LONG_LOCK_TIMEOUT,
                    "LOCK TABLE ONLY " + triggers.table() + " IN SHARE UPDATE EXCLUSIVE MODE",
                    WriterLocks.SET_SHORT_LOCK_TIMEOUT,
                    triggers.dropScript())));
  }

  /** The lock that terminates the writers conflicts with no reader, which may be a backup. */
  private void dropWithTermination(TableTriggers triggers)
      throws SQLException, InterruptedException {
    new WriterLocks(connections)
        .runTransaction(
            new WriterLocks.LockedTransaction(
                triggers.table(),
                "EXCLUSIVE",
                Durability.ASYNCHRONOUS,
                _ -> {},
                _ -> {},
                connection ->
                    Jdbc.execute(
                        connection,
                        WriterLocks.SET_SHORT_LOCK_TIMEOUT + ";" + triggers.dropScript())),
            LockPolicy.terminateAfter(layout.sharesNamespace() ? BLOCKER_GRACE : Duration.ZERO));
  }

  private static boolean isWritingClient(LockHolder holder) {
    return holder.kind() == LockHolder.Kind.CLIENT && holder.conflictsWith("EXCLUSIVE");
  }

  private List<LockHolder> readLongHolders(String table) throws SQLException, InterruptedException {
    return connections
        .callWithConnection(
            connection -> LockHolder.readBlockers(connection, table, "ACCESS EXCLUSIVE"))
        .stream()
        .filter(TriggerRemoval::isLongHolder)
        .toList();
  }

  private static boolean isLongHolder(LockHolder holder) {
    return !holder.isAutovacuum()
        && (holder.kind() == LockHolder.Kind.PREPARED
            || holder.age().compareTo(LockPolicy.LONG_TRANSACTION_AGE) > 0);
  }
}
