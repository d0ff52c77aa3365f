package dev.lockstep.client.repository;

import dev.lockstep.common.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Objects as files in a shared directory, which only their owner can read. */
record DirectoryStorage(Path root) implements Storage {
  private static final String UNFINISHED = "unfinished";

  @Override
  public String formatLocation(String key) {
    return root.resolve(key).toString();
  }

  @Override
  public boolean createEmptyRoot() throws IOException {
    Files.createDirectories(root);
    try (Stream<Path> children = Files.list(root)) {
      if (children.findAny().isPresent()) {
        return false;
      }
    }
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    return true;
  }

  @Override
  public long writeObject(String key, ContentWriter writer)
      throws IOException, InterruptedException {
    Path file = root.resolve(key);
    createDirectory(file.resolveSibling(""));
    createDirectory(root.resolve(UNFINISHED));
    // A temporary file has the mode 0600.
    Path temporary =
        Files.createTempFile(root.resolve(UNFINISHED), formatNamePrefix(Instant.now()), "");
    try {
      try (OutputStream output = Files.newOutputStream(temporary)) {
        writer.writeContent(output);
      }
      DurableFiles.syncPath(temporary);
      long byteCount = Files.size(temporary);
      DurableFiles.moveAtomically(temporary, file);
      return byteCount;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    if (Files.isRegularFile(root)) {
      throw new NoSuchFileException(formatLocation(key));
    }
    return Files.newInputStream(root.resolve(key));
  }

  @Override
  public void visitNames(String directory, String startAfter, Predicate<String> visitor)
      throws IOException {
    List<String> names;
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      names =
          files
              .map(file -> file.toFile().getName())
              .filter(name -> name.compareTo(startAfter) > 0)
              .sorted()
              .toList();
    } catch (NoSuchFileException _) {
      return;
    }
    for (String name : names) {
      if (!visitor.test(name)) {
        return;
      }
    }
  }

  @Override
  public void deleteObjects(List<String> keys) throws IOException {
    for (String key : keys) {
      Files.deleteIfExists(root.resolve(key));
    }
  }

  @Override
  public void deleteUnfinishedWrites(Instant time) throws IOException {
    List<String> keys = new ArrayList<>();
    visitNames(
        UNFINISHED,
        "",
        name -> name.compareTo(formatNamePrefix(time)) < 0 && keys.add(UNFINISHED + "/" + name));
    deleteObjects(keys);
  }

  private static String formatNamePrefix(Instant time) {
    return ObjectStore.formatTime(time.toEpochMilli()) + "-";
  }

  /** Never creates the root, whose absence means that the storage is not mounted. */
  private void createDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    } else if (directory.equals(root)) {
      throw new IOException(root + " is not a directory");
    }
    Path parent = directory.resolveSibling("");
    createDirectory(parent);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DurableFiles.syncPath(parent);
  }
}
