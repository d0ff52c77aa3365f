package dev.lockstep.postgres.change.cutover;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.LockHolder;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.capture.TriggerRemoval;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drops the objects of an ended change. Nothing cascades, so an unexpected dependent object causes
 * an error instead of being lost. The work namespace goes last: its absence marks completion.
 */
public final class ChangeCleanup {

  private static final String QUERY_LOCATOR_INDEXES =
      "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'i' AND starts_with(relname, ?)";

  private static final String QUERY_TABLES =
      """
      SELECT c.oid::regclass::text FROM pg_depend d JOIN pg_class c ON c.oid = d.objid
      WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid = to_regnamespace(?)
        AND d.classid = 'pg_class'::regclass AND c.relkind IN ('r', 'p') AND NOT c.relispartition
      """;

  private static final String QUERY_LARGE_PARTITIONS =
      """
      SELECT inhrelid::regclass::text, total_bytes FROM pg_inherits, pg_total_relation_size(inhrelid) total_bytes
      WHERE inhparent = ?::regclass AND total_bytes >= ? ORDER BY inhrelid
      """;

  private static final long PAUSE_STEP_MILLIS = 1_000;
  private static final long LARGE_PARTITION_BYTES = 16L << 20;
  private static final long DROP_BYTES_PER_SECOND = 1L << 30;

  /**
   * Freeing blocks can delay every WAL flush of the disk, and the hosts of a move's target have no
   * capacity for the resulting backlog: see journal/cleanup-pacing.md.
   */
  private static final int HANDOFF_PAUSE_TO_DROP_RATIO = 100;

  /**
   * Lets the standbys free the same blocks, and the delayed writes finish, before the next drop.
   */
  private static final int PAUSE_TO_DROP_RATIO = 8;

  /** A target needs all its processors for the writes that waited during the handoff. */
  public static final Duration HANDOFF_RECOVERY_TIME = Duration.ofSeconds(3);

  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(25);

  private record LargePartition(String table, long totalBytes) {}

  private final TableLayout layout;
  private final ChangeConnections connections;
  private final Checkpoints checkpoints;
  private final TriggerRemoval triggers;

  /** The writers that have been open since the first attempt, or null before it. */
  private @Nullable Set<String> mirroringWriterIds;

  public ChangeCleanup(TableLayout layout, ChangeConnections connections, Checkpoints checkpoints) {
    this.layout = layout;
    this.connections = connections;
    this.checkpoints = checkpoints;
    this.triggers = new TriggerRemoval(layout, connections);
  }

  /**
   * Runs {@code afterDrop} in the transaction that drops the work namespace.
   *
   * @param movedNames the partitions that the change has moved between any shards
   */
  public void dropObjects(List<String> movedNames, TransactionHook afterDrop)
      throws SQLException, InterruptedException {
    if (connections.callWithConnection(checkpoints::findStage).isEmpty()) {
      return;
    }
    Stage stage =
        connections.callWithConnection(
            connection -> checkpoints.lockStage(connection, Set.of(Stage.SWAPPED, Stage.ABORTED)));
    if (stage == Stage.ABORTED) {
      awaitMirroringWriters();
    }
    // The copy goes first, because it holds the disk space and no reader delays it.
    dropNamespace(layout.shadowNamespace(), _ -> {});
    if (stage == Stage.SWAPPED) {
      checkRetiredTables(
          connections.callWithConnection(checkpoints::readPartitions).stream()
              .map(checkpoint -> checkpoint.tables().oid())
              .collect(Collectors.toSet()),
          movedNames);
      dropLargePartitions(layout.retiredNamespace(), !movedNames.isEmpty());
      dropNamespace(layout.retiredNamespace(), _ -> {});
      dropLocatorIndexes();
      new ForeignKeyValidation(layout, connections).validateKeys();
    }
    dropTriggers();
    dropNamespace(layout.workNamespace(), afterDrop);
  }

  /** See {@link RetiredTables#checkSuccessors}. */
  public void checkRetiredTables(Set<Long> copiedOids, List<String> movedNames)
      throws SQLException, InterruptedException {
    RetiredTables retired = new RetiredTables(layout);
    connections.runInTransaction(Durability.LOCAL, retired::finalizeDetachments);
    connections.runInTransaction(
        Durability.ASYNCHRONOUS,
        connection -> retired.checkSuccessors(connection, copiedOids, movedNames));
  }

  /**
   * A transaction that locked the live table before the abort can still run the mirror that it has
   * cached, which needs the shadow.
   */
  private void awaitMirroringWriters() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      List<LockHolder> writers = connections.callWithConnection(this::readMirroringWriters);
      if (writers.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > WRITER_TIMEOUT.toNanos()) {
        throw new SQLException(
            "open write transactions on %s (%s)"
                .formatted(layout.getLiveTable(), LockHolder.describeHolders(writers)),
            SqlState.LOCK_NOT_AVAILABLE);
      }
      Thread.sleep(WRITER_POLL_INTERVAL);
    }
  }

  private List<LockHolder> readMirroringWriters(Connection connection) throws SQLException {
    // Format version 1 does not record which partitions were mirrored.
    if (checkpoints.readFormatVersion(connection) > 1
        && checkpoints.readMirroredOids(connection).isEmpty()) {
      return List.of();
    }
    Set<String> earlierIds = mirroringWriterIds;
    List<LockHolder> writers =
        LockHolder.readBlockers(connection, layout.getLiveTable(), "SHARE").stream()
            .filter(holder -> !holder.isAutovacuum())
            .filter(holder -> earlierIds == null || earlierIds.contains(holder.transactionId()))
            .toList();
    mirroringWriterIds =
        writers.stream().map(LockHolder::transactionId).collect(Collectors.toSet());
    return writers;
  }

  public void dropTriggers() throws SQLException, InterruptedException {
    triggers.dropTriggers();
  }

  /**
   * Drops each large partition in its own transaction, because a commit frees all of its files at
   * once, on the primary and in the replay of each standby.
   */
  public void dropLargePartitions(String namespaceName, boolean followsMoves)
      throws SQLException, InterruptedException {
    long pauseNanos = followsMoves ? HANDOFF_RECOVERY_TIME.toNanos() : 0;
    int pauseRatio = followsMoves ? HANDOFF_PAUSE_TO_DROP_RATIO : PAUSE_TO_DROP_RATIO;
    String namespace = quoteIdentifier(namespaceName);
    for (String table :
        connections.callWithConnection(
            connection ->
                Jdbc.queryList(connection, QUERY_TABLES, row -> row.getString(1), namespace))) {
      for (LargePartition partition : listDroppablePartitions(table)) {
        pauseCleanup(Duration.ofNanos(pauseNanos));
        long startNanos = System.nanoTime();
        connections.runInTransaction(
            Durability.LOCAL,
            connection ->
                VerbatimSql.executeAll(
                    connection,
                    List.of(WriterLocks.SET_LONG_LOCK_TIMEOUT, "DROP TABLE " + partition.table())));
        pauseNanos = Math.min((System.nanoTime() - startNanos) * pauseRatio, MAX_PAUSE.toNanos());
        pauseCleanup(Duration.ofSeconds(partition.totalBytes()).dividedBy(DROP_BYTES_PER_SECOND));
      }
    }
  }

  /** Sleeps in distinct statements, which `verify` sees as progress. Each holds a snapshot. */
  private void pauseCleanup(Duration pause) throws SQLException, InterruptedException {
    for (long millis = pause.toMillis(); millis > 0; millis -= PAUSE_STEP_MILLIS) {
      String statement =
          "SELECT pg_catalog.pg_sleep(least(%d, %d) / 1000.0)".formatted(millis, PAUSE_STEP_MILLIS);
      connections.callWithConnection(
          connection -> Jdbc.queryList(connection, statement, _ -> true));
    }
  }

  /** Returns the large partitions of {@code table}, or throws if an object depends on it. */
  private List<LargePartition> listDroppablePartitions(String table)
      throws SQLException, InterruptedException {
    return connections.callInTransaction(
        Durability.ASYNCHRONOUS,
        connection -> {
          Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT);
          List<LargePartition> partitions =
              Jdbc.queryList(
                  connection,
                  QUERY_LARGE_PARTITIONS,
                  row -> new LargePartition(row.getString(1), row.getLong(2)),
                  table,
                  LARGE_PARTITION_BYTES);
          if (!partitions.isEmpty()) {
            VerbatimSql.executeAll(
                connection,
                List.of("SAVEPOINT dry_run", "DROP TABLE " + table, "ROLLBACK TO dry_run"));
          }
          return partitions;
        });
  }

  private void dropLocatorIndexes() throws SQLException, InterruptedException {
    connections.callWithConnection(
        connection -> {
          for (String index :
              Jdbc.queryList(
                  connection,
                  QUERY_LOCATOR_INDEXES,
                  row -> row.getString(1),
                  layout.getTemporaryName(""))) {
            Jdbc.execute(connection, "SET lock_timeout = '2s'");
            try {
              Jdbc.execute(connection, "DROP INDEX CONCURRENTLY IF EXISTS " + index);
            } finally {
              Jdbc.execute(connection, "SET lock_timeout = 0");
            }
          }
          return true;
        });
  }

  public void dropNamespace(String namespace, TransactionHook afterDrop)
      throws SQLException, InterruptedException {
    connections.runInTransaction(
        Durability.LOCAL,
        connection -> {
          List<String> statements = new ArrayList<>(List.of(WriterLocks.SET_LONG_LOCK_TIMEOUT));
          List<String> tables =
              Jdbc.queryList(
                  connection, QUERY_TABLES, row -> row.getString(1), quoteIdentifier(namespace));
          if (!tables.isEmpty()) {
            statements.add("DROP TABLE " + String.join(", ", tables));
          }
          if (namespace.equals(layout.workNamespace())) {
            CaptureTriggers.readFunctions(connection, layout)
                .forEach(function -> statements.add("DROP FUNCTION " + function));
          }
          statements.add("DROP SCHEMA IF EXISTS " + quoteIdentifier(namespace));
          VerbatimSql.executeAll(connection, statements);
          afterDrop.run(connection);
        });
  }
}
