package dev.lockstep.shard.transaction;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.shard.backend.CommitBarrier;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * The write-once outcomes of the cross-shard transactions that this shard decides. A commit record
 * is inserted by the client's own transaction, so it commits with that transaction's rows. Whoever
 * asks for an outcome first inserts an abort record, which makes a later commit fail. Thread-safe.
 */
public final class DecisionStore {
  /** Runs as the application role; the parameter is the commit token. */
  public static final StatementTemplate RECORD_COMMIT =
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

  private static final int MAX_CONNECTIONS = 4;
  private static final int MAX_SCANNED_RECORDS = 20_000;

  private final PrimaryContext primary;
  private final CommitBarrier barrier;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);
  private final AtomicBoolean recordWritten = new AtomicBoolean();
  private final Queue<String> obsoleteHashes = new ConcurrentLinkedQueue<>();

  public DecisionStore(PrimaryContext primary, CommitBarrier barrier) {
    this.primary = primary;
    this.barrier = barrier;
  }

  public static void createSchema(Connection connection) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT to_regnamespace('lockstep_transaction') IS NULL",
        row -> row.getBoolean(1))) {
      Jdbc.execute(connection, LOCAL_COMMIT);
      Jdbc.runInTransaction(connection, transaction -> Jdbc.execute(transaction, CREATE_SCHEMA));
    }
    if (Jdbc.queryOne(
        connection,
        "SELECT to_regclass('lockstep_transaction.receipt_v1') IS NULL",
        row -> row.getBoolean(1))) {
      Jdbc.execute(connection, LOCAL_COMMIT);
      Jdbc.runInTransaction(
          connection, transaction -> Jdbc.execute(transaction, ReceiptStore.CREATE_OBJECTS));
    }
  }

  /** Lets only the logins that can write record a commit. */
  public static void grantAccess(Connection connection, PrimaryContext primary)
      throws SQLException {
    // On a Lockstep server both belong to the group, as which agents of release 0.1.0 log in.
    String writers =
        primary.isExternal()
            ? Sql.quoteIdentifier(primary.getClientLogin(ClientLogin.OPERATOR).user())
                + ", "
                + Sql.quoteIdentifier(primary.getClientLogin(ClientLogin.APPLICATION).user())
            : PostgresRole.APPLICATION.getRoleName();
    Jdbc.execute(connection, LOCAL_COMMIT);
    Jdbc.execute(
        connection,
        """
        REVOKE ALL ON FUNCTION lockstep_transaction.record_commit_v1, lockstep_transaction.record_receipt_v1
        FROM PUBLIC;
        GRANT EXECUTE ON FUNCTION lockstep_transaction.record_commit_v1, lockstep_transaction.record_receipt_v1
        TO %s
        """
            .formatted(writers));
  }

  /** Returns whether the transaction has committed; if it has not, it never will. */
  public boolean resolveOutcome(String tokenHash) throws SQLException {
    boolean committed;
    try {
      committed =
          callWithConnection(
              connection ->
                  Jdbc.queryOne(
                      connection,
                      """
                      INSERT INTO lockstep_transaction.decision_v1 AS decision VALUES (?, false)
                      ON CONFLICT (token_hash) DO UPDATE SET committed = decision.committed
                      RETURNING committed
                      """,
                      row -> row.getBoolean(1),
                      tokenHash));
    } finally {
      markRecordWritten();
    }
    confirmReplication();
    return committed;
  }

  /** Returns the transactions prepared here. No failover can bring back one that has ended. */
  public Set<GlobalTransactionId> confirmPreparedIds() throws SQLException {
    Set<GlobalTransactionId> globalIds =
        callWithConnection(DecisionStore::readPreparedIds).stream()
            .map(GlobalTransactionId::parse)
            .flatMap(Optional::stream)
            .collect(Collectors.toSet());
    confirmReplication();
    return globalIds;
  }

  /**
   * Returns the name under which the shard prepares {@code globalId}. Names are unique in a server,
   * and several adopted shards can be databases of one.
   */
  public String getPreparedName(String globalId) {
    return primary.isExternal() ? globalId + "@" + primary.shardId() : globalId;
  }

  /** Returns the global ids of the transactions that gateways have prepared. */
  public static Set<String> readPreparedIds(Connection connection) throws SQLException {
    return Set.copyOf(
        Jdbc.queryList(
            connection,
            "SELECT pg_catalog.split_part(gid, '@', 1) FROM pg_catalog.pg_prepared_xacts WHERE"
                + " database = current_database() AND gid LIKE 'lockstep:%'",
            row -> row.getString(1)));
  }

  void confirmReplication() throws SQLException {
    if (!primary.replication().confirmReplication(REPLICATION_TIMEOUT)) {
      throw new SQLException("shard " + primary.shardId() + " cannot confirm replication");
    }
  }

  /** Must be called after each transaction that may have committed a record. */
  public void markRecordWritten() {
    recordWritten.set(true);
  }

  /** Returns whether a record may have been committed since the last call. */
  boolean pollRecordWritten() {
    return recordWritten.getAndSet(false);
  }

  /** Returns the keys of at most {@link #MAX_SCANNED_RECORDS} records. */
  Set<String> readTokenHashes() throws SQLException {
    return queryValues(
        "SELECT token_hash FROM lockstep_transaction.decision_v1 LIMIT ?", MAX_SCANNED_RECORDS);
  }

  /** Returns a mutable set of those {@code tokenHashes} that have a record. */
  Set<String> filterExisting(Set<String> tokenHashes) throws SQLException {
    return queryValues(
        "SELECT token_hash FROM lockstep_transaction.decision_v1 WHERE token_hash = ANY"
            + " (?::text[])",
        (Object) tokenHashes.toArray(String[]::new));
  }

  /** Returns a mutable set of the virtual ids of the server's other open transactions. */
  Set<String> readOpenTransactionIds() throws SQLException {
    return queryValues(
        """
        SELECT virtualxid FROM pg_catalog.pg_locks
        WHERE locktype = 'virtualxid' AND pid <> pg_catalog.pg_backend_pid()
        """);
  }

  private Set<String> queryValues(String sql, Object... parameters) throws SQLException {
    return new HashSet<>(
        callWithConnection(
            connection -> Jdbc.queryList(connection, sql, row -> row.getString(1), parameters)));
  }

  <T> T callWithConnection(Jdbc.TransactionBody<T> body) throws SQLException {
    connectionPermits.acquireUninterruptibly();
    try (Connection connection = primary.agentLogin().openConnection()) {
      Jdbc.execute(connection, LOCAL_COMMIT + "; SET lock_timeout = '1s'");
      return body.call(connection);
    } finally {
      connectionPermits.release();
    }
  }

  /** Marks the commit record of a transaction that no shard still has prepared. */
  public void scheduleDeletion(GlobalTransactionId globalId) {
    obsoleteHashes.add(globalId.tokenHash());
  }

  public void deleteObsoleteRecords() throws SQLException, InterruptedException {
    List<String> hashes = new ArrayList<>();
    for (String hash = obsoleteHashes.poll(); hash != null; hash = obsoleteHashes.poll()) {
      hashes.add(hash);
    }
    deleteRecords(hashes);
  }

  void deleteRecords(Collection<String> tokenHashes) throws SQLException, InterruptedException {
    if (!tokenHashes.isEmpty()) {
      // A restore point can contain a prepared transaction that commits during the point's pause.
      // It must then contain the record too.
      barrier.awaitResumption();
      callWithConnection(
          connection ->
              Jdbc.update(
                  connection,
                  "DELETE FROM lockstep_transaction.decision_v1 WHERE token_hash = ANY (?::text[])",
                  (Object) tokenHashes.toArray(String[]::new)));
    }
  }
}
