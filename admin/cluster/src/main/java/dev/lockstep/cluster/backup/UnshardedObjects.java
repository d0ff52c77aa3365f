package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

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

  /** pg_restore writes these with the function call protocol, which gateways do not support. */
  private static final Pattern LARGE_OBJECT_CONTENT = Pattern.compile("\\d+; \\d+ \\d+ BLOBS .*");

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

  void restoreObjects(SqlEndpoint gateway, SqlEndpoint homeShard)
      throws IOException, InterruptedException {
    List<String> entries =
        gateway
            .runProgram(installation, "pg_restore", "--list", getArchivePath())
            .lines()
            .filter(INTERNAL_ENTRY.asMatchPredicate().negate())
            .toList();
    Predicate<String> isContent = LARGE_OBJECT_CONTENT.asMatchPredicate();
    restoreEntries(gateway, entries.stream().filter(isContent.negate()).toList());
    restoreEntries(homeShard, entries.stream().filter(isContent).toList());
  }

  private void restoreEntries(SqlEndpoint endpoint, List<String> entries)
      throws IOException, InterruptedException {
    if (entries.isEmpty()) {
      return;
    }
    Path entryList = Files.createTempFile("lockstep-restore-", ".list");
    try {
      Files.write(entryList, entries);
      endpoint.runProgram(
          installation,
          "pg_restore",
          "--dbname=" + PostgresServer.DATABASE,
          "--use-list=" + entryList,
          "--no-owner",
          "--single-transaction",
          getArchivePath());
    } finally {
      Files.delete(entryList);
    }
  }

  private String getArchivePath() {
    return directory.resolve(FILE_NAME).toAbsolutePath().toString();
  }
}
