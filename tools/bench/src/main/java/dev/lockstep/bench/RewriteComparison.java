package dev.lockstep.bench;

import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LatencyLog;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeRequest;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.Namespaces;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresRole;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Rewrites one table of a local one-shard cluster three ways, under the same traffic and
 * replication: the roofline, change B by copy-and-swap, and pg_repack. pg_repack runs last, so all
 * three build the same columns and indexes. Further methods compare change A in place with index
 * scripts.
 *
 * @param warmup the traffic before each method; its last third gives the reference latency
 */
public record RewriteComparison(
    EventTable table,
    LoadGenerator.Settings load,
    Duration warmup,
    Set<Method> methods,
    long maxRowsPerSecond) {
  /** A way to rewrite the table. */
  public enum Method {
    ROOFLINE,
    LOCKSTEP,
    PG_REPACK,
    /**
     * Change A's index, built concurrently on 1, 2, 4 or 8 partitions at a time, and then dropped.
     */
    SCRIPT_1,
    SCRIPT_2,
    SCRIPT_4,
    SCRIPT_8,
    /** Change A by the in-place strategy. */
    IN_PLACE,
    /** A new column and an index on it, by the in-place strategy. */
    INDEXED_COLUMN
  }

  /** The result of one method. {@code walBytes} includes the traffic's WAL. */
  public record Measurement(
      Method method,
      double seconds,
      long rowCount,
      long walBytes,
      WriteLatency before,
      WriteLatency during) {
    public double getRowsPerSecond() {
      return rowCount / seconds;
    }
  }

  /**
   * The results in order of execution, the failed client operations, and the wrong answers or lost
   * writes.
   */
  public record Report(
      List<Measurement> measurements, List<String> errors, List<String> violations) {}

  @FunctionalInterface
  private interface Rewrite {
    void run() throws SQLException, IOException, InterruptedException;
  }

  private static final int ROOFLINE_WORKER_COUNT = 8;
  private static final int VACUUM_WORKER_COUNT = 6;
  private static final String QUERY_VACUUM_STATEMENTS =
      "SELECT 'VACUUM FREEZE ' || relid FROM pg_partition_tree(?::regclass) WHERE isleaf";
  private static final String QUERY_WAL_POSITION = "SELECT pg_current_wal_lsn() - '0/0'";

  public Report run(ClusterConnection cluster, Consumer<String> log)
      throws SQLException, IOException, InterruptedException {
    log.accept(
        "loading %d partitions of %d rows"
            .formatted(table.partitionCount(), table.rowsPerPartition()));
    table.createAndLoad(cluster.getOperatorEndpoints());
    CatalogCache cache = new CatalogCache(cluster.metadata());
    String liveTable =
        Namespaces.getLive(cache.refreshCatalog().findTable(table.name()).orElseThrow().tableId())
            + "."
            + table.name();
    SqlEndpoint agent = cluster.getPrimaryEndpoint(0);
    SqlEndpoint admin = getAdminEndpoint(cluster, agent);
    CopyRoofline roofline = new CopyRoofline(agent, liveTable, ROOFLINE_WORKER_COUNT);
    IndexScript indexScript = new IndexScript(agent, liveTable);
    ChangeClient client = new ChangeClient(cluster.metadata(), cluster.rpcClient(), cache);
    List<Measurement> measurements = new ArrayList<>();
    try (Connection connection = admin.openConnection();
        LoadGenerator traffic = new LoadGenerator(table, load, cluster.getApplicationEndpoints())) {
      for (Method method : new TreeSet<>(methods)) {
        log.accept("measuring " + method);
        Rewrite rewrite =
            switch (method) {
              case ROOFLINE -> roofline::copyPartitions;
              case LOCKSTEP -> () -> runChange(client, StandardChange.B, Strategy.COPY);
              case IN_PLACE -> () -> runChange(client, StandardChange.A, Strategy.IN_PLACE);
              case INDEXED_COLUMN ->
                  () -> runChange(client, StandardChange.INDEXED_COLUMN, Strategy.IN_PLACE);
              case SCRIPT_1 -> () -> indexScript.createIndexes(1);
              case SCRIPT_2 -> () -> indexScript.createIndexes(2);
              case SCRIPT_4 -> () -> indexScript.createIndexes(4);
              case SCRIPT_8 -> () -> indexScript.createIndexes(8);
              case PG_REPACK -> () -> runPgRepack(admin, connection, liveTable);
            };
        new ScriptWorkers(admin, VACUUM_WORKER_COUNT)
            .executeScripts(
                Jdbc.queryList(
                    connection, QUERY_VACUUM_STATEMENTS, row -> row.getString(1), liveTable));
        Jdbc.execute(connection, "ANALYZE " + liveTable);
        runCheckpoints(cluster, agent);
        measurements.add(
            measureRewrite(method, rewrite, connection, liveTable, traffic.getWriteLatencies()));
        if (method == Method.ROOFLINE) {
          roofline.dropCopies();
        }
        indexScript.dropIndexes();
      }
      List<String> violations = traffic.findViolations(cluster);
      return new Report(measurements, traffic.describeErrors(), violations);
    }
  }

  private static SqlEndpoint getAdminEndpoint(ClusterConnection cluster, SqlEndpoint replica) {
    return new SqlEndpoint(
        replica.host(),
        replica.port(),
        PostgresRole.ADMIN.getRoleName(),
        cluster.credentials().getPasswords().postgresSuperuser(),
        replica.tlsParameters());
  }

  /**
   * Gives every method clean buffers and recycled WAL segments, on the primary and on the standbys
   * that share its host.
   */
  private static void runCheckpoints(ClusterConnection cluster, SqlEndpoint primary)
      throws SQLException {
    Set<SqlEndpoint> replicas = new LinkedHashSet<>(List.of(primary));
    cluster.metadata().query(new Query.GetTopology()).getShard(0).replicas().stream()
        .map(nodeName -> cluster.getReplicaEndpoint(nodeName, 0))
        .filter(replica -> replica.host().equals(primary.host()))
        .forEach(replicas::add);
    for (SqlEndpoint replica : replicas) {
      try (Connection connection = getAdminEndpoint(cluster, replica).openConnection()) {
        Jdbc.execute(connection, "CHECKPOINT");
      }
    }
  }

  private Measurement measureRewrite(
      Method method, Rewrite rewrite, Connection connection, String liveTable, LatencyLog latencies)
      throws SQLException, IOException, InterruptedException {
    long rowCount =
        Jdbc.queryOne(connection, "SELECT count(*) FROM " + liveTable, row -> row.getLong(1));
    Thread.sleep(warmup);
    long walStart = Jdbc.queryOne(connection, QUERY_WAL_POSITION, row -> row.getLong(1));
    long startNanos = System.nanoTime();
    rewrite.run();
    long endNanos = System.nanoTime();
    long walBytes = Jdbc.queryOne(connection, QUERY_WAL_POSITION, row -> row.getLong(1)) - walStart;
    // Writes that were scheduled during the rewrite may still be waiting.
    Thread.sleep(Duration.ofSeconds(2));
    return new Measurement(
        method,
        (endNanos - startNanos) / 1e9,
        rowCount,
        walBytes,
        WriteLatency.of(
            latencies.getHistogram(
                startNanos - warmup.toNanos() / 3, startNanos - LatencyLog.INTERVAL_NANOS)),
        WriteLatency.of(latencies.getHistogram(startNanos, endNanos)));
  }

  private void runChange(ChangeClient client, StandardChange change, Strategy strategy)
      throws InterruptedException {
    var request =
        new ChangeRequest(
            ChangeRequest.generateId(),
            change.buildStatements(table.name()),
            Map.of(),
            ChangeOptions.ofStrategy(strategy, maxRowsPerSecond));
    client.submitChange(request, () -> {});
    ChangeStatus status =
        client.awaitOutcome(request.changeId(), ChangeClient.DEFAULT_QUORUM_TIMEOUT, _ -> {});
    if (status.state() != ChangeState.COMMITTED) {
      throw new IllegalStateException(
          "the change ended " + status.state() + ": " + status.reason());
    }
  }

  private static void runPgRepack(SqlEndpoint admin, Connection connection, String liveTable)
      throws SQLException, IOException, InterruptedException {
    Jdbc.execute(connection, "CREATE EXTENSION pg_repack");
    ProcessBuilder builder =
        new ProcessBuilder("pg_repack", "--no-order", "--jobs=2", "--parent-table=" + liveTable)
            .redirectErrorStream(true);
    builder.environment().putAll(admin.getLibpqEnvironment());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("pg_repack exited with code " + process.exitValue() + ": " + output);
    }
  }
}
