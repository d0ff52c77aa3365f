package dev.lockstep.shard.data;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.shard.PrimaryContext;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/**
 * The write-once outcomes of the cross-shard transactions that this shard decides. A commit record
 * is inserted by the client's own transaction, so it commits with that transaction's rows. Whoever
 * asks for an outcome first inserts an abort record, which makes a later commit fail. Thread-safe.
 */
final class DecisionStore {
  /** Runs as the application role; the parameter is the commit token. */
  static final StatementTemplate RECORD_COMMIT =
      new StatementTemplate(
          "SELECT lockstep_transaction.record_commit_v1($1)",
          List.of(),
          Versions.NONE,
          Access.READ,
          true);

  private static final Duration REPLICATION_TIMEOUT = Duration.ofSeconds(2);
  private static final String LOCAL_COMMIT = "SET synchronous_commit = local";
  private static final String CREATE_SCHEMA =
      """
      CREATE SCHEMA lockstep_transaction;
      CREATE TABLE lockstep_transaction.decision_v1 (
        token_hash text PRIMARY KEY, committed boolean NOT NULL);
      CREATE FUNCTION lockstep_transaction.record_commit_v1(token text) RETURNS void
        LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
        BEGIN
          INSERT INTO lockstep_transaction.decision_v1
          VALUES (encode(sha256(convert_to(token, 'UTF8')), 'hex'), true);
        END $$;
      GRANT USAGE ON SCHEMA lockstep_transaction TO PUBLIC
      """;

  private static final int MAX_CONCURRENT_RESOLUTIONS = 4;

  private final PrimaryContext primary;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONCURRENT_RESOLUTIONS);
  private final Queue<String> obsoleteHashes = new ConcurrentLinkedQueue<>();

  DecisionStore(PrimaryContext primary) {
    this.primary = primary;
  }

  static void createSchema(Connection connection) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT to_regnamespace('lockstep_transaction') IS NULL",
        row -> row.getBoolean(1))) {
      Jdbc.execute(connection, LOCAL_COMMIT);
      Jdbc.runInTransaction(connection, transaction -> Jdbc.execute(transaction, CREATE_SCHEMA));
    }
  }

  /** Returns whether the transaction has committed; if it has not, it never will. */
  boolean resolveOutcome(String tokenHash) throws SQLException {
    boolean committed;
    connectionPermits.acquireUninterruptibly();
    try (Connection connection = primary.agentLogin().openConnection()) {
      Jdbc.execute(connection, LOCAL_COMMIT + "; SET lock_timeout = '1s'");
      committed =
          Jdbc.queryOne(
              connection,
              """
              INSERT INTO lockstep_transaction.decision_v1 AS decision VALUES (?, false)
              ON CONFLICT (token_hash) DO UPDATE SET committed = decision.committed
              RETURNING committed
              """,
              row -> row.getBoolean(1),
              tokenHash);
    } finally {
      connectionPermits.release();
    }
    if (!primary.replication().confirmReplication(REPLICATION_TIMEOUT)) {
      throw new SQLException("the decision on shard " + primary.shardId() + " has not replicated");
    }
    return committed;
  }

  /** Marks the commit record of a transaction that no shard still has prepared. */
  void scheduleDeletion(GlobalTransactionId globalId) {
    obsoleteHashes.add(globalId.tokenHash());
  }

  void deleteObsoleteRecords() throws SQLException {
    List<String> hashes = new ArrayList<>();
    for (String hash = obsoleteHashes.poll(); hash != null; hash = obsoleteHashes.poll()) {
      hashes.add(hash);
    }
    if (!hashes.isEmpty()) {
      try (Connection connection = primary.agentLogin().openConnection()) {
        Jdbc.execute(connection, LOCAL_COMMIT);
        Jdbc.update(
            connection,
            "DELETE FROM lockstep_transaction.decision_v1 WHERE token_hash = ANY (?)",
            connection.createArrayOf("text", hashes.toArray()));
      }
    }
  }
}
