package dev.lockstep.wire.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test begins with two handshakes that do not end. */
class HandshakeQueueTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final HandshakeQueue queue = new HandshakeQueue();
  private final ConcurrentLinkedQueue<String> pool = new ConcurrentLinkedQueue<>();
  private final AtomicInteger handshakeCount = new AtomicInteger();
  private final Semaphore started = new Semaphore(0);
  private final CompletableFuture<Boolean> succeeds = new CompletableFuture<>();
  private List<CompletableFuture<String>> waiters;

  @BeforeEach
  void startHandshakesAndWaiters() throws InterruptedException {
    startRequests(2);
    started.acquire(2);
    waiters = startRequests(20);
  }

  @AfterEach
  void endHandshakes() {
    succeeds.complete(true);
  }

  @Test
  void slowHandshakesAdmitNoFurtherOne() {
    assertThat(queue.takeOrOpen(pool::poll, this::runHandshake, Duration.ofMillis(1_500))).isNull();
    assertThat(handshakeCount).hasValue(2);
  }

  @Test
  void waitersTakeReleasedLinks() {
    waiters.forEach(_ -> pool.add("pooled"));

    assertThat(waiters).allSatisfy(waiter -> assertThat(waiter.join()).isEqualTo("pooled"));
  }

  @Test
  void waitersShareAFailureAndALaterRequestTriesAgain() {
    succeeds.complete(false);

    assertThat(waiters)
        .allSatisfy(waiter -> assertThatThrownBy(waiter::join).hasMessageContaining("refused"));
    assertThat(handshakeCount).hasValue(2);
    HandshakeQueue failed = new HandshakeQueue();
    assertThatThrownBy(() -> failed.takeOrOpen(pool::poll, this::runHandshake, TIMEOUT))
        .isInstanceOf(LinkException.class);
    assertThat(failed.takeOrOpen(pool::poll, () -> "new", TIMEOUT)).isEqualTo("new");
  }

  /** Returns once each request has found the pool empty. */
  private List<CompletableFuture<String>> startRequests(int count) {
    return IntStream.range(0, count).parallel().mapToObj(_ -> startRequest()).toList();
  }

  private CompletableFuture<String> startRequest() {
    CompletableFuture<Boolean> polled = new CompletableFuture<>();
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(
            () ->
                queue.takeOrOpen(
                    () -> {
                      String link = pool.poll();
                      polled.complete(true);
                      return link;
                    },
                    this::runHandshake,
                    TIMEOUT),
            Thread::startVirtualThread);
    polled.join();
    return result;
  }

  private String runHandshake() {
    handshakeCount.incrementAndGet();
    started.release();
    if (!succeeds.join()) {
      throw new LinkException(LinkException.Kind.ABORTED, "refused");
    }
    return "new";
  }
}
