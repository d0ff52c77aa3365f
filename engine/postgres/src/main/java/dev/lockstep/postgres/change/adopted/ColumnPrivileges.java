package dev.lockstep.postgres.change.adopted;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Orders a swap and a GRANT or REVOKE on a column of the live table. Those take no table lock, so
 * only an update of the same catalog row conflicts with them.
 */
record ColumnPrivileges(TableLayout layout) {
  private static final String COLUMNS =
      """
      FROM pg_partition_tree(?::regclass) JOIN pg_attribute ON attrelid = relid
      WHERE attnum > 0 AND NOT attisdropped
      """;

  /**
   * Returns a check for the swap's locked section. It waits for the open changes of privileges,
   * makes later ones fail, and throws 40001 if one has committed since this call.
   */
  TransactionHook watchPrivileges(Connection connection) throws SQLException {
    List<String> privileges = readPrivileges(connection);
    return transaction -> {
      VerbatimSql.executeAll(
          transaction,
          Jdbc.queryList(
              transaction,
              // Unlike SET STATISTICS, this update is valid for every kind of column.
              "SELECT format('ALTER TABLE ONLY %s %s', relid, string_agg(format('ALTER %I RESET"
                  + " (n_distinct)', attname), ', ')) "
                  + COLUMNS
                  + "GROUP BY relid",
              row -> row.getString(1),
              layout.getLiveTable()));
      if (!privileges.equals(readPrivileges(transaction))) {
        throw new SQLException(
            "the column privileges of table \"%s\" were modified during the swap"
                .formatted(layout.tableName()),
            SqlState.SERIALIZATION_FAILURE);
      }
    };
  }

  private List<String> readPrivileges(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        "SELECT ROW(attrelid, attnum, attacl)::text "
            + COLUMNS
            + "AND attacl IS NOT NULL ORDER BY attrelid, attnum",
        row -> row.getString(1),
        layout.getLiveTable());
  }
}
