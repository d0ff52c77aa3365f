package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.WalUsage;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.DiskGuard;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.SampleConversion.Sizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Measures the work that a change would do on one shard. */
public final class ChangeEstimator {
  /** The size of one live partition. {@code rowCount} is an estimate from the statistics. */
  public record PartitionSize(long oid, long rowCount, long totalBytes, long writeCount) {}

  public static final long ESTIMATED_INDEX_ENTRY_BYTES = 40;

  /** What a change may write to a disk of unknown free space: PostgreSQL's default max_wal_size. */
  private static final long MAX_UNCHECKED_BYTES = 1L << 30;

  /**
   * The count of live tuples includes rows twice if ANALYZE precedes the report of their insert.
   */
  private static final String QUERY_SIZES =
      """
      SELECT oid::bigint,
        coalesce(least(nullif(pg_stat_get_live_tuples(oid), 0),
            CASE WHEN reltuples > 0 AND relpages > 0
              THEN (pg_relation_size(oid) / 8192 * reltuples::float8 / relpages)::bigint END),
          pg_relation_size(oid) / 8192 * 50),
        pg_total_relation_size(oid),
        pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid)
          + pg_stat_get_tuples_deleted(oid)
      FROM pg_class
      WHERE oid = ANY (ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = ?::regclass))
      """;

  private static final String QUERY_BLOCKERS =
      """
      SELECT DISTINCT ON (l.virtualtransaction)
        CASE WHEN l.pid IS NULL THEN 'a prepared transaction'
             ELSE format('%s %s, in a transaction for %s s,', backend_type, l.pid,
                         round(extract(epoch FROM now() - xact_start))) END
        || format(' holds %s on %I', mode, (SELECT relname FROM pg_class WHERE oid = relation))
      FROM pg_locks l LEFT JOIN pg_stat_activity a ON a.pid = l.pid
      WHERE granted AND mode NOT IN ('AccessShareLock', 'SIReadLock')
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relation IN (SELECT relid FROM pg_partition_tree(?::regclass))
        AND (xact_start < now() - interval '1 second' OR l.virtualtransaction IN (
          SELECT x.virtualtransaction FROM pg_locks x JOIN pg_prepared_xacts p ON p.transaction = x.transactionid
          WHERE x.granted AND p.prepared < now() - interval '1 second'))
      LIMIT 20
      """;

  private static final String QUERY_WAL_LIMITS =
      """
      SELECT pg_size_bytes(current_setting('max_wal_size')) + pg_size_bytes(current_setting('wal_keep_size')),
        pg_size_bytes(current_setting('max_slot_wal_keep_size'))
      """;

  /** {@code slotBytes} is retained for a standby that is down; it is negative if unlimited. */
  private record WalLimits(long usualBytes, long slotBytes) {}

  private ChangeEstimator() {}

  public static ShardEstimate estimateChange(
      ShardEnvironment environment, int shardId, TableLayout layout, ChangePlan plan)
      throws SQLException {
    try (Connection connection = environment.openConnection()) {
      checkIndexNames(connection, layout, plan);
      checkConstants(connection, layout, plan);
      if (plan.strategy() == Strategy.COPY) {
        Privileges.checkGrantors(connection, layout);
      }
      if (layout.sharesNamespace()) {
        checkDependents(connection, layout, plan);
      }
      List<PartitionSize> sizes = readPartitionSizes(connection, layout);
      long rowCount = sizes.stream().mapToLong(PartitionSize::rowCount).sum();
      long tableBytes = sizes.stream().mapToLong(PartitionSize::totalBytes).sum();
      Sizes written = predictSizes(connection, layout, plan, sizes);
      long extraBytes = written.tableBytes() + written.indexBytes();
      // A sample can miss most rows, and nothing stops a copy that fills a disk of unknown size.
      long possibleBytes = Math.max(extraBytes, plan.strategy() == Strategy.COPY ? tableBytes : 0);
      if (exceedsUncheckedLimit(environment, possibleBytes)) {
        throw new SQLException(
            "the change can need %d MiB on shard %d, whose free disk space is unknown: add disk_capacity to its URL and run adopt again"
                .formatted(possibleBytes >> 20, shardId),
            SqlState.DISK_FULL);
      }
      // The WAL contains each copied row, and its page again when it is frozen.
      long walBytes = extraBytes + written.tableBytes();
      WalLimits limits =
          Jdbc.queryOne(
              connection, QUERY_WAL_LIMITS, row -> new WalLimits(row.getLong(1), row.getLong(2)));
      long allocatedBytes = WalUsage.readAllocatedBytes(connection);
      long retainedWalBytes = Math.clamp(limits.usualBytes() - allocatedBytes, 0, walBytes);
      long slotBytes =
          Math.clamp(limits.slotBytes() - allocatedBytes, retainedWalBytes, walBytes)
              - retainedWalBytes;
      return new ShardEstimate(
          shardId,
          rowCount,
          tableBytes,
          extraBytes,
          retainedWalBytes + estimateSortBytes(written, sizes, environment.getMaxWorkerCount()),
          DiskGuard.RESERVE_BYTES + slotBytes,
          environment.getFreeDiskBytes(),
          Jdbc.queryList(
              connection, QUERY_BLOCKERS, row -> row.getString(1), layout.getLiveTable()));
    }
  }

  /**
   * Describes the target of a move without DDL. The size of the partition is unknown here, so
   * {@code transientBytes} is the largest growth of the WAL.
   */
  public static ShardEstimate estimateTarget(ShardEnvironment environment, int shardId)
      throws SQLException {
    try (Connection connection = environment.openConnection()) {
      long walLimitBytes = Jdbc.queryOne(connection, QUERY_WAL_LIMITS, row -> row.getLong(1));
      long walGrowthBytes = Math.max(0, walLimitBytes - WalUsage.readAllocatedBytes(connection));
      return new ShardEstimate(
          shardId,
          0,
          0,
          0,
          walGrowthBytes,
          DiskGuard.RESERVE_BYTES,
          environment.getFreeDiskBytes(),
          List.of());
    }
  }

  private static void checkConstants(Connection connection, TableLayout layout, ChangePlan plan)
      throws SQLException {
    connection.setAutoCommit(false);
    Jdbc.execute(
        connection,
        ClientSearchPath.confineSettings(new SessionSettings(plan.settings()), layout)
            .buildApplyStatement());
    ConstantRoundTrip.checkDefinitions(connection, layout.getLiveTable());
    connection.rollback();
    connection.setAutoCommit(true);
  }

  /** Each adopted server can have other dependent objects than the planning shard. */
  private static void checkDependents(Connection connection, TableLayout layout, ChangePlan plan)
      throws SQLException {
    Jdbc.execute(connection, "SET jit = off");
    if (plan.strategy() == Strategy.COPY) {
      SwapPreconditions.checkBeforeVote(
          connection, layout.withScratchNamespace(), plan.statements());
    } else {
      SwapPreconditions.checkStatements(connection, layout, plan.statements());
    }
  }

  private static Sizes predictSizes(
      Connection connection, TableLayout layout, ChangePlan plan, List<PartitionSize> partitions)
      throws SQLException {
    boolean isCopy = plan.strategy() == Strategy.COPY;
    long newIndexCount =
        DdlStatement.parseStatements(plan.statements(), layout).stream()
            .mapToLong(DdlStatement::countNewIndexes)
            .sum();
    long indexCount = isCopy ? plan.resultingSchema().indexes().size() : newIndexCount;
    long indexBytes =
        indexCount
            * ESTIMATED_INDEX_ENTRY_BYTES
            * partitions.stream().mapToLong(PartitionSize::rowCount).sum();
    // Without a sample, the size of the old indexes is the allowance for wider rows.
    Sizes unsampled =
        new Sizes(
            isCopy ? partitions.stream().mapToLong(PartitionSize::totalBytes).sum() : 0,
            indexCount,
            indexBytes,
            indexBytes);
    return indexCount == 0
        ? unsampled
        : SampleConversion.measureSample(connection, layout, plan, partitions).orElse(unsampled);
  }

  /** Returns the size of the sort files while all workers index the largest partitions. */
  private static long estimateSortBytes(
      Sizes written, List<PartitionSize> partitions, int workerCount) {
    long concurrentBytes =
        partitions.stream()
            .map(PartitionSize::totalBytes)
            .sorted(Comparator.reverseOrder())
            .limit(Math.ceilDiv(workerCount, Math.max(1, written.indexCount())))
            .reduce(0L, Long::sum);
    long totalBytes = partitions.stream().mapToLong(PartitionSize::totalBytes).sum();
    return Math.round((double) written.sortBytes() * concurrentBytes / Math.max(1, totalBytes));
  }

  /** Returns whether the free space is unknown and {@code extraBytes} is too much to assume. */
  public static boolean exceedsUncheckedLimit(ShardEnvironment environment, long extraBytes) {
    return extraBytes > MAX_UNCHECKED_BYTES && environment.getFreeDiskBytes() == Long.MAX_VALUE;
  }

  /** The planning shard does not know the relations of this one. */
  private static void checkIndexNames(Connection connection, TableLayout layout, ChangePlan plan)
      throws SQLException {
    Set<String> names = new HashSet<>();
    plan.resultingSchema().indexes().forEach(index -> names.add(index.name()));
    Jdbc.queryList(
            connection,
            "SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid ="
                + " ?::regclass",
            row -> row.getString(1),
            layout.getLiveTable())
        .forEach(names::remove);
    ReservedNames.checkUnused(connection, layout, names);
  }

  public static List<PartitionSize> readPartitionSizes(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_SIZES,
        row -> new PartitionSize(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)),
        layout.getLiveTable());
  }
}
