package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;

/** Compares a shadow partition with the converted rows of its live partition. */
final class PartitionVerifier {
  private PartitionVerifier() {}

  /**
   * Compares row counts and order-independent checksums, and returns the row count. The caller's
   * REPEATABLE READ transaction must have consumed the whole log.
   *
   * @throws SQLException with state XX001 if the two differ
   */
  static long verifyPartition(
      Connection connection, PartitionTables partition, RowMapping mapping, int workerCount)
      throws SQLException {
    return verifyRows(
        connection,
        "SELECT * FROM " + partition.getLiveTable(),
        "SELECT * FROM " + partition.getShadowTable(),
        mapping,
        workerCount);
  }

  /** Like {@link #verifyPartition}, for the results of two queries. */
  static long verifyRows(
      Connection connection,
      String liveRows,
      String shadowRows,
      RowMapping mapping,
      int workerCount)
      throws SQLException {
    String script =
        """
        SET LOCAL enable_seqscan = on; SET LOCAL max_parallel_workers_per_gather = %4$d;
        SELECT * FROM (SELECT count(*), coalesce(sum(%1$s), 0) FROM (%2$s) converted) live,
                      (SELECT count(*), coalesce(sum(%1$s), 0) FROM (%3$s) copied) shadow
        """
            .formatted(
                mapping.rowHash(),
                mapping.verified().applyTo(liveRows),
                shadowRows,
                workerCount - 1);
    return VerbatimSql.queryOne(
        connection,
        script,
        row -> {
          if (row.getLong(1) != row.getLong(3) || !row.getString(2).equals(row.getString(4))) {
            throw new SQLException(
                "verification failed: the live partition has %d rows with checksum %s, its copy has %d rows with checksum %s"
                    .formatted(row.getLong(1), row.getString(2), row.getLong(3), row.getString(4)),
                SqlState.DATA_CORRUPTED);
          }
          return row.getLong(1);
        });
  }
}
