package dev.lockstep.bench;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The index of change A as an operator builds it by hand: CREATE INDEX CONCURRENTLY per partition.
 */
record IndexScript(ConnectionSource primary, String liveTable) {
  private static final String QUERY_STATEMENTS =
      """
      SELECT format(?, oid, oid::regclass, relnamespace::regnamespace)
      FROM pg_class JOIN pg_inherits ON inhrelid = oid WHERE inhparent = ?::regclass
      ORDER BY pg_relation_size(oid) DESC
      """;

  void createIndexes(int workerCount) throws SQLException, IOException, InterruptedException {
    executePerPartition(
        "CREATE INDEX CONCURRENTLY script_%s ON %s (carrier_code, occurred_at)", workerCount);
  }

  /** Builds the same indexes with the least work, which blocks writes. */
  void createIndexesExclusively(int workerCount)
      throws SQLException, IOException, InterruptedException {
    executePerPartition("CREATE INDEX script_%s ON %s (carrier_code, occurred_at)", workerCount);
  }

  void dropIndexesExclusively() throws SQLException, IOException, InterruptedException {
    executePerPartition("DROP INDEX IF EXISTS %3$s.script_%1$s", 1);
  }

  void dropIndexes() throws SQLException, IOException, InterruptedException {
    executePerPartition("DROP INDEX CONCURRENTLY IF EXISTS %3$s.script_%1$s", 1);
  }

  private void executePerPartition(String template, int workerCount)
      throws SQLException, IOException, InterruptedException {
    try (Connection connection = primary.openConnection()) {
      new ScriptWorkers(primary, workerCount)
          .executeScripts(
              Jdbc.queryList(
                  connection, QUERY_STATEMENTS, row -> row.getString(1), template, liveTable));
    }
  }
}
