package dev.lockstep.postgres.change.throttle;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * An array of atomic longs, initially 0, that the processes of one machine can share. On Linux they
 * also share the clock of {@link System#nanoTime}, which is positive.
 */
public final class SharedCounters {
  private static final VarHandle ELEMENT = ValueLayout.JAVA_LONG.varHandle();

  private final MemorySegment segment;

  private SharedCounters(MemorySegment segment) {
    this.segment = segment;
  }

  /** Creates an array that only this process uses. */
  public static SharedCounters allocateCounters(int count) {
    return new SharedCounters(Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, count));
  }

  /** Maps {@code file}, and creates it if it is missing. */
  public static SharedCounters mapCounters(Path file, int count) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      int byteCount = count * Long.BYTES;
      if (channel.size() < byteCount) {
        // On a full file system, the first access to a sparse mapping would raise SIGBUS.
        channel.write(ByteBuffer.allocate(byteCount), 0);
      }
      return new SharedCounters(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto()));
    }
  }

  public long get(int index) {
    return (long) ELEMENT.getVolatile(segment, (long) index * Long.BYTES);
  }

  public void set(int index, long value) {
    ELEMENT.setVolatile(segment, (long) index * Long.BYTES, value);
  }

  public boolean compareAndSet(int index, long expected, long value) {
    return (boolean) ELEMENT.compareAndSet(segment, (long) index * Long.BYTES, expected, value);
  }
}
