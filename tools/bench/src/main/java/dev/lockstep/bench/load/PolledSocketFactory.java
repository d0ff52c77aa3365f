package dev.lockstep.bench.load;

import dev.lockstep.wire.io.PolledSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Gives pgjdbc, which requests only unconnected sockets, those of the event loop. */
public final class PolledSocketFactory extends SocketFactory {
  @Override
  public Socket createSocket() throws IOException {
    return new PolledSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupported();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createUnsupported();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createUnsupported();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createUnsupported();
  }

  private static UnsupportedOperationException createUnsupported() {
    return new UnsupportedOperationException(
        "PolledSocketFactory creates only unconnected sockets");
  }
}
