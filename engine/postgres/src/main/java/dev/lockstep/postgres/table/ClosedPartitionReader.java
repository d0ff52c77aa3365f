package dev.lockstep.postgres.table;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;

/**
 * Reads a closed partition in the text format of COPY. Its rows cannot change, so each range of
 * blocks has a short transaction, which delays no swap, index build or vacuum. Not thread-safe.
 */
public final class ClosedPartitionReader {
  private static final int CHUNK_BLOCK_COUNT = 512;
  private static final String SESSION_SETUP =
      """
      SET search_path = pg_catalog, pg_temp; SET TimeZone = 'UTC'; SET IntervalStyle = postgres;
      SET extra_float_digits = 3; SET bytea_output = hex; SET row_security = off; SET statement_timeout = 0;
      SET lock_timeout = '10s'; SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0; SET jit = off
      """;

  /**
   * What must stay the same from the first row to the drop.
   *
   * @param columns the name and type of each column that clients see
   */
  public record Identity(String signature, List<Map.Entry<String, String>> columns) {}

  /** Is told of each finished chunk, while no transaction is open. */
  @FunctionalInterface
  public interface ChunkListener {
    void finishChunk(long byteCount, double finishedFraction) throws InterruptedException;
  }

  private final Connection connection;
  private final ClosedPartition partition;
  private final long partitionId;
  private final long schemaVersion;

  /** Modifies the settings of {@code connection}, which must be in autocommit mode. */
  public ClosedPartitionReader(
      Connection connection, ClosedPartition partition, long partitionId, long schemaVersion)
      throws SQLException {
    this.connection = connection;
    this.partition = partition;
    this.partitionId = partitionId;
    this.schemaVersion = schemaVersion;
    Jdbc.execute(connection, SESSION_SETUP);
  }

  /** Throws 55000 unless the partition is closed, and has the expected id and schema version. */
  public Identity readIdentity() throws SQLException {
    String signature = partition.readSignature(connection).orElseThrow(this::createObsoleteError);
    List<Map.Entry<String, String>> columns =
        Jdbc.queryList(
            connection,
            """
            SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND attname !~ ?
              AND EXISTS (SELECT FROM lockstep.managed_partition JOIN lockstep.managed_table USING (table_id)
                WHERE partition_id = ? AND partition_name = ? AND schema_version = ?)
            ORDER BY attnum
            """,
            row -> Map.entry(row.getString(1), row.getString(2)),
            partition.getRelation(),
            TableLayout.TEMPORARY_NAME_PATTERN,
            partitionId,
            partition.name(),
            schemaVersion);
    if (columns.isEmpty()) {
      throw createObsoleteError();
    }
    return new Identity(signature, columns);
  }

  public void checkIdentity(Identity expected) throws SQLException {
    if (!readIdentity().equals(expected)) {
      throw createObsoleteError();
    }
  }

  /** Writes all rows, and returns their count. The connection is unusable after a failure. */
  public long copyRows(Identity identity, OutputStream output, ChunkListener listener)
      throws SQLException, IOException, InterruptedException {
    long blockBytes = queryNumber("SELECT current_setting(?)::bigint", "block_size");
    long blockCount =
        queryNumber("SELECT pg_relation_size(?::regclass)", partition.getRelation()) / blockBytes;
    String columns =
        Sql.joinIdentifiers(identity.columns().stream().map(Map.Entry::getKey).toList());
    long rowCount = 0;
    for (long block = 0; block < blockCount; block += CHUNK_BLOCK_COUNT) {
      long endBlock = Math.min(blockCount, block + CHUNK_BLOCK_COUNT);
      Jdbc.execute(connection, "BEGIN READ ONLY");
      rowCount +=
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT"
                      .formatted(columns, partition.getRelation(), block, endBlock),
                  output);
      checkIdentity(identity);
      Jdbc.execute(connection, "COMMIT");
      listener.finishChunk((endBlock - block) * blockBytes, (double) endBlock / blockCount);
    }
    checkIdentity(identity);
    return rowCount;
  }

  private long queryNumber(String sql, String parameter) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> row.getLong(1), parameter);
  }

  private SQLException createObsoleteError() {
    return new SQLException(
        "partition \"%s\" is no longer closed at schema version %d"
            .formatted(partition.name(), schemaVersion),
        SqlState.NOT_IN_PREREQUISITE_STATE);
  }
}
