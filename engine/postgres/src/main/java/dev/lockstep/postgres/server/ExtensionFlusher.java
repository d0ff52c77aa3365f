package dev.lockstep.postgres.server;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Writes back the pages by which a server extends its relations. None of PostgreSQL's {@code
 * *_flush_after} settings covers them, so the fsync of a checkpoint would write them all at once
 * and delay every commit: see journal/steady-baseline.md. Not thread-safe.
 */
public final class ExtensionFlusher {
  /** The interval between calls of {@link #flushExtensions}. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  private static final Duration MIN_SCAN_INTERVAL = Duration.ofSeconds(2);

  /** Limits the scans to 1% of a processor. */
  private static final int SCAN_INTERVAL_FACTOR = 100;

  /**
   * Each call flushes this fraction of a file's backlog. The lag lets a bulk load fill its new
   * pages first, so that they are written once.
   */
  private static final int BACKLOG_DIVISOR = 16;

  private static final long MIN_FLUSH_BYTES = 256 << 10;

  private final File baseDirectory;
  private Map<File, Long> flushedBytesByFile = new HashMap<>();
  private List<File> growingFiles = List.of();
  private long nextScanNanos = System.nanoTime();

  public ExtensionFlusher(Path dataDirectory) {
    baseDirectory = dataDirectory.resolve("base").toFile();
  }

  /** Starts the writeback of a part of each growing file, and returns the total length. */
  public long flushExtensions() {
    long startNanos = System.nanoTime();
    if (startNanos - nextScanNanos >= 0) {
      scanFiles();
      long scanNanos = System.nanoTime() - startNanos;
      nextScanNanos =
          startNanos + Math.max(MIN_SCAN_INTERVAL.toNanos(), SCAN_INTERVAL_FACTOR * scanNanos);
    }
    return growingFiles.stream().mapToLong(this::flushFile).sum();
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

  private long flushFile(File file) {
    long offset = flushedBytesByFile.getOrDefault(file, 0L);
    long byteCount = countDueBytes(file);
    if (byteCount <= 0 || !FileWriteback.startWriteback(file.toPath(), offset, byteCount)) {
      return 0;
    }
    flushedBytesByFile.put(file, offset + byteCount);
    return byteCount;
  }

  private long countDueBytes(File file) {
    long backlogBytes = file.length() - flushedBytesByFile.getOrDefault(file, 0L);
    return backlogBytes / BACKLOG_DIVISOR / MIN_FLUSH_BYTES * MIN_FLUSH_BYTES;
  }

  /** The directory is absent while a replica is cloned. */
  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
  }
}
