package dev.lockstep.postgres.external;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The record in an external database of the cluster and shard that its Lockstep state belongs to.
 */
public record Attachment(String clusterId, int shardId) {
  private static final String CREATE_TABLE =
      """
      CREATE SCHEMA lockstep;
      CREATE TABLE lockstep.attachment_v1 (
        cluster_id text PRIMARY KEY, shard_id int NOT NULL, write_count bigint NOT NULL DEFAULT 0)
      """;

  /** Nothing cascades, so an object of someone else causes an error instead of being lost. */
  private static final String QUERY_REMOVAL_SCRIPT =
      """
      WITH namespace AS (SELECT oid FROM pg_namespace WHERE nspname IN ('lockstep', 'lockstep_transaction'))
      SELECT concat_ws(';',
        (SELECT 'DROP TABLE ' || string_agg(oid::regclass::text, ',') FROM pg_class
         WHERE relkind = 'r' AND relnamespace IN (TABLE namespace)),
        (SELECT 'DROP FUNCTION ' || string_agg(oid::regprocedure::text, ',') FROM pg_proc
         WHERE pronamespace IN (TABLE namespace)),
        (SELECT 'DROP SCHEMA ' || string_agg(oid::regnamespace::text, ',') FROM namespace))
      """;

  /** Returns whether the database has this attachment; throws if it has other Lockstep state. */
  public boolean isInstalled(Connection connection) throws SQLException {
    if (isTrue(connection, "to_regnamespace('lockstep') IS NULL")) {
      return false;
    } else if (isTrue(connection, "to_regclass('lockstep.attachment_v1') IS NULL")) {
      throw SqlFailures.createRefusal(
          "the database has a schema \"lockstep\" that adoption did not create");
    }
    Attachment stored =
        Jdbc.queryOne(
            connection,
            "SELECT cluster_id, shard_id FROM lockstep.attachment_v1",
            row -> new Attachment(row.getString(1), row.getInt(2)));
    if (!stored.equals(this)) {
      throw SqlFailures.createRefusal(
          "the database is shard %d of cluster %s".formatted(stored.shardId, stored.clusterId));
    }
    return true;
  }

  public void install(Connection connection) throws SQLException {
    Jdbc.runInTransaction(
        connection,
        transaction -> {
          Jdbc.execute(transaction, CREATE_TABLE);
          Jdbc.update(
              transaction, "INSERT INTO lockstep.attachment_v1 VALUES (?, ?)", clusterId, shardId);
        });
  }

  /** Commits a row write with the durability that the server gives the gateways' clients. */
  public static void writeHeartbeat(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "SET lock_timeout = '1s'; SET client_min_messages = warning; SET synchronous_commit = on");
    Jdbc.queryReplicated(
        connection,
        "UPDATE lockstep.attachment_v1 SET write_count = write_count + 1 RETURNING write_count",
        row -> row.getLong(1));
  }

  /** Drops all Lockstep state in one transaction. */
  public static void removeState(Connection connection) throws SQLException {
    Jdbc.runInTransaction(
        connection,
        transaction ->
            Jdbc.execute(
                transaction,
                "SET LOCAL lock_timeout = '2s';"
                    + Jdbc.queryOne(transaction, QUERY_REMOVAL_SCRIPT, row -> row.getString(1))));
  }

  /** Returns whether the state records a table, or a change whose cleanup has not finished. */
  public static boolean isStateInUse(Connection connection) throws SQLException {
    return isTrue(
        connection,
        "EXISTS (TABLE lockstep.managed_table) OR EXISTS (SELECT FROM lockstep.change_state WHERE"
            + " marked)");
  }

  /** Marks {@code monitor} as the session with which an attached agent polls the server. */
  public static void markMonitor(Connection monitor) throws SQLException {
    Jdbc.execute(monitor, "SET application_name = 'lockstep_attached_agent'");
  }

  /** Returns whether another attached agent polls the database. */
  public static boolean hasOtherAgent(Connection monitor) throws SQLException {
    return isTrue(
        monitor,
        "EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'lockstep_attached_agent'"
            + " AND datname = current_database() AND usename = session_user AND pid <>"
            + " pg_backend_pid() AND state_change > clock_timestamp() - interval '5 s')");
  }

  public static boolean hasCommitDecisions(Connection connection) throws SQLException {
    return isTrue(
        connection, "EXISTS (SELECT FROM lockstep_transaction.decision_v1 WHERE committed)");
  }

  public static boolean hasPreparedTransactions(Connection connection) throws SQLException {
    return isTrue(
        connection,
        "EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND gid LIKE"
            + " 'lockstep:%')");
  }

  private static boolean isTrue(Connection connection, String condition) throws SQLException {
    return Jdbc.queryOne(connection, "SELECT " + condition, row -> row.getBoolean(1));
  }
}
