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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Measures the size and the write rate of a shard's partitions. Thread-safe. */
final class PartitionMeter {
  /** A backend reports its counters once per second. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MAX_BASELINE_AGE = Duration.ofSeconds(5);

  private static final String WRITE_COUNT =
      """
      pg_stat_get_tuples_inserted(relation) + pg_stat_get_tuples_updated(relation) + pg_stat_get_tuples_deleted(relation)
      """;

  private static final String FROM_PARTITIONS =
      """
      FROM lockstep.managed_partition JOIN lockstep.managed_table USING (table_id),
        to_regclass(format('%I.%I', coalesce(adopted_namespace, 'lockstep_t' || table_id), partition_name)) relation
      WHERE relation IS NOT NULL
      """;

  private static final String QUERY =
      """
      SELECT partition_id, relation::bigint, pg_total_relation_size(relation), %s,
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
      %s
      """
          .formatted(WRITE_COUNT, FROM_PARTITIONS);

  /** The write counts at {@code timeNanos}, by object id. A swap replaces the ids. */
  private record Baseline(long timeNanos, Map<Long, Long> writeCounts) {
    Duration getAge() {
      return Duration.ofNanos(System.nanoTime() - timeNanos);
    }
  }

  private record Sample(
      long partitionId,
      long oid,
      long bytes,
      long writeCount,
      List<String> indexNamePairs,
      List<ColumnSetting> columnSettings) {
    PartitionLoad createLoad(double writesPerSecond) {
      return new PartitionLoad(
          partitionId,
          bytes,
          writesPerSecond,
          indexNamePairs.stream()
              .gather(Gatherers.windowFixed(2))
              .collect(Collectors.toMap(List::getFirst, List::getLast)),
          columnSettings);
    }
  }

  private final ConnectionSource source;
  private final AtomicReference<@Nullable Baseline> pendingBaseline = new AtomicReference<>();

  PartitionMeter(ConnectionSource source) {
    this.source = source;
  }

  /** Starts the interval of the next {@link #measurePartitions}, which waits only for its rest. */
  void startMeasurement() throws SQLException {
    try (Connection connection = source.openConnection()) {
      pendingBaseline.set(readBaseline(connection));
    }
  }

  List<PartitionLoad> measurePartitions() throws SQLException, InterruptedException {
    try (Connection connection = source.openConnection()) {
      Baseline baseline = selectBaseline(readBaseline(connection));
      TimeUnit.NANOSECONDS.sleep(SAMPLE_INTERVAL.minus(baseline.getAge()).toNanos());
      double seconds = baseline.getAge().toNanos() / 1e9;
      return readSamples(connection).stream()
          .map(
              sample ->
                  sample.createLoad(
                      Math.max(
                              0,
                              sample.writeCount()
                                  - baseline.writeCounts().getOrDefault(sample.oid(), 0L))
                          / seconds))
          .toList();
    }
  }

  /** Returns the rows written to each partition, by id. It takes no lock. */
  static Map<Long, Long> readWriteCounts(Connection connection) throws SQLException {
    return readCounts(connection, "partition_id");
  }

  private static Map<Long, Long> readCounts(Connection connection, String key) throws SQLException {
    return Jdbc.queryList(
            connection,
            "SELECT " + key + ", " + WRITE_COUNT + FROM_PARTITIONS,
            row -> Map.entry(row.getLong(1), row.getLong(2)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Describes every partition at once, without its write rate. */
  List<PartitionLoad> describePartitions() throws SQLException {
    try (Connection connection = source.openConnection()) {
      return readSamples(connection).stream().map(sample -> sample.createLoad(0)).toList();
    }
  }

  /** Returns the pending baseline if it is recent and has every partition of {@code current}. */
  private Baseline selectBaseline(Baseline current) {
    Baseline pending = pendingBaseline.getAndSet(null);
    return pending != null
            && pending.getAge().compareTo(MAX_BASELINE_AGE) <= 0
            && pending.writeCounts().keySet().containsAll(current.writeCounts().keySet())
        ? pending
        : current;
  }

  private static Baseline readBaseline(Connection connection) throws SQLException {
    return new Baseline(System.nanoTime(), readCounts(connection, "relation::bigint"));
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
                row.getLong(4),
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
