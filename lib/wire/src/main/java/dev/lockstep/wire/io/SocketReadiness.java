package dev.lockstep.wire.io;

import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Parks one reader and one writer of a channel until it is ready. An operation stays in the
 * interest set until it is ready while no thread waits for it, so a request-response exchange makes
 * no epoll_ctl call. Thread-safe.
 */
final class SocketReadiness {
  private final Poller poller = EventLoop.getPoller();
  private final AtomicReference<@Nullable Thread> reader = new AtomicReference<>();
  private final AtomicReference<@Nullable Thread> writer = new AtomicReference<>();
  private final SelectionKey key;

  SocketReadiness(SocketChannel channel) throws IOException {
    key = poller.registerChannel(channel, this);
  }

  /**
   * Parks until {@code operation} is ready, the channel closes or {@code timeoutNanos} have
   * elapsed; 0 means no timeout. It can also return spuriously.
   */
  void awaitOperation(int operation, long timeoutNanos) throws ClosedChannelException {
    AtomicReference<@Nullable Thread> waiter = getWaiter(operation);
    waiter.set(Thread.currentThread());
    try {
      if ((key.interestOps() & operation) == 0) {
        key.interestOpsOr(operation);
        poller.wakeUp();
      }
      if (timeoutNanos == 0) {
        LockSupport.park();
      } else {
        LockSupport.parkNanos(timeoutNanos);
      }
    } catch (CancelledKeyException closed) {
      throw new ClosedChannelException();
    } finally {
      waiter.set(null);
    }
  }

  boolean hasBlockedReader() {
    return reader.get() != null;
  }

  /** Called by the poller for a selected key. */
  void unparkReadyThreads() {
    try {
      int operations = key.readyOps();
      unparkWaiter(operations & SelectionKey.OP_READ);
      unparkWaiter(operations & ~SelectionKey.OP_READ);
    } catch (CancelledKeyException closed) {
      // handleClose unparks the threads.
    }
  }

  private void unparkWaiter(int operations) {
    if (operations != 0) {
      AtomicReference<@Nullable Thread> waiter = getWaiter(operations);
      if (operations != SelectionKey.OP_READ || waiter.get() == null) {
        key.interestOpsAnd(~operations);
      }
      // Read again: a thread that has just arrived may have seen the previous interest set.
      LockSupport.unpark(waiter.getAndSet(null));
    }
  }

  /** Removes the interest that a connect leaves if it completes before the poller selects it. */
  void handleConnect() {
    try {
      key.interestOpsAnd(~SelectionKey.OP_CONNECT);
    } catch (CancelledKeyException closed) {
      // The next operation reports it.
    }
  }

  /** Must follow the close of the channel, whose file descriptor the next poll releases. */
  void handleClose() {
    LockSupport.unpark(reader.get());
    LockSupport.unpark(writer.get());
    poller.wakeUp();
  }

  private AtomicReference<@Nullable Thread> getWaiter(int operation) {
    return operation == SelectionKey.OP_READ ? reader : writer;
  }
}
