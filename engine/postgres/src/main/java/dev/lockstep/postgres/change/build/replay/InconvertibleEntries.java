package dev.lockstep.postgres.change.build.replay;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.SQLException;

/**
 * The log entries of corrected rows whose old key the new schema rejects. No shadow row can have
 * such a key, so they need no replay; but each replay would fail to convert them.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
record InconvertibleEntries(BuildContext context, PartitionTables partition) {
  /** A failed assertion concerns a replaced function, and says nothing about the entry. */
  private static final String DELETE_BODY =
      """
      #variable_conflict use_column
      DECLARE
        lockstep_entry record;
      BEGIN
        FOR lockstep_entry IN SELECT tableoid AS segment, ctid AS location, ROW(entry.*)::%1$s AS fields FROM %1$s entry
          WHERE NOT EXISTS (SELECT FROM %2$s live WHERE %3$s AND %4$s OFFSET 0)
        LOOP
          BEGIN
            PERFORM locator.* FROM (%5$s) locator;
          EXCEPTION WHEN %6$s THEN
            IF strpos(SQLERRM, %7$s) > 0 THEN
              RAISE;
            END IF;
            DELETE FROM %1$s WHERE tableoid = lockstep_entry.segment AND ctid = lockstep_entry.location;
          END;
        END LOOP;
      END
      """;

  /** Deletes those entries, unless a live row still has their values. */
  void deleteEntries() throws SQLException, InterruptedException {
    RowMapping mapping = context.mapping();
    String body =
        DELETE_BODY.formatted(
            partition.getLogTable(),
            partition.getLiveTable(),
            mapping.buildSourceKeyMatch("live", "entry"),
            ReplayStatements.buildLoggedValueMatch(mapping),
            mapping.locator().applyTo("SELECT (lockstep_entry.fields).*"),
            SqlFailures.buildRowRejectionCondition(),
            quoteLiteral(SqlFailures.ASSERTION_PREFIX));
    context
        .connections()
        .runInTransaction(
            Durability.ASYNCHRONOUS,
            connection ->
                Jdbc.execute(
                    connection, ReplayStatements.USE_INDEX_LOOKUPS + "DO " + quoteLiteral(body)));
  }
}
