package dev.lockstep.client.repository;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.lockstep.common.Json;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/** The objects of a repository. Each is one Zstandard frame with a checksum. Thread-safe. */
record ObjectStore(Storage storage) {
  private static final String SUFFIX = ".zst";
  private static final int COMPRESSION_LEVEL = 1;

  static ObjectStore forLocation(String location) {
    return new ObjectStore(
        S3Location.isUrl(location)
            ? S3Storage.forLocation(S3Location.parse(location))
            : new DirectoryStorage(Path.of(location)));
  }

  /** Returns a name that sorts by time. */
  static String formatTime(long timeMillis) {
    return "%015d".formatted(timeMillis);
  }

  /** Returns a unique name that sorts by time. */
  static String createId(long timeMillis) {
    return formatTime(timeMillis) + "-" + UUID.randomUUID();
  }

  /** Durably stores an object, or nothing if {@code writer} throws. Returns its stored size. */
  long writeObject(String key, ContentWriter writer) throws IOException, InterruptedException {
    return writeObject(key, 0, writer);
  }

  /** Compresses on {@code threadCount} further threads, or on the caller's if that is 0. */
  long writeObject(String key, int threadCount, ContentWriter writer)
      throws IOException, InterruptedException {
    return storage.writeObject(
        key + SUFFIX,
        stored -> {
          try (OutputStream output =
              new ZstdOutputStreamNoFinalizer(stored, COMPRESSION_LEVEL)
                  .setChecksum(true)
                  .setWorkers(threadCount)) {
            writer.writeContent(output);
          }
        });
  }

  void writeJson(String key, Object value) throws IOException, InterruptedException {
    var _ = writeObject(key, output -> output.write(Json.toBytes(value)));
  }

  /** The stream verifies the checksum when it reaches its end. Its errors name the object. */
  InputStream openObject(String key) throws IOException {
    String location = storage.formatLocation(key + SUFFIX);
    InputStream stored;
    try {
      stored = new BufferedInputStream(storage.openObject(key + SUFFIX));
    } catch (NoSuchFileException missing) {
      throw new IOException(location + " does not exist", missing);
    }
    try {
      stored.mark(1);
      if (stored.read() < 0) {
        throw new IOException(location + " is damaged: it is empty");
      }
      stored.reset();
    } catch (IOException failure) {
      stored.close();
      throw failure;
    }
    return new FilterInputStream(new ZstdInputStreamNoFinalizer(stored)) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        try {
          return super.read(buffer, offset, length);
        } catch (ZstdIOException failure) {
          throw new IOException(location + " is damaged: " + failure.getMessage(), failure);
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

  /** Returns empty if the object does not exist. */
  <T> Optional<T> findJson(String key, Class<T> type) throws IOException {
    try {
      return Optional.of(readJson(key, type));
    } catch (IOException failure) {
      if (failure.getCause() instanceof NoSuchFileException) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** See {@link Storage#visitNames}. */
  void visitNames(String directory, String startAfter, Predicate<String> visitor)
      throws IOException {
    storage.visitNames(
        directory,
        startAfter,
        name ->
            !name.endsWith(SUFFIX)
                || visitor.test(name.substring(0, name.length() - SUFFIX.length())));
  }

  /** Returns the names in {@code directory} in ascending order, while {@code condition} holds. */
  List<String> listNamesWhile(String directory, Predicate<String> condition) throws IOException {
    List<String> names = new ArrayList<>();
    visitNames(directory, "", name -> condition.test(name) && names.add(name));
    return names;
  }

  void deleteObjects(String directory, List<String> names) throws IOException {
    storage.deleteObjects(names.stream().map(name -> directory + "/" + name + SUFFIX).toList());
  }

  /** Deletes the objects of {@link #listNamesWhile}. */
  void deleteObjectsWhile(String directory, Predicate<String> condition) throws IOException {
    deleteObjects(directory, listNamesWhile(directory, condition));
  }
}
