package dev.lockstep.client.repository;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Json;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/**
 * The objects of a repository in a shared directory. Each is one Zstandard frame with a checksum,
 * appears atomically, and is readable only by its owner. The operations are those of an object
 * store. Any of them can block indefinitely, so a node calls them on a platform thread.
 * Thread-safe.
 */
public record DirectoryStore(Path root) {
  private static final String SUFFIX = ".zst";
  private static final int COMPRESSION_LEVEL = 1;

  /** Produces the content of an object. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException, InterruptedException;
  }

  /** Creates the root, which must be missing or empty. */
  void createRoot() throws IOException {
    Files.createDirectories(root);
    try (Stream<Path> children = Files.list(root)) {
      if (children.findAny().isPresent()) {
        throw new IOException(root + " is neither empty nor a repository");
      }
    }
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
  }

  boolean hasObject(String key) {
    return Files.exists(resolveFile(key));
  }

  /** Durably stores an object, or nothing if {@code writer} throws. Returns its stored size. */
  long writeObject(String key, ContentWriter writer) throws IOException, InterruptedException {
    Path file = resolveFile(key);
    Path directory = file.resolveSibling("");
    createDirectory(directory);
    // A temporary file has the mode 0600.
    Path temporary = Files.createTempFile(directory, ".", ".tmp");
    try {
      try (OutputStream stored = Files.newOutputStream(temporary);
          OutputStream output =
              new ZstdOutputStreamNoFinalizer(stored, COMPRESSION_LEVEL).setChecksum(true)) {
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

  void writeJson(String key, Object value) throws IOException, InterruptedException {
    var _ = writeObject(key, output -> output.write(Json.toBytes(value)));
  }

  /** The stream verifies the checksum when it reaches its end. Its errors name the file. */
  InputStream openObject(String key) throws IOException {
    Path file = resolveFile(key);
    try {
      if (Files.size(file) == 0) {
        throw new IOException(file + " is damaged: it is empty");
      }
    } catch (NoSuchFileException missing) {
      throw new IOException(file + " does not exist", missing);
    }
    return new FilterInputStream(new ZstdInputStreamNoFinalizer(Files.newInputStream(file))) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        try {
          return super.read(buffer, offset, length);
        } catch (ZstdIOException failure) {
          throw new IOException(file + " is damaged: " + failure.getMessage(), failure);
        }
      }
    };
  }

  void verifyChecksum(String key) throws IOException {
    try (InputStream input = openObject(key)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
  }

  <T> T readJson(String key, Class<T> type) throws IOException {
    try (InputStream input = openObject(key)) {
      return Json.fromBytes(input.readAllBytes(), type);
    }
  }

  /** Returns the sorted names of the objects whose key is {@code prefix}, a slash and that name. */
  List<String> listNames(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(prefix))) {
      return files
          .map(file -> file.toFile().getName())
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  void deleteObject(String key) throws IOException {
    Files.deleteIfExists(resolveFile(key));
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

  private Path resolveFile(String key) {
    return root.resolve(key + SUFFIX);
  }
}
