package dev.lockstep.wire.io;

import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * The scheduler of the data path's virtual threads. The carrier thread that polls the sockets also
 * runs the virtual threads that they unblock, so a request needs no context switch inside the
 * process. Further carriers run only while the run queue is long, or has not been drained for a
 * millisecond. Virtual threads inherit this scheduler from the thread that starts them. See
 * journal/event-loop.md. Thread-safe.
 */
public final class EventLoop {
  /** A shorter run queue is drained in about the time that a few context switches cost. */
  private static final int QUEUED_TASKS_PER_CARRIER = 12;

  private static final long WATCHDOG_INTERVAL_NANOS = 1_000_000;

  /** Applies while the run queue never becomes empty. */
  private static final long MAX_POLL_INTERVAL_NANOS = 10_000_000;

  private static final int CARRIER_COUNT = Math.max(4, Runtime.getRuntime().availableProcessors());
  private static final EventLoop INSTANCE = new EventLoop().startPlatformThreads();

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedTaskCount = new AtomicInteger();
  private final AtomicInteger activeCarrierCount = new AtomicInteger(CARRIER_COUNT);
  private final Deque<Semaphore> idleCarriers = new ConcurrentLinkedDeque<>();
  private final AtomicBoolean polling = new AtomicBoolean();
  private final ThreadFactory threadFactory = createThreadFactory(this::submitTask);
  private final Thread watchdog =
      Thread.ofPlatform().daemon().name("event-watchdog").unstarted(this::runWatchdog);
  private final Poller poller = new Poller(tasks::isEmpty, this::resumeWatchdog);
  private volatile long lastPollNanos = System.nanoTime();
  private volatile long lastDrainNanos = System.nanoTime();
  private volatile boolean watchdogSuspended;

  private EventLoop() {}

  public static ThreadFactory getThreadFactory() {
    return INSTANCE.threadFactory;
  }

  public static void startThread(Runnable body) {
    getThreadFactory().newThread(body).start();
  }

  /**
   * Parks until {@link System#nanoTime} reaches {@code deadlineNanos}, or until an interrupt.
   * Unlike {@link Thread#sleep} it involves no timer thread. In the last millisecond, sockets are
   * polled at intervals, which delays their events by up to 0.2 ms.
   */
  public static void parkUntil(long deadlineNanos) {
    if (deadlineNanos - System.nanoTime() > 0) {
      INSTANCE.poller.addTimer(deadlineNanos, Thread.currentThread());
      do {
        LockSupport.park();
      } while (deadlineNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted());
    }
  }

  static Poller getPoller() {
    return INSTANCE.poller;
  }

  /** Java 25 has no public API that selects the scheduler of a virtual thread. */
  private static ThreadFactory createThreadFactory(Executor scheduler) {
    try {
      Constructor<?> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return ((Thread.Builder) constructor.newInstance(scheduler)).factory();
    } catch (ReflectiveOperationException | InaccessibleObjectException failure) {
      LoggerFactory.getLogger(EventLoop.class)
          .warn("using the default scheduler, which costs more CPU: {}", failure.toString());
      return Thread.ofVirtual().factory();
    }
  }

  private EventLoop startPlatformThreads() {
    watchdog.start();
    for (int index = 0; index < CARRIER_COUNT; index++) {
      Thread.ofPlatform().daemon().name("event-loop-" + index).start(this::runCarrier);
    }
    return this;
  }

  private void submitTask(Runnable task) {
    tasks.add(task);
    if (queuedTaskCount.incrementAndGet() > QUEUED_TASKS_PER_CARRIER * activeCarrierCount.get()) {
      activateCarrier();
    }
    poller.wakeUp();
  }

  /** A carrier becomes idle only while another one polls, so at least one is always active. */
  private void runCarrier() {
    Semaphore activation = new Semaphore(0);
    while (true) {
      if (!runNextTask() && !tryPoll(true)) {
        activeCarrierCount.decrementAndGet();
        idleCarriers.addFirst(activation);
        activation.acquireUninterruptibly();
      }
    }
  }

  /** Returns false if the run queue is empty. */
  private boolean runNextTask() {
    Runnable task = tasks.poll();
    if (task == null) {
      return false;
    }
    queuedTaskCount.decrementAndGet();
    task.run();
    if (System.nanoTime() - lastPollNanos > MAX_POLL_INTERVAL_NANOS && !tasks.isEmpty()) {
      tryPoll(false);
    }
    return true;
  }

  /** Returns false if another carrier is polling. */
  private boolean tryPoll(boolean queueDrained) {
    if (!polling.compareAndSet(false, true)) {
      return false;
    }
    try {
      poller.awaitEvents();
      lastPollNanos = System.nanoTime();
      if (queueDrained) {
        lastDrainNanos = lastPollNanos;
      }
      poller.dispatchEvents();
    } finally {
      polling.set(false);
    }
    return true;
  }

  private void activateCarrier() {
    Semaphore activation = idleCarriers.pollFirst();
    if (activation != null) {
      activeCarrierCount.incrementAndGet();
      activation.release();
    }
  }

  /** Virtual threads are not preempted, so a CPU-bound one would otherwise delay all others. */
  private void runWatchdog() {
    while (true) {
      LockSupport.parkNanos(WATCHDOG_INTERVAL_NANOS);
      if (System.nanoTime() - lastDrainNanos < WATCHDOG_INTERVAL_NANOS) {
        continue;
      }
      watchdogSuspended = true;
      if (poller.isBlocked()) {
        LockSupport.park();
      } else {
        activateCarrier();
      }
      watchdogSuspended = false;
    }
  }

  private void resumeWatchdog() {
    if (watchdogSuspended) {
      LockSupport.unpark(watchdog);
    }
  }
}
