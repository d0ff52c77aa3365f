package dev.lockstep.postgres.server;

import static dev.lockstep.postgres.server.PostgresServer.DATA;

import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.Timeline;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Assembles a base backup and its WAL in {@code restore/}, beside the data of a running server. The
 * result equals a stopped standby whose WAL ends at the restore point, so that an ordinary election
 * and promotion finish the recovery. Not thread-safe.
 */
public final class RestoreStaging {
  private static final String STAGING = "restore";
  private static final String TAR_LOG = "tar.log";
  private static final int BUFFER_BYTES = 256 << 10;

  private final ServerDirectory parent;
  private final DataRebuilder rebuilder;

  RestoreStaging(ServerDirectory parent, DataRebuilder rebuilder) {
    this.parent = parent;
    this.rebuilder = rebuilder;
  }

  /** Replaces any staged data with the tar archive of a base backup. */
  public void extractBackup(InputStream archive) throws IOException, InterruptedException {
    discardData();
    ServerDirectory staging = parent.openSubdirectory(STAGING);
    var _ = staging.openSubdirectory(DATA);
    Path logFile = staging.resolvePath(TAR_LOG);
    Process tar =
        staging
            .buildProcess(
                "/usr/bin/env",
                // Without --ignore-zeros, tar can exit before the archive's checksum has been read.
                List.of(
                    "tar", "-x", "--ignore-zeros", "-f-", "-C", staging.resolveProgramPath(DATA)))
            .redirectOutput(logFile.toFile())
            .start();
    try (OutputStream input = tar.getOutputStream()) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int count; (count = archive.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        input.write(buffer, 0, count);
      }
    } catch (IOException failure) {
      tar.destroyForcibly().waitFor();
      throw new IOException(
          (failure.getMessage() + " " + Files.readString(logFile)).strip(), failure);
    }
    if (tar.waitFor() != 0) {
      throw new IOException(
          "tar exited with code %d: %s".formatted(tar.exitValue(), Files.readString(logFile)));
    }
  }

  /** Stores the WAL from {@code startLsn} to {@code endLsn}, which lie in one segment. */
  public void writeWal(Timeline timeline, long startLsn, long endLsn, InputStream wal)
      throws IOException {
    ServerDirectory staging = parent.openSubdirectory(STAGING);
    String name =
        WalDirectory.formatSegmentName(
            timeline.getSegmentTerm(startLsn), startLsn, timeline.segmentBytes());
    Path segment =
        Files.exists(staging.resolvePath(name))
            ? staging.resolvePath(name)
            : staging.createFile(name);
    try (RandomAccessFile output = new RandomAccessFile(segment.toFile(), "rw")) {
      output.setLength(timeline.segmentBytes());
      output.seek(startLsn % timeline.segmentBytes());
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long lsn = startLsn; lsn < endLsn; ) {
        int count = wal.read(buffer, 0, (int) Math.min(buffer.length, endLsn - lsn));
        if (count < 0) {
          throw new EOFException("the WAL ends at " + new WalPosition(timeline.term(), lsn));
        }
        output.write(buffer, 0, count);
        lsn += count;
      }
    }
  }

  /** Checks that the WAL of {@code timeline} ends at {@code endLsn}, and makes the data durable. */
  public void completeStaging(String restoreId, Timeline timeline, long endLsn) throws IOException {
    ServerDirectory staging = parent.openSubdirectory(STAGING);
    String dataVersion = Files.readString(staging.resolvePath(DATA + "/PG_VERSION")).strip();
    String localVersion = staging.runProgram("postgres", List.of("--version"), "");
    if (!localVersion.startsWith("postgres (PostgreSQL) " + dataVersion)) {
      throw new IOException(
          "the backup is of PostgreSQL %s, but this node runs %s"
              .formatted(dataVersion, localVersion));
    }
    writeHistoryFiles(staging, timeline);
    WalPosition expected = new WalPosition(timeline.term(), endLsn);
    WalPosition actual = new WalDirectory(staging).scanEndPosition();
    if (!actual.equals(expected)) {
      throw new IOException(
          "the archived WAL is valid up to %s; expected %s".formatted(actual, expected));
    }
    staging.runProgram(
        "initdb", List.of("--sync-only", "--pgdata=" + staging.resolveProgramPath(DATA)), "");
    staging.writeFile(formatMarkerName(restoreId), "");
  }

  /** Recovery finds the newest timeline by probing consecutive numbers, so each needs a file. */
  private static void writeHistoryFiles(ServerDirectory staging, Timeline timeline)
      throws IOException {
    StringBuilder history = new StringBuilder();
    long parentTerm = 1;
    for (Map.Entry<Long, Long> fork : new TreeMap<>(timeline.forkLsns()).entrySet()) {
      if (fork.getKey() > 1) {
        new WalDirectory(staging).reserveTimelinesBetween(parentTerm, fork.getKey());
        staging.writeFile(WalDirectory.formatHistoryName(fork.getKey()), history.toString());
      }
      parentTerm = fork.getKey();
      history.append(
          "%d\t%s\tno recovery target specified\n"
              .formatted(parentTerm, LogSequenceNumber.valueOf(fork.getValue()).asString()));
    }
    if (timeline.term() > 1) {
      new WalDirectory(staging).reserveTimelinesBetween(parentTerm, timeline.term());
      staging.writeFile(WalDirectory.formatHistoryName(timeline.term()), history.toString());
    }
  }

  /** Returns whether {@link #completeStaging} has succeeded, and {@link #installData} has not. */
  public boolean isStaged(String restoreId) {
    return Files.exists(parent.resolvePath(STAGING).resolve(formatMarkerName(restoreId)));
  }

  /** Replaces the data of the stopped server. It can be repeated after a crash. */
  public void installData() throws IOException {
    if (Files.exists(parent.resolvePath(STAGING + "/" + DATA))) {
      parent.deleteRecursively(DataRebuilder.CLONED);
      parent.renamePath(STAGING + "/" + DATA, DataRebuilder.CLONED);
    }
    rebuilder.installClone();
    discardData();
  }

  public void discardData() throws IOException {
    parent.deleteRecursively(STAGING);
  }

  private static String formatMarkerName(String restoreId) {
    return "staged-v1-" + restoreId;
  }
}
