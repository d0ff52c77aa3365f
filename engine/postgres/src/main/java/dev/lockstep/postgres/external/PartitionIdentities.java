package dev.lockstep.postgres.external;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The durable record of which relation each partition of an adopted table is. While a drop is
 * pending, a direct client can give the name to another relation. A swap replaces every relation,
 * so a record holds only while the parent is the same.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public final class PartitionIdentities {
  /** A direct client has given the partition's name to {@code relationOid}, or to none if 0. */
  public record Replacement(long tableId, long partitionId, long relationOid) {}

  private static final String CURRENT_RELATIONS =
      """
      (SELECT table_id, partition_id, parent.oid AS parent,
         coalesce((SELECT oid FROM pg_class WHERE relname = partition_name::name AND relnamespace = n.oid), 0) AS relation
       FROM %s JOIN lockstep.managed_partition USING (table_id)) actual
      """
          .formatted(PartitionDrift.ADOPTED_TABLES);

  private static final String RECORD_NEW_PARTITIONS =
      """
      INSERT INTO lockstep.partition_identity_v1 AS stored SELECT partition_id, parent, relation FROM %s
      WHERE NOT EXISTS (SELECT FROM lockstep.partition_identity_v1 WHERE (partition_id, parent) = (actual.partition_id, actual.parent))
      ORDER BY partition_id
      ON CONFLICT (partition_id) DO UPDATE SET parent = excluded.parent, relation = excluded.relation
      WHERE stored.parent <> excluded.parent
      """
          .formatted(CURRENT_RELATIONS);

  private static final String QUERY_REPLACEMENTS =
      """
      SELECT table_id, partition_id, actual.relation FROM %s JOIN lockstep.partition_identity_v1 stored USING (partition_id)
      WHERE actual.parent = stored.parent AND actual.relation <> stored.relation
      """
          .formatted(CURRENT_RELATIONS);

  private PartitionIdentities() {}

  /** Unlike an oid, a regclass survives a dump and restore. */
  public static void installTable(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE TABLE IF NOT EXISTS lockstep.partition_identity_v1 (partition_id bigint PRIMARY"
            + " KEY, parent regclass NOT NULL, relation regclass NOT NULL)");
  }

  /** Records the partitions that have no valid record. */
  public static void recordNewPartitions(Connection connection) throws SQLException {
    Jdbc.execute(connection, RECORD_NEW_PARTITIONS);
  }

  public static void deleteObsoleteRecords(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "DELETE FROM lockstep.partition_identity_v1 stored WHERE NOT EXISTS"
            + " (SELECT FROM lockstep.managed_partition WHERE partition_id = stored.partition_id)");
  }

  public static List<Replacement> readReplacements(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_REPLACEMENTS,
        row -> new Replacement(row.getLong(1), row.getLong(2), row.getLong(3)));
  }

  /** The caller must know that no drop of the partition was recorded before the replacement. */
  public static void recordReplacement(Connection connection, Replacement replacement)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE lockstep.partition_identity_v1 SET relation = ?::oid WHERE partition_id = ?",
        replacement.relationOid(),
        replacement.partitionId());
  }

  /** Returns whether the quoted, qualified {@code name} denotes the recorded relation. */
  public static boolean isSameRelation(Connection connection, long partitionId, String name)
      throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT count(*) > 0 FROM lockstep.partition_identity_v1"
            + " WHERE partition_id = ? AND relation = coalesce(to_regclass(?)::oid, 0)",
        row -> row.getBoolean(1),
        partitionId,
        name);
  }

  /**
   * Excludes direct partition DDL on {@code parent} until the transaction ends; throws 55P03 after
   * a replacement. Both names are quoted and qualified.
   */
  public static void lockSameRelation(
      Connection connection, String parent, long partitionId, String name) throws SQLException {
    Jdbc.execute(
        connection,
        "%s; LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE"
            .formatted(WriterLocks.SET_LONG_LOCK_TIMEOUT, parent));
    if (!isSameRelation(connection, partitionId, name)) {
      throw new SQLException(
          "a direct client has replaced partition " + name, SqlState.LOCK_NOT_AVAILABLE);
    }
  }
}
