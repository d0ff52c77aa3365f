package dev.lockstep.cluster.backup;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import dev.lockstep.core.OptionalField;
import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.table.RoutineFlags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The description of a backup. It is written last, so a directory without it is incomplete.
 *
 * @param snapshotTime the instant whose committed state the backup contains, in ISO 8601
 * @param unshardedObjects the pg_dump archive of the tables and routines that only shard 0 stores
 * @param privilegeStatements the GRANT and REVOKE statements for those; null in format version 1.
 *     From version 3, CREATE ROLE statements precede them.
 * @param routineFlags the origin of each routine's privileges; empty in a backup of 0.2.0
 * @param hasExactPositions false in a backup of 0.2.0, whose sequence positions can be up to one
 *     stride before a value of a removed shard
 * @param partitionFiles the rows of each partition, by partition id
 * @param unshardedFiles the tables of that archive that have stored generated columns, by OID
 */
public record BackupManifest(
    int formatVersion,
    String snapshotTime,
    List<TableEntry> tables,
    BackupFile unshardedObjects,
    @OptionalField @Nullable List<String> privilegeStatements,
    @OptionalField List<RoutineFlags.Flag> routineFlags,
    @OptionalField boolean hasExactPositions,
    Map<Long, PartitionFile> partitionFiles,
    @OptionalField Map<Long, UnshardedFile> unshardedFiles) {
  static final int FORMAT_VERSION = 4;
  private static final String FILE_NAME = "manifest.json";

  /**
   * A sharded table.
   *
   * @param definition the columns, constraints and indexes that a restore must reproduce
   * @param script null in format version 1
   * @param sequencePositions a value beyond which no shard has drawn one, by sequence name
   */
  public record TableEntry(
      Table table,
      List<String> definition,
      @OptionalField @Nullable TableScript script,
      Map<String, Long> sequencePositions) {}

  /**
   * Rows in the text format of COPY, compressed with gzip.
   *
   * @param generatedColumns the stored generated columns, which follow the ordinary ones; empty
   *     before format version 4
   */
  public record PartitionFile(
      BackupFile file, long rowCount, @OptionalField List<String> generatedColumns) {}

  /**
   * Replaces the rows of a table in the archive, because pg_dump omits generated columns.
   *
   * @param relation the quoted, qualified name
   */
  public record UnshardedFile(String relation, List<String> ordinaryColumns, PartitionFile rows) {}

  /** Returns the number of rows in sharded tables. */
  public long getRowCount() {
    return partitionFiles.values().stream().mapToLong(PartitionFile::rowCount).sum();
  }

  public List<BackupFile> getFiles() {
    return Stream.concat(
            Stream.of(unshardedObjects),
            Stream.concat(
                    partitionFiles.values().stream(),
                    unshardedFiles.values().stream().map(UnshardedFile::rows))
                .map(PartitionFile::file))
        .toList();
  }

  /** Returns the names of either the generated or the ordinary columns of {@code table}. */
  static List<String> listColumns(Table table, boolean isGenerated) {
    return table.schema().columns().stream()
        .filter(column -> column.generated() == isGenerated)
        .map(column -> column.name())
        .toList();
  }

  /** Returns the columns of a file of rows, quoted and separated by commas. */
  static String formatColumns(List<String> ordinaryColumns, List<String> generatedColumns) {
    return Stream.concat(ordinaryColumns.stream(), generatedColumns.stream())
        .map(Sql::quoteIdentifier)
        .collect(Collectors.joining(", "));
  }

  void writeFile(Path directory) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(FILE_NAME),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  static BackupManifest readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(directory + " is not a complete backup: it has no " + FILE_NAME);
    }
    byte[] content = Files.readAllBytes(file);
    int version = Json.MAPPER.readTree(content).path("formatVersion").asInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; expected 1 to %d".formatted(file, version, FORMAT_VERSION));
    }
    return Json.fromBytes(content, BackupManifest.class);
  }
}
