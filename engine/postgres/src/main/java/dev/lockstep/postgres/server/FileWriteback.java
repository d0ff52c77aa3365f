package dev.lockstep.postgres.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Starts the writeback of a file's dirty pages with sync_file_range(2). An fsync would consume the
 * file's I/O error, which PostgreSQL's checkpoint must see.
 */
final class FileWriteback {
  private static final int O_RDONLY = 0;
  private static final int SYNC_FILE_RANGE_WRITE = 2;
  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle SYNC_FILE_RANGE =
      linkFunction(
          "sync_file_range",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private FileWriteback() {}

  /** Returns false if {@code file} cannot be opened or the kernel refuses the request. */
  static boolean startWriteback(Path file, long offset, long byteCount) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor < 0) {
        return false;
      }
      try {
        return (int)
                SYNC_FILE_RANGE.invokeExact(descriptor, offset, byteCount, SYNC_FILE_RANGE_WRITE)
            == 0;
      } finally {
        int _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot start the writeback of " + file, failure);
    }
  }

  @SuppressWarnings("restricted") // Every process has --enable-native-access.
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
