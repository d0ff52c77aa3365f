package dev.lockstep.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations whose effect survives a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces the content of {@code file} atomically. Callers serialize writes to one file. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporary = Files.write(file.resolveSibling("." + file.getFileName() + ".tmp"), content);
    syncPath(temporary);
    moveAtomically(temporary, file);
  }

  /** Renames {@code source} to {@code target} and flushes the directory of {@code target}. */
  public static void moveAtomically(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(target.resolveSibling("."));
  }

  /** Flushes a file or directory to its device. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
