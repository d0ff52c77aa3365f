package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The new, unpartitioned table that receives the rows of one partition.
 *
 * @param name as the operator has written it
 * @param columns the name and type of each
 */
record RestoreTarget(
    ClusterConnection cluster, String name, List<Map.Entry<String, String>> columns) {
  Connection connectToGateway() throws SQLException {
    SQLException lastFailure = new SQLException("the cluster has no gateway");
    for (SqlEndpoint endpoint : cluster.getOperatorEndpoints()) {
      try {
        return endpoint.openConnection();
      } catch (SQLException failure) {
        lastFailure = failure;
      }
    }
    throw lastFailure;
  }

  /** Begins a transaction that creates the table, and returns its quoted name. */
  String createTable(Connection gateway) throws SQLException {
    String quotedName =
        Jdbc.queryOne(
            gateway,
            "SELECT pg_catalog.parse_ident(?)",
            row ->
                List.of((String[]) row.getArray(1).getArray()).stream()
                    .map(Sql::quoteIdentifier)
                    .collect(Collectors.joining(".")),
            name);
    gateway.setAutoCommit(false);
    Jdbc.execute(
        gateway,
        columns.stream()
            .map(column -> Sql.quoteIdentifier(column.getKey()) + " " + column.getValue())
            .collect(Collectors.joining(", ", "CREATE TABLE " + quotedName + " (", ")")));
    return quotedName;
  }
}
