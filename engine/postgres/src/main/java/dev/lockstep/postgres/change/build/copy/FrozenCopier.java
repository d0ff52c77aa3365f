package dev.lockstep.postgres.change.build.copy;

import static dev.lockstep.core.Sql.joinIdentifiers;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.postgres.change.build.copy.BlockStream.BLOCK_BYTES;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.UpdateRate;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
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
public final class FrozenCopier {
  private static final Logger LOG = LoggerFactory.getLogger(FrozenCopier.class);

  /** A smaller partition is still in shared buffers when the vacuum freezes it. */
  static final long MIN_BLOCK_COUNT = 2_048;

  private static final long CHUNK_BLOCKS = 64;
  private static final long CHUNKS_PER_WRITER_CHECK = 32;
  private static final int MAX_CONVERTED_CHUNK_BYTES = 4 << 20;

  /** The longest time that the open transaction waits for the next chunk. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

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

  /** Whether the stream is rolled back if the first update rate is high. */
  private boolean provisional;

  /** Creates a copier that reports its progress in {@code copiedRowCount}. */
  public FrozenCopier(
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
   * Returns the number of blocks that it committed. A failed stream is only logged: ChunkCopier
   * repeats its work, and reports a rejected row with its key.
   *
   * @param supportsShortSnapshots whether {@code IncrementalBuild} could copy the partition
   *     instead. The stream does not wait for the first update rate, which decides that.
   */
  public long streamBlocks(boolean supportsShortSnapshots)
      throws SQLException, InterruptedException {
    if (checkpoint.blockCount() < MIN_BLOCK_COUNT || !permitsLongTransaction()) {
      return 0;
    }
    try {
      if (context.connections().callWithConnection(this::supportsBinaryCopy)) {
        context.throttle().awaitChunk(0);
        provisional = supportsShortSnapshots && !updateRate.sampleRate();
        return context
            .throttle()
            .callIsolated(
                () ->
                    context
                        .connections()
                        .callInTransaction(Durability.REPLICATED, this::importBlocks));
      }
    } catch (SQLException failure) {
      LOG.warn(
          "streaming {} failed, copying it in chunks: {}",
          partition.getLiveTable(),
          SqlFailures.describeFailure(failure));
    }
    return 0;
  }

  private boolean permitsLongTransaction() throws SQLException, InterruptedException {
    return Double.isInfinite(context.throttle().getRowBudget(IDLE_TIMEOUT))
        && !updateRate.isKnownHigh();
  }

  /** INSERT keeps out-of-line values compressed, and out of the agent's memory. */
  private boolean supportsBinaryCopy(Connection connection) throws SQLException {
    return !partition.hasToast(connection)
        && hasBinaryTypes(connection, context.layout(), context.mapping());
  }

  /** Returns whether binary COPY can carry the converted rows. */
  public static boolean hasBinaryTypes(
      Connection connection, TableLayout layout, RowMapping mapping) throws SQLException {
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

  private long admitChunk(long startBlock, int writerPid)
      throws SQLException, InterruptedException {
    copiedRowCount.set(checkpoint.rowCount() * startBlock / checkpoint.blockCount());
    provisional = provisional && (!updateRate.sampleRate() || updateRate.isKnownHigh());
    boolean checksWriter =
        startBlock > 0 && startBlock % (CHUNK_BLOCKS * CHUNKS_PER_WRITER_CHECK) == 0;
    return !(checksWriter && hasWriterFailed(writerPid))
            && context.throttle().tryAwaitChunk(CHUNK_BLOCKS * BLOCK_BYTES, IDLE_TIMEOUT)
            && permitsLongTransaction()
        ? CHUNK_BLOCKS
        : 0;
  }

  /** After an error, the server discards the rest of the stream without closing it. */
  private boolean hasWriterFailed(int writerPid) throws SQLException, InterruptedException {
    return context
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

  /** Returns the number of blocks that it copied and recorded. */
  private long importBlocks(Connection connection) throws SQLException, InterruptedException {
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
    BlockStream stream =
        new BlockStream(
            context.connections(),
            partition.getLiveTable(),
            context.mapping().row(),
            context.throttle(),
            MAX_CONVERTED_CHUNK_BYTES,
            false);
    long blockCount;
    String columns = joinIdentifiers(context.mapping().row().columns());
    try (BinaryCopy copy = new BinaryCopy(connection, table + " (" + columns + ")")) {
      int writerPid = connection.unwrap(PGConnection.class).getBackendPID();
      blockCount =
          stream.copyBlocks(
              new BlockRange(0, checkpoint.blockCount()),
              copy,
              block -> admitChunk(block, writerPid));
    }
    if (blockCount == 0 || (provisional && updateRate.isHigh())) {
      connection.rollback();
      copiedRowCount.set(0);
      return 0;
    }
    context
        .checkpoints()
        .advancePhase(connection, partition, PartitionPhase.COPYING, PartitionPhase.COPYING);
    context.checkpoints().recordChunk(connection, partition, new BlockRange(0, blockCount));
    return blockCount;
  }
}
