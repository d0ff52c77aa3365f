package dev.lockstep.bench;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The least work that change B requires: a parallel copy and two index builds per partition, with
 * no capture, verification, throttle or commit protocol.
 */
record CopyRoofline(ConnectionSource primary, String liveTable, int workerCount) {
  private static final String SCRIPT =
      """
      SELECT format('CREATE TABLE roofline.%1$I (LIKE %2$s); ALTER TABLE roofline.%1$I ADD %3$s;
                     INSERT INTO roofline.%1$I SELECT * FROM %2$s;
                     ALTER TABLE roofline.%1$I ADD PRIMARY KEY (event_date, shipment_id, event_id);
                     CREATE INDEX ON roofline.%1$I (region, occurred_at)', relname, oid::regclass, ?)
      FROM pg_class JOIN pg_inherits ON inhrelid = oid WHERE inhparent = ?::regclass
      ORDER BY pg_relation_size(oid) DESC
      """;

  void copyPartitions() throws SQLException, IOException, InterruptedException {
    try (Connection connection = primary.openConnection()) {
      Jdbc.execute(connection, "CREATE SCHEMA roofline");
      new ScriptWorkers(primary, workerCount)
          .executeScripts(
              Jdbc.queryList(
                  connection,
                  SCRIPT,
                  row -> row.getString(1),
                  StandardChange.B.getColumnDefinition(),
                  liveTable));
    }
  }

  void dropCopies() throws SQLException {
    try (Connection connection = primary.openConnection()) {
      Jdbc.execute(connection, "DROP SCHEMA IF EXISTS roofline CASCADE");
    }
  }
}
