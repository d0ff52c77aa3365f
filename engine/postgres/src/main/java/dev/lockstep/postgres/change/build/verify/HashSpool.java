package dev.lockstep.postgres.change.build.verify;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * An append-only temporary file of 64-bit hashes. On Linux it is unlinked as soon as it is open, so
 * a killed process leaves nothing behind. Thread-safe.
 */
final class HashSpool implements AutoCloseable {
  /** A multiple of the size of each kind of entry. */
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileChannel file;
  private volatile long byteCount;

  HashSpool(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, "verification-", ".spool"),
            READ,
            WRITE,
            DELETE_ON_CLOSE);
  }

  /** The channel retains a native buffer of each write's size, so it gets small ones. */
  synchronized void appendHashes(ByteBuffer hashes) throws IOException {
    long position = byteCount;
    while (hashes.hasRemaining()) {
      int length = Math.min(BUFFER_BYTES, hashes.remaining());
      int writtenCount = file.write(hashes.slice(hashes.position(), length), position);
      hashes.position(hashes.position() + writtenCount);
      position += writtenCount;
    }
    byteCount = position;
  }

  long getHashCount() {
    return byteCount / Long.BYTES;
  }

  /** Passes the first {@code hashCount} hashes to {@code consumer}, an even number at a time. */
  void readHashes(long hashCount, Consumer<LongBuffer> consumer) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    long endPosition = hashCount * Long.BYTES;
    for (long position = 0; position < endPosition; position += BUFFER_BYTES) {
      buffer.clear().limit((int) Math.min(BUFFER_BYTES, endPosition - position));
      while (buffer.hasRemaining()) {
        if (file.read(buffer, position + buffer.position()) < 0) {
          throw new EOFException("the spool ends before byte " + endPosition);
        }
      }
      consumer.accept(buffer.flip().asLongBuffer());
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
