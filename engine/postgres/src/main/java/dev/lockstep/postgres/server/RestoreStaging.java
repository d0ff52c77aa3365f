package dev.lockstep.postgres.server;

import static dev.lockstep.postgres.server.PostgresServer.DATA;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.Timeline;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Assembles a base backup and its WAL in a directory beside the data of a running server. For a
 * restore, the result equals a stopped standby whose WAL ends at the restore point, so that an
 * ordinary election and promotion finish the recovery. Not thread-safe.
 */
public final class RestoreStaging {
  private static final String RESTORE = "restore";
  private static final String EXPORT_PREFIX = "export-";
  private static final String MARKER_PREFIX = "staged-v1-";
  private static final String TAR_LOG = "tar.log";
  private static final int BUFFER_BYTES = 256 << 10;

  private final DataRebuilder rebuilder;
  private final ServerDirectory parent;
  private final String name;

  RestoreStaging(ServerDirectory parent, DataRebuilder rebuilder) {
    this(parent, rebuilder, RESTORE);
  }

  private RestoreStaging(ServerDirectory parent, DataRebuilder rebuilder, String name) {
    this.rebuilder = rebuilder;
    this.parent = parent;
    this.name = name;
  }

  /** Stops and deletes every export, and this staging unless it is complete. */
  public void discardInterruptedWork() throws IOException {
    for (String sibling : requireNonNull(parent.resolvePath("").toFile().list())) {
      if (sibling.startsWith(EXPORT_PREFIX)) {
        new RestoreStaging(parent, rebuilder, sibling).discardData();
      }
    }
    String[] files = parent.resolvePath(name).toFile().list();
    if (files != null && Stream.of(files).noneMatch(file -> file.startsWith(MARKER_PREFIX))) {
      discardData();
    }
  }

  /** Returns another staging, whose data is never installed. */
  public RestoreStaging getExportStaging(UUID exportId) {
    return new RestoreStaging(parent, rebuilder, EXPORT_PREFIX + exportId);
  }

  /** The data has the source's passwords, so only a certificate logs in. */
  private PostgresServer openServer(int port) throws IOException {
    return new PostgresServer(
        parent.selectInstallation(), parent.resolvePath(name), port, _ -> "none");
  }

  public long measureFreeBytes() {
    return parent.resolvePath("").toFile().getUsableSpace();
  }

  /** Extracts the tar archive of a base backup. {@link #discardData} must precede. */
  public void extractBackup(InputStream archive, TransferListener listener)
      throws IOException, InterruptedException {
    ServerDirectory staging = parent.openSubdirectory(name);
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
        listener.recordBytes(count);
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

  /** Follows {@link #extractBackup}. The private server listens on a free loopback port. */
  public StagedReplay openReplay(Timeline timeline) throws IOException {
    ServerDirectory staging = parent.openSubdirectory(name);
    String dataVersion = Files.readString(staging.resolvePath(DATA + "/PG_VERSION")).strip();
    String localVersion = staging.runProgram("postgres", List.of("--version"), "");
    if (!localVersion.startsWith("postgres (PostgreSQL) " + dataVersion)) {
      throw new IOException(
          "the backup is of PostgreSQL %s, but this node runs %s"
              .formatted(dataVersion, localVersion));
    }
    writeHistoryFiles(staging, timeline);
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    return new StagedReplay(staging, openServer(port), timeline);
  }

  /** Stops {@code replay}, checks that the WAL ends at {@code expected}, and flushes the data. */
  public void completeStaging(String restoreId, StagedReplay replay, WalPosition expected)
      throws IOException {
    replay.close();
    replay.publishSegment();
    ServerDirectory staging = parent.openSubdirectory(name);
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
    return Files.exists(parent.resolvePath(name).resolve(formatMarkerName(restoreId)));
  }

  /** Replaces the data of the stopped server. It can be repeated after a crash. */
  public void installData() throws IOException {
    if (Files.exists(parent.resolvePath(name + "/" + DATA))) {
      parent.deleteRecursively(DataRebuilder.CLONED);
      parent.renamePath(name + "/" + DATA, DataRebuilder.CLONED);
    }
    rebuilder.installClone();
    discardData();
  }

  public void discardData() throws IOException {
    stopServer();
    parent.deleteRecursively(name);
  }

  private void stopServer() throws IOException {
    if (Files.exists(parent.resolvePath(name + "/" + DATA + "/postmaster.pid"))) {
      openServer(0).stopImmediately();
    }
  }

  private static String formatMarkerName(String restoreId) {
    return MARKER_PREFIX + restoreId;
  }
}
