package dev.lockstep.postgres.change.repack;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Repack;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.ChangeEstimator;
import dev.lockstep.postgres.table.ClosedPartition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The partitions that a repack found at its Begin. The table is written once: a partition is
 * finished when its OID has left the live table. Every method runs in the caller's transaction.
 */
record RepackQueue(TableLayout layout, String namespace) {
  /**
   * {@code pending} is false once the partition was replaced or dropped, and while it is closed.
   */
  record Entry(long oid, String name, long rowCount, long totalBytes, boolean pending) {}

  /** Returns the live partitions that {@code repack} includes, the smallest first. */
  static List<Entry> selectPartitions(Connection connection, TableLayout layout, Repack repack)
      throws SQLException {
    Map<Long, String> namesByOid = readLiveNames(connection, layout);
    List<Entry> entries = new ArrayList<>();
    for (var size : ChangeEstimator.readPartitionSizes(connection, layout)) {
      String name = namesByOid.get(size.oid());
      if (name != null && repack.includesPartition(name)) {
        entries.add(new Entry(size.oid(), name, size.rowCount(), size.totalBytes(), true));
      }
    }
    entries.sort(Comparator.comparingLong(Entry::totalBytes));
    return entries;
  }

  static Map<Long, String> readLiveNames(Connection connection, TableLayout layout)
      throws SQLException {
    Map<Long, String> namesByOid = new HashMap<>();
    Jdbc.queryList(
            connection,
            "SELECT oid, relname FROM pg_inherits JOIN pg_class ON oid = inhrelid"
                + " WHERE inhparent = ?::regclass",
            row -> Map.entry(row.getLong(1), row.getString(2)),
            layout.getLiveTable())
        .forEach(entry -> namesByOid.put(entry.getKey(), entry.getValue()));
    return namesByOid;
  }

  void createQueue(Connection connection, Repack repack) throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE SCHEMA %s;
        CREATE TABLE %s (partition_oid bigint, name text, row_count bigint, total_bytes bigint)
        """
            .formatted(quoteIdentifier(namespace), getTable()));
    for (Entry entry : selectPartitions(connection, layout, repack)) {
      Jdbc.update(
          connection,
          "INSERT INTO " + getTable() + " VALUES (?, ?, ?, ?)",
          entry.oid(),
          entry.name(),
          entry.rowCount(),
          entry.totalBytes());
    }
  }

  /**
   * Each transaction that advances the repack takes this lock first. Its successor therefore waits
   * for a commit whose reply was lost.
   */
  void lockQueue(Connection connection) throws SQLException {
    Jdbc.execute(connection, "LOCK TABLE " + getTable() + " IN EXCLUSIVE MODE");
  }

  /** The smallest partition is first, because the space that it frees helps the larger ones. */
  List<Entry> readEntries(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        """
        SELECT partition_oid, name, row_count, total_bytes,
          EXISTS (SELECT FROM pg_inherits WHERE inhrelid = partition_oid::oid AND inhparent = ?::regclass)
            AND name <> ALL (?)
        FROM %s ORDER BY total_bytes, name
        """
            .formatted(getTable()),
        row ->
            new Entry(
                row.getLong(1),
                row.getString(2),
                row.getLong(3),
                row.getLong(4),
                row.getBoolean(5)),
        layout.getLiveTable(),
        readClosedNames(connection).toArray(String[]::new));
  }

  /**
   * Throws 40001 if a policy has closed the partition {@code name} for its archive. A copy would
   * accept writes again, which the drop would lose. The caller must have locked the partition.
   */
  void checkNotClosed(Connection connection, String name) throws SQLException {
    if (readClosedNames(connection).contains(name)) {
      throw new SQLException(
          "partition " + name + " is being archived", SqlState.SERIALIZATION_FAILURE);
    }
  }

  private List<String> readClosedNames(Connection connection) throws SQLException {
    return ClosedPartition.listAll(connection).stream()
        .filter(partition -> partition.namespace().equals(layout.liveNamespace()))
        .map(ClosedPartition::name)
        .toList();
  }

  void dropQueue(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "DROP TABLE IF EXISTS %s; DROP SCHEMA IF EXISTS %s"
            .formatted(getTable(), quoteIdentifier(namespace)));
  }

  private String getTable() {
    return qualifyName(namespace, "queue_v1");
  }
}
