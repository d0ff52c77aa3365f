package dev.lockstep.postgres.change.build.replay;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The committed entries of one log.
 *
 * @param weight the work of replaying them, as {@link ReplayStatements} defines it
 * @param hasToast whether the partition has out-of-line values
 */
record Backlog(long entryCount, long insertCount, long weight, boolean hasToast) {
  static final Backlog EMPTY = new Backlog(0, 0, 0, false);

  /** Beyond this count, no decision depends on the bytes. */
  private static final long MAX_WEIGHED_ENTRY_COUNT = 50_000;

  static Backlog measureBacklog(Connection connection, ReplayStatements statements)
      throws SQLException {
    Backlog counted =
        Jdbc.queryOne(
            connection,
            "SELECT count(*), count(*) FILTER (WHERE %s > 0) FROM %s"
                .formatted(CaptureTriggers.DELTA, statements.partition().getLogTable()),
            row -> new Backlog(row.getLong(1), row.getLong(2), 0, false));
    long entryCount = counted.entryCount;
    boolean hasToast = entryCount > 0 && statements.partition().hasToast(connection);
    long weight =
        hasToast && entryCount <= MAX_WEIGHED_ENTRY_COUNT
            ? VerbatimSql.queryOne(
                connection,
                ReplayStatements.USE_INDEX_LOOKUPS + statements.buildWeightSum(),
                row -> row.getLong(1))
            : entryCount;
    return new Backlog(entryCount, counted.insertCount, weight, hasToast);
  }
}
