package dev.lockstep.audit;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** What the clients sent and received. Times are microseconds of one monotonic clock. */
record History(
    int formatVersion,
    Queue<Operation> operations,
    Queue<ChangeRequest> requests,
    Queue<ChangeReply> replies,
    Queue<Invocation> invocations,
    Queue<QuorumSample> quorumSamples,
    Queue<Completion> completions,
    Map<String, String> finalChangeStates,
    Queue<FinalTable> tables,
    Queue<FinalShard> shards) {
  static final int FORMAT_VERSION = 1;
  private static final long START_NANOS = System.nanoTime();
  private static final ObjectMapper MAPPER = new ObjectMapper();

  record RowKey(String table, int bucket, String name) {}

  /** A returned row. {@code marker} is the number of the change that defined its schema. */
  record Row(RowKey key, long generatedId, int tokenCount, long lastToken, int marker) {}

  /** The number of preloaded rows with {@code marker} that a scan of {@code table} returned. */
  record ScanCount(String table, int marker, long rowCount) {}

  enum Outcome {
    ACKNOWLEDGED,
    FAILED,
    UNKNOWN
  }

  enum Effect {
    APPEND,
    DELETE,
    READ
  }

  /** The keys of a read come from one snapshot, and those of a write are written atomically. */
  enum OperationKind {
    UPDATE(Effect.APPEND),
    UPSERT(Effect.APPEND),
    INSERT(Effect.APPEND),
    BATCH(Effect.APPEND),
    COPY(Effect.APPEND),
    TRANSACTION(Effect.APPEND),
    ROLLBACK(Effect.APPEND),
    DELETE(Effect.DELETE),
    SELECT(Effect.READ),
    REPEATABLE_READ(Effect.READ),
    AGGREGATE(Effect.READ),
    SCAN(Effect.READ);

    final Effect effect;

    OperationKind(Effect effect) {
      this.effect = effect;
    }
  }

  /**
   * A statement or transaction. A write appends its unique {@code token} to each of {@code keys}.
   *
   * @param columnLists the distinct column lists that its wildcards expanded to
   * @param error the SQLSTATE, a space and the message; empty without an error
   */
  record Operation(
      long token,
      long connectionId,
      OperationKind kind,
      List<RowKey> keys,
      long startMicros,
      long endMicros,
      Outcome outcome,
      String error,
      List<Row> rows,
      List<ScanCount> scanCounts,
      Set<String> columnLists) {}

  /**
   * A submitted change. {@code marker} increases with each request of a table, and is -1 for a
   * move.
   */
  record ChangeRequest(String id, String table, int marker, String variant) {}

  /** A reply on a change. {@code state} is one of those of {@code status}, or REFUSED. */
  record ChangeReply(
      String id,
      String table,
      long startMicros,
      long endMicros,
      String state,
      String phase,
      String reason) {}

  record Invocation(
      List<String> arguments,
      long startMicros,
      long endMicros,
      int exitCode,
      String output,
      String errorOutput) {}

  record QuorumSample(long timeMicros, boolean majorityUp) {}

  /** An action that must succeed, after retries if it runs under faults. */
  record Completion(String action, boolean succeeded, String detail) {}

  record FinalRow(RowKey key, long generatedId, List<Long> tokens) {}

  /** {@code partitionOwners} has the shard id of each partition, as a gateway reports it. */
  record FinalTable(
      String name,
      long preloadedRowCount,
      List<FinalRow> rows,
      Map<String, Integer> partitionOwners) {}

  record Step(String changeId, String name, long epoch, long storedEpoch, boolean applied) {}

  record StoredPartition(
      String table, String name, long rowCount, List<Integer> markers, int markerIndexCount) {}

  /** The contents of a shard's primary, read without a gateway. */
  record FinalShard(
      int id,
      boolean addedDuringRun,
      List<StoredPartition> partitions,
      List<Step> steps,
      Map<String, String> changePhases,
      List<String> leftovers) {}

  static History createEmpty() {
    return new History(
        FORMAT_VERSION,
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentHashMap<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>());
  }

  static long getTimeMicros() {
    return (System.nanoTime() - START_NANOS) / 1000;
  }

  static History readFile(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      History history = MAPPER.readValue(input, History.class);
      if (history.formatVersion != FORMAT_VERSION) {
        throw new IOException(
            "%s has format version %d; expected %d"
                .formatted(file, history.formatVersion, FORMAT_VERSION));
      }
      return history;
    }
  }

  void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      MAPPER.writeValue(output, this);
    }
  }

  boolean hasCommitted(String changeId) {
    return "COMMITTED".equals(finalChangeStates.get(changeId));
  }
}
