package dev.lockstep.postgres.change.capture;

import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The first heap block of a live partition in which an insert does not fire the row trigger. It is
 * stored in a sequence, so that every writer sees a new value at once, whatever its snapshot. While
 * the sequence is unset, every insert fires the trigger. Every method runs in the caller's
 * transaction.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public record Watermark(PartitionTables partition) {
  /**
   * A writer locks the sequence before it reads it, and keeps the lock even when it is prepared.
   * Its own transaction id is the oldest that it holds.
   */
  private static final String QUERY_READERS =
      """
      SELECT pg_current_xact_id()::text::bigint - max(age(transactionid)) FILTER (WHERE mode = 'ExclusiveLock')
      FROM pg_locks WHERE pid IS DISTINCT FROM pg_backend_pid() GROUP BY virtualtransaction
      HAVING bool_or(relation = ?::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND bool_or(locktype = 'transactionid' AND mode = 'ExclusiveLock')
      """;

  /** Creates the sequence, which is dropped with the log. */
  void createSequence(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE SEQUENCE %1$s MINVALUE %2$d OWNED BY %3$s.%4$s; GRANT SELECT ON %1$s TO PUBLIC"
            .formatted(
                getSequence(), Long.MIN_VALUE, partition.getLogTable(), CaptureTriggers.LOCATION));
  }

  /** Returns false if the capture started under format version 1, which logs every insert. */
  public boolean hasSequence(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), getSequence());
  }

  /** Returns the WHEN condition of the insert trigger. It compares big-endian block numbers. */
  String buildTriggerCondition() {
    return "(pg_catalog.tidsend(NEW.ctid) OPERATOR(pg_catalog.<) pg_catalog.int8send(%s)) IS NOT FALSE"
        .formatted(buildValue());
  }

  /** Sets the watermark, even if the transaction rolls back. */
  public void setBlock(Connection connection, long block) throws SQLException {
    Jdbc.queryOne(
        connection,
        "SELECT setval(?::regclass, ?)",
        _ -> true,
        getSequence(),
        block << Integer.SIZE);
  }

  /** Like {@link #setBlock}, but never lowers the watermark, whoever else raises it. */
  public void raiseBlock(Connection connection, long block) throws SQLException {
    Jdbc.execute(
        connection,
        "SELECT pg_advisory_xact_lock(hashtextextended(%1$s, 0)), pg_current_xact_id(); SELECT setval(%1$s, greatest(%2$s, %3$d))"
            .formatted(quoteLiteral(getSequence()), buildValue(), block << Integer.SIZE));
  }

  /** Unsets the watermark, even if the transaction rolls back. */
  public void unsetBlock(Connection connection) throws SQLException {
    Jdbc.execute(connection, "SELECT setval(" + quoteLiteral(getSequence()) + ", 0, false)");
  }

  /**
   * Unsets the watermark at the commit, and makes {@link #setBlock} transactional too. It waits for
   * the transactions that have read the watermark.
   */
  public void resetTransactionally(Connection connection) throws SQLException {
    Jdbc.execute(connection, "ALTER SEQUENCE " + getSequence() + " RESTART");
  }

  /**
   * Returns the 64-bit ids of the open transactions that may have read an earlier watermark. The
   * caller's transaction must have an id.
   */
  public List<Long> readOpenWriters(Connection connection) throws SQLException {
    return Jdbc.queryList(connection, QUERY_READERS, row -> row.getLong(1), getSequence());
  }

  private String buildValue() {
    return "pg_catalog.pg_sequence_last_value(" + quoteLiteral(getSequence()) + ")";
  }

  private String getSequence() {
    return partition.layout().qualifyWork("watermark_" + partition.oid());
  }
}
