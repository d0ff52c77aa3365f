package dev.lockstep.postgres.change.build.verify;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.Projection;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares a copy with the converted rows of its source, by row count and an order-independent
 * checksum, and throws XX001 if they differ. The caller provides REPEATABLE READ transactions in
 * which the whole log is replayed. An instance makes one pass over ranges of keys.
 */
public final class PartitionVerifier {
  /** One side of the comparison. Both primary keys must have the same values in the same order. */
  public record KeyedTable(String name, List<String> keyColumns) {}

  private record Checksum(long rowCount, String hashSum) {}

  public static final long MAX_RANGE_BYTES = 32L << 20;

  private static final String USE_KEY_ORDER =
      "SET LOCAL enable_sort = off; SET LOCAL enable_seqscan = off; SET LOCAL"
          + " max_parallel_workers_per_gather = 0;";

  private final KeyedTable sourceTable;
  private final KeyedTable targetTable;
  private final Projection conversion;
  private final String rowHash;
  private final long rangeRowCount;
  private long verifiedRowCount;

  /** The SQL literals of the last verified key. */
  private @Nullable String lastKey;

  public PartitionVerifier(
      KeyedTable sourceTable,
      KeyedTable targetTable,
      Projection conversion,
      String rowHash,
      long rangeRowCount) {
    this.sourceTable = sourceTable;
    this.targetTable = targetTable;
    this.conversion = conversion;
    this.rowHash = rowHash;
    this.rangeRowCount = rangeRowCount;
  }

  /** Verifies a local partition as one unbounded range, and returns its row count. */
  public static long verifyPartition(
      Connection connection, PartitionTables partition, RowMapping mapping, int workerCount)
      throws SQLException {
    String settings =
        "SET LOCAL enable_seqscan = on; SET LOCAL max_parallel_workers_per_gather = %d;"
            .formatted(workerCount - 1);
    String sourceRows = mapping.verified().applyTo("SELECT * FROM " + partition.getLiveTable());
    String targetRows = "SELECT * FROM " + partition.getShadowTable();
    return compareChecksums(
        readChecksum(connection, settings, mapping.rowHash(), sourceRows),
        readChecksum(connection, settings, mapping.rowHash(), targetRows));
  }

  public long getVerifiedRowCount() {
    return verifiedRowCount;
  }

  /** Returns whether the range was the last. A local build passes the same connection twice. */
  public boolean verifyNextRange(Connection source, Connection target)
      throws SQLException, InterruptedException {
    // A row comparison as an upper bound would not end the index scan.
    String limit = " LIMIT " + rangeRowCount;
    String sourceRows = conversion.applyTo(buildRemainingRows(sourceTable) + limit);
    String targetRows = buildRemainingRows(targetTable);
    Checksum[] checksums = new Checksum[2];
    int connectionCount = source.equals(target) ? 1 : 2;
    ParallelTasks.runTasks(
        connectionCount,
        index -> {
          if (index == 0) {
            checksums[0] = readChecksum(source, USE_KEY_ORDER, rowHash, sourceRows);
          }
          if (index == connectionCount - 1) {
            checksums[1] = readChecksum(target, USE_KEY_ORDER, rowHash, targetRows + limit);
            readLastKey(target, targetRows);
          }
        });
    long rowCount = compareChecksums(checksums[0], checksums[1]);
    verifiedRowCount += rowCount;
    return rowCount < rangeRowCount;
  }

  private static Checksum readChecksum(
      Connection connection, String settings, String rowHash, String rows) throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        settings
            + "SELECT count(*), coalesce(sum(%s), 0) FROM (%s) converted".formatted(rowHash, rows),
        row -> new Checksum(row.getLong(1), row.getString(2)));
  }

  /** Returns the common row count. */
  private static long compareChecksums(Checksum source, Checksum target) throws SQLException {
    if (!source.equals(target)) {
      throw new SQLException(
          "verification failed: the live partition has %d rows with checksum %s, its copy has %d rows with checksum %s"
              .formatted(source.rowCount(), source.hashSum(), target.rowCount(), target.hashSum()),
          SqlState.DATA_CORRUPTED);
    }
    return source.rowCount();
  }

  private void readLastKey(Connection target, String rows) throws SQLException {
    String literals =
        targetTable.keyColumns().stream()
            .map(name -> "format('%L', " + quoteIdentifier(name) + ")")
            .collect(joining(" || ', ' || "));
    // The change's own setting can round a float, which would not read back as the same key.
    VerbatimSql.queryList(
            target,
            "SET LOCAL extra_float_digits = 3; SELECT %s FROM (%s OFFSET %d LIMIT 1) last_row"
                .formatted(literals, rows, rangeRowCount - 1),
            row -> row.getString(1))
        .forEach(key -> lastKey = key);
  }

  private String buildRemainingRows(KeyedTable table) {
    String key = joinIdentifiers(table.keyColumns());
    return "SELECT * FROM %s WHERE %s ORDER BY %s"
        .formatted(
            table.name(), lastKey == null ? "true" : "(" + key + ") > (" + lastKey + ")", key);
  }
}
