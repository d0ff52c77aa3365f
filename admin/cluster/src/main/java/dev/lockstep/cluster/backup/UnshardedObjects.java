package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.table.RoutineRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs pg_dump and pg_restore for the tables, routines and other objects of shard 0. */
record UnshardedObjects(PostgresInstallation installation, Path directory) {
  /** Matches Lockstep's own namespaces, as a regular expression and as a pg_dump pattern. */
  static final String INTERNAL_NAMESPACES = "lockstep(_[a-z0-9_]+|)";

  private static final String FILE_NAME = "unsharded.dump";

  /** Lockstep's event triggers and language, and the comment that CREATE EXTENSION has set. */
  private static final Pattern INTERNAL_ENTRY =
      Pattern.compile(
          "\\d+; \\d+ \\d+ (EVENT TRIGGER|PROCEDURAL LANGUAGE - lockstep_plpgsql|COMMENT -"
              + " EXTENSION) .*");

  /** The objects that a gateway creates on every shard, or refuses if they need a superuser. */
  private static final Pattern SHARED_ENTRY =
      Pattern.compile(
          "\\d+; \\d+ \\d+ (SCHEMA|EXTENSION|(SHELL )?TYPE|DOMAIN|CHECK"
              + " CONSTRAINT|FUNCTION|PROCEDURE|CAST|COLLATION) .*");

  BackupFile dumpObjects(SqlEndpoint shard, String snapshotId)
      throws IOException, InterruptedException {
    shard.runProgram(
        installation,
        "pg_dump",
        "--format=custom",
        "--snapshot=" + snapshotId,
        "--exclude-schema=" + INTERNAL_NAMESPACES,
        "--no-privileges",
        // DDL that waits for the snapshot's locks would otherwise block pg_dump indefinitely.
        "--lock-wait-timeout=10s",
        "--file=" + directory.resolve(FILE_NAME));
    return BackupFile.finishFile(directory, FILE_NAME);
  }

  /**
   * Restores all but the shared objects directly on {@code homeShard}. A gateway would refuse or
   * reinterpret what a routine has created there, and limits the size of a row.
   */
  void restoreObjects(SqlEndpoint gateway, SqlEndpoint homeShard)
      throws IOException, InterruptedException {
    List<String> entries =
        gateway
            .runProgram(installation, "pg_restore", "--list", getArchivePath())
            .lines()
            .filter(line -> !line.startsWith(";") && !INTERNAL_ENTRY.matcher(line).matches())
            .toList();
    Predicate<String> isShared = SHARED_ENTRY.asMatchPredicate();
    for (int index = 0; index < entries.size(); ) {
      List<String> shared = entries.stream().skip(index).takeWhile(isShared).toList();
      restoreEntries(gateway, shared);
      index += shared.size();
      List<String> local = entries.stream().skip(index).takeWhile(isShared.negate()).toList();
      // Rows are loaded before policies apply, but a materialized view is refreshed after that.
      restoreEntries(homeShard, local, "--role=" + RoutineRole.NAME, "--enable-row-security");
      index += local.size();
    }
  }

  private void restoreEntries(SqlEndpoint endpoint, List<String> entries, String... options)
      throws IOException, InterruptedException {
    if (entries.isEmpty()) {
      return;
    }
    Path entryList = Files.createTempFile("lockstep-restore-", ".list");
    try {
      Files.write(entryList, entries);
      Stream<String> arguments =
          Stream.of(
              "--dbname=" + PostgresServer.DATABASE,
              "--use-list=" + entryList,
              "--no-owner",
              "--single-transaction",
              getArchivePath());
      endpoint.runProgram(
          installation,
          "pg_restore",
          Stream.concat(Stream.of(options), arguments).toArray(String[]::new));
    } finally {
      Files.delete(entryList);
    }
  }

  private String getArchivePath() {
    return directory.resolve(FILE_NAME).toAbsolutePath().toString();
  }
}
