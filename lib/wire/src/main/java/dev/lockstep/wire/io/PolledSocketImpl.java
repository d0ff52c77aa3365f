package dev.lockstep.wire.io;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketOption;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;

/** Adapts a {@link PolledChannel} to {@link java.net.Socket}, which TLS and JDBC require. */
final class PolledSocketImpl extends SocketImpl {
  private final SocketChannel channel;
  private final PolledChannel polledChannel;
  private volatile int readTimeoutMillis;

  PolledSocketImpl(SocketChannel channel) throws IOException {
    this.channel = channel;
    this.polledChannel = new PolledChannel(channel);
  }

  boolean hasBlockedReader() {
    return polledChannel.hasBlockedReader();
  }

  @Override
  protected void create(boolean stream) {}

  @Override
  protected void connect(String host, int port) throws IOException {
    connect(new InetSocketAddress(host, port), 0);
  }

  @Override
  protected void connect(InetAddress address, int port) throws IOException {
    connect(new InetSocketAddress(address, port), 0);
  }

  @Override
  protected void connect(SocketAddress remoteAddress, int timeoutMillis) throws IOException {
    if (remoteAddress instanceof InetSocketAddress remote && remote.isUnresolved()) {
      throw new UnknownHostException(remote.getHostString());
    }
    polledChannel.connect(remoteAddress, timeoutMillis);
    address = channel.socket().getInetAddress();
    port = channel.socket().getPort();
    localport = channel.socket().getLocalPort();
  }

  @Override
  protected InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return polledChannel.read(bytes, offset, length, readTimeoutMillis);
      }

      @Override
      public int available() throws IOException {
        return polledChannel.getAvailableByteCount();
      }
    };
  }

  @Override
  protected OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        polledChannel.write(bytes, offset, length);
      }
    };
  }

  @Override
  protected int available() throws IOException {
    return polledChannel.getAvailableByteCount();
  }

  @Override
  protected void shutdownInput() throws IOException {
    channel.shutdownInput();
  }

  @Override
  protected void shutdownOutput() throws IOException {
    channel.shutdownOutput();
  }

  @Override
  protected void close() throws IOException {
    polledChannel.close();
  }

  @Override
  protected <T> void setOption(SocketOption<T> option, T value) throws IOException {
    channel.setOption(option, value);
  }

  @Override
  public void setOption(int optionId, Object value) throws SocketException {
    switch (optionId) {
      case SO_TIMEOUT -> readTimeoutMillis = (Integer) value;
      case TCP_NODELAY -> channel.socket().setTcpNoDelay((Boolean) value);
      case SO_KEEPALIVE -> channel.socket().setKeepAlive((Boolean) value);
      default -> throw createUnsupported("setting option " + optionId);
    }
  }

  @Override
  protected <T> T getOption(SocketOption<T> option) throws IOException {
    return channel.getOption(option);
  }

  @Override
  public Object getOption(int optionId) throws SocketException {
    return switch (optionId) {
      case SO_TIMEOUT -> readTimeoutMillis;
      case TCP_NODELAY -> channel.socket().getTcpNoDelay();
      case SO_KEEPALIVE -> channel.socket().getKeepAlive();
      case SO_LINGER -> channel.socket().getSoLinger();
      case SO_SNDBUF -> channel.socket().getSendBufferSize();
      case SO_RCVBUF -> channel.socket().getReceiveBufferSize();
      case SO_BINDADDR -> channel.socket().getLocalAddress();
      default -> throw createUnsupported("reading option " + optionId);
    };
  }

  @Override
  protected void bind(InetAddress host, int port) throws SocketException {
    throw createUnsupported("bind");
  }

  @Override
  protected void listen(int backlog) throws SocketException {
    throw createUnsupported("listen");
  }

  @Override
  protected void accept(SocketImpl connection) throws SocketException {
    throw createUnsupported("accept");
  }

  @Override
  protected void sendUrgentData(int data) throws SocketException {
    throw createUnsupported("urgent data");
  }

  private static SocketException createUnsupported(String operation) {
    return new SocketException("a polled socket does not support " + operation);
  }
}
