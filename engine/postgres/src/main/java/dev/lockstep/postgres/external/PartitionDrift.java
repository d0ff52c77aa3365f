package dev.lockstep.postgres.external;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.state.CatalogRecords;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How direct DDL has made the partitions of an adopted table differ from the shard's records.
 *
 * @param removedIds the recorded partitions that are no longer attached with their name and bounds
 * @param added the attached partitions that have no record
 * @param unsupportedNames the attached partitions that the catalog cannot describe
 * @param unrecordedRanges their ranges, and that of a DEFAULT partition, which has all keys
 */
public record PartitionDrift(
    long tableId,
    List<Long> removedIds,
    List<CatalogCommand.NewPartition> added,
    List<String> unsupportedNames,
    List<CatalogCommand.NewPartition> unrecordedRanges) {
  /** Uses only the query's snapshot and locks no table, unlike a cast to regclass. */
  static final String ADOPTED_TABLES =
      """
      lockstep.managed_table JOIN pg_namespace n ON nspname = adopted_namespace::name
        JOIN pg_class parent ON parent.relname = table_name::name AND parent.relnamespace = n.oid
      """;

  private static final String QUERY_SIGNATURE =
      """
      SELECT concat(sum(hashtextextended(item, 0))) FROM (
        SELECT concat_ws(' ', inhrelid, i.xmin, (SELECT (relname, relnamespace) FROM pg_class WHERE oid = inhrelid))
        FROM %s JOIN pg_inherits i ON inhparent = parent.oid
        UNION ALL SELECT partition_id::text FROM lockstep.managed_partition
        UNION ALL SELECT 'catalog ' || xmin::text FROM lockstep.shard_state) items(item)
      """
          .formatted(ADOPTED_TABLES);

  private static final String QUERY_PARTITIONS =
      """
      SELECT c.relname, bounds, c.relkind = 'r'
        AND row_number() OVER (PARTITION BY c.relname ORDER BY c.relnamespace <> n.oid, c.oid) = 1
      FROM %s JOIN pg_inherits ON inhparent = parent.oid JOIN pg_class c ON c.oid = inhrelid,
        pg_get_expr(c.relpartbound, 0) bounds
      WHERE table_id = ? AND NOT inhdetachpending
      """
          .formatted(ADOPTED_TABLES);

  private record AttachedPartition(String name, String bounds, boolean supported) {}

  /** Returns a value that changes with the result of {@link #readAll}, in one round trip. */
  public static String readSignature(Connection connection) throws SQLException {
    return Jdbc.queryOne(connection, QUERY_SIGNATURE, row -> row.getString(1));
  }

  /** Returns the drift of each adopted table that has any. It must start a transaction. */
  public static List<PartitionDrift> readAll(Connection connection, int shardId)
      throws SQLException {
    Jdbc.execute(
        connection,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL standard_conforming_strings ="
            + " on");
    List<Long> tableIds =
        Jdbc.queryList(connection, "SELECT table_id FROM " + ADOPTED_TABLES, row -> row.getLong(1));
    List<PartitionDrift> drifts = new ArrayList<>();
    for (Table table : CatalogRecords.readCatalog(connection).tables()) {
      if (tableIds.contains(table.tableId())) {
        drifts.add(readDrift(connection, table, shardId));
      }
    }
    drifts.removeIf(
        drift ->
            drift.removedIds.isEmpty()
                && drift.added.isEmpty()
                && drift.unrecordedRanges.isEmpty());
    return drifts;
  }

  private static PartitionDrift readDrift(Connection connection, Table table, int shardId)
      throws SQLException {
    PartitionBounds bounds = new PartitionBounds(connection, table);
    Map<String, CatalogCommand.NewPartition> added = new TreeMap<>();
    List<String> unsupportedNames = new ArrayList<>();
    List<CatalogCommand.NewPartition> unrecordedRanges = new ArrayList<>();
    for (AttachedPartition partition :
        Jdbc.queryList(
            connection,
            QUERY_PARTITIONS,
            row -> new AttachedPartition(row.getString(1), row.getString(2), row.getBoolean(3)),
            table.tableId())) {
      boolean isDefault = partition.bounds().equals("DEFAULT");
      if (partition.supported() && !isDefault) {
        added.put(
            partition.name(), bounds.parsePartition(partition.name(), partition.bounds(), shardId));
      } else {
        if (!partition.supported()) {
          unsupportedNames.add(partition.name());
        }
        unrecordedRanges.add(
            isDefault
                ? new CatalogCommand.NewPartition(
                    partition.name(), Long.MIN_VALUE, Long.MAX_VALUE, shardId)
                : bounds.parsePartition(partition.name(), partition.bounds(), shardId));
      }
    }
    Map<Long, Partition> partitionsById =
        table.partitions().stream()
            .collect(Collectors.toMap(Partition::partitionId, Function.identity()));
    List<Long> removedIds = new ArrayList<>();
    CatalogRecords.readPartitions(connection, table.tableId())
        .forEach(
            (partitionId, name) -> {
              CatalogCommand.NewPartition actual = added.get(name);
              // The stored catalog lacks a partition that the shard does not serve yet.
              Partition expected = partitionsById.get(partitionId);
              if (actual != null && (expected == null || actual.matchesPartition(expected))) {
                added.remove(name);
              } else {
                removedIds.add(partitionId);
              }
            });
    return new PartitionDrift(
        table.tableId(),
        removedIds,
        List.copyOf(added.values()),
        unsupportedNames,
        unrecordedRanges);
  }
}
