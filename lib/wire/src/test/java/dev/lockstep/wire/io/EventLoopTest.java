package dev.lockstep.wire.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
  private record SocketPair(Socket client, Socket server) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      client.close();
      server.close();
    }
  }

  @Test
  void runsThreadsAndTheirChildrenOnItsCarriers() throws Exception {
    FutureTask<String> child = new FutureTask<>(() -> Thread.currentThread().toString());
    EventLoop.startThread(() -> Thread.startVirtualThread(child));
    assertThat(child.get()).contains("@event-loop-");
  }

  /** Prints the number of completed exchanges and the thread that ran them. */
  static final class EchoProgram {
    private EchoProgram() {}

    public static void main(String[] arguments) throws Exception {
      SocketPair pair = openPair();
      var _ = startEcho(pair.server());
      Future<String> report =
          startTask(
              () -> {
                EventLoop.parkUntil(System.nanoTime() + 5_000_000);
                return "echoes=" + countEchoes(pair, 100) + " " + Thread.currentThread();
              });
      System.out.println(report.get());
    }
  }

  @Test
  void usesTheDefaultSchedulerWithoutAddOpens() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                EchoProgram.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      int exitCode = process.waitFor();
      assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
          .contains("echoes=100 ", "@ForkJoinPool");
      assertThat(exitCode).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void losesNoWakeUpOfConcurrentExchanges() throws Exception {
    List<Future<Integer>> clients = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      SocketPair pair = openPair();
      var _ = startEcho(pair.server());
      clients.add(startTask(() -> countEchoes(pair, 1000)));
    }
    for (Future<Integer> client : clients) {
      assertThat(client.get()).isEqualTo(1000);
    }
  }

  @Test
  void transfersMoreThanTheSocketBuffersInBothDirections() throws Exception {
    byte[] content = new byte[32 << 20];
    new Random(1).nextBytes(content);
    try (SocketPair pair = openPair()) {
      Future<Long> echo = startEcho(pair.server());
      Future<byte[]> received =
          startTask(() -> pair.client().getInputStream().readNBytes(content.length));
      pair.client().getOutputStream().write(content);
      pair.client().shutdownOutput();
      assertThat(echo.get()).isEqualTo(content.length);
      assertThat(received.get()).isEqualTo(content);
    }
  }

  @Test
  void servesSocketsWhileAThreadIsCpuBound() throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    EventLoop.startThread(
        () -> {
          while (!stopped.get()) {
            Thread.onSpinWait();
          }
        });
    try (SocketPair pair = openPair()) {
      var _ = startEcho(pair.server());
      assertThat(countEchoes(pair, 100)).isEqualTo(100);
    } finally {
      stopped.set(true);
    }
  }

  @Test
  void resumesEachThreadAtOrAfterItsDeadline() throws Exception {
    List<Future<Long>> delays = new ArrayList<>();
    for (int index = 200; index >= 0; index--) {
      long deadlineNanos = System.nanoTime() + index * 170_000L;
      delays.add(
          startTask(
              () -> {
                EventLoop.parkUntil(deadlineNanos);
                return System.nanoTime() - deadlineNanos;
              }));
    }
    for (Future<Long> delay : delays) {
      assertThat(delay.get()).isNotNegative();
    }
  }

  @Test
  void readsAgainAfterATimeout() throws Exception {
    try (SocketPair pair = openPair()) {
      for (int value = 0; value < 2; value++) {
        pair.client().setSoTimeout(20);
        assertThatThrownBy(pair.client().getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);
        pair.client().setSoTimeout(0);
        pair.server().getOutputStream().write(value);
        assertThat(pair.client().getInputStream().read()).isEqualTo(value);
      }
    }
  }

  @Test
  void failsABlockedReadAndWriteOnClose() throws Exception {
    try (SocketPair pair = openPair()) {
      Future<Integer> read = startTask(pair.client().getInputStream()::read);
      Future<Boolean> write =
          startTask(
              () -> {
                pair.client().getOutputStream().write(new byte[64 << 20]);
                return true;
              });
      assertThat(pair.server().getInputStream().read()).isZero();
      pair.client().close();
      assertThatThrownBy(read::get).hasCauseInstanceOf(SocketException.class);
      assertThatThrownBy(write::get).hasCauseInstanceOf(SocketException.class);
    }
  }

  @Test
  void closesTheSocketOfAnInterruptedReader() throws Exception {
    try (SocketPair pair = openPair()) {
      FutureTask<Integer> read = new FutureTask<>(pair.client().getInputStream()::read);
      Thread reader = EventLoop.getThreadFactory().newThread(read);
      reader.start();
      reader.interrupt();
      assertThatThrownBy(read::get).hasRootCauseMessage("Closed by interrupt");
      assertThat(pair.server().getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    // A bound socket that does not listen reserves the port.
    try (Socket bound = new Socket();
        Socket client = new PolledSocket()) {
      bound.bind(createLoopbackAddress());
      assertThatThrownBy(() -> client.connect(bound.getLocalSocketAddress()))
          .isInstanceOf(ConnectException.class);
    }
  }

  @Test
  void releasesTheDescriptorOfAnUnusedSocket() throws Exception {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long initialCount = system.getOpenFileDescriptorCount();
    for (int index = 0; index < 200; index++) {
      new PolledSocket().close();
    }
    await().until(() -> system.getOpenFileDescriptorCount() < initialCount + 100);
  }

  private static int countEchoes(SocketPair pair, int requestCount) throws IOException {
    int echoCount = 0;
    try (pair) {
      for (int index = 0; index < requestCount; index++) {
        pair.client().getOutputStream().write(index);
        echoCount += pair.client().getInputStream().read() == index % 256 ? 1 : 0;
      }
    }
    return echoCount;
  }

  private static Future<Long> startEcho(Socket socket) {
    return startTask(() -> socket.getInputStream().transferTo(socket.getOutputStream()));
  }

  private static SocketPair openPair() throws IOException {
    try (ServerSocketChannel listener = ServerSocketChannel.open().bind(createLoopbackAddress())) {
      Socket client = new PolledSocket();
      client.connect(listener.getLocalAddress());
      return new SocketPair(client, PolledSocket.wrapChannel(listener.accept()));
    }
  }

  private static SocketAddress createLoopbackAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  private static <T> Future<T> startTask(Callable<T> body) {
    FutureTask<T> task = new FutureTask<>(body);
    EventLoop.startThread(task);
    return task;
  }
}
