package dev.lockstep.postgres.server;

import static dev.lockstep.postgres.server.PostgresServer.DATA;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.Timeline;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Adds WAL to an extracted base backup. Once more than a limit is unreplayed, a private standby
 * replays it, and removes it at its restartpoints. So the disk holds that limit and about two of
 * the source's checkpoint intervals, however long the WAL is. Not thread-safe.
 */
public final class StagedReplay implements AutoCloseable {
  private static final String PARTIAL_SEGMENT = "partial-segment";
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9A-F]{24}");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A standby waits indefinitely for a replacement of an invalid record. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(10);

  private static final long MAX_UNREPLAYED_BYTES = 64 << 20;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "hot_standby", "off",
          "autovacuum", "off",
          "max_prepared_transactions", "200",
          "wal_retrieve_retry_interval", "20ms",
          "wal_recycle", "off",
          // Every checkpoint record then starts a restartpoint, which is not spread.
          "max_wal_size", "32MB",
          "min_wal_size", "32MB",
          "checkpoint_completion_target", "0",
          "backend_flush_after", "256kB",
          "log_min_error_statement", "panic");

  private final ServerDirectory directory;
  private final PostgresServer server;
  private final Timeline timeline;
  private final long checkpointLsn;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private long replayedLsn;
  private long partialSegmentLsn = -1;
  private boolean started;

  StagedReplay(ServerDirectory directory, PostgresServer server, Timeline timeline)
      throws IOException {
    this.directory = directory;
    this.server = server;
    this.timeline = timeline;
    String label = Files.readString(directory.resolvePath(DATA + "/backup_label"));
    this.replayedLsn = DataRebuilder.parseLsn(label, "START WAL LOCATION");
    this.checkpointLsn = DataRebuilder.parseLsn(label, "CHECKPOINT LOCATION");
  }

  public PostgresServer getServer() {
    return server;
  }

  /**
   * Stores the WAL from {@code startLsn} to {@code endLsn}, which lie in one segment. The segments
   * of successive calls must ascend.
   */
  public void writeWal(long startLsn, long endLsn, InputStream wal)
      throws IOException, InterruptedException {
    long segmentLsn = timeline.getSegmentStartLsn(startLsn);
    if (segmentLsn != partialSegmentLsn) {
      publishSegment();
      awaitReplay(segmentLsn);
      var _ = directory.createFile(PARTIAL_SEGMENT);
      partialSegmentLsn = segmentLsn;
    }
    Path file = directory.resolvePath(PARTIAL_SEGMENT);
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.setLength(timeline.segmentBytes());
      output.seek(startLsn - segmentLsn);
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

  /** The server sees a segment only when nothing more is added to it. */
  void publishSegment() throws IOException {
    if (partialSegmentLsn >= 0) {
      Files.move(
          directory.resolvePath(PARTIAL_SEGMENT),
          server.getWalDirectory().resolveSegment(timeline, partialSegmentLsn));
      partialSegmentLsn = -1;
    }
  }

  private void awaitReplay(long publishedLsn) throws IOException, InterruptedException {
    // The server first reads the checkpoint record, which can cross into the next segment.
    if (publishedLsn < checkpointLsn + timeline.segmentBytes()) {
      return;
    }
    long progressNanos = System.nanoTime();
    while (publishedLsn - replayedLsn > MAX_UNREPLAYED_BYTES) {
      ensureRunning();
      Thread.sleep(POLL_INTERVAL);
      Matcher segment = SEGMENT_NAME.matcher(server.readStartupTitle());
      if (!segment.find()) {
        // The server first flushes all its files.
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
        throw new IOException(
            "the replay has not passed the segment %s in %d s"
                .formatted(segment.group(), STALL_TIMEOUT.toSeconds()));
      } else {
        replayedLsn = WalDirectory.parseStartLsn(segment.group(), timeline.segmentBytes());
      }
    }
  }

  /** Ends recovery after all WAL. The server accepts connections some time later. */
  public void requestPromotion() throws IOException, InterruptedException {
    publishSegment();
    do {
      ensureRunning();
      Thread.sleep(POLL_INTERVAL);
    } while (!server.requestPromotion());
  }

  /** Starts the server once, and throws if it has exited since. */
  public void ensureRunning() throws IOException {
    if (!started) {
      started = true;
      server.startDetached(SETTINGS, timeline.term());
    } else if (!server.isRunning()) {
      try (Stream<String> lines = Files.lines(directory.resolvePath("postgres.log"), ISO_8859_1)) {
        throw new IOException(
            "the replay failed: "
                + lines
                    .filter(
                        Pattern.compile("PANIC:|FATAL: (?!.*the database system)|terminated")
                            .asPredicate())
                    .findFirst()
                    .orElse("PostgreSQL has exited"));
      }
    }
  }

  @Override
  public void close() throws IOException {
    server.stopImmediately();
  }
}
