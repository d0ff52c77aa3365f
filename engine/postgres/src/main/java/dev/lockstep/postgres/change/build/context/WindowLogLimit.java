package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Bounds the capture logs of a change that waits for its window. A log is replayed only once its
 * partition has indexes, so the builds that have started continue while one of theirs is large.
 */
public final class WindowLogLimit {
  /** About 2.5 million writes with a short key. */
  public static final long MAX_LOG_BYTES = 128L << 20;

  private WindowLogLimit() {}

  /** Call it about once a second for each unfinished build, with a connection to its source. */
  public static void checkLog(Connection connection, PartitionTables partition, Throttle throttle)
      throws SQLException {
    long logBytes =
        Jdbc.queryOne(
            connection,
            "SELECT coalesce(sum(pg_table_size(to_regclass(name))), 0) FROM unnest(ARRAY[?, ?])"
                + " name",
            row -> row.getLong(1),
            partition.getLogTable(),
            partition.getAlternateLogTable());
    if (logBytes >= MAX_LOG_BYTES) {
      throttle.extendWindow();
    }
  }
}
