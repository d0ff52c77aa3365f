package dev.lockstep.postgres.change.copy;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.copy.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.copy.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a live partition into its empty shadow through one {@code COPY ... FREEZE}, which writes
 * each page once, frozen and all-visible. Like {@link ChunkCopier}, it reads each chunk in its own
 * snapshot. A pause, a rate limit or frequent updates end the stream: it commits its blocks as one
 * chunk and leaves the rest to ChunkCopier. An instance is used for one attempt. See
 * journal/frozen-copy.md.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
final class FrozenCopier {
  private static final Logger LOG = LoggerFactory.getLogger(FrozenCopier.class);

  /** A smaller partition is copied in less time than the first update rate takes to measure. */
  private static final long MIN_BLOCK_COUNT = 2_048;

  private static final long CHUNK_BLOCKS = 64;
  private static final long BLOCK_BYTES = 8192;
  private static final long CHUNKS_PER_WRITER_CHECK = 32;

  /** The longest time that the open transaction waits for the next chunk. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private static final byte[] END_OF_STREAM = {};

  /**
   * Binary COPY applies no assignment cast, so each value must have its column's type. The listed
   * types have a binary format that is lossless and independent of session settings.
   */
  private static final String QUERY_HAS_BINARY_TYPES =
      """
      SELECT current_setting('server_encoding') = 'UTF8' AND bool_and(source_type = target_type AND EXISTS (
        SELECT FROM pg_type WHERE target_type::oid IN (pg_type.oid, pg_type.typarray) AND (typtype = 'e'
          OR typnamespace = 'pg_catalog'::regnamespace AND typname IN ('bool', 'int2', 'int4', 'int8', 'float4',
            'float8', 'numeric', 'text', 'varchar', 'bpchar', 'bytea', 'date', 'time', 'timetz', 'timestamp',
            'timestamptz', 'interval', 'uuid', 'json', 'jsonb', 'inet', 'cidr', 'macaddr'))))
      FROM (SELECT types.* FROM (SELECT) one_row LEFT JOIN (%s) converted ON false LEFT JOIN %s shadow ON false,
        LATERAL (VALUES %s) types(source_type, target_type)) column_types
      """;

  private final BuildContext context;
  private final PartitionCheckpoint checkpoint;
  private final PartitionTables partition;
  private final UpdateRate updateRate;
  private final AtomicLong copiedRowCount;
  private final BlockingQueue<byte[]> chunks = new ArrayBlockingQueue<>(2);
  private volatile int writerPid;
  private volatile boolean writerEnded;
  private volatile long committedBlockCount;

  /** Creates a copier that reports its progress in {@code copiedRowCount}. */
  FrozenCopier(
      BuildContext context,
      PartitionCheckpoint checkpoint,
      UpdateRate updateRate,
      AtomicLong copiedRowCount) {
    this.context = context;
    this.checkpoint = checkpoint;
    this.partition = checkpoint.tables();
    this.updateRate = updateRate;
    this.copiedRowCount = copiedRowCount;
  }

  /**
   * Returns whether it copied every block. A failed stream is only logged: ChunkCopier repeats its
   * work, and reports a rejected row with its key.
   */
  boolean tryCopyPartition() throws SQLException, InterruptedException {
    if (checkpoint.blockCount() < MIN_BLOCK_COUNT || !permitsLongTransaction()) {
      return false;
    }
    try {
      if (context.connections().callWithConnection(this::supportsBinaryCopy)) {
        ParallelTasks.runTasks(
            2,
            index -> {
              if (index == 0) {
                readChunks();
              } else {
                writeChunks();
              }
            });
      }
    } catch (SQLException failure) {
      LOG.warn(
          "streaming {} failed, copying it in chunks: {}",
          partition.getLiveTable(),
          SqlFailures.describeFailure(failure));
    }
    return committedBlockCount == checkpoint.blockCount();
  }

  private boolean permitsLongTransaction() throws SQLException, InterruptedException {
    return Double.isInfinite(context.throttle().getRowBudget(IDLE_TIMEOUT)) && !updateRate.isHigh();
  }

  /** INSERT keeps out-of-line values compressed, and out of the agent's memory. */
  private boolean supportsBinaryCopy(Connection connection) throws SQLException {
    return !partition.hasToast(connection)
        && hasBinaryTypes(connection, context.layout(), context.mapping());
  }

  /** Returns whether binary COPY can carry the converted rows. */
  static boolean hasBinaryTypes(Connection connection, TableLayout layout, RowMapping mapping)
      throws SQLException {
    String query =
        QUERY_HAS_BINARY_TYPES.formatted(
            mapping.row().applyTo("SELECT * FROM ONLY " + layout.getLiveTable()),
            "(SELECT (NULL::" + layout.getShadowTable() + ").*)",
            mapping.row().columns().stream()
                .map(
                    name ->
                        "(pg_typeof(converted.%1$s), pg_typeof(shadow.%1$s))"
                            .formatted(quoteIdentifier(name)))
                .collect(joining(", ")));
    return VerbatimSql.queryOne(connection, query, row -> row.getBoolean(1));
  }

  private String buildConversion(BlockRange range) {
    return context
        .mapping()
        .row()
        .applyTo("SELECT * FROM " + partition.getLiveTable() + " WHERE " + range.buildCondition());
  }

  private long getChunkEnd(long startBlock) {
    return Math.min(checkpoint.blockCount(), startBlock + CHUNK_BLOCKS);
  }

  private void readChunks() throws SQLException, InterruptedException {
    for (long start = 0; start < checkpoint.blockCount(); start += CHUNK_BLOCKS) {
      context.throttle().awaitChunk(CHUNK_BLOCKS * BLOCK_BYTES);
      if (writerEnded
          || !permitsLongTransaction()
          || (start % (CHUNK_BLOCKS * CHUNKS_PER_WRITER_CHECK) == 0 && hasWriterFailed())) {
        break;
      }
      String query = buildConversion(new BlockRange(start, getChunkEnd(start)));
      chunks.put(
          context
              .connections()
              .callWithConnection(connection -> BinaryCopy.exportRows(connection, query)));
    }
    chunks.put(END_OF_STREAM);
  }

  /** After an error, the server discards the rest of the stream without closing it. */
  private boolean hasWriterFailed() throws SQLException, InterruptedException {
    return writerPid != 0
        && context
            .connections()
            .callWithConnection(
                connection ->
                    Jdbc.queryOne(
                        connection,
                        "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = ? AND backend_xid"
                            + " IS NULL)",
                        row -> row.getBoolean(1),
                        writerPid));
  }

  private void writeChunks() throws SQLException, InterruptedException {
    byte[] firstChunk = chunks.take();
    if (firstChunk.length > 0) {
      committedBlockCount =
          context
              .connections()
              .callInTransaction(
                  Durability.REPLICATED, connection -> importChunks(connection, firstChunk));
    }
    writerEnded = true;
    // The reader adds at most one more chunk and END_OF_STREAM.
    chunks.clear();
  }

  /** Returns the number of blocks that it copied and recorded. */
  private long importChunks(Connection connection, byte[] firstChunk)
      throws SQLException, InterruptedException {
    String table = partition.getShadowTable();
    Jdbc.execute(connection, "LOCK TABLE " + table);
    if (!context
        .checkpoints()
        .readUncopiedRanges(connection, partition, checkpoint.blockCount())
        .equals(List.of(new BlockRange(0, checkpoint.blockCount())))) {
      return 0;
    }
    // Early writeback keeps a checkpoint's fsync from stalling client commits.
    Jdbc.execute(connection, "SET LOCAL backend_flush_after = '256kB'; TRUNCATE " + table);
    long blockCount = 0;
    String columns = joinIdentifiers(context.mapping().row().columns());
    try (BinaryCopy copy = new BinaryCopy(connection, table + " (" + columns + ")")) {
      writerPid = connection.unwrap(PGConnection.class).getBackendPID();
      for (byte[] chunk = firstChunk;
          chunk != null && chunk.length > 0;
          chunk = chunks.poll(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        copy.importRows(chunk);
        blockCount = getChunkEnd(blockCount);
        copiedRowCount.set(checkpoint.rowCount() * blockCount / checkpoint.blockCount());
      }
      copy.finishImport();
    }
    context
        .checkpoints()
        .advancePhase(connection, partition, PartitionPhase.COPYING, PartitionPhase.COPYING);
    context.checkpoints().recordChunk(connection, partition, new BlockRange(0, blockCount));
    return blockCount;
  }
}
