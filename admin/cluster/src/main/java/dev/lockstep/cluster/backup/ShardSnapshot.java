package dev.lockstep.cluster.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.cluster.backup.BackupManifest.PartitionFile;
import dev.lockstep.cluster.backup.BackupManifest.UnshardedFile;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.table.RoutineFlags;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.postgresql.PGConnection;

/**
 * One shard's part of a backup: a read-only transaction that locks the tables, takes a snapshot,
 * and reads the rows in it. The methods are called in that order. Not thread-safe.
 */
final class ShardSnapshot implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final String QUERY_UNSHARDED_TABLES =
      """
      SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p') AND nspname !~ ('^(pg_.*|information_schema|' || ? || ')$')
      ORDER BY c.oid
      """;

  private static final String QUERY_OMITTED_OBJECTS =
      """
      SELECT 'large object ' || oid FROM pg_largeobject_metadata WHERE ? <> 0
      UNION ALL
      SELECT format('partition %I.%I', nspname, relname) FROM pg_class c
        JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_inherits ON inhrelid = c.oid
      WHERE inhparent IN (SELECT p.oid FROM pg_class p JOIN pg_namespace s ON s.oid = p.relnamespace
                          WHERE p.relkind = 'p' AND s.nspname = ANY (?::text[]))
        AND c.oid::bigint <> ALL (?::bigint[])
      LIMIT 5
      """;

  /** Returns each regclass column of the given tables, and a query for its sharded values. */
  private static final String QUERY_RELATION_COLUMNS =
      """
      SELECT format('%s.%I', attrelid::regclass, attname),
        format('SELECT EXISTS (SELECT FROM ONLY %s WHERE %I::text ~ %L)', attrelid::regclass, attname,
          '\\mlockstep_t[0-9]+[.]')
      FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = ANY (?::text[]::regclass[]::oid[] || ?::bigint[]::oid[]) AND NOT attisdropped
        AND 'regclass'::regtype IN (t.oid, typelem, typbasetype)
      """;

  private static final String QUERY_TABLES_WITH_GENERATED_COLUMNS =
      """
      SELECT oid, oid::regclass::text FROM pg_class c
      WHERE oid = ANY (?::text[]::regclass[]) AND relkind = 'r'
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))
      """;

  private final int shardId;
  private final SqlEndpoint endpoint;
  private final Connection connection;
  private final Map<Long, Long> oidsByPartitionId = new HashMap<>();
  private List<String> unshardedTables = List.of();
  private String snapshotId = "";

  ShardSnapshot(int shardId, SqlEndpoint endpoint) throws SQLException {
    this.shardId = shardId;
    this.endpoint = endpoint;
    this.connection = openConnection(endpoint);
  }

  /** Opens a connection that resolves no name in a schema where clients can create objects. */
  static Connection openConnection(SqlEndpoint endpoint) throws SQLException {
    Connection connection =
        endpoint.openConnection(
            Map.of(
                "ApplicationName",
                "lockstep_backup",
                "currentSchema",
                "pg_catalog",
                "socketTimeout",
                "300",
                "loginTimeout",
                "30"));
    Jdbc.execute(connection, "SET TimeZone = 'UTC'");
    return connection;
  }

  int getShardId() {
    return shardId;
  }

  SqlEndpoint getEndpoint() {
    return endpoint;
  }

  String getSnapshotId() {
    return snapshotId;
  }

  /** Excludes TRUNCATE, DROP and in-place changes, which a snapshot does not isolate from. */
  void lockTables(Catalog catalog) throws SQLException {
    unshardedTables = readUnshardedTables();
    List<String> names = new ArrayList<>(unshardedTables);
    catalog
        .tables()
        .forEach(table -> names.add(Sql.qualifyName(table.getNamespace(), table.name())));
    // The timeout breaks a deadlock with a TRUNCATE that locks the shards in another order.
    Jdbc.execute(
        connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET lock_timeout = '1s'");
    if (!names.isEmpty()) {
      Jdbc.execute(connection, "LOCK " + String.join(", ", names) + " IN ACCESS SHARE MODE");
    }
    Jdbc.execute(connection, "RESET lock_timeout");
  }

  private List<String> readUnshardedTables() throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_UNSHARDED_TABLES,
        row -> row.getString(1),
        UnshardedObjects.INTERNAL_NAMESPACES);
  }

  void takeSnapshot() throws SQLException {
    snapshotId = Jdbc.queryOne(connection, "SELECT pg_export_snapshot()", row -> row.getString(1));
  }

  /** Throws unless the snapshot has exactly the tables and schemas that are locked. */
  void checkCatalog(Catalog catalog) throws SQLException {
    Map<Long, Long> actualVersions = new HashMap<>();
    Jdbc.queryList(
            connection,
            "SELECT table_id, schema_version FROM lockstep.managed_table",
            row -> Map.entry(row.getLong(1), row.getLong(2)))
        .forEach(entry -> actualVersions.put(entry.getKey(), entry.getValue()));
    checkUnchanged(
        catalog.tables().stream().collect(Collectors.toMap(Table::tableId, Table::schemaVersion)),
        actualVersions);
    checkUnchanged(unshardedTables, readUnshardedTables());
    for (Table table : catalog.tables()) {
      lockNewPartitions(Sql.qualifyName(table.getNamespace(), table.name()));
      Jdbc.queryList(
              connection,
              """
              SELECT partition_id, c.oid FROM lockstep.managed_partition
              JOIN pg_class c ON relname = partition_name JOIN pg_namespace n ON n.oid = relnamespace
              WHERE table_id = ? AND nspname = ?
              """,
              row -> Map.entry(row.getLong(1), row.getLong(2)),
              table.tableId(),
              table.getNamespace())
          .forEach(entry -> oidsByPartitionId.put(entry.getKey(), entry.getValue()));
    }
    Jdbc.execute(connection, "SAVEPOINT snapshot_taken");
  }

  /** A partition that was attached after {@link #lockTables} could have been truncated since. */
  private void lockNewPartitions(String table) throws SQLException {
    Jdbc.execute(
        connection,
        "SET lock_timeout = '1s'; LOCK " + table + " IN ACCESS SHARE MODE; RESET lock_timeout");
    checkUnchanged(
        List.of(),
        Jdbc.queryList(
            connection,
            """
            SELECT relname FROM pg_inherits JOIN pg_class ON oid = inhrelid
            WHERE inhparent = ?::regclass AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid)
            """,
            row -> row.getString(1),
            table));
  }

  /** Throws if the snapshot has data that no file of a backup would contain. */
  void checkNoOmittedData(Catalog catalog) throws SQLException, IOException {
    List<String> objects =
        Jdbc.queryList(
            connection,
            QUERY_OMITTED_OBJECTS,
            row -> row.getString(1),
            shardId,
            catalog.tables().stream().map(Table::getNamespace).toArray(String[]::new),
            oidsByPartitionId.values().toArray(Long[]::new));
    if (!objects.isEmpty()) {
      throw new IOException(
          "the backup would omit %s of shard %d; move that data into a table that was created through a gateway, or delete it"
              .formatted(String.join(", ", objects), shardId));
    }
  }

  /** A dump has the internal name of a sharded relation, which a restored cluster lacks. */
  void checkNoShardedReferences() throws SQLException, IOException {
    for (Map.Entry<String, String> column :
        Jdbc.queryList(
            connection,
            QUERY_RELATION_COLUMNS,
            row -> Map.entry(row.getString(1), row.getString(2)),
            unshardedTables.toArray(String[]::new),
            oidsByPartitionId.values().toArray(Long[]::new))) {
      if (VerbatimSql.queryOne(connection, column.getValue(), row -> row.getBoolean(1))) {
        throw new IOException(
            "a restore could not load column %s, which has the regclass of a sharded relation; alter its type to text"
                .formatted(column.getKey()));
      }
    }
  }

  List<String> readPrivilegeStatements() throws IOException {
    try {
      return UnshardedPrivileges.readStatements(connection);
    } catch (SQLException failure) {
      throw new IOException(
          "the backup is incomplete: reading privileges failed: " + failure.getMessage(), failure);
    }
  }

  List<RoutineFlags.Flag> readRoutineFlags() throws IOException {
    try {
      return RoutineFlags.readFlags(connection).orElse(List.of());
    } catch (SQLException failure) {
      throw new IOException(
          "the backup is incomplete: reading routines failed: " + failure.getMessage(), failure);
    }
  }

  boolean hasPartition(Partition partition) {
    return oidsByPartitionId.containsKey(partition.partitionId());
  }

  private void checkUnchanged(Object expected, Object actual) throws SQLException {
    if (!expected.equals(actual)) {
      throw new SQLException("DDL changed the tables of shard " + shardId + " during the snapshot");
    }
  }

  /** Writes the rows of a partition to a file in {@code directory}. */
  PartitionFile copyPartition(Table table, Partition partition, Path directory)
      throws SQLException, IOException {
    long oid = requireNonNull(oidsByPartitionId.get(partition.partitionId()));
    List<String> generatedColumns = new ArrayList<>(BackupManifest.listColumns(table, true));
    if (!generatedColumns.isEmpty()) {
      generatedColumns.retainAll(readColumns(oid, "s"));
    }
    String name = "partition-" + partition.partitionId() + ".copy.gz";
    long rowCount =
        copyRows(
            oid,
            BackupManifest.listColumns(table, false),
            generatedColumns,
            directory.resolve(name));
    return new PartitionFile(BackupFile.finishFile(directory, name), rowCount, generatedColumns);
  }

  /** Writes a file for each unpartitioned table with a stored generated column. */
  Map<Long, UnshardedFile> copyUnshardedTables(Path directory) throws IOException {
    Map<Long, UnshardedFile> files = new HashMap<>();
    try {
      for (Map.Entry<Long, String> table :
          Jdbc.queryList(
              connection,
              QUERY_TABLES_WITH_GENERATED_COLUMNS,
              row -> Map.entry(row.getLong(1), row.getString(2)),
              (Object) unshardedTables.toArray(String[]::new))) {
        long oid = table.getKey();
        List<String> ordinaryColumns = readColumns(oid, "");
        List<String> generatedColumns = readColumns(oid, "s");
        String name = "unsharded-" + oid + ".copy.gz";
        long rowCount = copyRows(oid, ordinaryColumns, generatedColumns, directory.resolve(name));
        PartitionFile rows =
            new PartitionFile(BackupFile.finishFile(directory, name), rowCount, generatedColumns);
        files.put(oid, new UnshardedFile(table.getValue(), ordinaryColumns, rows));
      }
    } catch (SQLException failure) {
      throw new IOException(
          "the backup is incomplete: reading generated columns failed: " + failure.getMessage(),
          failure);
    }
    return files;
  }

  /** Returns the columns of the relation {@code oid} whose attgenerated is {@code kind}. */
  private List<String> readColumns(long oid, String kind) throws SQLException {
    return Jdbc.queryList(
        connection,
        """
        SELECT attname FROM pg_attribute
        WHERE attrelid = ?::oid AND attgenerated::text = ? AND attnum > 0 AND NOT attisdropped ORDER BY attnum
        """,
        row -> row.getString(1),
        oid,
        kind);
  }

  /**
   * Writes the rows of the relation {@code oid} to {@code file} and returns their count.
   *
   * <p>COPY resolves a name in the current catalog, where a swap may have given it to a table that
   * the snapshot cannot see. A name never returns to a retired table, so a COPY has read the right
   * table if the name still belongs to it afterwards.
   */
  private long copyRows(
      long oid, List<String> ordinaryColumns, List<String> generatedColumns, Path file)
      throws SQLException, IOException {
    String columns = BackupManifest.formatColumns(ordinaryColumns, generatedColumns);
    while (true) {
      String name =
          Jdbc.queryOne(connection, "SELECT ?::oid::regclass::text", row -> row.getString(1), oid);
      try (OutputStream output = openCompressedFile(file)) {
        String sql =
            generatedColumns.isEmpty()
                ? "COPY %s (%s) TO STDOUT".formatted(name, columns)
                : "COPY (SELECT %s FROM ONLY %s) TO STDOUT".formatted(columns, name);
        long rowCount = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
        if (isNameOf(oid, name)) {
          return rowCount;
        }
      } catch (SQLException failure) {
        if (connection.isClosed()) {
          throw failure;
        }
        Jdbc.execute(connection, "ROLLBACK TO snapshot_taken");
        if (isNameOf(oid, name)) {
          throw failure;
        }
      }
    }
  }

  private boolean isNameOf(long oid, String name) throws SQLException {
    return oid
        == Jdbc.queryOne(connection, "SELECT to_regclass(?)::oid", row -> row.getLong(1), name);
  }

  private static OutputStream openCompressedFile(Path file) throws IOException {
    return new BufferedOutputStream(
        new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        },
        BUFFER_BYTES);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
