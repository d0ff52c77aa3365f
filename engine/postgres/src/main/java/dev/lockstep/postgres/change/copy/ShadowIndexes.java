package dev.lockstep.postgres.change.copy;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.copy.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the indexes of a shadow partition for the bulk copy, and rebuilds them afterwards. The
 * partition is detached in between, because an attached one must have its parent's indexes.
 */
final class ShadowIndexes {
  private static final int SORT_MEMORY_MIB_PER_WORKER = 64;

  private static final String QUERY_PROPERTIES =
      """
      SELECT pg_get_partition_constraintdef(oid), pg_get_expr(relpartbound, oid),
        (SELECT option FROM unnest(reloptions) option WHERE option LIKE 'autovacuum_enabled=%')
      FROM pg_class WHERE oid = ?::regclass
      """;

  private record Properties(
      String boundCondition, String bound, @Nullable String autovacuumOption) {}

  private final BuildContext context;
  private final PartitionTables partition;

  ShadowIndexes(BuildContext context, PartitionTables partition) {
    this.context = context;
    this.partition = partition;
  }

  /** Returns the statement that indexes the locator, if it is not the shadow's primary key. */
  static Optional<String> buildLocatorIndex(PartitionTables partition, RowMapping mapping) {
    String name =
        quoteIdentifier(partition.layout().getTemporaryName("locator_" + partition.oid()));
    return mapping.requiresLocatorIndex()
        ? Optional.of(
            "CREATE INDEX IF NOT EXISTS %s ON %s (%s)"
                .formatted(
                    name,
                    partition.getShadowTable(),
                    Sql.joinIdentifiers(mapping.locator().columns())))
        : Optional.empty();
  }

  /**
   * Returns scripts that can run in parallel. Indexes on the same columns must keep their order.
   */
  private static List<String> buildIndexScripts(List<IndexDefinition> indexes, String namespace) {
    Map<String, String> scripts = new LinkedHashMap<>();
    for (IndexDefinition index : indexes) {
      index
          .buildCreateStatement(namespace)
          .ifPresent(
              statement ->
                  scripts.merge(
                      index.keyColumns(), statement, (first, second) -> first + ";\n" + second));
    }
    return new ArrayList<>(scripts.values());
  }

  /** Detaches the empty shadow partition, drops its indexes and records how to restore both. */
  void detachPartition(PartitionPhase phase) throws SQLException, InterruptedException {
    String namespace = context.layout().shadowNamespace();
    String alterParent = "ALTER TABLE " + context.layout().getShadowTable();
    String table = partition.getShadowTable();
    String boundConstraint = quoteIdentifier(context.layout().getTemporaryName("bound"));
    context
        .connections()
        .runInTransaction(
            Durability.ASYNCHRONOUS,
            connection -> {
              context.checkpoints().advancePhase(connection, partition, phase, phase);
              Jdbc.execute(
                  connection,
                  WriterLocks.SET_LONG_LOCK_TIMEOUT
                      + "; LOCK TABLE ONLY "
                      + context.layout().getShadowTable());
              Properties properties =
                  Jdbc.queryOne(
                      connection,
                      QUERY_PROPERTIES,
                      row ->
                          new Properties(
                              Objects.requireNonNullElse(row.getString(1), "true"),
                              row.getString(2),
                              row.getString(3)),
                      table);
              List<String> detach =
                  new ArrayList<>(
                      List.of(
                          alterParent + " DETACH PARTITION " + table,
                          // The constraint lets ATTACH PARTITION skip its validation scan.
                          "ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s), SET (autovacuum_enabled = false)"
                              .formatted(table, boundConstraint, properties.boundCondition())));
              List<IndexDefinition> indexes =
                  IndexDefinition.readIndexes(connection, table).stream()
                      .sorted(IndexDefinition.CREATION_ORDER)
                      .toList();
              List<String> build = buildIndexScripts(indexes, namespace);
              List<String> attach =
                  new ArrayList<>(List.of(IndexDefinition.CLEAR_DEFAULT_TABLESPACE));
              for (IndexDefinition index : indexes) {
                detach.add(index.buildDropStatement(namespace));
                attach.addAll(index.buildFinishStatements(namespace));
              }
              buildLocatorIndex(partition, context.mapping()).ifPresent(build::add);
              attach.add(alterParent + " ATTACH PARTITION " + table + " " + properties.bound());
              attach.add(
                  "ALTER TABLE %s DROP CONSTRAINT %s, %s"
                      .formatted(
                          table,
                          boundConstraint,
                          properties.autovacuumOption() == null
                              ? "RESET (autovacuum_enabled)"
                              : "SET (" + properties.autovacuumOption() + ")"));
              context.checkpoints().recordDetachment(connection, partition, build, attach);
              VerbatimSql.executeAll(connection, detach);
            });
  }

  /**
   * Builds the missing indexes in parallel, vacuums, analyzes and attaches the partition, and ends
   * the INDEXING phase.
   *
   * @param frozen whether the copy froze every row, so that no older snapshot affects the vacuum
   */
  void buildAndAttach(PartitionCheckpoint checkpoint, boolean frozen)
      throws SQLException, InterruptedException {
    List<String> statements = checkpoint.indexStatements();
    int usableWorkerCount = context.throttle().getMaxWorkerCount() / Math.max(1, statements.size());
    ShadowMaintenance maintenance = new ShadowMaintenance(context);
    String horizon = maintenance.readHorizon();
    try {
      ParallelTasks.runTasks(
          statements.size(), index -> buildIndex(statements.get(index), usableWorkerCount));
      if (!frozen) {
        maintenance.awaitHorizon(horizon);
      }
      maintenance.vacuumPartition(partition);
      context
          .throttle()
          .runTask(
              1,
              _ ->
                  context
                      .connections()
                      .callInTransaction(
                          Durability.ASYNCHRONOUS,
                          connection -> {
                            context
                                .checkpoints()
                                .advancePhase(
                                    connection,
                                    partition,
                                    PartitionPhase.INDEXING,
                                    PartitionPhase.CATCHING_UP);
                            Jdbc.execute(
                                connection, ShadowMaintenance.buildAnalyzeStatement(partition));
                            VerbatimSql.executeAll(connection, checkpoint.attachStatements());
                            return true;
                          }));
    } catch (SQLException failure) {
      List<String> setup =
          Stream.of(
                  List.of("TRUNCATE " + partition.getShadowTable()),
                  statements,
                  checkpoint.attachStatements())
              .flatMap(List::stream)
              .toList();
      throw new RejectedRowLocator(context, partition)
          .addRowKey(failure, setup, "SELECT * FROM " + partition.getLiveTable());
    }
  }

  private void buildIndex(String statement, int usableWorkerCount)
      throws SQLException, InterruptedException {
    context
        .throttle()
        .runTask(
            usableWorkerCount,
            workerCount ->
                context
                    .connections()
                    .callInTransaction(
                        Durability.REPLICATED,
                        connection -> {
                          VerbatimSql.executeAll(
                              connection,
                              List.of(
                                  "SET LOCAL max_parallel_maintenance_workers = "
                                      + (workerCount - 1),
                                  "SET LOCAL maintenance_work_mem = '"
                                      + (workerCount * SORT_MEMORY_MIB_PER_WORKER)
                                      + "MB'",
                                  IndexDefinition.CLEAR_DEFAULT_TABLESPACE,
                                  statement));
                          return true;
                        }));
  }
}
