package dev.lockstep.wire.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PollerTest {
  private final Object monitor = new Object();
  private final CountDownLatch finished = new CountDownLatch(2);

  /** A virtual thread and then the JVM's unblocker thread find the selector's monitor held. */
  @Test
  void concurrentWakeUpsDoNotDeadlock() throws Exception {
    Object selectorMonitor =
        readField(readField(EventLoop.getPoller(), "selector"), "interruptLock");
    EventLoop.startThread(
        () -> {
          while (finished.getCount() > 0) {
            EventLoop.parkUntil(System.nanoTime() + 70_000_000);
          }
        });
    Thread.sleep(300);

    synchronized (selectorMonitor) {
      synchronized (monitor) {
        Thread.startVirtualThread(
            () -> {
              EventLoop.parkUntil(System.nanoTime() + 1_000_000);
              finished.countDown();
            });
        Thread.sleep(300);
        Thread.ofPlatform().daemon().start(() -> EventLoop.startThread(this::enterMonitor));
        Thread.sleep(300);
      }
      Thread.sleep(300);
    }

    assertThat(finished.await(30, TimeUnit.SECONDS)).isTrue();
  }

  private void enterMonitor() {
    synchronized (monitor) {
      finished.countDown();
    }
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
