package dev.lockstep.wire;

import java.io.IOException;
import java.io.OutputStream;

/** Buffers messages for a stream. Not thread-safe. */
public final class MessageWriter extends PayloadWriter {
  /** Slightly below the size of a TLS record, each of which is a system call. */
  private static final int FLUSH_THRESHOLD_BYTES = 15 << 10;

  private final OutputStream output;

  public MessageWriter(OutputStream output) {
    super(1024);
    this.output = output;
  }

  public void flush() throws IOException {
    drainTo(output);
  }

  /** Flushes a full buffer, so that a slow receiver blocks the sender. */
  public void flushIfFull() throws IOException {
    if (size() >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }
}
