package dev.lockstep.shard.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;

/** The samples of about the last second. Not thread-safe. */
final class RecentValues {
  private static final int CAPACITY = 5;

  private final Deque<Double> values = new ArrayDeque<>();

  void addValue(double value) {
    values.addLast(value);
    if (values.size() > CAPACITY) {
      values.removeFirst();
    }
  }

  DoubleSummaryStatistics summarize() {
    return values.stream().mapToDouble(Double::doubleValue).summaryStatistics();
  }
}
