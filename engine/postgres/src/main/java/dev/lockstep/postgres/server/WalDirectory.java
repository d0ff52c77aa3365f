package dev.lockstep.postgres.server;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.Timeline;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.postgresql.replication.LogSequenceNumber;

/** The WAL segments and timeline history files of one server. Reading is thread-safe. */
public final class WalDirectory {
  private static final String WAL = PostgresServer.DATA + "/pg_wal/";
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9A-F]{24}");
  private static final Pattern HISTORY_NAME = Pattern.compile("[0-9A-F]{8}\\.history");
  private static final Pattern SCAN_END =
      Pattern.compile("WAL statistics between \\S+ and (\\S+):");

  private final ServerDirectory directory;

  WalDirectory(ServerDirectory directory) {
    this.directory = directory;
  }

  /** Returns the end of the last complete record of a stopped server, without replaying it. */
  public WalPosition scanEndPosition() throws IOException {
    ControlFile control = ControlFile.readControlFile(directory);
    NavigableSet<Long> timelines = new TreeSet<>();
    listFiles(SEGMENT_NAME).forEach(name -> timelines.add(parseTimeline(name)));
    for (long timeline : timelines.descendingSet()) {
      long startLsn = Math.max(control.redoLsn(), readStartLsn(timeline));
      OptionalLong endLsn = scanTimeline(timeline, startLsn, control.segmentBytes());
      if (endLsn.isPresent()) {
        return new WalPosition(timeline, endLsn.getAsLong());
      }
    }
    throw new CorruptDataException(directory.resolvePath(WAL) + " lacks the last checkpoint");
  }

  /** Returns the segment with the last byte before {@code end}. */
  public Path resolveLastSegment(WalPosition end) throws IOException {
    long segmentBytes = ControlFile.readControlFile(directory).segmentBytes();
    return directory.resolvePath(formatSegmentName(end.term(), end.lsn() - 1, segmentBytes));
  }

  /** Pairs the LSN of a running standby with its timeline, unless a timeline switch is pending. */
  public Optional<WalPosition> resolvePosition(long lsn) throws IOException {
    long timeline = findNewestTimeline(HISTORY_NAME);
    return timeline == findNewestTimeline(SEGMENT_NAME) && lsn > readStartLsn(timeline)
        ? Optional.of(new WalPosition(timeline, lsn))
        : Optional.empty();
  }

  /** Returns, for each ancestor of {@code timeline}, the LSN at which its successor branched. */
  public NavigableMap<Long, Long> readHistory(long timeline) throws IOException {
    NavigableMap<Long, Long> endLsns = new TreeMap<>();
    Path file = directory.resolvePath(formatHistoryName(timeline));
    if (Files.exists(file)) {
      for (String line : Files.readAllLines(file)) {
        if (!line.isBlank() && !line.startsWith("#")) {
          String[] fields = line.split("\t", -1);
          endLsns.put(Long.parseLong(fields[0]), LogSequenceNumber.valueOf(fields[1]).asLong());
        }
      }
    }
    return endLsns;
  }

  /** Returns whether every timeline in the inclusive range has its history file. */
  public boolean hasHistoryFiles(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .allMatch(timeline -> Files.exists(directory.resolvePath(formatHistoryName(timeline))));
  }

  /**
   * Copies the flushed WAL of a running server from {@code startLsn} to {@code endLsn}, which lie
   * in one segment.
   *
   * @throws NoSuchFileException if the server has removed that segment, also during the copy
   */
  public void copyRange(Timeline timeline, long startLsn, long endLsn, OutputStream output)
      throws IOException {
    Path segment = resolveSegment(timeline, startLsn);
    try (FileChannel input = FileChannel.open(segment)) {
      WritableByteChannel channel = Channels.newChannel(output);
      for (long lsn = startLsn; lsn < endLsn; ) {
        long byteCount = input.transferTo(lsn % timeline.segmentBytes(), endLsn - lsn, channel);
        if (byteCount == 0) {
          throw new EOFException(segment + " ends before " + new WalPosition(timeline.term(), lsn));
        }
        lsn += byteCount;
      }
    }
    // The server renames a segment before it overwrites it.
    if (!Files.exists(segment)) {
      throw new NoSuchFileException(segment.toString());
    }
  }

  /** Returns the file that contains {@code lsn} of {@code timeline}. It need not exist. */
  public Path resolveSegment(Timeline timeline, long lsn) {
    return directory.resolvePath(
        formatSegmentName(timeline.getSegmentTerm(lsn), lsn, timeline.segmentBytes()));
  }

  /** Returns the total size of the files. Thread-safe. */
  public long measureBytes() {
    File[] files = directory.resolvePath(WAL).toFile().listFiles();
    return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
  }

  /** Returns the first LSN that is still on disk. */
  public long findOldestLsn(long segmentBytes) throws IOException {
    return listFiles(SEGMENT_NAME).stream()
        .mapToLong(name -> parseStartLsn(name, segmentBytes))
        .min()
        .orElseThrow(() -> new IOException(directory.resolvePath(WAL) + " has no segment"));
  }

  /** Reads the fork of {@code timeline} at {@code lsn}. Its segment must be complete. */
  public TimelineFork readFork(long parentTimeline, long timeline, long lsn, long segmentBytes)
      throws IOException {
    try (InputStream segment =
        Files.newInputStream(
            directory.resolvePath(formatSegmentName(timeline, lsn, segmentBytes)))) {
      segment.skipNBytes(lsn % segmentBytes);
      return new TimelineFork(
          parentTimeline,
          timeline,
          lsn,
          Files.readString(directory.resolvePath(formatHistoryName(timeline))),
          Base64.getEncoder().encodeToString(segment.readAllBytes()));
    }
  }

  /** Adds {@code fork} to a detached standby that has all WAL before it. */
  public void installFork(TimelineFork fork) throws IOException {
    long segmentBytes = ControlFile.readControlFile(directory).segmentBytes();
    String temporaryName = WAL + "fork.tmp";
    Path temporary =
        Files.copy(
            directory.resolvePath(
                formatSegmentName(fork.parentTimeline(), fork.lsn(), segmentBytes)),
            directory.resolvePath(temporaryName),
            StandardCopyOption.REPLACE_EXISTING,
            StandardCopyOption.COPY_ATTRIBUTES);
    overwriteBytes(
        temporary, fork.lsn() % segmentBytes, Base64.getDecoder().decode(fork.base64Wal()));
    directory.writeFile(formatHistoryName(fork.timeline()), fork.history());
    directory.renamePath(
        temporaryName, formatSegmentName(fork.timeline(), fork.lsn(), segmentBytes));
  }

  /**
   * Zeroes the header that follows {@code end}, the result of {@link #scanEndPosition}. The stopped
   * standby then needs no {@link TimelineFork}.
   */
  public void discardIncompleteRecord(WalPosition end) throws IOException {
    long segmentBytes = ControlFile.readControlFile(directory).segmentBytes();
    Path segment = directory.resolvePath(formatSegmentName(end.term(), end.lsn(), segmentBytes));
    if (Files.exists(segment)) {
      overwriteBytes(segment, end.lsn() % segmentBytes, new byte[Long.BYTES]);
    }
  }

  private static void overwriteBytes(Path file, long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(offset);
      output.write(bytes);
    }
    DurableFiles.syncPath(file);
  }

  /** Creates the directory {@code linkDirectoryName} with a hard link to each segment. */
  void linkSegments(String linkDirectoryName) throws IOException {
    Path linkDirectory = Files.createDirectory(directory.resolvePath(linkDirectoryName));
    for (String name : listFiles(SEGMENT_NAME)) {
      Files.createLink(linkDirectory.resolve(name), directory.resolvePath(WAL + name));
    }
  }

  /**
   * Restores the segments of {@link #linkSegments} that have been removed since, from the one that
   * contains {@code startLsn} to the last one that ends by {@code limitLsn}.
   *
   * @throws IOException if a segment of that range, or the one of {@code limitLsn}, is then missing
   */
  void restoreSegments(String linkDirectoryName, long startLsn, long limitLsn) throws IOException {
    long segmentBytes = ControlFile.readControlFile(directory).segmentBytes();
    long firstLsn = startLsn - startLsn % segmentBytes;
    for (String name : listFiles(linkDirectoryName, SEGMENT_NAME)) {
      long lsn = parseStartLsn(name, segmentBytes);
      String linkName = linkDirectoryName + "/" + name;
      // pg_rewind truncates a segment that its source recycles during the copy.
      if (lsn >= firstLsn
          && lsn + segmentBytes <= limitLsn
          && !Files.exists(directory.resolvePath(WAL + name))
          && Files.size(directory.resolvePath(linkName)) == segmentBytes) {
        directory.renamePath(linkName, WAL + name);
      }
    }
    Set<Long> presentLsns =
        listFiles(SEGMENT_NAME).stream()
            .map(name -> parseStartLsn(name, segmentBytes))
            .collect(Collectors.toSet());
    for (long lsn = firstLsn; lsn <= limitLsn; lsn += segmentBytes) {
      if (!presentLsns.contains(lsn)) {
        throw new IOException(
            "neither this server nor the primary has the WAL segment at "
                + LogSequenceNumber.valueOf(lsn).asString());
      }
    }
  }

  /** Removes later timelines, in which a stopped server has no complete record. */
  void removeTimelinesAfter(long timeline) throws IOException {
    for (Pattern kind : List.of(SEGMENT_NAME, HISTORY_NAME)) {
      for (String name : listFiles(kind)) {
        if (parseTimeline(name) > timeline) {
          Files.delete(directory.resolvePath(WAL + name));
        }
      }
    }
  }

  /**
   * Makes a promotion from {@code current} select {@code next}: PostgreSQL takes the first number
   * that has no history file. Two promotions would otherwise choose the same number, and neither
   * streaming nor pg_rewind would see that they diverged.
   */
  void reserveTimelinesBetween(long current, long next) throws IOException {
    for (long timeline = current + 1; timeline < next; timeline++) {
      directory.writeFile(formatHistoryName(timeline), "# not an ancestor of later timelines\n");
    }
  }

  private OptionalLong scanTimeline(long timeline, long startLsn, long segmentBytes)
      throws IOException {
    // pg_waldump prints no statistics if it reaches a missing file, so the range ends before one.
    long limitLsn = startLsn;
    while (Files.exists(
        directory.resolvePath(formatSegmentName(timeline, limitLsn, segmentBytes)))) {
      limitLsn += segmentBytes;
    }
    if (limitLsn == startLsn) {
      return OptionalLong.empty();
    }
    List<String> arguments =
        List.of(
            "--stats",
            "--start=" + LogSequenceNumber.valueOf(startLsn).asString(),
            directory.resolveProgramPath(formatSegmentName(timeline, startLsn, segmentBytes)),
            directory.resolveProgramPath(
                formatSegmentName(timeline, limitLsn - segmentBytes, segmentBytes)));
    // The exit code is also 1 at the regular end of the WAL.
    String output = directory.captureProgram("pg_waldump", arguments, "").output();
    Matcher matcher = SCAN_END.matcher(output);
    if (matcher.find()) {
      return OptionalLong.of(LogSequenceNumber.valueOf(matcher.group(1)).asLong());
    }
    if (output.contains("could not find a valid record") || output.contains("WAL segment size")) {
      return OptionalLong.empty();
    }
    throw new IOException("pg_waldump failed on timeline " + timeline + ": " + output);
  }

  private long readStartLsn(long timeline) throws IOException {
    return readHistory(timeline).values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  private long findNewestTimeline(Pattern kind) throws IOException {
    return listFiles(kind).stream().mapToLong(WalDirectory::parseTimeline).max().orElse(1);
  }

  private List<String> listFiles(Pattern kind) throws IOException {
    return listFiles(WAL, kind);
  }

  private List<String> listFiles(String directoryName, Pattern kind) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolvePath(directoryName))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(kind.asMatchPredicate())
          .toList();
    }
  }

  private static long parseTimeline(String fileName) {
    return Long.parseLong(fileName, 0, 8, 16);
  }

  static long parseStartLsn(String segmentName, long segmentBytes) {
    return (Long.parseLong(segmentName, 8, 16, 16) << 32)
        + Long.parseLong(segmentName, 16, 24, 16) * segmentBytes;
  }

  static String formatHistoryName(long timeline) {
    return WAL + "%08X.history".formatted(timeline);
  }

  static String formatSegmentName(long timeline, long lsn, long segmentBytes) {
    return WAL + "%08X%08X%08X".formatted(timeline, lsn >>> 32, (lsn & 0xFFFFFFFFL) / segmentBytes);
  }
}
