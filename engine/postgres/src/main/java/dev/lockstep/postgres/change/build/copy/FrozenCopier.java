package dev.lockstep.postgres.change.build.copy;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.build.BuildPlanner;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ChangeConnections.Durability;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.UpdateRate;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.BlockRange;
import dev.lockstep.postgres.change.checkpoint.Checkpoints.PartitionCheckpoint;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link CopyStream} from a live partition on the same server. Frequent updates also end
 * the stream, and {@link ChunkCopier} copies the rest. An instance is used for one attempt.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public final class FrozenCopier implements CopyStream.Source {
  private static final Logger LOG = LoggerFactory.getLogger(FrozenCopier.class);

  /** A smaller partition is still in shared buffers when the vacuum freezes it. */
  static final long MIN_BLOCK_COUNT = 2_048;

  private static final long CHUNK_BLOCKS = 64;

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
   * Returns whether it has copied the whole partition. A failed stream is only logged: ChunkCopier
   * repeats its work, and reports a rejected row with its key.
   *
   * @param supportsShortSnapshots whether {@code IncrementalBuild} could copy the partition
   *     instead. The stream does not wait for the first update rate, which decides that.
   */
  public boolean streamBlocks(BuildCheckpoint initial, boolean supportsShortSnapshots)
      throws SQLException, InterruptedException {
    if (checkpoint.blockCount() < MIN_BLOCK_COUNT || !permitsStream(Duration.ZERO)) {
      return false;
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
                        .callInTransaction(
                            Durability.REPLICATED,
                            connection -> importBlocks(connection, initial)));
      }
    } catch (SQLException failure) {
      LOG.warn(
          "streaming {} failed, copying it in chunks: {}",
          partition.getLiveTable(),
          SqlFailures.describeFailure(failure));
    }
    return false;
  }

  @Override
  public boolean permitsStream(Duration idleTime) throws SQLException, InterruptedException {
    provisional = provisional && (!updateRate.sampleRate() || updateRate.isKnownHigh());
    return idleTime.compareTo(IDLE_TIMEOUT) < 0
        && Double.isInfinite(context.throttle().getRowBudget(IDLE_TIMEOUT))
        && !updateRate.isKnownHigh();
  }

  /** The replay copies the blocks that the partition has added. */
  @Override
  public long findEndBlock() {
    return checkpoint.blockCount();
  }

  @Override
  public CopyStream.Relay openRelay(BinaryCopy target) {
    ChunkRelay relay = ChunkRelay.createLocal(context.connections(), target);
    String rows = "SELECT * FROM " + partition.getLiveTable() + " WHERE ";
    return new CopyStream.Relay(
        1,
        CHUNK_BLOCKS,
        chunk -> relay.relayRows(context.mapping().row().applyTo(rows + chunk.buildCondition())));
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

  private boolean importBlocks(Connection connection, BuildCheckpoint initial)
      throws SQLException, InterruptedException {
    Checkpoints checkpoints = context.checkpoints();
    String table = partition.getShadowTable();
    Jdbc.execute(connection, "LOCK TABLE " + table);
    if (!checkpoints
        .readUncopiedRanges(connection, partition, findEndBlock())
        .equals(List.of(new BlockRange(0, findEndBlock())))) {
      return false;
    }
    BuildCheckpoint next =
        new CopyStream(
                this,
                context.connections(),
                context.throttle(),
                copiedRowCount,
                Duration.ofSeconds(BuildPlanner.MAX_STREAM_SECONDS))
            .copyBlocks(
                connection, table, context.mapping().row().columns(), initial, findEndBlock());
    if (provisional && updateRate.isHigh()) {
      connection.rollback();
      copiedRowCount.set(0);
      return false;
    }
    checkpoints.advancePhase(connection, partition, PartitionPhase.COPYING, next.phase());
    checkpoints.getRow(partition).writeCheckpoint(connection, next);
    checkpoints.recordChunk(connection, partition, new BlockRange(0, next.startBlock()));
    return next.phase() == PartitionPhase.INDEXING;
  }
}
