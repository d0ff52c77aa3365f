package dev.lockstep.postgres.change.build.verify;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.ChunkCursor;
import dev.lockstep.postgres.change.build.context.LocalRowSource;
import dev.lockstep.postgres.change.build.context.RowSource;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.Projection;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Compares a copy with its source in block order, beside the replay and without a long snapshot.
 *
 * <p>The copy must equal the source in the snapshot of one complete replay round. The source's
 * blocks that can receive unlogged inserts are read in that snapshot. All other blocks, and the
 * copy, are read later in short statements, which spool the hashes of each key and row. The copy's
 * scan skips what later rounds have written. A row that has changed or moved since that snapshot
 * has a log entry, so both spools are equal without the logged keys, whose rows the replay
 * replaces.
 *
 * <p>An instance makes one pass. See journal/block-verification.md.
 */
public final class BlockVerifier {
  /**
   * The tables to compare.
   *
   * @param locator computes the copy's key from a row of the source or of its log
   * @param verified computes the input of {@code rowHash}, which includes that key
   */
  public record Tables(
      PartitionTables source,
      String target,
      Projection locator,
      Projection verified,
      String rowHash) {}

  /** Runs in the snapshot of a complete round, on the source's primary. */
  @FunctionalInterface
  public interface SnapshotReader {
    /** Every later write to a block before {@code tailBlock} is logged. */
    void readSnapshot(Connection source, long tailBlock) throws SQLException, InterruptedException;
  }

  /** The replay of the copy. No other thread may run it during the pass. */
  public interface Replay {
    /** Replays until a round is complete, and runs {@code reader} once, in that round. */
    void runCompleteRound(SnapshotReader reader) throws SQLException, InterruptedException;

    /**
     * Runs a round, and {@code logReader} in its snapshot before it consumes an entry. Returns the
     * time until the next round is due.
     */
    Duration runRound(ChangeConnections.Action logReader) throws SQLException, InterruptedException;
  }

  private static final long CHUNK_BLOCK_COUNT = 256;
  private static final int KEYS_PER_FETCH = 8_192;

  private final Tables tables;
  private final RowSource source;
  private final LocalRowSource target;
  private final SpoolComparison spools;
  private final String keyHash;
  private long tailBlock;

  private BlockVerifier(
      Tables tables, RowSource source, LocalRowSource target, SpoolComparison spools)
      throws SQLException, InterruptedException {
    this.tables = tables;
    this.source = source;
    this.target = target;
    this.spools = spools;
    this.keyHash =
        target
            .getPrimary()
            .callWithConnection(
                connection ->
                    RowMapping.buildHash(connection, tables.target(), tables.locator().columns()));
  }

  /**
   * Returns about the number of rows, or throws XX001 if the tables differ.
   *
   * @param spoolDirectory needs 32 bytes per row during the call
   */
  public static long verifyPartition(
      Tables tables, RowSource source, LocalRowSource target, Replay replay, Path spoolDirectory)
      throws SQLException, InterruptedException {
    try (HashSpool sourceRows = new HashSpool(spoolDirectory);
        HashSpool targetRows = new HashSpool(spoolDirectory);
        HashSpool writtenKeys = new HashSpool(spoolDirectory)) {
      new BlockVerifier(
              tables, source, target, new SpoolComparison(sourceRows, targetRows, writtenKeys))
          .runPass(replay);
      return sourceRows.getHashCount() / 2;
    } catch (IOException failure) {
      throw convertFailure(failure);
    }
  }

  private void runPass(Replay replay) throws SQLException, InterruptedException {
    replay.runCompleteRound(this::spoolTail);
    String oldRowCondition =
        target.getPrimary().callWithConnection(BlockVerifier::buildOldRowCondition);
    CountDownLatch finished = new CountDownLatch(1);
    ParallelTasks.runTasks(
        2,
        index -> {
          if (index == 0) {
            scanAndCompare(oldRowCondition);
            finished.countDown();
          }
          Duration delay = Duration.ZERO;
          while (!finished.await(delay.toNanos(), TimeUnit.NANOSECONDS)) {
            delay = replay.runRound(this::spoolLoggedKeys);
          }
        });
  }

  /** Selects the rows of the transactions that have ended by now. */
  private static String buildOldRowCondition(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT pg_snapshot_xmax(pg_current_snapshot())::xid",
        row -> "age(xmin) NOT BETWEEN 0 AND (SELECT age('%s'::xid))".formatted(row.getString(1)));
  }

  private void spoolTail(Connection connection, long firstUnloggedBlock) throws SQLException {
    String table = tables.source().getLiveTable();
    long blockCount = PartitionTables.readBlockCount(connection, table);
    tailBlock = Math.min(firstUnloggedBlock, blockCount);
    for (long block = tailBlock; block < blockCount; block += CHUNK_BLOCK_COUNT) {
      String condition = new BlockRange(block, block + CHUNK_BLOCK_COUNT).buildCondition();
      appendHashes(spools.sourceRows(), readHashes(connection, buildSourceRows(condition)));
    }
  }

  private void scanAndCompare(String oldRowCondition) throws SQLException, InterruptedException {
    ParallelTasks.runTasks(
        2,
        index -> {
          if (index == 0) {
            source.advancePosition();
            spoolBlocks(
                source,
                tables.source().getLiveTable(),
                tailBlock,
                this::buildSourceRows,
                spools.sourceRows());
          } else {
            spoolBlocks(
                target,
                tables.target(),
                target
                    .getPrimary()
                    .callWithConnection(
                        connection -> PartitionTables.readBlockCount(connection, tables.target())),
                blocks ->
                    "SELECT * FROM %s WHERE %s AND %s"
                        .formatted(tables.target(), blocks, oldRowCondition),
                spools.targetRows());
          }
        });
    source.callAfterReads(this::compareSpools);
  }

  /** A key that the log no longer has was spooled by the round that consumed it. */
  private boolean compareSpools() throws SQLException, InterruptedException {
    source.getPrimary().runInTransaction(Durability.ASYNCHRONOUS, this::spoolLoggedKeys);
    try {
      spools.compareRows();
      return true;
    } catch (IOException failure) {
      throw convertFailure(failure);
    }
  }

  private String buildSourceRows(String condition) {
    return tables
        .verified()
        .applyTo("SELECT * FROM " + tables.source().getLiveTable() + " WHERE " + condition);
  }

  /** {@code rowQuery} maps a condition on ctid to a query. */
  private void spoolBlocks(
      RowSource reader,
      String table,
      long endBlock,
      UnaryOperator<String> rowQuery,
      HashSpool spool)
      throws SQLException, InterruptedException {
    long chunkBlockCount =
        reader
            .getPrimary()
            .callWithConnection(
                connection -> ChunkCursor.scaleBlockCount(connection, table, CHUNK_BLOCK_COUNT));
    new ChunkCursor(new BlockRange(0, endBlock), chunkBlockCount)
        .readChunks(
            reader.getReaderCount(),
            chunk -> {
              target.throttle().awaitRowBudget(0);
              String rows = rowQuery.apply(chunk.buildCondition());
              appendHashes(spool, reader.callRead((connection, _) -> readHashes(connection, rows)));
              return true;
            });
  }

  private ByteBuffer readHashes(Connection connection, String rows) throws SQLException {
    return VerbatimSql.queryOne(
        connection,
        "SELECT coalesce(string_agg(int8send(%s) || int8send(%s), ''), '') FROM (%s) converted"
            .formatted(keyHash, tables.rowHash(), rows),
        row -> ByteBuffer.wrap(requireNonNull(row.getBytes(1))));
  }

  private void spoolLoggedKeys(Connection connection) throws SQLException {
    ByteBuffer keys = ByteBuffer.allocate(KEYS_PER_FETCH * Long.BYTES);
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(KEYS_PER_FETCH);
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT DISTINCT %s FROM (%s) locator"
                  .formatted(
                      keyHash,
                      tables
                          .locator()
                          .applyTo("SELECT * FROM " + tables.source().getLogTable())))) {
        while (rows.next()) {
          if (!keys.putLong(rows.getLong(1)).hasRemaining()) {
            appendHashes(spools.writtenKeys(), keys.flip());
            keys.clear();
          }
        }
      }
    }
    appendHashes(spools.writtenKeys(), keys.flip());
  }

  private static void appendHashes(HashSpool spool, ByteBuffer hashes) throws SQLException {
    try {
      spool.appendHashes(hashes);
    } catch (IOException failure) {
      throw convertFailure(failure);
    }
  }

  /** An interrupt closes the spool's channel. */
  private static SQLException convertFailure(IOException failure) {
    return new SQLException(
        "cannot spool the hashes of a verification: " + failure,
        failure instanceof ClosedChannelException ? SqlState.QUERY_CANCELED : SqlState.DISK_FULL,
        failure);
  }
}
