package dev.lockstep.wire.link;

import dev.lockstep.wire.PayloadWriter;
import dev.lockstep.wire.Sockets;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets many threads write messages to one stream. Messages that are appended during a flush are
 * sent together by the thread that is flushing, so no thread waits for another's system call.
 */
public final class SharedWriter {
  private final OutputStream output;
  private final Closeable socket;
  private volatile boolean closed;
  private PayloadWriter pending = new PayloadWriter(1024);

  /** Null while a thread is flushing. */
  private @Nullable PayloadWriter spare = new PayloadWriter(1024);

  /** A failed write closes {@code socket}, so that its reader reports the failure. */
  public SharedWriter(OutputStream output, Closeable socket) {
    this.output = output;
    this.socket = socket;
  }

  /** Records that the peer is gone. */
  public void markClosed() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Runs {@code encoder} under the writer's lock. */
  public synchronized void appendMessages(Consumer<PayloadWriter> encoder) {
    encoder.accept(pending);
  }

  public void flush() {
    for (PayloadWriter batch = swapBuffers(null); batch != null; batch = swapBuffers(batch)) {
      try {
        batch.drainTo(output);
      } catch (IOException failure) {
        Sockets.closeQuietly(socket);
      }
    }
  }

  private synchronized @Nullable PayloadWriter swapBuffers(@Nullable PayloadWriter drained) {
    if (drained != null) {
      spare = drained;
    }
    if (spare == null || pending.size() == 0) {
      return null;
    }
    PayloadWriter batch = pending;
    pending = spare;
    spare = null;
    return batch;
  }
}
