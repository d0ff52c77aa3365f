package dev.lockstep.bench;

import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The latency limits within which a run of the main job counts. */
final class RunValidity {
  private static final double MAX_P99_BEFORE_MILLIS = 50;
  private static final double MAX_STEADY_RATIO = 1.5;
  static final double MAX_P99_RATIO = 2;
  static final double MAX_WRITE_MILLIS = 1000;

  private RunValidity() {}

  /**
   * Describes each broken limit. {@code halves} are the two halves of the period {@code before}.
   */
  static List<String> findBrokenLimits(
      WriteLatency before, List<WriteLatency> halves, WriteLatency during, WriteLatency after) {
    List<String> broken = new ArrayList<>();
    if (before.writeCount() == 0) {
      return List.of("there were no writes before the change");
    }
    if (before.p99Millis() >= MAX_P99_BEFORE_MILLIS) {
      broken.add("write p99 before the change is not under 50 ms");
    }
    var p99Millis = halves.stream().mapToDouble(WriteLatency::p99Millis).summaryStatistics();
    if (p99Millis.getMax() > MAX_STEADY_RATIO * p99Millis.getMin()) {
      broken.add(
          String.format(
              Locale.ROOT,
              "write p99 before the change is not steady (%.1f and %.1f ms)",
              halves.getFirst().p99Millis(),
              halves.getLast().p99Millis()));
    }
    checkPeriod("during", during, before, broken);
    checkPeriod("after", after, before, broken);
    return broken;
  }

  private static void checkPeriod(
      String name, WriteLatency period, WriteLatency before, List<String> broken) {
    if (period.p99Millis() > MAX_P99_RATIO * before.p99Millis()) {
      broken.add(
          String.format(
              Locale.ROOT,
              "write p99 %s the change is %.2f times its value before",
              name,
              period.p99Millis() / before.p99Millis()));
    }
    if (period.maxMillis() > MAX_WRITE_MILLIS) {
      broken.add("a write " + name + " the change took over 1 s");
    }
  }
}
