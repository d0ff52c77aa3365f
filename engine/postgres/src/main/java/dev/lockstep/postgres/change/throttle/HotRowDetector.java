package dev.lockstep.postgres.change.throttle;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows whose updates are slowed by the snapshot of a build, in any table of the database.
 *
 * <p>While a snapshot prevents pruning, each page of new versions adds an index entry for its row,
 * and every update of that row reads them all. Updates that are spread over many rows add entries
 * too, but read only their own. See journal/move-scheduler.md. Not thread-safe.
 */
public final class HotRowDetector {
  /** A shorter snapshot does no harm that a move could prevent. */
  private static final Duration MIN_SNAPSHOT_AGE = Duration.ofSeconds(3);

  /** The entries that lead to no visible row: per update, and per second. */
  private static final double MIN_DEAD_ENTRIES_PER_UPDATE = 8;

  private static final double MIN_DEAD_ENTRIES_PER_SECOND = 20_000;

  /** Bitmap and index-only scans count as dead entries too, but their number does not grow. */
  private static final int MIN_GROWTH_COUNT = 3;

  private static final double MIN_GROWTH_RATIO = 1.3;

  /** A finding outlasts the gap between two builds. */
  private static final Duration FINDING_LIFETIME = Duration.ofSeconds(10);

  private static final String QUERY_SNAPSHOT_AGE =
      """
      SELECT coalesce(extract(epoch FROM max(clock_timestamp() - xact_start)), 0) FROM pg_stat_activity
      WHERE application_name = ANY (?) AND backend_xmin IS NOT NULL
      """;

  private static final String QUERY_COUNTERS =
      """
      SELECT indexrelid::bigint, relname, pg_stat_get_tuples_updated(indrelid),
        pg_stat_get_tuples_returned(indexrelid) - pg_stat_get_tuples_fetched(indexrelid)
      FROM pg_index JOIN pg_class c ON c.oid = indrelid JOIN pg_namespace n ON n.oid = relnamespace
      WHERE pg_stat_get_tuples_updated(indrelid) > 0 AND nspname !~ '^(pg_|lockstep$|lockstep_t[0-9]+_)'
      """;

  private record Counters(long indexOid, String tableName, long updateCount, long deadEntryCount) {}

  /** The dead entries per update in the last interval, and before {@code growthCount} increases. */
  private record Trend(
      Counters counters, long nanos, double ratio, double initialRatio, int growthCount) {}

  private final String[] applicationNames;
  private Map<Long, Trend> trends = Map.of();
  private @Nullable String tableName;
  private long findingNanos;

  /** {@code applicationNames} are those of the connections that build. */
  public HotRowDetector(String... applicationNames) {
    this.applicationNames = applicationNames.clone();
  }

  /**
   * Takes a sample, and returns the name of a table with such rows. Call it about once a second.
   */
  public Optional<String> findSlowedTable(Connection connection) throws SQLException {
    double snapshotSeconds =
        Jdbc.queryOne(
            connection, QUERY_SNAPSHOT_AGE, row -> row.getDouble(1), (Object) applicationNames);
    Map<Long, Trend> current = new HashMap<>();
    if (snapshotSeconds >= 1) {
      for (Counters counters :
          Jdbc.queryList(
              connection,
              QUERY_COUNTERS,
              row ->
                  new Counters(row.getLong(1), row.getString(2), row.getLong(3), row.getLong(4)))) {
        current.put(counters.indexOid(), extendTrend(counters, snapshotSeconds));
      }
    }
    trends = current;
    return Optional.ofNullable(tableName)
        .filter(_ -> System.nanoTime() - findingNanos < FINDING_LIFETIME.toNanos());
  }

  private Trend extendTrend(Counters counters, double snapshotSeconds) {
    long nowNanos = System.nanoTime();
    Trend earlier = trends.get(counters.indexOid());
    if (earlier == null) {
      return new Trend(counters, nowNanos, Double.MAX_VALUE, Double.MAX_VALUE, 0);
    }
    long updateCount = counters.updateCount() - earlier.counters().updateCount();
    if (updateCount <= 0) {
      // A backend reports its counters only once a second.
      return earlier;
    }
    double deadEntryCount = counters.deadEntryCount() - earlier.counters().deadEntryCount();
    double ratio = deadEntryCount / updateCount;
    Trend trend =
        ratio > earlier.ratio()
            ? new Trend(
                counters, nowNanos, ratio, earlier.initialRatio(), earlier.growthCount() + 1)
            : new Trend(counters, nowNanos, ratio, ratio, 0);
    if (snapshotSeconds >= MIN_SNAPSHOT_AGE.toSeconds()
        && trend.growthCount() >= MIN_GROWTH_COUNT
        && ratio >= Math.max(MIN_DEAD_ENTRIES_PER_UPDATE, MIN_GROWTH_RATIO * trend.initialRatio())
        && deadEntryCount >= MIN_DEAD_ENTRIES_PER_SECOND * (nowNanos - earlier.nanos()) / 1e9) {
      tableName = counters.tableName();
      findingNanos = nowNanos;
    }
    return trend;
  }
}
