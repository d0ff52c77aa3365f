package dev.lockstep.wire;

import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Socket configuration shared by all connections of the data path. */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);

  private Sockets() {}

  /** Disables Nagle's algorithm, and detects an unreachable peer of an idle socket in 11 s. */
  public static void configureSocket(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 5);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 2);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 3);
  }

  /** Runs the server side of a TLS handshake. Closing {@code socket} ends the TLS connection. */
  public static SSLSocket acceptTls(Socket socket, SSLContext context, boolean requiresCertificate)
      throws IOException {
    SSLSocket tls = (SSLSocket) context.getSocketFactory().createSocket(socket, null, true);
    tls.setNeedClientAuth(requiresCertificate);
    tls.startHandshake();
    return tls;
  }

  public static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException failure) {
      LOG.debug("closing {} failed", socket, failure);
    }
  }
}
