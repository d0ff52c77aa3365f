package dev.lockstep.wire.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Unparks the threads that wait for sockets and timers. One thread at a time may await and dispatch
 * events; the other methods are thread-safe.
 */
final class Poller {
  /** A selector's timeout is in milliseconds, so shorter waits poll at this interval. */
  private static final long POLL_INTERVAL_NANOS = 200_000;

  private record Timer(long deadlineNanos, Thread thread) {}

  private final Selector selector;
  private final BooleanSupplier mayBlock;
  private final Runnable unblockListener;
  private final AtomicBoolean blocked = new AtomicBoolean();
  private final AtomicInteger pendingWakeUpCount = new AtomicInteger();
  private final List<SelectionKey> readyKeys = new ArrayList<>();
  private final Queue<Timer> addedTimers = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>((left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos));

  /**
   * @param mayBlock whoever makes it false must then call {@link #wakeUp}
   * @param unblockListener runs after {@link #isBlocked} has become false
   */
  Poller(BooleanSupplier mayBlock, Runnable unblockListener) {
    this.mayBlock = mayBlock;
    this.unblockListener = unblockListener;
    try {
      selector = Selector.open();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot open a selector", failure);
    }
  }

  SelectionKey registerChannel(SocketChannel channel, SocketReadiness readiness)
      throws IOException {
    return channel.register(selector, 0, readiness);
  }

  void addTimer(long deadlineNanos, Thread thread) {
    addedTimers.add(new Timer(deadlineNanos, thread));
    wakeUp();
  }

  boolean isBlocked() {
    return blocked.get();
  }

  /**
   * Ends a blocking {@link #awaitEvents}. Makes no system call if there is none.
   *
   * <p>One caller at a time enters the selector's monitor, on behalf of all. The JVM's thread that
   * unblocks virtual threads calls this too, and would deadlock if it queued behind one of them.
   */
  void wakeUp() {
    if (clearBlocked() && pendingWakeUpCount.getAndIncrement() == 0) {
      do {
        selector.wakeup();
      } while (pendingWakeUpCount.decrementAndGet() > 0);
    }
  }

  private boolean clearBlocked() {
    boolean cleared = blocked.get() && blocked.compareAndSet(true, false);
    if (cleared) {
      unblockListener.run();
    }
    return cleared;
  }

  void awaitEvents() {
    // Set before the conditions are read, so that a concurrent change is seen or wakes the
    // selector.
    blocked.set(true);
    for (Timer timer = addedTimers.poll(); timer != null; timer = addedTimers.poll()) {
      timers.add(timer);
    }
    long timeoutNanos = mayBlock.getAsBoolean() ? getNanosToNextTimer() : 0;
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
    try {
      if (timeoutMillis > 0) {
        selector.select(readyKeys::add, timers.isEmpty() ? 0 : timeoutMillis);
        clearBlocked();
      } else {
        clearBlocked();
        LockSupport.parkNanos(Math.min(timeoutNanos, POLL_INTERVAL_NANOS));
        selector.selectNow(readyKeys::add);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("polling the sockets failed", failure);
    }
  }

  /** Timers follow sockets, so that a delayed flush includes the requests of the same poll. */
  void dispatchEvents() {
    readyKeys.forEach(key -> ((SocketReadiness) key.attachment()).unparkReadyThreads());
    readyKeys.clear();
    while (getNanosToNextTimer() <= 0) {
      LockSupport.unpark(timers.remove().thread());
    }
  }

  private long getNanosToNextTimer() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.element().deadlineNanos() - System.nanoTime();
  }
}
