package dev.lockstep.postgres.change.build.copy;

import dev.lockstep.common.Polling;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.Stage;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Vacuums and analyzes the shadow. Autovacuum cannot be left to do that: a failover or a crash
 * discards its counters, and it never analyzes a parent. Each step precedes its checkpoint in the
 * WAL, so a promoted standby has either the result or the obligation to repeat the step. The
 * exception is the vacuum of a small partition; see {@link #repeatIncompleteVacuums}.
 */
public record ShadowMaintenance(BuildContext context) {
  private static final Duration HORIZON_TIMEOUT = Duration.ofSeconds(2);

  /** With the default page costs, this limits a vacuum to dirtying about 80 MB/s. */
  private static final String SET_COST_LIMIT =
      "SET vacuum_cost_delay = '1ms'; SET vacuum_cost_limit = 200";

  private static final String QUERY_HAS_OLDER_SNAPSHOT =
      """
      SELECT EXISTS (SELECT FROM pg_stat_activity
        WHERE application_name = current_setting('application_name') AND pid <> pg_backend_pid()
          AND NOT starts_with(query, 'VACUUM')
          AND greatest(age(backend_xmin), age(backend_xid)) > age(?::xid8::xid))
      """;

  private static final String QUERY_UNVACUUMED_PARTITIONS =
      """
      SELECT relname FROM pg_inherits JOIN pg_class ON oid = inhrelid
      WHERE inhparent = ?::regclass AND relpages < ? AND relallvisible < relpages
      """;

  private static final String QUERY_PARTITION_LOCKS =
      """
      SELECT format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', inhrelid::regclass)
      FROM pg_inherits WHERE inhparent = ?::regclass
      """;

  private static final String QUERY_HAS_STATISTICS =
      "SELECT EXISTS (SELECT FROM pg_stats WHERE schemaname = ?::name AND tablename = ?::name)";

  /** Returns the statement for the transaction that records the partition's indexes as built. */
  public static String buildAnalyzeStatement(PartitionTables partition) {
    return "ANALYZE " + partition.getShadowTable();
  }

  /** Returns a transaction id above those of all rows that are copied by now. */
  String readHorizon() throws SQLException, InterruptedException {
    return context
        .connections()
        .callWithConnection(
            connection ->
                Jdbc.queryOne(
                    connection,
                    "SELECT pg_snapshot_xmax(pg_current_snapshot())",
                    row -> row.getString(1)));
  }

  /**
   * Waits briefly for the work on other partitions that keeps rows below {@code horizon} unfrozen.
   */
  void awaitHorizon(String horizon) throws SQLException, InterruptedException {
    context
        .connections()
        .callWithConnection(
            connection ->
                Polling.waitUntil(
                    HORIZON_TIMEOUT,
                    Duration.ofMillis(20),
                    () -> !testCondition(connection, QUERY_HAS_OLDER_SNAPSHOT, horizon)));
  }

  /**
   * Freezes the rows of {@code partition} that every snapshot sees, and sets its visibility map.
   */
  public void vacuumPartition(PartitionTables partition) throws SQLException, InterruptedException {
    flushCommits();
    runThrottled(connection -> runVacuum(connection, partition));
  }

  /**
   * Vacuums again the partitions that are too small for {@link FrozenCopier} and have an incomplete
   * visibility map: their build stopped after the READY checkpoint, or another partition's build
   * held an older snapshot. It requires that all builds have ended. It does not wait for the
   * throttle, because the scheduler's thread runs it.
   */
  public void repeatIncompleteVacuums() throws SQLException, InterruptedException {
    List<PartitionTables> partitions =
        context.connections().callWithConnection(this::listUnvacuumedPartitions);
    if (partitions.isEmpty()) {
      return;
    }
    awaitHorizon(readHorizon());
    flushCommits();
    context
        .connections()
        .callWithConnection(
            connection -> {
              for (PartitionTables partition : partitions) {
                runVacuum(connection, partition);
              }
              return true;
            });
  }

  private List<PartitionTables> listUnvacuumedPartitions(Connection connection)
      throws SQLException {
    Set<String> names =
        Set.copyOf(
            Jdbc.queryList(
                connection,
                QUERY_UNVACUUMED_PARTITIONS,
                row -> row.getString(1),
                context.layout().getShadowTable(),
                FrozenCopier.MIN_BLOCK_COUNT));
    return context.checkpoints().readPartitions(connection).stream()
        .map(Checkpoints.PartitionCheckpoint::tables)
        .filter(partition -> names.contains(partition.name()))
        .toList();
  }

  /** A row is all-visible only once its commit is flushed, and the copy commits asynchronously. */
  private void flushCommits() throws SQLException, InterruptedException {
    context
        .connections()
        .runInTransaction(
            Durability.LOCAL,
            connection -> context.checkpoints().lockStage(connection, Set.of(Stage.BUILDING)));
  }

  private static void runVacuum(Connection connection, PartitionTables partition)
      throws SQLException {
    Jdbc.execute(connection, SET_COST_LIMIT);
    Jdbc.execute(
        connection, "VACUUM (FREEZE, TRUNCATE false, PARALLEL 0) " + partition.getShadowTable());
    Jdbc.execute(connection, "RESET vacuum_cost_delay");
  }

  /** Returns whether the build is unfinished and only the live parent has statistics. */
  public boolean requiresParentAnalysis() throws SQLException, InterruptedException {
    return context
        .connections()
        .callWithConnection(
            connection ->
                hasParentStatistics(connection, context.layout().liveNamespace())
                    && !hasParentStatistics(connection, context.layout().shadowNamespace())
                    && context
                        .checkpoints()
                        .findStage(connection)
                        .equals(Optional.of(Stage.BUILDING)));
  }

  /** Requires that all partitions are attached. */
  public void analyzeParent() throws SQLException, InterruptedException {
    String parent = context.layout().getShadowTable();
    runThrottled(
        connection -> {
          if (connection.getMetaData().getDatabaseMajorVersion() >= 18) {
            Jdbc.execute(connection, "ANALYZE ONLY " + parent);
          } else if (!tryAnalyzeOnlyParent(connection)) {
            Jdbc.execute(connection, "ANALYZE " + parent);
          }
        });
  }

  /**
   * Before version 18, ANALYZE repeats every partition, except those that another session locks.
   */
  private boolean tryAnalyzeOnlyParent(Connection connection)
      throws SQLException, InterruptedException {
    String parent = context.layout().getShadowTable();
    context
        .connections()
        .runInTransaction(
            Durability.ASYNCHRONOUS,
            lockHolder -> {
              // Dropping a partition waits for this lock before it blocks clients.
              Jdbc.execute(lockHolder, "LOCK TABLE ONLY " + parent + " IN ACCESS SHARE MODE");
              VerbatimSql.executeAll(
                  lockHolder,
                  Jdbc.queryList(
                      lockHolder, QUERY_PARTITION_LOCKS, row -> row.getString(1), parent));
              Jdbc.execute(connection, "ANALYZE (SKIP_LOCKED) " + parent);
            });
    return hasParentStatistics(connection, context.layout().shadowNamespace());
  }

  private boolean hasParentStatistics(Connection connection, String namespace) throws SQLException {
    return testCondition(connection, QUERY_HAS_STATISTICS, namespace, context.layout().tableName());
  }

  private static boolean testCondition(Connection connection, String query, Object... parameters)
      throws SQLException {
    return Jdbc.queryOne(connection, query, row -> row.getBoolean(1), parameters);
  }

  private void runThrottled(ChangeConnections.Action action)
      throws SQLException, InterruptedException {
    ChangeConnections.Query<Boolean> query =
        connection -> {
          action.run(connection);
          return true;
        };
    context.throttle().runTask(1, _ -> context.connections().callWithConnection(query));
  }
}
