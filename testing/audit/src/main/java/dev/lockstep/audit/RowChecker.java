package dev.lockstep.audit;

import dev.lockstep.audit.History.Effect;
import dev.lockstep.audit.History.FinalRow;
import dev.lockstep.audit.History.FinalShard;
import dev.lockstep.audit.History.FinalTable;
import dev.lockstep.audit.History.Operation;
import dev.lockstep.audit.History.Outcome;
import dev.lockstep.audit.History.Row;
import dev.lockstep.audit.History.RowKey;
import dev.lockstep.audit.History.ScanCount;
import dev.lockstep.audit.History.StoredPartition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Checks writes and reads against the final rows, whose tokens give the order of each row's writes.
 */
final class RowChecker {
  private static final long OPERATION_TIMEOUT_MICROS = 99_000_000;
  private static final Pattern TRANSIENT_ERROR =
      Pattern.compile("40001|40003|40P01|53300|08...|0A000 .*cached plan must not change");

  private record Append(RowKey key, long token) {}

  private record KeyPair(RowKey first, RowKey second) {}

  private final History history;
  private final Verdict verdict;
  private final Map<Long, Operation> operationsByToken = new HashMap<>();
  private final Map<RowKey, FinalRow> finalRows = new HashMap<>();
  private final Map<Append, Integer> tokenIndexes = new HashMap<>();
  private final Set<RowKey> deletedKeys = new HashSet<>();
  private final Map<Map.Entry<String, Long>, RowKey> keysByGeneratedId = new HashMap<>();
  private final Map<RowKey, Long> generatedIdsByKey = new HashMap<>();

  /** Element i is the earliest acknowledgement of the row's tokens from index i on. */
  private final Map<RowKey, long[]> acknowledgementMicros = new HashMap<>();

  /** For each write of both keys: from its token's index in the first row to that in the second. */
  private final Map<KeyPair, TreeMap<Integer, Integer>> sharedWrites = new HashMap<>();

  RowChecker(History history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
  }

  static boolean isTransientError(String error) {
    return TRANSIENT_ERROR.matcher(error).lookingAt();
  }

  void checkRows() {
    history.operations().forEach(operation -> operationsByToken.put(operation.token(), operation));
    for (FinalTable table : history.tables()) {
      table.rows().forEach(this::checkFinalRow);
      checkFinalTable(table);
    }
    // A delete that took effect excludes its key from the later checks.
    listOperations(Effect.DELETE).forEach(this::checkDelete);
    listOperations(Effect.APPEND).forEach(this::checkAppend);
    for (Operation operation : history.operations()) {
      verdict.recordResult(
          Check.BOUNDED_WAIT,
          operation.endMicros() - operation.startMicros() <= OPERATION_TIMEOUT_MICROS,
          operation);
      if (!operation.error().isEmpty()) {
        verdict.recordResult(
            Check.TRANSIENT_ERROR,
            isTransientError(operation.error()),
            operation.error(),
            operation);
      }
      if (operation.outcome() == Outcome.ACKNOWLEDGED) {
        operation.rows().forEach(row -> checkReturnedRow(operation, row));
        switch (operation.kind()) {
          case SELECT, REPEATABLE_READ -> checkSnapshot(operation);
          case SCAN, AGGREGATE -> checkScan(operation);
          default -> {}
        }
      }
    }
  }

  private List<Operation> listOperations(Effect effect) {
    return history.operations().stream()
        .filter(operation -> operation.kind().effect == effect)
        .toList();
  }

  private void checkFinalRow(FinalRow row) {
    verdict.recordResult(Check.NO_EXTRA_WRITE, finalRows.put(row.key(), row) == null, row);
    checkGeneratedId(row.key(), row.generatedId());
    long[] earliestMicros = new long[row.tokens().size() + 1];
    earliestMicros[row.tokens().size()] = Long.MAX_VALUE;
    for (int index = row.tokens().size() - 1; index >= 0; index--) {
      Append append = new Append(row.key(), row.tokens().get(index));
      Operation write = operationsByToken.get(append.token());
      verdict.recordResult(
          Check.NO_EXTRA_WRITE,
          tokenIndexes.put(append, index) == null
              && write != null
              && write.keys().contains(row.key()),
          append);
      earliestMicros[index] =
          Math.min(
              earliestMicros[index + 1],
              write != null && write.outcome() == Outcome.ACKNOWLEDGED
                  ? write.endMicros()
                  : Long.MAX_VALUE);
    }
    acknowledgementMicros.put(row.key(), earliestMicros);
  }

  private void checkFinalTable(FinalTable table) {
    long preloadedRowCount =
        table.rows().stream().filter(row -> Tables.isPreloaded(row.key())).count();
    verdict.recordResult(
        Check.ACKNOWLEDGED_WRITE,
        preloadedRowCount == table.preloadedRowCount(),
        table.name(),
        preloadedRowCount);
    if (history.shards().isEmpty()) {
      return;
    }
    long storedRowCount = 0;
    for (FinalShard shard : history.shards()) {
      Set<String> storedNames = new HashSet<>();
      for (StoredPartition partition : shard.partitions()) {
        if (partition.table().equals(table.name())) {
          storedRowCount += partition.rowCount();
          storedNames.add(partition.name());
        }
      }
      Map<String, Integer> owned = new HashMap<>(table.partitionOwners());
      owned.values().removeIf(ownerId -> ownerId != shard.id());
      verdict.recordResult(
          Check.SINGLE_OWNER, storedNames.equals(owned.keySet()), shard.id(), storedNames, owned);
    }
    verdict.recordResult(
        Check.STORED_ROW_COUNT,
        storedRowCount == table.rows().size(),
        table.name(),
        storedRowCount,
        table.rows().size());
  }

  private void checkGeneratedId(RowKey key, long generatedId) {
    RowKey firstKey =
        keysByGeneratedId.computeIfAbsent(Map.entry(key.table(), generatedId), _ -> key);
    long firstId = generatedIdsByKey.computeIfAbsent(key, _ -> generatedId);
    verdict.recordResult(
        Check.GENERATED_ID,
        firstKey.equals(key) && firstId == generatedId,
        key,
        generatedId,
        firstKey,
        firstId);
  }

  private void checkDelete(Operation delete) {
    List<RowKey> absentKeys =
        delete.keys().stream().filter(key -> !finalRows.containsKey(key)).toList();
    deletedKeys.addAll(absentKeys);
    checkOutcome(delete, absentKeys.size(), delete.keys().size());
  }

  private void checkAppend(Operation write) {
    List<RowKey> keys = write.keys().stream().filter(key -> !deletedKeys.contains(key)).toList();
    Map<RowKey, Integer> indexes = new HashMap<>();
    for (RowKey key : keys) {
      Integer index = tokenIndexes.get(new Append(key, write.token()));
      if (index != null) {
        indexes.put(key, index);
      }
    }
    checkOutcome(write, indexes.size(), keys.size());
    // Only rows of one name are read together.
    indexes.forEach(
        (first, firstIndex) ->
            indexes.forEach(
                (second, secondIndex) -> {
                  if (first.name().equals(second.name()) && !first.equals(second)) {
                    sharedWrites
                        .computeIfAbsent(new KeyPair(first, second), _ -> new TreeMap<>())
                        .put(firstIndex, secondIndex);
                  }
                }));
  }

  private void checkOutcome(Operation write, int appliedCount, int keyCount) {
    switch (write.outcome()) {
      case ACKNOWLEDGED ->
          verdict.recordResult(
              Check.ACKNOWLEDGED_WRITE, appliedCount == keyCount, appliedCount, write);
      case FAILED ->
          verdict.recordResult(Check.FAILED_WRITE, appliedCount == 0, appliedCount, write);
      case UNKNOWN ->
          verdict.recordResult(
              Check.ATOMIC_WRITE,
              appliedCount == 0 || appliedCount == keyCount,
              appliedCount,
              write);
    }
  }

  private void checkReturnedRow(Operation operation, Row row) {
    checkGeneratedId(row.key(), row.generatedId());
    if (row.tokenCount() > 0 && !deletedKeys.contains(row.key())) {
      Operation write = operationsByToken.get(row.lastToken());
      int index = tokenIndexes.getOrDefault(new Append(row.key(), row.lastToken()), -1);
      verdict.recordResult(
          Check.COMMITTED_READ,
          index == row.tokenCount() - 1
              && write != null
              && write.startMicros() <= operation.endMicros(),
          index,
          row,
          operation);
    }
  }

  private void checkSnapshot(Operation read) {
    Map<RowKey, Integer> tokenCounts = new HashMap<>();
    for (Row row : read.rows()) {
      verdict.recordResult(
          Check.NO_EXTRA_WRITE,
          tokenCounts.put(row.key(), row.tokenCount()) == null && read.keys().contains(row.key()),
          row,
          read);
    }
    for (RowKey key : read.keys()) {
      long[] earliestMicros = acknowledgementMicros.get(key);
      int tokenCount = tokenCounts.getOrDefault(key, 0);
      if (earliestMicros == null || tokenCount >= earliestMicros.length) {
        continue; // The row was deleted, or COMMITTED_READ reports it.
      }
      verdict.recordResult(
          Check.FRESH_READ,
          earliestMicros[tokenCount] >= read.startMicros()
              && (tokenCounts.containsKey(key) || !Tables.isPreloaded(key)),
          key,
          read);
      for (RowKey otherKey : read.keys()) {
        TreeMap<Integer, Integer> indexes = sharedWrites.get(new KeyPair(key, otherKey));
        Map.Entry<Integer, Integer> lastVisible =
            indexes == null ? null : indexes.lowerEntry(tokenCount);
        if (lastVisible != null) {
          verdict.recordResult(
              Check.ATOMIC_READ,
              lastVisible.getValue() < tokenCounts.getOrDefault(otherKey, 0),
              key,
              otherKey,
              read);
        }
      }
    }
  }

  private void checkScan(Operation scan) {
    long rowCount = scan.scanCounts().stream().mapToLong(ScanCount::rowCount).sum();
    verdict.recordResult(
        Check.COMPLETE_SCAN,
        history.tables().stream()
            .anyMatch(
                table ->
                    table.name().equals(scan.keys().getFirst().table())
                        && table.preloadedRowCount() == rowCount),
        rowCount,
        scan);
  }
}
