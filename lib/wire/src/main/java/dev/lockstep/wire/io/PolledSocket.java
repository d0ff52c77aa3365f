package dev.lockstep.wire.io;

import java.io.IOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;

/**
 * A TCP socket that the {@link EventLoop} polls. Any thread can use it, with at most one reader and
 * one writer at a time; the event loop's own threads do so without a context switch.
 */
public final class PolledSocket extends Socket {
  private final PolledSocketImpl implementation;

  /** Creates an unconnected socket. */
  public PolledSocket() throws IOException {
    this(new PolledSocketImpl(SocketChannel.open()));
  }

  private PolledSocket(PolledSocketImpl implementation) throws IOException {
    super(implementation);
    this.implementation = implementation;
    // Socket.close ignores an implementation that has never been used.
    setSoTimeout(0);
  }

  /** Returns a socket that owns the connected {@code channel}. */
  public static PolledSocket wrapChannel(SocketChannel channel) throws IOException {
    PolledSocket socket = new PolledSocket(new PolledSocketImpl(channel));
    // Socket has no other method that sets its state to connected.
    socket.connect(channel.getRemoteAddress());
    return socket;
  }

  /** Returns whether a thread is waiting for input. */
  public boolean hasBlockedReader() {
    return implementation.hasBlockedReader();
  }
}
