package dev.lockstep.gateway.query;

import dev.lockstep.wire.link.ShardSession;

/** Detects the writes of a routine in a transaction that is not the client's. */
public final class WriteLocks {
  /** Gives the current subtransaction an id and a WAL record, without locking a relation. */
  static final String ASSIGN_TRANSACTION_ID =
      "SELECT pg_catalog.pg_logical_emit_message(true, 'lockstep', '')";

  private static final String QUERY =
      """
      SELECT FROM pg_catalog.pg_locks
      WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation' AND mode <> 'AccessShareLock'
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_class
          WHERE oid = relation AND (relkind = 'S' OR relpersistence = 't'))
      """;

  private WriteLocks() {}

  /** Returns whether the open transaction has modified or locked a permanent table. */
  public static boolean holdsWriteLock(ShardSession session) {
    return !session.executeSql(QUERY).awaitCompletion().equals("SELECT 0");
  }
}
