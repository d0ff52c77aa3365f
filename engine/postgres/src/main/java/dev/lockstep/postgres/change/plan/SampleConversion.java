package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.plan.ChangeEstimator.PartitionSize;
import dev.lockstep.postgres.definition.PartitionKeys;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Predicts what a change writes by converting and indexing evenly spaced heap blocks, in a
 * transaction that rolls back. It scales by block counts, so it needs no statistics.
 */
final class SampleConversion {
  /**
   * The sizes for the whole shard.
   *
   * @param tableBytes the new heaps and TOAST tables
   * @param indexCount the number of indexes that are built on each partition
   * @param sortBytes the input of all index builds, which is not deduplicated
   */
  record Sizes(long tableBytes, long indexCount, long indexBytes, long sortBytes) {}

  private record BlockRange(String query, double fraction) {}

  private static final Logger LOG = LoggerFactory.getLogger(SampleConversion.class);

  /** Includes the share of indexes and TOAST tables that belongs to the sampled blocks. */
  private static final long SAMPLE_BYTES = 2 << 20;

  /** Cuts the blocks of all partitions into at most 32 intervals, and takes the middle of each. */
  private static final String QUERY_RANGES =
      """
      WITH heap AS (
        SELECT inhrelid, size, sum(size) OVER (ORDER BY inhrelid) - size AS start, sum(size) OVER () AS total
        FROM pg_inherits, div(pg_relation_size(inhrelid), current_setting('block_size')::integer) size
        WHERE inhparent = ?::regclass)
      SELECT format('SELECT %s FROM ONLY %s WHERE ctid >= ''(%s,0)'' AND ctid < ''(%s,0)''', ?::text,
          inhrelid::regclass, block - start, block - start + length),
        least(length, start + size - block) / total
      FROM heap, floor(total * ?::numeric) budget, least(budget, 32) range_count,
        generate_series(1, range_count) number, div(budget, nullif(range_count, 0)) length,
        div((2 * number - 1) * total - budget, 2 * range_count) block
      WHERE block >= start AND block < start + size
      """;

  /** Omits the metapage of each index, which does not grow with the rows. */
  private static final String QUERY_SIZES =
      """
      SELECT count(*), sum(pg_relation_size(indexrelid) - current_setting('block_size')::integer),
        (SELECT pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0)
         FROM pg_class WHERE oid = ?::regclass)
      FROM pg_index WHERE indrelid = ?::regclass AND indexrelid <> ALL (?::oid[])
      """;

  private static final String QUERY_LOCAL_INDEX_BYTES =
      """
      SELECT sum(pg_relation_size(indexrelid))
      FROM pg_inherits JOIN pg_index ON indrelid = inhrelid JOIN pg_class c ON c.oid = indexrelid
      WHERE inhparent = ?::regclass AND NOT relispartition
      """;

  private SampleConversion() {}

  /**
   * Returns nothing if the table is smaller than a sample, or if the sample is slow or rejected. It
   * leaves the settings of {@code plan} on the connection.
   */
  static Optional<Sizes> measureSample(
      Connection connection, TableLayout layout, ChangePlan plan, List<PartitionSize> partitions)
      throws SQLException {
    long totalBytes = partitions.stream().mapToLong(PartitionSize::totalBytes).sum();
    if (totalBytes < SAMPLE_BYTES) {
      return Optional.empty();
    }
    Jdbc.execute(
        connection,
        ClientSearchPath.confineSettings(new SessionSettings(plan.settings()), layout)
            .buildApplyStatement());
    connection.setAutoCommit(false);
    try {
      Jdbc.execute(connection, "SET LOCAL jit = off; SET LOCAL statement_timeout = '2s'");
      return convertSample(
          connection, layout.withScratchNamespace(), plan, (double) SAMPLE_BYTES / totalBytes);
    } catch (SQLException failure) {
      // The change itself reports a rejected row, with its key.
      LOG.info(
          "cannot convert a sample of {}: SQLSTATE {}",
          layout.getLiveTable(),
          failure.getSQLState());
      return Optional.empty();
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  private static Optional<Sizes> convertSample(
      Connection connection, TableLayout scratch, ChangePlan plan, double fraction)
      throws SQLException {
    List<String> columns =
        ColumnDefinition.selectNames(
            ColumnDefinition.readColumns(connection, scratch.getLiveTable()), _ -> true);
    List<BlockRange> ranges =
        Jdbc.queryList(
            connection,
            QUERY_RANGES,
            row -> new BlockRange(row.getString(1), row.getDouble(2)),
            scratch.getLiveTable(),
            Sql.joinIdentifiers(columns),
            fraction);
    if (ranges.isEmpty()) {
      return Optional.empty();
    }
    HierarchyDefinition.readParent(connection, scratch).createShadow(connection);
    String sample = scratch.qualifyShadow("lockstep_sample");
    PartitionKeys.createUnboundedPartition(connection, scratch.getShadowTable(), sample);
    boolean isCopy = plan.strategy() == Strategy.COPY;
    String keptIndexes =
        isCopy
            ? "{}"
            : Jdbc.queryOne(
                connection,
                "SELECT ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ?::regclass)::text",
                row -> row.getString(1),
                sample);
    RowMapping mapping =
        ShadowDdl.applyStatements(
                connection,
                scratch,
                DdlStatement.parseStatements(plan.statements(), scratch),
                PlanConstants.readFromPlan(plan),
                ReservedNames.readFrom(plan.constants()))
            .mapping();
    String rows = String.join(" UNION ALL ", ranges.stream().map(BlockRange::query).toList());
    long rowCount =
        ClientSearchPath.callWithPath(
            connection,
            scratch,
            _ -> VerbatimSql.executeUpdate(connection, mapping.buildInsert(sample, rows)));
    // A sorted build fills index pages further than insertions do.
    Jdbc.execute(connection, "REINDEX TABLE " + sample);
    double scale = 1 / ranges.stream().mapToDouble(BlockRange::fraction).sum();
    // The sample lacks the indexes that only some partitions have.
    long localIndexBytes =
        isCopy
            ? Jdbc.queryOne(
                connection, QUERY_LOCAL_INDEX_BYTES, row -> row.getLong(1), scratch.getLiveTable())
            : 0;
    return Jdbc.queryOptional(
        connection,
        QUERY_SIZES,
        row -> {
          long indexCount = row.getLong(1);
          long indexBytes = row.getLong(2);
          long entryBytes = indexCount * rowCount * ChangeEstimator.ESTIMATED_INDEX_ENTRY_BYTES;
          return new Sizes(
              isCopy ? Math.round(scale * row.getLong(3)) : 0,
              indexCount,
              Math.round(scale * indexBytes) + localIndexBytes,
              Math.round(scale * Math.max(indexBytes, entryBytes)));
        },
        sample,
        sample,
        keptIndexes);
  }
}
