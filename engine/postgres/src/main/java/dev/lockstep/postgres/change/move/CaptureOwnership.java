package dev.lockstep.postgres.change.move;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Move;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Records on a source which move may consume the log of a partition, as an empty table with the
 * move's id. The log can earlier have served a local build or another target.
 *
 * <p>A round tests it in its snapshot. So a former target deletes only the entries of writes that
 * precede the transfer, and its successor copies those from the heap. Fixed moves have no record.
 */
record CaptureOwnership(TableLayout layout, ChangePlan plan) {

  /** Returns an SQL condition that {@code move} owns the log in the statement's snapshot. */
  String buildCondition(Move move) {
    return plan.isScheduled()
        ? "EXISTS (SELECT FROM pg_class WHERE relname = %s AND relnamespace = to_regnamespace(%s))"
            .formatted(quoteLiteral(getTableName(move)), quoteLiteral(layout.workNamespace()))
        : "true";
  }

  boolean isOwner(Connection connection, Move move) throws SQLException {
    return Jdbc.queryOne(connection, "SELECT " + buildCondition(move), row -> row.getBoolean(1));
  }

  /** Makes {@code move} the only owner, in the caller's transaction. */
  void transferLog(Connection connection, Move move) throws SQLException {
    if (plan.isScheduled()) {
      for (Move other : plan.moves()) {
        if (other.partition().equals(move.partition())) {
          Jdbc.execute(
              connection, "DROP TABLE IF EXISTS " + layout.qualifyWork(getTableName(other)));
        }
      }
      Jdbc.execute(connection, "CREATE TABLE " + layout.qualifyWork(getTableName(move)) + " ()");
    }
  }

  private static String getTableName(Move move) {
    return "move_" + move.newPartitionId();
  }
}
