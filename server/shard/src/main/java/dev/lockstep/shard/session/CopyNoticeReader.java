package dev.lockstep.shard.session;

import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Reads the notices of a COPY FROM on another thread while its input is written, because a backend
 * whose output is not read stops reading. It keeps the first {@link #MAX_NOTICE_BYTES}.
 */
final class CopyNoticeReader {
  private static final int MAX_NOTICE_BYTES = 32 << 10;

  private final BackendConnection connection;
  private final FutureTask<List<Message>> task = new FutureTask<>(this::readNotices);
  private volatile boolean inputEnded;

  private CopyNoticeReader(BackendConnection connection) {
    this.connection = connection;
  }

  /** Until {@link #awaitNotices}, the caller may only write to {@code connection}, or close it. */
  static CopyNoticeReader start(BackendConnection connection) {
    CopyNoticeReader reader = new CopyNoticeReader(connection);
    Thread.startVirtualThread(reader.task);
    return reader;
  }

  /** Returns whether the COPY has failed before the end of its input. */
  boolean hasEnded() {
    return task.isDone();
  }

  /** Must follow the end of the input, or {@link #hasEnded}. Later messages remain unread. */
  List<Message> awaitNotices() throws IOException {
    inputEnded = true;
    try {
      return task.get();
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a COPY");
    }
  }

  private List<Message> readNotices() throws IOException {
    List<Message> notices = new ArrayList<>();
    int byteCount = 0;
    while (connection.isAsynchronousMessageNext() && !inputEnded) {
      Message message = connection.receiveMessage();
      if (message.type() == BackendType.NOTICE_RESPONSE && byteCount < MAX_NOTICE_BYTES) {
        byteCount += message.body().length;
        notices.add(message);
      }
    }
    return notices;
  }
}
