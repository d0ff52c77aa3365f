package dev.lockstep.postgres.change.build.verify;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Compares a shadow partition with the converted rows of the live one, by row count and an
 * order-independent checksum, in one snapshot. {@link BlockVerifier} needs no long snapshot.
 */
public final class PartitionVerifier {
  record Checksum(long rowCount, String hashSum) {}

  private PartitionVerifier() {}

  /**
   * Returns the row count, or throws XX001 if the tables differ. The caller provides a REPEATABLE
   * READ transaction in which the whole log is replayed.
   */
  public static long verifyPartition(
      Connection connection, PartitionTables partition, RowMapping mapping, int workerCount)
      throws SQLException {
    String settings =
        "SET LOCAL enable_seqscan = on; SET LOCAL max_parallel_workers_per_gather = %d;"
            .formatted(workerCount - 1);
    String sourceRows = mapping.verified().applyTo("SELECT * FROM " + partition.getLiveTable());
    String targetRows = "SELECT * FROM " + partition.getShadowTable();
    Checksum source = readChecksum(connection, settings, mapping.rowHash(), sourceRows);
    compareChecksums(
        source, readChecksum(connection, settings, mapping.rowHash(), targetRows), "rows");
    return source.rowCount();
  }

  private static Checksum readChecksum(
      Connection connection, String settings, String rowHash, String rows) throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        settings
            + "SELECT count(*), coalesce(sum(%s), 0) FROM (%s) converted".formatted(rowHash, rows),
        row -> new Checksum(row.getLong(1), row.getString(2)));
  }

  /** {@code rowDescription} names the compared rows in the message. */
  static void compareChecksums(Checksum source, Checksum target, String rowDescription)
      throws SQLException {
    if (!source.equals(target)) {
      throw new SQLException(
          "verification failed: the live partition has %d %s with checksum %s, its copy has %d with checksum %s"
              .formatted(
                  source.rowCount(),
                  rowDescription,
                  source.hashSum(),
                  target.rowCount(),
                  target.hashSum()),
          SqlState.DATA_CORRUPTED);
    }
  }
}
