package dev.lockstep.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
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
  record PartitionSummary(long rowCount, long checksum) {
    PartitionSummary addRows(PartitionSummary other) {
      return new PartitionSummary(rowCount + other.rowCount, checksum + other.checksum);
    }
  }

  /** The effect of one host's writes, as tuples of integers. */
  record Export(List<long[]> inserts, List<long[]> increments, List<Long> unknownEventIds) {}

  private final PartitionSummary initialRows;
  private final int eventIdStride;
  private final AtomicLongArray rowCounts;
  private final AtomicLongArray checksums;
  private final AtomicLong lastEventId;
  private final Queue<Long> unknownEventIds = new ConcurrentLinkedQueue<>();
  private final Map<Event, RevisionBounds> revisions = new ConcurrentHashMap<>();

  WriteLedger(EventTable table, LoadShare share) {
    rowCounts = new AtomicLongArray(table.partitionCount());
    checksums = new AtomicLongArray(table.partitionCount());
    lastEventId = new AtomicLong((long) table.rowsPerPartition() - share.hostIndex());
    eventIdStride = share.hostCount();
    long initialChecksum =
        LongStream.rangeClosed(1, table.rowsPerPartition())
            .map(eventId -> computeChecksum(new Event(0, eventId)))
            .sum();
    initialRows = new PartitionSummary(table.rowsPerPartition(), initialChecksum);
  }

  Event allocateEvent(int age) {
    return new Event(age, lastEventId.addAndGet(eventIdStride));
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
    return new PartitionSummary(
        initialRows.rowCount() + rowCounts.get(age), initialRows.checksum() + checksums.get(age));
  }

  long[] getUnknownEventIds() {
    return unknownEventIds.stream().mapToLong(Long::longValue).toArray();
  }

  Export exportWrites() {
    List<long[]> increments = new ArrayList<>();
    revisions.forEach(
        (event, bounds) ->
            increments.add(
                new long[] {
                  event.age(),
                  event.eventId(),
                  bounds.minimum().get() - event.getInitialRevision(),
                  bounds.maximum().get() - event.getInitialRevision()
                }));
    return new Export(
        IntStream.range(0, rowCounts.length())
            .mapToObj(age -> new long[] {age, rowCounts.get(age), checksums.get(age)})
            .toList(),
        increments,
        List.copyOf(unknownEventIds));
  }

  void addWrites(Export export) {
    for (long[] insert : export.inserts()) {
      rowCounts.addAndGet((int) insert[0], insert[1]);
      checksums.addAndGet((int) insert[0], insert[2]);
    }
    for (long[] increment : export.increments()) {
      RevisionBounds bounds = getBounds(new Event((int) increment[0], increment[1]));
      bounds.minimum().addAndGet(increment[2]);
      bounds.maximum().addAndGet(increment[3]);
    }
    unknownEventIds.addAll(export.unknownEventIds());
  }

  private static long computeChecksum(Event event) {
    return event.eventId() ^ event.getShipmentId();
  }
}
