package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.SQLException;
import java.time.Duration;

/**
 * An index that a decided change still lacks, on a partition that clients write. A small partition
 * is indexed under a lock, because a concurrent build waits for every older snapshot.
 *
 * @param table the quoted, qualified partition
 * @param index the quoted, qualified index
 * @param statement its CREATE INDEX statement, without CONCURRENTLY
 */
public record OnlineIndexBuild(String table, String index, String statement) {
  private static final long MAX_LOCKED_BUILD_BYTES = 4L << 20;
  private static final Duration BLOCKER_GRACE = Duration.ofSeconds(3);

  /** Builds the index unless it is valid. It replaces an invalid one. */
  public void buildIndex(ChangeConnections connections) throws SQLException, InterruptedException {
    if (queryCondition(
        connections,
        "EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass(?) AND indisvalid)",
        index)) {
      return;
    }
    if (queryCondition(
        connections, "pg_relation_size(?::regclass) <= " + MAX_LOCKED_BUILD_BYTES, table)) {
      new WriterLocks(connections)
          .runTransaction(
              new WriterLocks.LockedTransaction(
                  table,
                  "SHARE",
                  ChangeConnections.Durability.LOCAL,
                  _ -> {},
                  _ -> {},
                  connection ->
                      Jdbc.execute(connection, "DROP INDEX IF EXISTS " + index + "; " + statement)),
              LockPolicy.terminateAfter(BLOCKER_GRACE));
    } else {
      connections.callWithConnection(
          connection -> {
            Jdbc.execute(connection, "SET lock_timeout = 0");
            Jdbc.execute(connection, "DROP INDEX CONCURRENTLY IF EXISTS " + index);
            Jdbc.execute(connection, statement.replaceFirst("INDEX", "INDEX CONCURRENTLY"));
            return true;
          });
    }
  }

  private static boolean queryCondition(
      ChangeConnections connections, String condition, String relation)
      throws SQLException, InterruptedException {
    return connections.callWithConnection(
        connection ->
            Jdbc.queryOne(connection, "SELECT " + condition, row -> row.getBoolean(1), relation));
  }
}
