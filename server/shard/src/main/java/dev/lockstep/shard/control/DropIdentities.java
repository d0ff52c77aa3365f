package dev.lockstep.shard.control;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * The OID that each dropped partition of an adopted table had at the first attempt. While the drop
 * waits, a direct client can give the name to another relation. Not thread-safe.
 */
final class DropIdentities {
  /** A swap replaces every relation, so an OID holds for one local schema version. */
  private record Identity(long schemaVersion, long oid) {}

  private final Map<Long, Identity> identitiesByPartitionId = new HashMap<>();

  /** Returns whether {@code name} denotes the same relation as in the first call. */
  boolean isSameRelation(
      Connection connection, Table table, long schemaVersion, long partitionId, String name)
      throws SQLException {
    Identity current =
        new Identity(
            schemaVersion,
            Jdbc.queryOne(
                connection,
                "SELECT coalesce(to_regclass(?)::oid, 0)",
                row -> row.getLong(1),
                Sql.qualifyName(table.getNamespace(), name)));
    return current.equals(
        identitiesByPartitionId.merge(
            partitionId,
            current,
            (first, _) -> first.schemaVersion() == schemaVersion ? first : current));
  }

  /** Excludes direct partition DDL until the transaction ends; throws 55P03 after a replacement. */
  void lockSameRelation(
      Connection connection, Table table, long schemaVersion, long partitionId, String name)
      throws SQLException {
    Jdbc.execute(
        connection,
        "%s; LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE"
            .formatted(
                WriterLocks.SET_LONG_LOCK_TIMEOUT,
                Sql.qualifyName(table.getNamespace(), table.name())));
    if (!isSameRelation(connection, table, schemaVersion, partitionId, name)) {
      throw new SQLException(
          "a direct client has replaced partition \"" + name + "\"", SqlState.LOCK_NOT_AVAILABLE);
    }
  }

  void removePartition(long partitionId) {
    identitiesByPartitionId.remove(partitionId);
  }
}
