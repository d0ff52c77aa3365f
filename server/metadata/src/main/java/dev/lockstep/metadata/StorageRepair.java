package dev.lockstep.metadata;

import dev.lockstep.common.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a storage directory after a full disk. Ratis 3.3.1 renames a temporary file over its
 * small files even if writing it failed, which leaves them empty.
 */
final class StorageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);

  /** Two log segments. */
  private static final int REQUIRED_BYTES = 4 << 20;

  private StorageRepair() {}

  /** Throws unless {@code directory} accepts enough data for a replica to resume. */
  static void checkWritable(Path directory) throws IOException {
    Path file = directory.resolve(".write-probe");
    try {
      DurableFiles.syncPath(Files.write(file, new byte[REQUIRED_BYTES]));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /**
   * Replaces the empty files of {@code logDirectory}, and returns whether the term was lost. The
   * new term exceeds those in which the replica can have voted.
   */
  static boolean repairFiles(Path logDirectory) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.list(logDirectory)) {
      files = paths.toList();
    }
    for (Path file : files) {
      if ((file.toString().endsWith(".md5") || file.endsWith("raft-meta.conf"))
          && Files.size(file) == 0) {
        Files.delete(file);
      }
    }
    Path termFile = logDirectory.resolve("raft-meta");
    if (!Files.exists(termFile) || Files.size(termFile) > 0) {
      return false;
    }
    long term = SnapshotRebuilder.skipCounter(readTerms(files));
    DurableFiles.writeAtomically(
        termFile, ("term=" + term + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8));
    LOG.warn("{} was empty; continuing in term {}", termFile, term);
    return true;
  }

  private static LongStream readTerms(List<Path> files) throws IOException {
    LongStream.Builder terms = LongStream.builder();
    for (Path file : files) {
      Matcher snapshot = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.toFile().getName());
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
      if (snapshot.matches()) {
        terms.add(Long.parseLong(snapshot.group(1)));
      } else if (segment != null) {
        LogSegment.readSegmentFile(
            file.toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(2L * RaftSettings.MAX_COMMAND_BYTES),
            RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
            null,
            entry -> terms.add(entry.getTerm()));
      }
    }
    return terms.build();
  }
}
