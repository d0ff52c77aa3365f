package dev.lockstep.postgres.state;

import dev.lockstep.common.Json;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A shard's record of its tables and partitions, written in the transaction of their DDL. */
public final class CatalogRecords {
  private CatalogRecords() {}

  /** Returns the names of the local partitions of a table, by partition id. */
  public static Map<Long, String> readPartitions(Connection connection, long tableId)
      throws SQLException {
    return Jdbc.queryList(
            connection,
            "SELECT partition_id, partition_name FROM lockstep.managed_partition WHERE table_id ="
                + " ?",
            row -> Map.entry(row.getLong(1), row.getString(2)),
            tableId)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  public static void insertTable(Connection connection, Table table) throws SQLException {
    Jdbc.update(
        connection,
        "INSERT INTO lockstep.managed_table VALUES (?, ?, ?, ?::text)",
        table.tableId(),
        table.name(),
        Table.INITIAL_VERSION,
        table.definition().adoptedNamespace());
  }

  /** Records that the local table was copied from a shard that has the version of {@code table}. */
  public static void setSchemaVersion(Connection connection, Table table) throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE lockstep.managed_table SET schema_version = ? WHERE table_id = ?",
        table.schemaVersion(),
        table.tableId());
  }

  public static void deleteTable(Connection connection, long tableId) throws SQLException {
    Jdbc.update(connection, "DELETE FROM lockstep.managed_table WHERE table_id = ?", tableId);
  }

  public static void insertPartition(Connection connection, long tableId, Partition partition)
      throws SQLException {
    Jdbc.update(
        connection,
        "INSERT INTO lockstep.managed_partition VALUES (?, ?, ?)",
        partition.partitionId(),
        tableId,
        partition.name());
  }

  public static void deletePartition(Connection connection, long partitionId) throws SQLException {
    Jdbc.update(
        connection, "DELETE FROM lockstep.managed_partition WHERE partition_id = ?", partitionId);
  }

  /** Makes statements stale that were routed by a catalog older than {@code catalogVersion}. */
  public static void raiseMinimumVersion(Connection connection, long catalogVersion)
      throws SQLException {
    Jdbc.update(
        connection, "UPDATE lockstep.shard_state SET minimum_catalog_version = ?", catalogVersion);
  }

  /** Records {@code catalog} for a recovery of the metadata, although it is only partly applied. */
  public static void storePendingCatalog(Connection connection, Catalog catalog)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE lockstep.shard_state SET catalog = ?::json WHERE (catalog ->> 'version')::bigint <"
            + " ?",
        Json.toText(catalog),
        catalog.version());
  }

  /** Records that the local tables and partitions match {@code catalog}. */
  public static void storeCatalog(Connection connection, Catalog catalog) throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE lockstep.shard_state SET catalog_version = ?, catalog = ?::json",
        catalog.version(),
        Json.toText(catalog));
  }

  /** Returns the catalog that the shard last stored, with only its own partitions. */
  public static Catalog readCatalog(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT catalog FROM lockstep.shard_state",
        row -> Json.fromText(row.getString(1), Catalog.class));
  }

  /**
   * Makes the record of a partition refer to no relation, so that its removal from the catalog
   * cannot drop a table that a direct client attaches under the same name.
   */
  public static void unlinkPartition(Connection connection, long partitionId) throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE lockstep.managed_partition SET partition_name = ? WHERE partition_id = ?",
        getUnlinkedName(partitionId),
        partitionId);
  }

  /** Returns a name that no relation has. */
  public static String getUnlinkedName(long partitionId) {
    return "lockstep_removed_" + partitionId;
  }

  /**
   * Replaces the partition records of adopted tables by those of an older {@code catalog}, so that
   * every later difference counts as direct DDL.
   */
  public static void rewindCatalog(Connection connection, Catalog catalog, long epoch)
      throws SQLException {
    Jdbc.execute(connection, "DELETE FROM lockstep.managed_partition");
    List<Long> tableIds =
        Jdbc.queryList(
            connection, "SELECT table_id FROM lockstep.managed_table", row -> row.getLong(1));
    for (Table table : catalog.tables()) {
      if (tableIds.contains(table.tableId())) {
        for (Partition partition : table.partitions()) {
          insertPartition(connection, table.tableId(), partition);
        }
      }
    }
    Jdbc.update(
        connection,
        """
        UPDATE lockstep.shard_state
        SET catalog_version = 0, minimum_catalog_version = 0, catalog = ?::json, epoch = least(epoch, ?)
        """,
        Json.toText(catalog),
        epoch);
  }
}
