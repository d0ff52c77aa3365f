package dev.lockstep.postgres.change.build.context;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;
import static java.util.stream.Collectors.joining;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.SQLException;
import java.util.List;

/** Finds the key of the row that made a bulk statement fail, by repeating it one row at a time. */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public final class RejectedRowLocator {
  private static final String ROW_FOUND = "LS001";
  private static final int MAX_KEY_LENGTH = 500;

  /** Always ends with an exception, so that nothing it wrote commits. */
  private static final String SEARCH_BODY =
      """
      #variable_conflict use_column
      DECLARE
        lockstep_row %s%%ROWTYPE;
      BEGIN
        %s
        BEGIN
          FOR lockstep_row IN EXECUTE %s LOOP
            %s;
          END LOOP;
        EXCEPTION WHEN SQLSTATE %s THEN
          RAISE EXCEPTION USING ERRCODE = '%s', MESSAGE = left(concat_ws(', ', %s), %d);
        END;
        RAISE EXCEPTION 'no row is rejected';
      END
      """;

  private final BuildContext context;
  private final PartitionTables partition;

  public RejectedRowLocator(BuildContext context, PartitionTables partition) {
    this.context = context;
    this.partition = partition;
  }

  /**
   * Returns {@code failure}, with the key of the offending row if a search of at most 20 seconds
   * finds it.
   *
   * @param setupStatements bring the shadow into the state in which the rows were inserted
   * @param sourceQuery selects the live rows that the failed statement converted
   */
  public SQLException addRowKey(
      SQLException failure, List<String> setupStatements, String sourceQuery)
      throws InterruptedException {
    if (!SqlFailures.isRowRejection(failure)) {
      return failure;
    }
    List<String> key = context.mapping().sourceKey();
    String body =
        SEARCH_BODY.formatted(
            partition.getLiveTable(),
            setupStatements.stream()
                .map(statement -> "EXECUTE " + quoteLiteral(statement) + ";")
                .collect(joining("\n")),
            quoteLiteral(sourceQuery),
            context.mapping().buildInsert(partition.getShadowTable(), "SELECT lockstep_row.*"),
            quoteLiteral(SqlFailures.getState(failure)),
            ROW_FOUND,
            key.stream()
                .map(column -> "lockstep_row." + quoteIdentifier(column))
                .collect(joining(", ")),
            MAX_KEY_LENGTH);
    try {
      context
          .connections()
          .runInTransaction(
              Durability.ASYNCHRONOUS,
              connection ->
                  Jdbc.execute(
                      connection,
                      "SET LOCAL statement_timeout = '20s'; SET CONSTRAINTS ALL IMMEDIATE; DO "
                          + quoteLiteral(body)));
    } catch (SQLException result) {
      if (ROW_FOUND.equals(result.getSQLState())) {
        return new SQLException(
            "row (%s)=(%s): %s"
                .formatted(
                    String.join(", ", key),
                    SqlFailures.describeFailure(result),
                    SqlFailures.describeFailure(failure)),
            failure.getSQLState(),
            failure);
      }
    }
    return failure;
  }
}
