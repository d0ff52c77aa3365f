package dev.lockstep.simulator.build;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A source partition and its change log. Each extent of {@link #EXTENT_BLOCK_COUNT} blocks is one
 * value, which every write replaces by a new one.
 */
final class SimulatedHeap {
  static final long EXTENT_BLOCK_COUNT = 1_024;
  static final long INVALID_VALUE = -1;

  /** {@code oldValue} is 0 for an insert. */
  private record Write(int index, long oldValue) {}

  final List<Long> values = new ArrayList<>();
  final NavigableSet<Integer> log = new TreeSet<>();
  private final Deque<Write> history = new ArrayDeque<>();
  private long lastValue;

  SimulatedHeap(int extentCount) {
    while (values.size() < extentCount) {
      values.add(++lastValue);
    }
  }

  /** Only an insert before the extent {@code watermark} is logged. */
  void insertExtent(int watermark) {
    if (values.size() < watermark) {
      log.add(values.size());
    }
    history.push(new Write(values.size(), 0));
    values.add(++lastValue);
  }

  void updateExtent(int index) {
    if (values.get(index) != INVALID_VALUE) {
      history.push(new Write(index, values.set(index, ++lastValue)));
      log.add(index);
    }
  }

  /** Replaces the invalid values. The log cannot identify their copies. */
  void correctValues() {
    values.replaceAll(value -> value == INVALID_VALUE ? ++lastValue : value);
  }

  /** Undoes the last writes without a log entry, as a crash or a failover does. */
  void loseWrites(int count) {
    for (int lost = 0; lost < count && !history.isEmpty(); lost++) {
      Write write = history.pop();
      if (write.oldValue() == 0) {
        values.removeLast();
        log.remove(write.index());
      } else {
        values.set(write.index(), write.oldValue());
      }
    }
    history.clear();
  }
}
