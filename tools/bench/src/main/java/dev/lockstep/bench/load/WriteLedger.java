package dev.lockstep.bench.load;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/**
 * The clients' record of their writes. Inserts are summarized per partition as a count and a
 * checksum. Updates and upserts increment a row's revision, and are recorded per row. Thread-safe.
 */
final class WriteLedger {
  /** What a client learned about a write. */
  enum Outcome {
    ACKNOWLEDGED,
    /** The write must have had no effect. */
    REFUSED,
    UNKNOWN
  }

  /** The bounds of a row's revision; 0 means that the row does not exist. */
  record RevisionBounds(AtomicLong minimum, AtomicLong maximum) {
    void beginIncrement() {
      maximum.incrementAndGet();
    }

    void endIncrement(Outcome outcome) {
      switch (outcome) {
        case ACKNOWLEDGED -> minimum.incrementAndGet();
        case REFUSED -> maximum.decrementAndGet();
        case UNKNOWN -> {}
      }
    }
  }

  /** The rows of a partition that have a positive event id and a known outcome. */
  record PartitionSummary(long rowCount, long checksum) {}

  private final AtomicLongArray rowCounts;
  private final AtomicLongArray checksums;
  private final AtomicLong lastEventId;
  private final Queue<Long> unknownEventIds = new ConcurrentLinkedQueue<>();
  private final Map<Event, RevisionBounds> revisions = new ConcurrentHashMap<>();

  WriteLedger(EventTable table) {
    rowCounts = new AtomicLongArray(table.partitionCount());
    checksums = new AtomicLongArray(table.partitionCount());
    lastEventId = new AtomicLong(table.rowsPerPartition());
    long initialChecksum =
        LongStream.rangeClosed(1, table.rowsPerPartition())
            .map(eventId -> computeChecksum(new Event(0, eventId)))
            .sum();
    for (int age = 0; age < table.partitionCount(); age++) {
      rowCounts.set(age, table.rowsPerPartition());
      checksums.set(age, initialChecksum);
    }
  }

  Event allocateEvent(int age) {
    return new Event(age, lastEventId.incrementAndGet());
  }

  void recordInsert(Event event, Outcome outcome) {
    switch (outcome) {
      case ACKNOWLEDGED -> {
        rowCounts.incrementAndGet(event.age());
        checksums.addAndGet(event.age(), computeChecksum(event));
      }
      case UNKNOWN -> unknownEventIds.add(event.eventId());
      case REFUSED -> {}
    }
  }

  /** Returns the bounds of an initial row, or of an upserted row, whose event id is negative. */
  RevisionBounds getBounds(Event event) {
    long initial = event.getInitialRevision();
    return revisions.computeIfAbsent(
        event, _ -> new RevisionBounds(new AtomicLong(initial), new AtomicLong(initial)));
  }

  Map<Event, RevisionBounds> getRevisions() {
    return revisions;
  }

  PartitionSummary getSummary(int age) {
    return new PartitionSummary(rowCounts.get(age), checksums.get(age));
  }

  long[] getUnknownEventIds() {
    return unknownEventIds.stream().mapToLong(Long::longValue).toArray();
  }

  private static long computeChecksum(Event event) {
    return event.eventId() ^ event.getShipmentId();
  }
}
