package dev.lockstep.client.repository;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/**
 * Immutable byte sequences under keys with slashes. Any operation can block indefinitely, so a node
 * calls them on a platform thread. Implementations are thread-safe.
 */
interface Storage {
  /** Returns the path or URL of {@code key}. */
  String formatLocation(String key);

  /** Prepares the location, and returns false if it has any content. */
  boolean createEmptyRoot() throws IOException;

  /** Atomically and durably stores an object, or nothing. Returns its size. */
  long writeObject(String key, ContentWriter writer) throws IOException, InterruptedException;

  /**
   * Opens an object.
   *
   * @throws NoSuchFileException if it does not exist
   */
  InputStream openObject(String key) throws IOException;

  /**
   * Passes the names in {@code directory} that follow {@code startAfter} to {@code visitor}, in
   * ascending order, until it returns false.
   */
  void visitNames(String directory, String startAfter, Predicate<String> visitor)
      throws IOException;

  /** Ignores keys that do not exist. */
  void deleteObjects(List<String> keys) throws IOException;

  /** Deletes the remains of the unfinished writes that started before {@code time}. */
  void deleteUnfinishedWrites(Instant time) throws IOException;
}
