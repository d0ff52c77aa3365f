package dev.lockstep.postgres.table;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.key.BoundCodec;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Creates and drops one managed table and its partitions, in the caller's transaction. */
public record TableDdl(String namespace, String tableName) {
  public static TableDdl ofManagedTable(long tableId, String tableName) {
    return new TableDdl(Namespaces.getLive(tableId), tableName);
  }

  /** Returns the quoted, qualified name of the parent table. */
  public String getTable() {
    return qualifyName(namespace, tableName);
  }

  static Statement.CreatePartitionedTable parseStatement(String sql) throws SQLException {
    if (Analyzer.analyzeStatement(sql) instanceof Statement.CreatePartitionedTable statement) {
      return statement;
    }
    throw SqlFailures.createRefusal("expected CREATE TABLE ... PARTITION BY ...");
  }

  /** Creates the namespace and in it the parent table of a client's {@code createStatement}. */
  public void createTable(
      Connection connection,
      String createStatement,
      SequenceStride stride,
      ReservedNames reservedNames)
      throws SQLException {
    String schema = quoteIdentifier(namespace);
    Jdbc.execute(connection, "CREATE SCHEMA " + schema);
    VerbatimSql.executeAll(connection, reservedNames.buildCreateStatements(namespace));
    Jdbc.execute(
        connection, parseStatement(createStatement).table().replaceIn(createStatement, getTable()));
    VerbatimSql.executeAll(connection, reservedNames.buildDropStatements(namespace));
    Jdbc.execute(connection, ClientRoles.buildTableGrants(getTable()));
    Jdbc.execute(connection, ClientRoles.buildSchemaGrants(schema));
    for (String sequence :
        Jdbc.queryList(
            connection,
            "SELECT relname FROM pg_class WHERE relkind = 'S' AND relnamespace = ?::regnamespace",
            row -> row.getString(1),
            schema)) {
      stride.restrictSequence(connection, qualifyName(namespace, sequence));
      grantSequence(connection, qualifyName(namespace, sequence));
    }
  }

  /** Lets clients use the sequence with the quoted, qualified name {@code sequence}. */
  public static void grantSequence(Connection connection, String sequence) throws SQLException {
    Jdbc.execute(connection, ClientRoles.buildSequenceGrants(sequence));
  }

  /** Creates a table and then attaches it, which unlike PARTITION OF waits for no reader. */
  public void createPartition(Connection connection, Partition partition, KeyType keyType)
      throws SQLException {
    attachNewPartition(
        connection,
        partition,
        keyType,
        ClientRoles.buildTableGrants(qualifyName(namespace, partition.name())));
    if (partition.parent() != null) {
      Jdbc.execute(
          connection,
          "ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s)"
              .formatted(
                  qualifyName(namespace, partition.name()),
                  BoundCodec.LEAF_CONSTRAINT,
                  BoundCodec.formatCondition(
                      partition.parent().key(), requireNonNull(partition.discreteBound()))));
    }
  }

  /** Creates a partition of an adopted table, with the parent's owner, unless it has existed. */
  public void ensureAdoptedPartition(Connection connection, Partition partition, KeyType keyType)
      throws SQLException {
    if (!partition.foundOnServer() && !hasPartitionInAnyNamespace(connection, partition.name())) {
      // A list bound can contain backslashes.
      Jdbc.execute(connection, "SET LOCAL standard_conforming_strings = on");
      AttachLock.lockParent(connection, getTable());
      String owner =
          Jdbc.queryOne(
              connection,
              "SELECT relowner::regrole FROM pg_class WHERE oid = ?::regclass",
              row -> row.getString(1),
              getTable());
      attachNewPartition(
          connection,
          partition,
          keyType,
          "ALTER TABLE " + qualifyName(namespace, partition.name()) + " OWNER TO " + owner);
    }
  }

  public boolean hasPartition(Connection connection, String partitionName) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass(?) AND inhparent ="
            + " to_regclass(?))",
        row -> row.getBoolean(1),
        qualifyName(namespace, partitionName),
        getTable());
  }

  public boolean hasPartitionInAnyNamespace(Connection connection, String partitionName)
      throws SQLException {
    return hasPartition(connection, partitionName)
        || PartitionNamespaces.readNamespaces(connection, namespace, tableName)
            .otherNamespaces()
            .containsKey(partitionName);
  }

  private void attachNewPartition(
      Connection connection, Partition partition, KeyType keyType, String privilegeStatement)
      throws SQLException {
    String name = qualifyName(namespace, partition.name());
    Jdbc.execute(
        connection,
        """
        %1$s;
        CREATE TABLE %2$s (LIKE %3$s INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED
                           INCLUDING STORAGE INCLUDING COMPRESSION);
        ALTER TABLE %3$s ATTACH PARTITION %2$s %4$s; %5$s
        """
            .formatted(
                WriterLocks.SET_LONG_LOCK_TIMEOUT,
                name,
                getTable(),
                formatBounds(partition, keyType),
                privilegeStatement));
  }

  /** Drops a partition; see {@link DropLocks#dropRelations} for its effect on clients. */
  public void dropPartition(
      Connection connection, String partitionName, ConnectionSource monitorSource)
      throws SQLException {
    new DropLocks(getTable(), List.of(qualifyName(namespace, partitionName)))
        .dropRelations(connection, monitorSource);
  }

  /** Drops the table and its namespace, with the lock behavior of {@link #dropPartition}. */
  public void dropTable(Connection connection, ConnectionSource monitorSource) throws SQLException {
    new DropLocks(getTable(), List.of()).dropRelations(connection, monitorSource);
    Jdbc.execute(connection, "DROP SCHEMA " + quoteIdentifier(namespace));
  }

  /** Returns the FOR VALUES clause with which {@code partition} is attached on its shard. */
  private static String formatBounds(Partition partition, KeyType keyType) {
    return partition.parent() == null
        ? BoundCodec.formatDeclaredBound(keyType, partition)
        : BoundCodec.formatRange(keyType, partition.lowerBound(), partition.upperBound());
  }
}
