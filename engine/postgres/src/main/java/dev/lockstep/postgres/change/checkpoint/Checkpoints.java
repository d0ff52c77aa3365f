package dev.lockstep.postgres.change.checkpoint;

import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.Projection;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The durable state of a copy-and-swap change: tables in its work namespace. Every method runs in
 * the caller's transaction, so a checkpoint commits with the work that it describes.
 */
@SuppressWarnings("InlineFormatString") // The SQL templates are too long to inline.
public final class Checkpoints {
  /** The last step that took effect. */
  public enum Stage {
    BUILDING,
    PREPARED,
    SWAPPED,
    ABORTED
  }

  /** How a partition that does not fit in one transaction is built. */
  public enum BuildMode {
    /** Its index builds and its verification each hold one snapshot. */
    BULK,
    /** See {@code IncrementalBuild}. */
    INCREMENTAL
  }

  /**
   * The state of one partition.
   *
   * @param blockCount the size of the live partition when its capture started
   * @param rowCount an estimate until the phase is READY
   * @param fingerprint a digest of the live partition's definition
   * @param indexStatements build the indexes of a detached shadow partition, in any order
   * @param attachStatements add its constraints and attach it; empty if it was never detached
   */
  public record PartitionCheckpoint(
      PartitionTables tables,
      PartitionPhase phase,
      long blockCount,
      long rowCount,
      String fingerprint,
      List<String> indexStatements,
      List<String> attachStatements) {}

  /**
   * What Begin derived from the DDL.
   *
   * @param fingerprint a digest of the live parent's definition
   * @param swapStatements complete the shadow while the swap holds its lock
   */
  public record ChangeDefinition(
      RowMapping mapping, String fingerprint, List<String> swapStatements) {}

  /** The heap blocks from {@code start} to {@code end}, exclusive. */
  public record BlockRange(long start, long end) {
    public String buildCondition() {
      return "ctid >= '(%s,0)' AND ctid < '(%s,0)'".formatted(start, end);
    }
  }

  /** The change is not in a stage that permits the operation. */
  public static final class UnexpectedStageException extends SQLException {
    private static final long serialVersionUID = 1;

    UnexpectedStageException(String namespace, Stage stage, Set<Stage> expected) {
      super(
          "the stage of %s is %s, expected one of %s".formatted(namespace, stage, expected),
          SqlState.NOT_IN_PREREQUISITE_STATE);
    }
  }

  /** A chunk's range is offset by its partition's oid times 2^32. No block is ever copied twice. */
  private static final String CREATE_TABLES =
      """
      CREATE SCHEMA %1$s;
      CREATE TABLE %1$s.change (
        format_version integer, stage text, fingerprint text, swap_statements text[],
        row_columns text[], row_query text, locator_columns text[], locator_query text,
        verified_columns text[], verified_query text, row_hash text, source_key text[],
        logged_columns text[], requires_locator_index boolean);
      CREATE TABLE %1$s.partitions (
        partition_oid bigint, name text, fingerprint text, phase text,
        block_count bigint, row_count bigint, index_statements text[], attach_statements text[]);
      CREATE TABLE %1$s.chunks (blocks int8range, EXCLUDE USING gist (blocks WITH &&))
      """;

  /** The script at index i turns format version i + 1 into the next. */
  private static final List<String> MIGRATIONS =
      List.of(
          """
          ALTER TABLE %1$s.change ADD shadow_signature text;
          ALTER TABLE %1$s.partitions ADD shadow_signature text, ADD mirror_order bigint;
          CREATE INDEX ON %1$s.partitions (partition_oid);
          CREATE INDEX ON %1$s.partitions (name);
          CREATE INDEX ON %1$s.partitions (mirror_order);
          CREATE TABLE %1$s.tails (partition_oid bigint PRIMARY KEY, token uuid, filenode oid, start_block bigint)
          """,
          "ALTER TABLE %1$s.partitions ADD build_mode text",
          "ALTER TABLE %1$s.partitions ADD start_block bigint DEFAULT 0, ADD incarnation text"
              + " DEFAULT ''");

  private static final int FORMAT_VERSION = MIGRATIONS.size() + 1;

  /** Only a full build attaches a shadow that was detached while its partition had rows. */
  private static final String IS_EMPTY_AND_PENDING =
      "phase = 'PENDING' AND attach_statements = '{}' AND pg_relation_size(partition_oid::oid) = 0";

  private final TableLayout layout;
  private final String changeTable;
  private final String partitionTable;
  private final String chunkTable;

  public Checkpoints(TableLayout layout) {
    this.layout = layout;
    this.changeTable = layout.qualifyWork("change");
    this.partitionTable = layout.qualifyWork("partitions");
    this.chunkTable = layout.qualifyWork("chunks");
  }

  public void createTables(Connection connection, ChangeDefinition definition) throws SQLException {
    RowMapping mapping = definition.mapping();
    Jdbc.execute(connection, CREATE_TABLES.formatted(quoteIdentifier(layout.workNamespace())));
    runMigrations(connection, 1);
    Jdbc.update(
        connection,
        "INSERT INTO " + changeTable + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        FORMAT_VERSION,
        Stage.BUILDING.name(),
        definition.fingerprint(),
        toArray(definition.swapStatements()),
        toArray(mapping.row().columns()),
        mapping.row().query(),
        toArray(mapping.locator().columns()),
        mapping.locator().query(),
        toArray(mapping.verified().columns()),
        mapping.verified().query(),
        mapping.rowHash(),
        toArray(mapping.sourceKey()),
        toArray(mapping.loggedColumns()),
        mapping.requiresLocatorIndex());
  }

  public int readFormatVersion(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT format_version FROM " + changeTable, row -> row.getInt(1));
  }

  /** Migrates the tables of an earlier release, and returns the format version that they had. */
  public int upgradeFormat(Connection connection) throws SQLException {
    int version = readFormatVersion(connection);
    if (version < FORMAT_VERSION) {
      Jdbc.execute(connection, WriterLocks.SET_LONG_LOCK_TIMEOUT + "; LOCK TABLE " + changeTable);
      version = readFormatVersion(connection);
      runMigrations(connection, version);
      Jdbc.update(connection, "UPDATE " + changeTable + " SET format_version = ?", FORMAT_VERSION);
    }
    return version;
  }

  private void runMigrations(Connection connection, int version) throws SQLException {
    for (String script : MIGRATIONS.subList(version - 1, MIGRATIONS.size())) {
      Jdbc.execute(connection, script.formatted(quoteIdentifier(layout.workNamespace())));
    }
  }

  public ChangeDefinition readDefinition(Connection connection) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT * FROM " + changeTable,
        row -> {
          if (row.getInt("format_version") > FORMAT_VERSION) {
            throw SqlFailures.createRefusal(
                "%s has format version %d, expected at most %d"
                    .formatted(changeTable, row.getInt("format_version"), FORMAT_VERSION));
          }
          RowMapping mapping =
              new RowMapping(
                  readProjection(row, "row"),
                  readProjection(row, "locator"),
                  readProjection(row, "verified"),
                  row.getString("row_hash"),
                  VerbatimSql.getStrings(row, "source_key"),
                  VerbatimSql.getStrings(row, "logged_columns"),
                  row.getBoolean("requires_locator_index"));
          return new ChangeDefinition(
              mapping,
              row.getString("fingerprint"),
              VerbatimSql.getStrings(row, "swap_statements"));
        });
  }

  /** Stores a {@code definition} with an unchanged mapping, and the partitions' fingerprints. */
  public void updateDefinition(
      Connection connection, ChangeDefinition definition, Map<String, String> fingerprints)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE " + changeTable + " SET fingerprint = ?, swap_statements = ?",
        definition.fingerprint(),
        toArray(definition.swapStatements()));
    Jdbc.update(
        connection,
        "UPDATE "
            + partitionTable
            + " SET fingerprint = value FROM unnest(?::text[], ?::text[]) entry(key, value) WHERE"
            + " name = key",
        fingerprints.keySet().toArray(String[]::new),
        fingerprints.values().toArray(String[]::new));
  }

  /** Returns the stage, or nothing before Begin and after the cleanup. */
  public Optional<Stage> findStage(Connection connection) throws SQLException {
    return hasTable(connection, changeTable)
        ? Jdbc.queryOptional(
            connection, "SELECT stage FROM " + changeTable, row -> Stage.valueOf(row.getString(1)))
        : Optional.empty();
  }

  /**
   * Returns the stage and keeps it from changing. Throws 55000 if it is not in {@code expected}.
   */
  public Stage lockStage(Connection connection, Set<Stage> expected) throws SQLException {
    Stage stage =
        Jdbc.queryOne(
            connection,
            "SELECT stage FROM " + changeTable + " FOR SHARE",
            row -> Stage.valueOf(row.getString(1)));
    if (!expected.contains(stage)) {
      throw new UnexpectedStageException(layout.workNamespace(), stage, expected);
    }
    return stage;
  }

  public void advanceStage(Connection connection, Set<Stage> expected, Stage next)
      throws SQLException {
    lockStage(connection, expected);
    Jdbc.update(connection, "UPDATE " + changeTable + " SET stage = ?", next.name());
  }

  /** Records that a committed change discards its copy, and builds another. */
  public void recordRecopy(Connection connection) throws SQLException {
    Jdbc.execute(connection, "CREATE TABLE IF NOT EXISTS " + layout.qualifyWork("recopy") + " ()");
  }

  public boolean isRecopy(Connection connection) throws SQLException {
    return hasTable(connection, layout.qualifyWork("recopy"));
  }

  private static boolean hasTable(Connection connection, String table) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), table);
  }

  public void addPartitions(
      Connection connection,
      List<RelationDefinition> partitions,
      Map<String, String> fingerprints,
      PartitionPhase phase)
      throws SQLException {
    Jdbc.update(
        connection,
        "INSERT INTO "
            + partitionTable
            + " SELECT *, ?, 0, 0, '{}', '{}' FROM unnest(?::bigint[], ?::text[], ?::text[])",
        phase.name(),
        partitions.stream().mapToLong(RelationDefinition::oid).toArray(),
        partitions.stream().map(RelationDefinition::name).toArray(String[]::new),
        partitions.stream()
            .map(partition -> fingerprints.get(partition.name()))
            .toArray(String[]::new));
  }

  public void removePartition(Connection connection, PartitionTables partition)
      throws SQLException {
    Jdbc.update(
        connection, "DELETE FROM " + partitionTable + " WHERE partition_oid = ?", partition.oid());
  }

  public List<PartitionCheckpoint> readPartitions(Connection connection) throws SQLException {
    return queryPartitions(connection, "ORDER BY partition_oid");
  }

  public List<PartitionTables> readEmptyPartitions(Connection connection) throws SQLException {
    return queryPartitions(connection, "WHERE " + IS_EMPTY_AND_PENDING).stream()
        .map(PartitionCheckpoint::tables)
        .toList();
  }

  /** Makes locked {@code partitions} READY. Throws 40001 unless all are still empty and PENDING. */
  public void completeEmptyPartitions(Connection connection, List<PartitionTables> partitions)
      throws SQLException {
    long updatedCount =
        Jdbc.update(
            connection,
            "UPDATE "
                + partitionTable
                + " SET phase = 'READY' WHERE partition_oid = ANY (?) AND "
                + IS_EMPTY_AND_PENDING,
            (Object) partitions.stream().mapToLong(PartitionTables::oid).toArray());
    if (updatedCount != partitions.size()) {
      throw new SQLException(
          "%d of %d partitions are still empty".formatted(updatedCount, partitions.size()),
          SqlState.SERIALIZATION_FAILURE);
    }
  }

  public Optional<PartitionCheckpoint> findPartition(Connection connection, String name)
      throws SQLException {
    return queryPartitions(connection, "WHERE name = ?", name).stream().findFirst();
  }

  public CheckpointRow getRow(PartitionTables partition) {
    return new CheckpointRow(partitionTable, "partition_oid = " + partition.oid());
  }

  /**
   * Throws 40001 unless the phase is {@code expected}, as when a commit of unknown outcome
   * succeeded.
   */
  public void advancePhase(
      Connection connection,
      PartitionTables partition,
      PartitionPhase expected,
      PartitionPhase next)
      throws SQLException {
    checkUpdated(
        partition,
        Jdbc.update(
            connection,
            "UPDATE " + partitionTable + " SET phase = ? WHERE partition_oid = ? AND phase = ?",
            next.name(),
            partition.oid(),
            expected.name()));
  }

  public void recordSize(
      Connection connection, PartitionTables partition, long blockCount, long rowCount)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE " + partitionTable + " SET block_count = ?, row_count = ? WHERE partition_oid = ?",
        blockCount,
        rowCount,
        partition.oid());
  }

  /**
   * Records that {@code partitions} are mirrored, and numbers them after those that already are.
   */
  public void recordMirroring(Connection connection, List<PartitionTables> partitions)
      throws SQLException {
    Jdbc.update(
        connection,
        """
        UPDATE %1$s SET mirror_order = (SELECT coalesce(max(mirror_order), 0) FROM %1$s) + position
        FROM unnest(?::bigint[]) WITH ORDINALITY entry(oid, position) WHERE partition_oid = entry.oid
        """
            .formatted(partitionTable),
        (Object) partitions.stream().mapToLong(PartitionTables::oid).toArray());
  }

  public Set<Long> readMirroredOids(Connection connection) throws SQLException {
    return Set.copyOf(
        Jdbc.queryList(
            connection,
            "SELECT partition_oid FROM " + partitionTable + " WHERE mirror_order IS NOT NULL",
            row -> row.getLong(1)));
  }

  public boolean isMirrored(Connection connection, PartitionTables partition) throws SQLException {
    return readMirroredFlag(connection, partition, "");
  }

  /** Returns whether {@code partition} is mirrored, and keeps that from changing. */
  public boolean lockMirroredFlag(Connection connection, PartitionTables partition)
      throws SQLException {
    return readMirroredFlag(connection, partition, " FOR SHARE");
  }

  private boolean readMirroredFlag(
      Connection connection, PartitionTables partition, String lockClause) throws SQLException {
    return Jdbc.queryOne(
        connection,
        "SELECT mirror_order IS NOT NULL FROM "
            + partitionTable
            + " WHERE partition_oid = ?"
            + lockClause,
        row -> row.getBoolean(1),
        partition.oid());
  }

  public Optional<BuildMode> findBuildMode(Connection connection, PartitionTables partition)
      throws SQLException {
    return Jdbc.queryOptional(
        connection,
        "SELECT build_mode FROM "
            + partitionTable
            + " WHERE partition_oid = ? AND build_mode IS NOT NULL",
        row -> BuildMode.valueOf(row.getString(1)),
        partition.oid());
  }

  public void recordBuildMode(Connection connection, PartitionTables partition, BuildMode mode)
      throws SQLException {
    Jdbc.update(
        connection,
        "UPDATE " + partitionTable + " SET build_mode = ? WHERE partition_oid = ?",
        mode.name(),
        partition.oid());
  }

  public void recordDetachment(
      Connection connection,
      PartitionTables partition,
      List<String> indexStatements,
      List<String> attachStatements)
      throws SQLException {
    checkUpdated(
        partition,
        Jdbc.update(
            connection,
            "UPDATE "
                + partitionTable
                + " SET index_statements = ?, attach_statements = ? WHERE partition_oid = ? AND"
                + " attach_statements = '{}'",
            toArray(indexStatements),
            toArray(attachStatements),
            partition.oid()));
  }

  /** Records a copied chunk. Throws 40001 if another transaction has copied one of its blocks. */
  public void recordChunk(Connection connection, PartitionTables partition, BlockRange chunk)
      throws SQLException {
    long offset = partition.oid() << Integer.SIZE;
    checkUpdated(
        partition,
        Jdbc.update(
            connection,
            "INSERT INTO " + chunkTable + " VALUES (int8range(?, ?)) ON CONFLICT DO NOTHING",
            offset + chunk.start(),
            offset + chunk.end()));
  }

  /** Returns a partition in {@code phase} to the start of the phase COPYING. */
  public void resetCopy(Connection connection, PartitionTables partition, PartitionPhase phase)
      throws SQLException {
    advancePhase(connection, partition, phase, phase);
    getRow(partition)
        .writeCheckpoint(connection, BuildCheckpoint.INITIAL.withPhase(PartitionPhase.COPYING));
    Jdbc.update(
        connection,
        "DELETE FROM " + chunkTable + " WHERE blocks && int8range(?, ?, '[]')",
        partition.oid() << Integer.SIZE,
        (partition.oid() << Integer.SIZE) | 0xFFFF_FFFEL);
  }

  /** Returns the blocks below {@code blockCount} that no committed chunk covers. */
  public List<BlockRange> readUncopiedRanges(
      Connection connection, PartitionTables partition, long blockCount) throws SQLException {
    long offset = partition.oid() << Integer.SIZE;
    return Jdbc.queryList(
        connection,
        """
        SELECT lower(gap), upper(gap) FROM int8range(?, ?) whole, unnest(multirange(whole)
          - coalesce((SELECT range_agg(blocks) FROM %s WHERE blocks && whole), '{}')) gap
        """
            .formatted(chunkTable),
        row -> new BlockRange(row.getLong(1) - offset, row.getLong(2) - offset),
        offset,
        offset + blockCount);
  }

  private List<PartitionCheckpoint> queryPartitions(
      Connection connection, String clauses, Object... parameters) throws SQLException {
    PartitionNamespaces namespaces = PartitionNamespaces.readNamespaces(connection, layout);
    return Jdbc.queryList(
        connection,
        "SELECT * FROM " + partitionTable + " " + clauses,
        row -> mapPartition(row, namespaces),
        parameters);
  }

  private PartitionCheckpoint mapPartition(ResultSet row, PartitionNamespaces namespaces)
      throws SQLException {
    String name = row.getString("name");
    return new PartitionCheckpoint(
        new PartitionTables(
            layout, row.getLong("partition_oid"), namespaces.getNamespace(name), name),
        PartitionPhase.valueOf(row.getString("phase")),
        row.getLong("block_count"),
        row.getLong("row_count"),
        row.getString("fingerprint"),
        VerbatimSql.getStrings(row, "index_statements"),
        VerbatimSql.getStrings(row, "attach_statements"));
  }

  private static void checkUpdated(PartitionTables partition, long rowCount) throws SQLException {
    if (rowCount != 1) {
      throw new SQLException(
          "the checkpoint of partition " + partition.name() + " was modified concurrently",
          SqlState.SERIALIZATION_FAILURE);
    }
  }

  private static Projection readProjection(ResultSet row, String prefix) throws SQLException {
    return new Projection(
        VerbatimSql.getStrings(row, prefix + "_columns"), row.getString(prefix + "_query"));
  }

  private static String[] toArray(List<String> values) {
    return values.toArray(String[]::new);
  }
}
