package dev.lockstep.metadata;

import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.common.DurableFiles;
import dev.lockstep.rpc.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What a replica knows about the origin of its storage directory. Thread-safe. */
final class RaftDisk {
  private final Path memberFile;
  private final DiskFingerprint fingerprint;
  private volatile boolean replaced;

  /** Inspects the directory. Ratis must not have opened it yet. */
  RaftDisk(NodeContext context) throws IOException {
    String clusterId = context.cluster().clusterId();
    Path directory = RaftSettings.getStorageDirectory(context).resolve(clusterId);
    memberFile = directory.resolve("member");
    fingerprint = new DiskFingerprint(clusterId, context.node().name(), memberFile);
    if (isMember()) {
      replaced =
          fingerprint.verifyDisk(listAppendedPaths(directory.resolve("current")))
              == DiskFingerprint.Verdict.REPLACED;
    } else {
      fingerprint.invalidateFingerprint();
    }
    if (Files.isDirectory(directory.resolve("current"))
        && StorageRepair.repairFiles(directory.resolve("current"))) {
      replaced = true;
    }
  }

  /**
   * Returns whether the disk is a full member, as opposed to one that is empty or partly refilled.
   */
  boolean isMember() {
    return Files.exists(memberFile);
  }

  /** Returns whether the files are known not to be those that the replica last wrote. */
  boolean isReplaced() {
    return replaced;
  }

  /** Records that the disk has every entry that the replica ever acknowledged. */
  synchronized void markAsCurrent() throws IOException {
    if (!isMember()) {
      DurableFiles.writeAtomically(memberFile, new byte[0]);
    }
    fingerprint.storeFingerprint();
    replaced = false;
  }

  private static List<Path> listAppendedPaths(Path logDirectory) throws IOException {
    try (Stream<Path> files = Files.list(logDirectory)) {
      return Stream.concat(
              Stream.of(logDirectory),
              files.filter(file -> file.getFileName().toString().startsWith("log_inprogress_")))
          .toList();
    }
  }
}
