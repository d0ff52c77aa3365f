package dev.lockstep.postgres.change.cutover;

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
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public record ForeignKeyValidation(TableLayout layout, ChangeConnections connections) {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignKeyValidation.class);
  private static final String PENDING_TABLE = "pending_foreign_keys";

  /** Identifies the constraints by OID. A swap of release 0.2.0 has only the statements. */
  private static final String CONSTRAINT_TABLE = "pending_constraints_v1";

  private static final String CREATE_CONSTRAINT_TABLE =
      """
      CREATE TABLE %s (key_id int, relation regclass, name name, validates boolean, definition text, comment text,
        referenced regclass, constraint_oid oid, position int GENERATED ALWAYS AS IDENTITY)
      """;

  /**
   * Derives the statements from the present names and partitions. If a client has dropped the key
   * from an attached partition, the parent does not receive it.
   */
  private static final String QUERY_PRESENT_STATEMENTS =
      """
      WITH part AS MATERIALIZED (
        SELECT p.*, relkind, (SELECT oid FROM pg_constraint WHERE conrelid = relation AND contype = 'f'
          AND (oid = constraint_oid OR conname = name) ORDER BY oid <> constraint_oid LIMIT 1) AS present_oid
        FROM %s p JOIN pg_class ON oid = relation WHERE EXISTS (SELECT FROM pg_class WHERE oid = referenced)),
      leaf AS (
        SELECT part.*, EXISTS (SELECT FROM pg_inherits JOIN part parent ON parent.relation = inhparent
          WHERE inhrelid = part.relation AND parent.key_id = part.key_id) AS is_attached
        FROM part WHERE relkind = 'r'),
      parent AS (
        SELECT * FROM part WHERE relkind = 'p' AND present_oid IS NULL
          AND key_id NOT IN (SELECT key_id FROM leaf WHERE is_attached AND present_oid IS NULL))
      SELECT id,
        (SELECT concat(string_agg(format('LOCK TABLE %%s IN SHARE UPDATE EXCLUSIVE MODE;', relid), ''))
         FROM parent, unnest(ARRAY[relation, referenced]) relid
         WHERE key_id = id AND has_table_privilege(relid, 'UPDATE, DELETE, TRUNCATE')) AS locks,
        ARRAY(SELECT format('ALTER TABLE %%s VALIDATE CONSTRAINT %%I', relation, conname)
          FROM leaf JOIN pg_constraint ON oid = present_oid WHERE key_id = id AND validates ORDER BY position) AS validations,
        ARRAY(SELECT format('ALTER TABLE %%1$s ADD CONSTRAINT %%2$I %%3$s%%4$s; COMMENT ON CONSTRAINT %%2$I ON %%1$s IS %%5$L',
            relation, name, regexp_replace(coalesce((SELECT pg_get_constraintdef(present_oid) FROM leaf
              WHERE key_id = id AND is_attached LIMIT 1), definition), ' NOT VALID$', ''),
            CASE WHEN NOT validates THEN ' NOT VALID' END, comment)
          FROM parent WHERE key_id = id ORDER BY position) AS attachments
      FROM %s ORDER BY id
      """;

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
    statements.add(
        "COMMENT ON TABLE %s IS %s".formatted(table, Sql.quoteLiteral(layout.getLiveTable())));
    String constraintTable = layout.qualifyWork(CONSTRAINT_TABLE);
    statements.add(CREATE_CONSTRAINT_TABLE.formatted(constraintTable));
    for (ForeignKey key : keys) {
      int id = statements.size();
      key.constraintRows()
          .forEach(
              row ->
                  statements.add(
                      "INSERT INTO %s VALUES (%d, %s)".formatted(constraintTable, id, row)));
      statements.add(
          "INSERT INTO %s VALUES (%d, %s, %s, %s)"
              .formatted(
                  table,
                  id,
                  Sql.quoteLiteral(key.lockScript()),
                  formatArray(key.validateStatements()),
                  formatArray(key.attachStatements())));
    }
    statements.add(
        "UPDATE "
            + constraintTable
            + " SET constraint_oid = (SELECT oid FROM pg_constraint WHERE conrelid = relation AND"
            + " conname = name)");
    return statements;
  }

  /**
   * Throws 55P03 while an earlier change has pending keys, whose constraints a new change could
   * replace. A table that was released and adopted again has another id.
   */
  public static void checkEarlierChanges(Connection connection, TableLayout layout)
      throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT count(*) > 0 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE"
            + " relname = ? AND (rtrim(nspname, '0123456789') = rtrim(?, '0123456789') OR"
            + " obj_description(c.oid, 'pg_class') = ?)",
        row -> row.getBoolean(1),
        PENDING_TABLE,
        layout.workNamespace(),
        layout.getLiveTable())) {
      throw new SQLException(
          "the cleanup of the previous change, which completes the foreign keys of table \"%s\""
              .formatted(layout.tableName()),
          SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  /**
   * Completes every pending key, except one that a client has since dropped.
   *
   * @throws SQLException with state 55000 while converted rows violate a key, or the agent may not
   *     read all rows; the key stays pending
   */
  void validateKeys() throws SQLException, InterruptedException {
    String obstacle = null;
    for (PendingKey key : connections.callWithConnection(this::readPendingKeys)) {
      try {
        validateKey(key);
      } catch (SQLException failure) {
        String state = SqlFailures.getState(failure);
        if (!state.matches("23503|42...")) {
          throw failure;
        }
        // The detail of the error contains row values, which do not belong in a log.
        String message =
            "cannot validate a foreign key from or to %s: %s"
                .formatted(
                    layout.getLiveTable(),
                    String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
        if (state.equals("23503")) {
          obstacle = message + ". Correct the rows, or drop the key";
        } else if (state.equals(SqlState.INSUFFICIENT_PRIVILEGE)) {
          obstacle =
              message + ". Give the agent's role that privilege or BYPASSRLS, or drop the key";
        } else if (connections.callWithConnection(this::hasConstraintTable)) {
          // The next attempt derives the statements again.
          obstacle = message;
        } else {
          LOG.warn("{}: {}", layout.workNamespace(), message);
          connections.runInTransaction(Durability.LOCAL, connection -> deleteKey(connection, key));
        }
      }
    }
    if (obstacle != null) {
      throw new SQLException(obstacle, SqlState.NOT_IN_PREREQUISITE_STATE);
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
          Jdbc.execute(
              connection,
              WriterLocks.SET_LONG_LOCK_TIMEOUT
                  + ";"
                  + key.lockScript()
                  + ";"
                  + WriterLocks.SET_SHORT_LOCK_TIMEOUT);
          VerbatimSql.executeAll(connection, key.attachments());
        });
  }

  private void deleteKey(Connection connection, PendingKey key) throws SQLException {
    Jdbc.execute(
        connection, "DELETE FROM " + layout.qualifyWork(PENDING_TABLE) + " WHERE id = " + key.id());
  }

  private List<PendingKey> readPendingKeys(Connection connection) throws SQLException {
    String table = layout.qualifyWork(PENDING_TABLE);
    if (!hasTable(connection, table)) {
      return List.of();
    }
    return Jdbc.queryList(
        connection,
        hasConstraintTable(connection)
            ? QUERY_PRESENT_STATEMENTS.formatted(layout.qualifyWork(CONSTRAINT_TABLE), table)
            : "SELECT * FROM " + table + " ORDER BY id",
        row ->
            new PendingKey(
                row.getInt("id"),
                row.getString("locks"),
                VerbatimSql.getStrings(row, "validations"),
                VerbatimSql.getStrings(row, "attachments")));
  }

  private boolean hasConstraintTable(Connection connection) throws SQLException {
    return hasTable(connection, layout.qualifyWork(CONSTRAINT_TABLE));
  }

  private static boolean hasTable(Connection connection, String table) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), table);
  }

  private static String formatArray(List<String> values) {
    return values.stream()
        .map(Sql::quoteLiteral)
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }
}
