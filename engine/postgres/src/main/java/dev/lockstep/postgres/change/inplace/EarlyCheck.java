package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A CHECK constraint that is validated under a temporary name, so that the swap reads no row.
 *
 * @param expression in terms of the column names before the swap
 * @param constraintName its name after the swap, or that of the column if {@code provesNotNull}
 */
record EarlyCheck(
    String temporaryName, String expression, String constraintName, boolean provesNotNull) {
  String buildAddAction() {
    return "ADD CONSTRAINT %s CHECK (%s) NOT VALID"
        .formatted(quoteIdentifier(temporaryName), expression);
  }

  String buildValidateStatement(String table) {
    return "ALTER TABLE " + table + " VALIDATE CONSTRAINT " + quoteIdentifier(temporaryName);
  }

  String describeRule() {
    return (provesNotNull ? "NOT NULL of column \"%s\"" : "constraint \"%s\"")
        .formatted(constraintName);
  }

  /** Scans {@code partition}, and throws PostgreSQL's error with the key of a violating row. */
  void checkRows(Connection connection, String partition) throws SQLException {
    String key =
        Sql.joinIdentifiers(
            ColumnDefinition.selectNames(
                ColumnDefinition.readColumns(connection, partition),
                column -> column.keyRole() != ColumnDefinition.KeyRole.NONE));
    List<String> violations =
        VerbatimSql.queryList(
            connection,
            "SET LOCAL max_parallel_workers_per_gather = 0; SELECT concat_ws(', ', %s) FROM %s WHERE NOT (%s) LIMIT 1"
                .formatted(key, partition, expression),
            row -> row.getString(1));
    if (!violations.isEmpty()) {
      throw new SQLException(
          (provesNotNull
                  ? "column \"%s\" contains null values; key (%s)=(%s)"
                  : "check constraint \"%s\" is violated by some row; key (%s)=(%s)")
              .formatted(constraintName, key, violations.getFirst()),
          provesNotNull ? SqlState.NOT_NULL_VIOLATION : SqlState.CHECK_VIOLATION);
    }
  }
}
