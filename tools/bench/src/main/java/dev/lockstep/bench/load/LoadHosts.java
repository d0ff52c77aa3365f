package dev.lockstep.bench.load;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.common.Json;
import dev.lockstep.common.Polling;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Traffic that other hosts send. Each load host has a row in an unpartitioned table, through which
 * it announces its start, learns when to stop, and returns its record.
 */
public final class LoadHosts implements Traffic {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration DATA_LOAD_TIMEOUT = Duration.ofHours(12);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final EventTable table;
  private final int hostCount;
  private final SqlEndpoint gateway;

  /** Lets the load hosts start on the loaded {@code table}, and waits until all have. */
  public LoadHosts(ClusterConnection cluster, EventTable table, int hostCount)
      throws SQLException, InterruptedException {
    this.table = table;
    this.hostCount = hostCount;
    this.gateway = cluster.getOperatorEndpoints().getFirst();
    try (Connection connection = gateway.openConnection()) {
      Jdbc.execute(
          connection,
          formatSql(
              "CREATE TABLE %s (host_index int PRIMARY KEY, process_id uuid NOT NULL UNIQUE,"
                  + " stopped boolean NOT NULL, record bytea)",
              table));
    }
    try (var control = new ControlConnection(gateway, RETRY_TIMEOUT)) {
      waitForHosts(control, "host_index", START_TIMEOUT, "start");
    }
  }

  /**
   * Runs on a load host: sends {@code share} of the traffic through the gateway of that index until
   * it is stopped.
   */
  public static void sendShare(
      ClusterConnection cluster, EventTable table, LoadGenerator.Settings settings, LoadShare share)
      throws SQLException, InterruptedException {
    int gatewayIndex = share.hostIndex() % cluster.getOperatorEndpoints().size();
    try (var control =
        new ControlConnection(cluster.getOperatorEndpoints().get(gatewayIndex), RETRY_TIMEOUT)) {
      String existsQuery = formatSql("SELECT to_regclass('%s') IS NOT NULL", table);
      if (!Polling.waitUntil(
          DATA_LOAD_TIMEOUT, POLL_INTERVAL, () -> queryBoolean(control, existsQuery))) {
        throw new IllegalStateException(
            "table " + table.name() + " was not loaded within " + DATA_LOAD_TIMEOUT);
      }
      try (var traffic =
          new LoadGenerator(
              table,
              settings,
              share,
              List.of(cluster.getApplicationEndpoints().get(gatewayIndex)),
              cluster)) {
        // A repeated insert has no effect, but another process with the same index gets 23505.
        executeUpdate(
            control,
            formatSql(
                "INSERT INTO %s VALUES (?, ?, false) ON CONFLICT (process_id) DO NOTHING", table),
            share.hostIndex(),
            UUID.randomUUID());
        String stoppedQuery = formatSql("SELECT stopped FROM %s WHERE host_index = ?", table);
        while (!queryBoolean(control, stoppedQuery, share.hostIndex())) {
          Thread.sleep(POLL_INTERVAL);
        }
        executeUpdate(
            control,
            formatSql("UPDATE %s SET record = ? WHERE host_index = ?", table),
            Json.toBytes(traffic.stopTraffic().exportRecord()),
            share.hostIndex());
      }
    }
  }

  @Override
  public TrafficRecord stopTraffic() throws SQLException, InterruptedException {
    try (var control = new ControlConnection(gateway, RETRY_TIMEOUT)) {
      executeUpdate(control, formatSql("UPDATE %s SET stopped = true", table));
      waitForHosts(control, "record", STOP_TIMEOUT, "report");
      String query = formatSql("SELECT record FROM %s", table);
      TrafficRecord total = new TrafficRecord(table, LoadShare.ALL);
      for (byte[] json :
          control.executeWithRetry(
              connection -> Jdbc.queryList(connection, query, row -> row.getBytes(1)))) {
        total.addRecord(Json.fromBytes(json, TrafficRecord.Export.class));
      }
      return total;
    }
  }

  private void waitForHosts(
      ControlConnection control, String column, Duration timeout, String action)
      throws SQLException, InterruptedException {
    String query = formatSql("SELECT count(" + column + ") = ? FROM %s", table);
    if (!Polling.waitUntil(timeout, POLL_INTERVAL, () -> queryBoolean(control, query, hostCount))) {
      throw new IllegalStateException(
          "not all of the %d load hosts did %s within %s".formatted(hostCount, action, timeout));
    }
  }

  private static boolean queryBoolean(ControlConnection control, String sql, Object... parameters)
      throws SQLException, InterruptedException {
    return control.executeWithRetry(
        connection -> Jdbc.queryOne(connection, sql, row -> row.getBoolean(1), parameters));
  }

  private static void executeUpdate(ControlConnection control, String sql, Object... parameters)
      throws SQLException, InterruptedException {
    control.executeWithRetry(connection -> Jdbc.update(connection, sql, parameters));
  }

  private static String formatSql(String template, EventTable table) {
    return template.replace("%s", table.name() + "_load_hosts");
  }

  /** Drops the table of the load hosts, which ends any that is still running. */
  @Override
  public void close() throws SQLException {
    try (var control = new ControlConnection(gateway, RETRY_TIMEOUT)) {
      executeUpdate(control, formatSql("DROP TABLE IF EXISTS %s", table));
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SQLException(formatSql("table %s was not dropped", table), interruption);
    }
  }
}
