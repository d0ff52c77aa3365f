package dev.lockstep.testkit.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The linearizability check of one key, by the zone algorithm of Gibbons and Korach. Values are
 * unique, so each read belongs to one write. A key is deleted at most once, and is not read between
 * the start of the history and its insertion. Not thread-safe.
 */
final class Register {
  private record Access(long value, Interval interval) {}

  /**
   * The earliest end and the latest start among a write and its reads. If that end comes first, the
   * zone is forward: the key must hold the value throughout it. Otherwise the key must hold the
   * value at some instant of the zone.
   */
  private record Zone(long value, long minEndNanos, long maxStartNanos) {
    static Zone of(Access access) {
      return new Zone(access.value(), access.interval().endNanos(), access.interval().startNanos());
    }

    Zone mergeWith(Zone other) {
      return new Zone(
          value,
          Math.min(minEndNanos, other.minEndNanos),
          Math.max(maxStartNanos, other.maxStartNanos));
    }

    boolean isForward() {
      return minEndNanos < maxStartNanos;
    }
  }

  private static final Access INITIAL_WRITE =
      new Access(Row.ABSENT, new Interval(Long.MIN_VALUE, Long.MIN_VALUE));

  private final Map<Long, Access> writes = new HashMap<>();
  private final List<Access> reads = new ArrayList<>();

  void addWrite(long value, Operation operation) {
    Interval interval = operation.interval();
    switch (operation.outcome()) {
      case OK -> writes.put(value, new Access(value, interval));
      case UNKNOWN ->
          writes.put(value, new Access(value, new Interval(interval.startNanos(), Long.MAX_VALUE)));
      case FAILED -> {}
    }
  }

  void addRead(long value, Interval interval) {
    reads.add(new Access(value, interval));
  }

  int getWriteCount() {
    return writes.size();
  }

  Optional<String> findAnomaly() {
    Map<Access, Zone> zones = new HashMap<>();
    writes.values().forEach(write -> zones.put(write, Zone.of(write)));
    for (Access read : reads) {
      Access write = writes.get(read.value());
      if (write == null || read.interval().endsBefore(write.interval())) {
        if (read.value() != Row.ABSENT) {
          return Optional.of("no successful or unknown write precedes " + read);
        }
        write = INITIAL_WRITE;
        zones.putIfAbsent(write, Zone.of(write));
      }
      zones.merge(write, Zone.of(read), Zone::mergeWith);
    }
    return findConflict(zones.values());
  }

  /** Finds two forward zones that overlap, or another zone inside a forward one. */
  private static Optional<String> findConflict(Collection<Zone> zones) {
    NavigableMap<Long, Zone> forwardZones = new TreeMap<>();
    Comparator<Zone> order =
        Comparator.comparing(Zone::isForward).reversed().thenComparingLong(Zone::minEndNanos);
    for (Zone zone : zones.stream().sorted(order).toList()) {
      var previous = forwardZones.lowerEntry(zone.maxStartNanos());
      if (previous != null && zone.minEndNanos() < previous.getValue().maxStartNanos()) {
        return Optional.of(
            "lost write or stale read: " + previous.getValue() + " overlaps " + zone);
      }
      if (zone.isForward()) {
        forwardZones.put(zone.minEndNanos(), zone);
      }
    }
    return Optional.empty();
  }
}
