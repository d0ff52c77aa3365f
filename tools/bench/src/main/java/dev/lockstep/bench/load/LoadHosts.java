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

/**
 * Traffic that other hosts send. Each load host has a row in an unpartitioned table, through which
 * it announces its start, learns when to stop, and returns its record.
 */
public final class LoadHosts implements Traffic {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(5);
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
              "CREATE TABLE %s (host_index int PRIMARY KEY, stopped boolean NOT NULL, record"
                  + " bytea)",
              table));
      waitForHosts(connection, "host_index", START_TIMEOUT, "start");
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
    try (Connection connection =
        cluster.getOperatorEndpoints().get(gatewayIndex).openConnection()) {
      if (!Polling.waitUntil(
          DATA_LOAD_TIMEOUT,
          POLL_INTERVAL,
          () ->
              Jdbc.queryOne(
                  connection,
                  formatSql("SELECT to_regclass('%s') IS NOT NULL", table),
                  row -> row.getBoolean(1)))) {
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
        Jdbc.update(
            connection, formatSql("INSERT INTO %s VALUES (?, false)", table), share.hostIndex());
        while (!Jdbc.queryOne(
            connection,
            formatSql("SELECT stopped FROM %s WHERE host_index = ?", table),
            row -> row.getBoolean(1),
            share.hostIndex())) {
          Thread.sleep(POLL_INTERVAL);
        }
        Jdbc.update(
            connection,
            formatSql("UPDATE %s SET record = ? WHERE host_index = ?", table),
            Json.toBytes(traffic.stopTraffic().exportRecord()),
            share.hostIndex());
      }
    }
  }

  @Override
  public TrafficRecord stopTraffic() throws SQLException, InterruptedException {
    try (Connection connection = gateway.openConnection()) {
      Jdbc.execute(connection, formatSql("UPDATE %s SET stopped = true", table));
      waitForHosts(connection, "record", STOP_TIMEOUT, "report");
      TrafficRecord total = new TrafficRecord(table, LoadShare.ALL);
      for (byte[] json :
          Jdbc.queryList(
              connection, formatSql("SELECT record FROM %s", table), row -> row.getBytes(1))) {
        total.addRecord(Json.fromBytes(json, TrafficRecord.Export.class));
      }
      return total;
    }
  }

  private void waitForHosts(Connection connection, String column, Duration timeout, String action)
      throws SQLException, InterruptedException {
    String query = formatSql("SELECT count(" + column + ") FROM %s", table);
    if (!Polling.waitUntil(
        timeout,
        POLL_INTERVAL,
        () -> Jdbc.queryOne(connection, query, row -> row.getInt(1)) == hostCount)) {
      throw new IllegalStateException(
          "not all of the %d load hosts did %s within %s".formatted(hostCount, action, timeout));
    }
  }

  private static String formatSql(String template, EventTable table) {
    return template.replace("%s", table.name() + "_load_hosts");
  }

  /** Drops the table of the load hosts, which ends any that is still running. */
  @Override
  public void close() throws SQLException {
    try (Connection connection = gateway.openConnection()) {
      Jdbc.execute(connection, formatSql("DROP TABLE %s", table));
    }
  }
}
