package dev.lockstep.common;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** File operations whose effect survives a power loss. */
public final class DurableFiles {
  private static final int SECTOR_BYTES = 512;

  private DurableFiles() {}

  /** Replaces the content of {@code file} atomically. Callers serialize writes to one file. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporary = Files.write(file.resolveSibling("." + file.getFileName() + ".tmp"), content);
    syncPath(temporary);
    moveAtomically(temporary, file);
  }

  /**
   * Like {@link #writeAtomically}, for content of one sector at most, which a device writes
   * atomically. If the size is unchanged, no commit of the file system's journal delays it.
   */
  public static void overwriteSector(Path file, byte[] content) throws IOException {
    if (content.length > SECTOR_BYTES
        || !Files.exists(file)
        || Files.size(file) != content.length) {
      writeAtomically(file, content);
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (channel.write(ByteBuffer.wrap(content)) != content.length) {
        throw new IOException("a write to " + file + " was incomplete");
      }
      channel.force(false);
    }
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
