package dev.lockstep.postgres.change.copy;

import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The committed entries of one log.
 *
 * @param weight the work of replaying them, as {@link ReplayStatements} defines it
 * @param hasToast whether the partition has out-of-line values
 */
record Backlog(long entryCount, long weight, boolean hasToast) {
  static final Backlog EMPTY = new Backlog(0, 0, false);

  /** Beyond this count, no decision depends on the bytes. */
  private static final long MAX_WEIGHED_ENTRY_COUNT = 50_000;

  static Backlog measureBacklog(Connection connection, ReplayStatements statements)
      throws SQLException {
    Backlog counted =
        VerbatimSql.queryOne(
            connection,
            ReplayStatements.USE_INDEX_LOOKUPS + statements.buildEntryCount(),
            row -> new Backlog(row.getLong(1), row.getLong(1), row.getBoolean(2)));
    if (!counted.hasToast
        || counted.entryCount == 0
        || counted.entryCount > MAX_WEIGHED_ENTRY_COUNT) {
      return counted;
    }
    return VerbatimSql.queryOne(
        connection,
        statements.buildWeightSum(),
        row -> new Backlog(counted.entryCount, row.getLong(1), true));
  }
}
