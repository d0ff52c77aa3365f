package dev.lockstep.shard.session;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.shard.resources.ShardResources;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Makes a newly attached partition visible to every backend. PostgreSQL 15 and 18 lose the cache
 * invalidation of an ATTACH PARTITION that commits while a backend reads the table's partition
 * list; that backend then rejects inserts into the partition and omits its rows. A second
 * invalidation repairs a backend only if that read has ended: see journal/chaos-audit.md.
 *
 * @param table the quoted, qualified name of the partitioned table
 */
public record PartitionCacheRefresh(
    ShardResources resources, SessionRegistry sessions, String table) {

  /**
   * Lets most statements end, which spares their connections. Correctness does not depend on it.
   */
  private static final Duration STATEMENT_GRACE = Duration.ofMillis(20);

  /** Call it after the attachment has committed and before any statement relies on it. */
  public void refreshAllBackends() throws SQLException, InterruptedException {
    long attachedNanos = System.nanoTime();
    Thread.sleep(STATEMENT_GRACE);
    resources.retireLeasesBefore(attachedNanos);
    sessions.getSessions().forEach(session -> session.deferCacheRefresh(this, attachedNanos));
    sendInvalidation();
    sessions.getSessions().forEach(GatedSession::markPartitionAttached);
  }

  /** A partitioned table has no storage parameters, so the statement changes nothing. */
  public void sendInvalidation() throws SQLException {
    try (Connection connection = resources.getAgentLogin().openConnection()) {
      Jdbc.execute(
          connection,
          "SET synchronous_commit = local; SET lock_timeout = '2s'; ALTER TABLE IF EXISTS ONLY "
              + table
              + " RESET (fillfactor)");
    }
  }
}
