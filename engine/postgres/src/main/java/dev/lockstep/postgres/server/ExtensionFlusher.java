package dev.lockstep.postgres.server;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Writes back the pages by which a server extends its relations. None of PostgreSQL's {@code
 * *_flush_after} settings covers them, so the fsync of a checkpoint would write them all at once
 * and delay every commit: see journal/steady-baseline.md.
 *
 * <p>Most of these pages are zeroed, and a checkpoint or an eviction writes them again. Between
 * checkpoints, fast growth such as the replay of a copy is therefore written back slowly: see
 * journal/write-stalls.md. Not thread-safe.
 */
public final class ExtensionFlusher {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_SCAN_INTERVAL = Duration.ofSeconds(2);

  /** Limits the scans to 1% of a processor. */
  private static final int SCAN_INTERVAL_FACTOR = 100;

  /**
   * Each call flushes at most this fraction of a file's backlog. The lag lets a bulk load fill its
   * new pages first, so that they are written once.
   */
  private static final int BACKLOG_DIVISOR = 16;

  /** The resulting lag of 20 s is below the kernel's default dirty_expire_centisecs. */
  private static final int BULK_BACKLOG_DIVISOR = 200;

  /** The bytes per call up to which growth is not treated as bulk work. */
  private static final long MAX_CLIENT_BYTES = 2 << 20;

  private static final long MIN_FLUSH_BYTES = 256 << 10;
  private static final int MAX_PIECE_COUNT = 100;

  /** A checkpoint that is ahead of its schedule sleeps for 100 ms after each page. */
  private static final Duration CHECKPOINT_IDLE_TIMEOUT = Duration.ofSeconds(1);

  private final File baseDirectory;
  private final LongSupplier checkpointerBytes;
  private Map<File, Long> flushedBytesByFile = new HashMap<>();
  private List<File> growingFiles = List.of();
  private long nextScanNanos = System.nanoTime();
  private long lastCheckpointerBytes;
  private long checkpointEndNanos = System.nanoTime();

  /**
   * Creates a flusher of the growth from now on.
   *
   * @param checkpointerBytes a counter that advances while a checkpoint writes pages
   */
  public ExtensionFlusher(Path dataDirectory, LongSupplier checkpointerBytes) {
    this.baseDirectory = dataDirectory.resolve("base").toFile();
    this.checkpointerBytes = checkpointerBytes;
    this.lastCheckpointerBytes = checkpointerBytes.getAsLong();
    skipBacklog();
  }

  /**
   * Starts the writeback of a part of the backlog, in pieces that it spreads over 100 ms. Returns
   * their total length.
   */
  public long flushExtensions() throws InterruptedException {
    boolean inCheckpoint = pollCheckpoint();
    long startNanos = System.nanoTime();
    if (startNanos - nextScanNanos >= 0) {
      scanFiles();
      long scanNanos = System.nanoTime() - startNanos;
      nextScanNanos =
          startNanos + Math.max(MIN_SCAN_INTERVAL.toNanos(), SCAN_INTERVAL_FACTOR * scanNanos);
    }
    long dueBytes = growingFiles.stream().mapToLong(this::countDueBytes).sum();
    long bulkBytes = Math.max(MAX_CLIENT_BYTES, dueBytes * BACKLOG_DIVISOR / BULK_BACKLOG_DIVISOR);
    long budgetBytes = inCheckpoint ? dueBytes : Math.min(dueBytes, bulkBytes);
    long pieceBytes =
        MIN_FLUSH_BYTES * Math.ceilDiv(budgetBytes, MIN_FLUSH_BYTES * MAX_PIECE_COUNT);
    long flushedBytes = 0;
    for (File file : growingFiles) {
      for (long remainingBytes = countDueBytes(file);
          remainingBytes > 0 && flushedBytes < budgetBytes;
          remainingBytes -= pieceBytes) {
        long byteCount = Math.min(pieceBytes, remainingBytes);
        long offset = flushedBytesByFile.getOrDefault(file, 0L);
        if (!FileWriteback.startWriteback(file.toPath(), offset, byteCount)) {
          break;
        }
        flushedBytesByFile.put(file, offset + byteCount);
        flushedBytes += byteCount;
        sleepUntil(startNanos + INTERVAL.toNanos() * flushedBytes / budgetBytes);
      }
    }
    sleepUntil(startNanos + INTERVAL.toNanos());
    return flushedBytes;
  }

  /** Returns whether a checkpoint is writing. It also writes back the pages that precede it. */
  private boolean pollCheckpoint() {
    long byteCount = checkpointerBytes.getAsLong();
    if (byteCount != lastCheckpointerBytes) {
      lastCheckpointerBytes = byteCount;
      if (System.nanoTime() - checkpointEndNanos >= 0) {
        skipBacklog();
      }
      checkpointEndNanos = System.nanoTime() + CHECKPOINT_IDLE_TIMEOUT.toNanos();
    }
    return System.nanoTime() - checkpointEndNanos < 0;
  }

  private void skipBacklog() {
    scanFiles();
    flushedBytesByFile.replaceAll((file, _) -> file.length());
  }

  private void scanFiles() {
    Map<File, Long> existingFiles = new HashMap<>();
    for (File file : listFiles(baseDirectory).flatMap(ExtensionFlusher::listFiles).toList()) {
      long length = file.length();
      if (length >= BACKLOG_DIVISOR * MIN_FLUSH_BYTES) {
        existingFiles.put(file, Math.min(length, flushedBytesByFile.getOrDefault(file, 0L)));
      }
    }
    flushedBytesByFile = existingFiles;
    growingFiles = existingFiles.keySet().stream().filter(file -> countDueBytes(file) > 0).toList();
  }

  private long countDueBytes(File file) {
    long backlogBytes = Math.max(0, file.length() - flushedBytesByFile.getOrDefault(file, 0L));
    return backlogBytes / BACKLOG_DIVISOR / MIN_FLUSH_BYTES * MIN_FLUSH_BYTES;
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos - System.nanoTime());
  }

  /** The directory is absent while a replica is cloned. */
  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
  }
}
