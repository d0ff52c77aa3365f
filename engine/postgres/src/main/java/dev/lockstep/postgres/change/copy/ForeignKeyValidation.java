package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.ForeignKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the foreign keys that a swap defined as NOT VALID. The swap's transaction stores the
 * remaining statements in the work namespace, so they survive a restart. One thread at a time uses
 * it.
 */
record ForeignKeyValidation(TableLayout layout, ChangeConnections connections) {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignKeyValidation.class);
  private static final String PENDING_TABLE = "pending_foreign_keys";

  private record PendingKey(
      int id, String lockScript, List<String> validations, List<String> attachments) {}

  /** Returns the statements that store the remaining work for {@code keys}. */
  static List<String> buildCheckpoint(TableLayout layout, List<ForeignKey> keys) {
    String table = layout.qualifyWork(PENDING_TABLE);
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE "
            + table
            + " (id int PRIMARY KEY, locks text, validations text[], attachments text[])");
    for (ForeignKey key : keys) {
      statements.add(
          "INSERT INTO %s VALUES (%d, %s, %s, %s)"
              .formatted(
                  table,
                  statements.size(),
                  Sql.quoteLiteral(key.lockScript()),
                  formatArray(key.validateStatements()),
                  formatArray(key.attachStatements())));
    }
    return statements;
  }

  /**
   * Throws 55P03 while an earlier change has pending keys, whose stored statements a new change
   * could invalidate.
   */
  static void checkEarlierChanges(Connection connection, TableLayout layout) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT count(*) > 0 FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE"
            + " relname = ? AND rtrim(nspname, '0123456789') = rtrim(?, '0123456789')",
        row -> row.getBoolean(1),
        PENDING_TABLE,
        layout.workNamespace())) {
      throw new SQLException(
          "the cleanup of the previous change, which completes the foreign keys of table \"%s\""
              .formatted(layout.tableName()),
          SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  /**
   * Completes every pending key. A key that converted rows violate, or that a client has since
   * altered, stays as it is: the change is committed, and repeating the statement cannot succeed.
   */
  void validateKeys() throws SQLException, InterruptedException {
    for (PendingKey key : connections.callWithConnection(this::readPendingKeys)) {
      try {
        validateKey(key);
      } catch (SQLException failure) {
        if (!SqlFailures.getState(failure).matches("23503|42...")) {
          throw failure;
        }
        // The detail of the error contains row values, which do not belong in a log.
        LOG.warn(
            "{}: cannot validate a foreign key from or to {}: {}",
            layout.workNamespace(),
            layout.getLiveTable(),
            String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
        connections.runInTransaction(Durability.LOCAL, connection -> deleteKey(connection, key));
      }
    }
    connections.runInTransaction(
        Durability.LOCAL,
        connection ->
            Jdbc.execute(
                connection,
                WriterLocks.SET_LONG_LOCK_TIMEOUT
                    + "; DROP TABLE IF EXISTS "
                    + layout.qualifyWork(PENDING_TABLE)));
  }

  private void validateKey(PendingKey key) throws SQLException, InterruptedException {
    for (String validation : key.validations()) {
      connections.runInTransaction(
          Durability.ASYNCHRONOUS,
          connection ->
              Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT + ";" + validation));
    }
    connections.runInTransaction(
        Durability.LOCAL,
        connection -> {
          deleteKey(connection, key);
          Jdbc.execute(connection, key.lockScript() + ";" + WriterLocks.SET_SHORT_LOCK_TIMEOUT);
          VerbatimSql.executeAll(connection, key.attachments());
        });
  }

  private void deleteKey(Connection connection, PendingKey key) throws SQLException {
    Jdbc.execute(
        connection, "DELETE FROM " + layout.qualifyWork(PENDING_TABLE) + " WHERE id = " + key.id());
  }

  private List<PendingKey> readPendingKeys(Connection connection) throws SQLException {
    String table = layout.qualifyWork(PENDING_TABLE);
    if (Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NULL", row -> row.getBoolean(1), table)) {
      return List.of();
    }
    return Jdbc.queryList(
        connection,
        "SELECT * FROM " + table + " ORDER BY id",
        row ->
            new PendingKey(
                row.getInt("id"),
                row.getString("locks"),
                VerbatimSql.getStrings(row, "validations"),
                VerbatimSql.getStrings(row, "attachments")));
  }

  private static String formatArray(List<String> values) {
    return values.stream()
        .map(Sql::quoteLiteral)
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }
}
