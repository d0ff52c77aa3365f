package dev.lockstep.postgres.server;

import static dev.lockstep.postgres.server.PostgresServer.DATA;
import static dev.lockstep.postgres.server.PostgresServer.STAGING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.replication.LogSequenceNumber;

/** Replaces the data of a stopped server with that of a primary. Not thread-safe. */
public final class DataRebuilder {
  /** Exists from the start of a rewind until the data is consistent again. */
  static final String REWIND_MARKER = "rewinding";

  private static final String DISCARDED = "discarded";

  /** A complete base backup that has yet to replace the data. */
  static final String CLONED = "cloned";

  private static final String BACKUP_LABEL = DATA + "/backup_label";

  /** pg_rewind connects to the source before it reads or modifies the target. */
  private static final String CONNECTION_ERROR = "pg_rewind: error: connection to server ";

  private final ServerDirectory directory;
  private final ServerConfiguration configuration;

  DataRebuilder(ServerDirectory directory, ServerConfiguration configuration) {
    this.directory = directory;
    this.configuration = configuration;
  }

  /** Takes a base backup. Existing data stays in place until the backup is complete. */
  public void cloneData(ReplicationSource source) throws IOException {
    directory.deleteRecursively(STAGING);
    directory.runProgram(
        "pg_basebackup",
        List.of(
            "--pgdata=" + directory.resolveProgramPath(STAGING),
            "--dbname=" + configuration.formatConnectionInfo(source),
            "--slot=" + source.slotName(),
            "--checkpoint=fast",
            "--no-manifest",
            "--no-estimate-size",
            "--no-password"),
        "");
    directory.renamePath(STAGING, CLONED);
    installClone();
  }

  /** Ends a {@link #cloneData} that was interrupted after its base backup, if there is one. */
  public void installClone() throws IOException {
    if (Files.exists(directory.resolvePath(CLONED))) {
      discardData();
      directory.renamePath(CLONED, DATA);
    }
  }

  /**
   * Reverts the blocks that changed on {@code timeline} after it diverged from {@code source}. The
   * server counts as having no data until {@link #completeRewind}, also if this method fails after
   * it has connected to {@code source}.
   */
  public void rewindData(ReplicationSource source, long timeline, Map<String, String> settings)
      throws IOException {
    // pg_rewind first runs crash recovery, which does not follow timeline switches.
    if (ControlFile.readControlFile(directory).replayedTimeline() != timeline) {
      throw new IOException("the control file has not reached timeline " + timeline);
    }
    directory.writeFile(REWIND_MARKER, "");
    Files.deleteIfExists(directory.resolvePath(PostgresServer.STANDBY_SIGNAL));
    // The checkpoint that ends crash recovery must keep the WAL that pg_rewind reads next.
    Map<String, String> recoverySettings = new HashMap<>(settings);
    recoverySettings.put("wal_keep_size", "1TB");
    configuration.writeStartupSettings(recoverySettings, null);
    WalDirectory wal = new WalDirectory(directory);
    directory.deleteRecursively(STAGING);
    try {
      wal.linkSegments(STAGING);
      runRewind(source);
      // pg_rewind removes the segments between the last common checkpoint's redo point and its
      // record if the source has recycled them. Recovery would wait for them forever.
      String label = Files.readString(directory.resolvePath(BACKUP_LABEL));
      wal.restoreSegments(
          STAGING, parseLsn(label, "START WAL LOCATION"), parseLsn(label, "CHECKPOINT LOCATION"));
    } finally {
      directory.deleteRecursively(STAGING);
    }
  }

  private void runRewind(ReplicationSource source) throws IOException {
    ServerDirectory.ProgramResult result =
        directory.captureProgram(
            "pg_rewind",
            List.of(
                "--target-pgdata=" + directory.resolveProgramPath(DATA),
                "--source-server=" + configuration.formatConnectionInfo(source),
                "--config-file=" + directory.resolveProgramPath(ServerConfiguration.SETTINGS_FILE)),
            "");
    if (result.output().startsWith(CONNECTION_ERROR)) {
      directory.deleteFile(REWIND_MARKER);
    }
    if (result.exitCode() != 0) {
      throw new IOException(
          "pg_rewind exited with code " + result.exitCode() + ": " + result.output());
    }
    if (!Files.exists(directory.resolvePath(BACKUP_LABEL))) {
      throw new IOException("pg_rewind found no divergence: " + result.output());
    }
  }

  static long parseLsn(String label, String fieldName) throws IOException {
    Matcher matcher = Pattern.compile(fieldName + ": (\\S+)").matcher(label);
    if (!matcher.find()) {
      throw new IOException("backup_label has no field " + fieldName + ": " + label);
    }
    return LogSequenceNumber.valueOf(matcher.group(1)).asLong();
  }

  /**
   * Returns whether the standby that was started after {@link #rewindData} is consistent, and then
   * records that it has data. It acknowledges commits once it is reconfigured.
   */
  public boolean completeRewind() throws IOException {
    // Recovery records the backup in the control file before it removes the label.
    if (Files.exists(directory.resolvePath(BACKUP_LABEL))
        || ControlFile.readControlFile(directory).restoresBackup()) {
      return false;
    }
    directory.deleteFile(REWIND_MARKER);
    return true;
  }

  /** Returns whether the disk has room for a second copy of the data. */
  public boolean hasSpaceForClone() throws IOException {
    directory.deleteRecursively(STAGING);
    Path data = directory.resolvePath(DATA);
    try (Stream<Path> files = Files.walk(data)) {
      long dataBytes = files.mapToLong(file -> file.toFile().length()).sum();
      return Files.getFileStore(data).getUsableSpace() > 2 * dataBytes;
    }
  }

  public void discardData() throws IOException {
    directory.deleteRecursively(DISCARDED);
    if (Files.exists(directory.resolvePath(DATA))) {
      directory.renamePath(DATA, DISCARDED);
      directory.deleteRecursively(DISCARDED);
    }
    directory.deleteFile(REWIND_MARKER);
  }
}
