package dev.lockstep.acceptance.operator;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.Sql;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import dev.lockstep.wire.link.GlobalTransactionId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * Two cross-shard transactions on the table {@code ledger} that stay prepared on shard 1, as after
 * the loss of their gateway. Shard 0 has decided to commit the first, and has not decided the
 * second. Locks on their decisions keep the shards from resolving them until {@link #close}.
 */
final class UnresolvedTransactions implements AutoCloseable {
  private final TestCluster cluster;
  private final String insert;
  private final Connection locker;
  private final Connection undecided;

  UnresolvedTransactions(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    try (Connection gateway = cluster.connectToGateway()) {
      Jdbc.execute(
          gateway,
          "CREATE TABLE ledger (day int, entry text, PRIMARY KEY (day, entry)) PARTITION BY RANGE"
              + " (day)");
      Jdbc.execute(
          gateway,
          "CREATE TABLE ledger_all PARTITION OF ledger FOR VALUES FROM (0) TO (1)"
              + " PARTITION BY HASH (entry)");
      for (int remainder = 0; remainder < 2; remainder++) {
        Jdbc.execute(
            gateway,
            "CREATE TABLE ledger_%1$d PARTITION OF ledger_all FOR VALUES WITH (MODULUS 2, REMAINDER %1$d)"
                .formatted(remainder));
      }
      // The query makes both shards create their leaves.
      Jdbc.execute(gateway, "SELECT * FROM ledger");
    }
    insert = "INSERT INTO %s.ledger VALUES (0, ?)".formatted(readNamespace());
    // While this transaction is open, no decision is deleted.
    locker = cluster.connectToShard(0);
    locker.setAutoCommit(false);
    Jdbc.execute(locker, "SELECT");
    try (Connection decided = beginDecision("decided")) {
      decided.commit();
    }
    Jdbc.execute(locker, "SELECT FROM lockstep_transaction.decision_v1 FOR UPDATE");
    undecided = beginDecision("undecided");
    prepareTransaction("decided");
    prepareTransaction("undecided");
  }

  List<String> listPreparedIds() throws SQLException {
    try (Connection shard = cluster.connectToShard(1)) {
      return Jdbc.queryList(shard, "SELECT gid FROM pg_prepared_xacts", row -> row.getString(1));
    }
  }

  static String formatGlobalId(String token) {
    return GlobalTransactionId.fromToken(0, token).toString();
  }

  private Connection beginDecision(String token) throws SQLException {
    Connection decider = beginInsert(0, token);
    Jdbc.queryOne(decider, "SELECT lockstep_transaction.record_commit_v1(?)", _ -> true, token);
    return decider;
  }

  private void prepareTransaction(String token) throws SQLException {
    try (Connection participant = beginInsert(1, token)) {
      Jdbc.execute(participant, "PREPARE TRANSACTION " + Sql.quoteLiteral(formatGlobalId(token)));
    }
  }

  /** Inserts an entry that starts with {@code token}, and belongs to the shard's leaf. */
  private Connection beginInsert(int shardId, String token) throws SQLException {
    SqlEndpoint primary = cluster.getConnection().getPrimaryEndpoint(shardId);
    String password = cluster.getConnection().credentials().getPasswords().postgresApplication();
    Connection connection =
        new SqlEndpoint("127.0.0.1", primary.port(), "operator", password, Map.of())
            .openConnection();
    connection.setAutoCommit(false);
    Jdbc.update(connection, insert, findEntry(shardId, token));
    return connection;
  }

  private String findEntry(int shardId, String token) throws SQLException {
    try (Connection gateway = cluster.connectToGateway();
        Connection shard = cluster.connectToShard(shardId)) {
      String leaf =
          Jdbc.queryOne(
              gateway,
              "SELECT partition_name FROM lockstep.partitions WHERE table_name = 'ledger' AND"
                  + " shard_id = "
                  + shardId,
              row -> row.getString(1));
      Jdbc.execute(shard, "CREATE TEMP TABLE hashed (entry text) PARTITION BY HASH (entry)");
      return Jdbc.queryOne(
          shard,
          """
          SELECT min(entry) FROM (SELECT ? || ' ' || generate_series(1, 100) AS entry) candidates
          WHERE satisfies_hash_partition('hashed'::regclass, 2, ?, entry)
          """,
          row -> row.getString(1),
          token,
          leaf.equals("ledger_0") ? 0 : 1);
    }
  }

  private String readNamespace() {
    return cluster
        .getConnection()
        .metadata()
        .query(new Query.GetCatalog())
        .findTable("ledger")
        .orElseThrow()
        .getNamespace();
  }

  @Override
  public void close() throws SQLException {
    undecided.close();
    locker.close();
  }
}
