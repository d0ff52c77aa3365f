package dev.lockstep.simulator;

import dev.lockstep.simulator.kernel.Scheduler;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs a simulation for a range of seeds, in parallel on the common pool. */
public final class SeedRunner {
  private static final int MAX_FAILURES = 5;

  /**
   * The result of a range of seeds.
   *
   * @param failures the error of each failed seed; the run stops early after a few
   * @param counters how often each kind of event occurred, over all seeds
   */
  public record Summary(Map<Long, String> failures, Map<String, Long> counters) {}

  private SeedRunner() {}

  public static Summary runSeeds(long firstSeed, long seedCount, Consumer<Scheduler> simulation) {
    Map<Long, String> failures = new ConcurrentSkipListMap<>();
    Map<String, Long> counters = new ConcurrentSkipListMap<>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .filter(_ -> failures.size() < MAX_FAILURES)
        .forEach(
            seed -> {
              Scheduler scheduler = new Scheduler(seed, null);
              try {
                simulation.accept(scheduler);
              } catch (RuntimeException e) {
                failures.put(seed, e.toString());
              }
              scheduler.incrementCounter("seed");
              scheduler
                  .getCounters()
                  .forEach((name, count) -> counters.merge(name, count, Long::sum));
            });
    return new Summary(failures, counters);
  }
}
