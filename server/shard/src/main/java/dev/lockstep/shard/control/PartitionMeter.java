package dev.lockstep.shard.control;

import dev.lockstep.core.model.ColumnSetting;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Measures the size and the write rate of a shard's partitions. */
final class PartitionMeter {
  /** A backend reports its counters once per second. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final String QUERY =
      """
      SELECT partition_id, pg_total_relation_size(relation),
        pg_stat_get_tuples_inserted(relation) + pg_stat_get_tuples_updated(relation) + pg_stat_get_tuples_deleted(relation),
        ARRAY(SELECT unnest(ARRAY[parent.relname, child.relname]::text[])
          FROM pg_index JOIN pg_inherits ON inhrelid = indexrelid
            JOIN pg_class parent ON parent.oid = inhparent JOIN pg_class child ON child.oid = inhrelid
          WHERE indrelid = relation) AS index_names,
        ARRAY(SELECT unnest(ARRAY[a.attname::text, coalesce(a.attstattarget, -1)::text,
            CASE a.attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' ELSE 'default' END])
          FROM pg_attribute a JOIN pg_inherits ON inhrelid = a.attrelid
            JOIN pg_attribute parent ON (parent.attrelid, parent.attname) = (inhparent, a.attname)
          WHERE a.attrelid = relation AND a.attnum > 0 AND NOT a.attisdropped
            AND (a.attstattarget >= 0 OR a.attcompression <> parent.attcompression)) AS column_settings
      FROM lockstep.managed_partition JOIN lockstep.managed_table USING (table_id),
        to_regclass(format('%I.%I', coalesce(adopted_namespace, 'lockstep_t' || table_id), partition_name)) relation
      WHERE relation IS NOT NULL
      """;

  private record Sample(
      long partitionId,
      long bytes,
      long writeCount,
      List<String> indexNamePairs,
      List<ColumnSetting> columnSettings) {}

  private PartitionMeter() {}

  static List<PartitionLoad> measurePartitions(ConnectionSource source)
      throws SQLException, InterruptedException {
    try (Connection connection = source.openConnection()) {
      long startNanos = System.nanoTime();
      Map<Long, Long> earlierCounts =
          readSamples(connection).stream()
              .collect(Collectors.toMap(Sample::partitionId, Sample::writeCount));
      Thread.sleep(SAMPLE_INTERVAL);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      return readSamples(connection).stream()
          .map(
              sample ->
                  new PartitionLoad(
                      sample.partitionId(),
                      sample.bytes(),
                      Math.max(
                              0,
                              sample.writeCount()
                                  - earlierCounts.getOrDefault(sample.partitionId(), 0L))
                          / seconds,
                      sample.indexNamePairs().stream()
                          .gather(Gatherers.windowFixed(2))
                          .collect(Collectors.toMap(List::getFirst, List::getLast)),
                      sample.columnSettings()))
          .toList();
    }
  }

  private static List<Sample> readSamples(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new Sample(
                row.getLong(1),
                row.getLong(2),
                row.getLong(3),
                VerbatimSql.getStrings(row, "index_names"),
                VerbatimSql.getStrings(row, "column_settings").stream()
                    .gather(Gatherers.windowFixed(3))
                    .map(
                        fields ->
                            new ColumnSetting(
                                fields.get(0), Integer.parseInt(fields.get(1)), fields.get(2)))
                    .toList()));
  }
}
