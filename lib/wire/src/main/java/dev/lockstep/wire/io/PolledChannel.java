package dev.lockstep.wire.io;

import java.io.IOException;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Blocking operations on a non-blocking channel that the {@link EventLoop} polls. One thread may
 * read while another writes, and any thread may close. An interrupt of a waiting thread closes the
 * channel. A timeout of 0 means none.
 */
final class PolledChannel {
  /** Holds a small TLS record, whose header and body are requested separately. */
  private static final int READ_AHEAD_BYTES = 2 << 10;

  /** Bounds the direct buffer that the JDK caches for each carrier thread. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private final SocketChannel channel;
  private final SocketReadiness readiness;
  private final ByteBuffer readAhead = ByteBuffer.allocate(READ_AHEAD_BYTES).limit(0);

  /** Whether the last read emptied the receive buffer, so that another would return no bytes. */
  private boolean drained;

  PolledChannel(SocketChannel channel) throws IOException {
    this.channel = channel;
    channel.configureBlocking(false);
    readiness = new SocketReadiness(channel);
  }

  void connect(SocketAddress address, int timeoutMillis) throws IOException {
    long startNanos = System.nanoTime();
    try {
      if (!channel.isConnected() && !channel.connect(address)) {
        while (!channel.finishConnect()) {
          awaitOperation(
              SelectionKey.OP_CONNECT, getRemainingNanos("Connect", startNanos, timeoutMillis));
        }
        readiness.handleConnect();
      }
    } catch (ClosedChannelException closed) {
      throw createClosedFailure(closed);
    }
  }

  /** Has the contract of {@link java.io.InputStream#read(byte[], int, int)}. */
  int read(byte[] bytes, int offset, int length, int timeoutMillis) throws IOException {
    if (length > 0 && !readAhead.hasRemaining()) {
      if (length >= READ_AHEAD_BYTES) {
        return receiveBytes(
            ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_TRANSFER_BYTES)), timeoutMillis);
      }
      try {
        if (receiveBytes(readAhead.clear(), timeoutMillis) < 0) {
          return -1;
        }
      } finally {
        readAhead.flip();
      }
    }
    int byteCount = Math.min(length, readAhead.remaining());
    readAhead.get(bytes, offset, byteCount);
    return byteCount;
  }

  private int receiveBytes(ByteBuffer target, int timeoutMillis) throws IOException {
    long startNanos = System.nanoTime();
    try {
      if (drained) {
        awaitOperation(SelectionKey.OP_READ, TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
      }
      int byteCount = channel.read(target);
      while (byteCount == 0) {
        awaitOperation(SelectionKey.OP_READ, getRemainingNanos("Read", startNanos, timeoutMillis));
        byteCount = channel.read(target);
      }
      drained = target.hasRemaining();
      return byteCount;
    } catch (ClosedChannelException closed) {
      throw createClosedFailure(closed);
    }
  }

  boolean hasBlockedReader() {
    return readiness.hasBlockedReader();
  }

  int getAvailableByteCount() throws IOException {
    return readAhead.remaining() + channel.socket().getInputStream().available();
  }

  void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      for (int sentCount = 0; sentCount < length; ) {
        ByteBuffer source =
            ByteBuffer.wrap(
                bytes, offset + sentCount, Math.min(length - sentCount, MAX_TRANSFER_BYTES));
        sentCount += channel.write(source);
        if (source.hasRemaining()) {
          awaitOperation(SelectionKey.OP_WRITE, 0);
        }
      }
    } catch (ClosedChannelException closed) {
      throw createClosedFailure(closed);
    }
  }

  void close() throws IOException {
    try {
      channel.close();
    } finally {
      readiness.handleClose();
    }
  }

  private void awaitOperation(int operation, long timeoutNanos) throws IOException {
    readiness.awaitOperation(operation, timeoutNanos);
    if (Thread.currentThread().isInterrupted()) {
      close();
      throw new SocketException("Closed by interrupt");
    }
  }

  private static long getRemainingNanos(String operationName, long startNanos, int timeoutMillis)
      throws SocketTimeoutException {
    if (timeoutMillis == 0) {
      return 0;
    }
    long remainingNanos =
        startNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - System.nanoTime();
    if (remainingNanos <= 0) {
      throw new SocketTimeoutException(operationName + " timed out after " + timeoutMillis + " ms");
    }
    return remainingNanos;
  }

  /** The cause has no message, and callers report the message. */
  private static SocketException createClosedFailure(ClosedChannelException cause) {
    return new SocketException("Socket closed", cause);
  }
}
