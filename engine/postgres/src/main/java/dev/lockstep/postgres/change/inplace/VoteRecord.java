package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Statement;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The durable record that an in-place change is prepared: the statements of its swap. The only
 * other durable state is the temporary indexes. Every method runs in the caller's transaction.
 *
 * @param isSource whether the namespace exists without the record, for the capture of moves
 */
record VoteRecord(TableLayout layout, BooleanSupplier isSource) {
  private static final int FORMAT_VERSION = 1;

  /** Writes the record. It fails if copy-and-swap has begun, which creates the same namespace. */
  void writeStatements(Connection connection, List<String> swapStatements) throws SQLException {
    dropRecord(connection);
    Jdbc.execute(
        connection,
        buildNamespaceStatement("CREATE")
            + "CREATE TABLE %s (format_version integer, statements text[])".formatted(getTable()));
    Jdbc.update(
        connection,
        "INSERT INTO " + getTable() + " VALUES (?, ?)",
        FORMAT_VERSION,
        swapStatements.toArray(String[]::new));
    retainTriggerFunctions(connection, swapStatements);
  }

  /** Makes the record depend on the functions of new triggers, so that they exist at the swap. */
  private void retainTriggerFunctions(Connection connection, List<String> swapStatements)
      throws SQLException {
    for (int index = 0; index < swapStatements.size(); index++) {
      String sql = swapStatements.get(index);
      if (Lexer.readFirstToken(sql).isWord("create")
          && Analyzer.analyzeStatement(sql) instanceof Statement.TriggerDdl trigger) {
        Jdbc.execute(
            connection,
            "CREATE TRIGGER dependency_%d BEFORE TRUNCATE ON %s %s"
                .formatted(index, getTable(), trigger.executeClause()));
      }
    }
  }

  boolean isWritten(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), getTable());
  }

  /** Returns the swap statements, or throws 55000 if the change is not prepared. */
  List<String> readStatements(Connection connection) throws SQLException {
    Optional<List<String>> statements =
        isWritten(connection)
            ? Jdbc.queryOptional(
                connection,
                "SELECT statements FROM " + getTable() + " WHERE format_version = ?",
                row -> VerbatimSql.getStrings(row, "statements"),
                FORMAT_VERSION)
            : Optional.empty();
    return statements.orElseThrow(
        () ->
            new SQLException(
                "%s has no vote of format version %d"
                    .formatted(layout.workNamespace(), FORMAT_VERSION),
                SqlState.NOT_IN_PREREQUISITE_STATE));
  }

  void dropRecord(Connection connection) throws SQLException {
    if (isWritten(connection)) {
      Jdbc.execute(connection, "DROP TABLE " + getTable() + ";" + buildNamespaceStatement("DROP"));
    }
  }

  private String buildNamespaceStatement(String verb) {
    return isSource.getAsBoolean()
        ? ""
        : verb + " SCHEMA " + quoteIdentifier(layout.workNamespace()) + ";";
  }

  private String getTable() {
    return layout.qualifyWork("in_place_vote");
  }
}
