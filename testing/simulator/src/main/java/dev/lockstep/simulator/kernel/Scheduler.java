package dev.lockstep.simulator.kernel;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event queue, virtual clock and only source of randomness of one simulation. Everything in a
 * simulation runs on the thread that calls {@link #runUntil}, so a seed determines the whole run.
 */
public final class Scheduler {
  private record Event(long timeMillis, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(timeMillis, other.timeMillis);
      return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Long> counters = new HashMap<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private long nowMillis;
  private long nextSequence;

  /** Creates a scheduler; {@code trace}, if not null, receives one line per recorded event. */
  public Scheduler(long seed, @Nullable Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  public long getNowMillis() {
    return nowMillis;
  }

  /** Returns a uniform integer in [0, bound). */
  public int drawInt(int bound) {
    return random.nextInt(bound);
  }

  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(drawInt(elements.size()));
  }

  public void schedule(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, nextSequence++, action));
  }

  /** Runs events until {@code condition} holds, and returns false if the timeout elapses first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeMillis() > deadlineMillis) {
        nowMillis = deadlineMillis;
        return false;
      }
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    return true;
  }

  public void runFor(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Counts an occurrence of {@code kind} and writes it to the trace. */
  public void recordEvent(String kind, Object... details) {
    incrementCounter(kind);
    if (trace != null) {
      trace.accept("%7d ms  %s %s".formatted(nowMillis, kind, Arrays.toString(details)));
    }
  }

  public void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getCounters() {
    return Map.copyOf(counters);
  }
}
