package dev.lockstep.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SocketListenerTest {
  @Test
  void disablesKeepaliveWhileThePeerWaitsForAReply() throws Exception {
    CompletableFuture<Socket> accepted = new CompletableFuture<>();
    Semaphore replyPermit = new Semaphore(0);
    SocketListener.Handler handler =
        socket -> {
          int request = socket.getInputStream().read();
          accepted.complete(socket);
          replyPermit.acquireUninterruptibly();
          socket.getOutputStream().write(request);
          var _ = socket.getInputStream().read();
        };
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (SocketListener listener = new SocketListener(new InetSocketAddress(loopback, 0), handler);
        Socket client = new Socket(loopback, listener.getLocalPort())) {
      client.getOutputStream().write(7);
      Socket server = accepted.get();
      await().forever().until(() -> !server.getKeepAlive());
      replyPermit.release();
      assertThat(client.getInputStream().read()).isEqualTo(7);
      await().forever().until(server::getKeepAlive);
    }
  }
}
