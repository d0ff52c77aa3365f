package dev.lockstep.testkit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** P5 and P9: every row is a linearizable register, and transactions are atomic. */
record RowCheck(History history, List<Violation> violations) {
  void checkRows() {
    Map<Long, Register> registers = new HashMap<>();
    for (Operation operation : history.operations()) {
      for (Row write : operation.writes()) {
        registers
            .computeIfAbsent(write.key(), _ -> new Register())
            .addWrite(write.value(), operation);
      }
      for (Row read : operation.reads()) {
        registers
            .computeIfAbsent(read.key(), _ -> new Register())
            .addRead(read.value(), operation.interval());
      }
      checkScan(operation);
    }
    if (!history.shards().isEmpty()) {
      Map<Long, Long> finalValues = collectFinalValues();
      finalValues.keySet().forEach(key -> registers.computeIfAbsent(key, _ -> new Register()));
      Interval end = new Interval(history.interval().endNanos(), history.interval().endNanos());
      registers.forEach(
          (key, register) -> register.addRead(finalValues.getOrDefault(key, Row.ABSENT), end));
      history.operations().forEach(operation -> checkAtomicity(operation, registers, finalValues));
    }
    registers.forEach(
        (key, register) ->
            register
                .findAnomaly()
                .ifPresent(
                    anomaly -> violations.add(new Violation("P5", "key " + key + ": " + anomaly))));
  }

  private Map<Long, Long> collectFinalValues() {
    Map<Long, Long> values = new HashMap<>();
    for (ShardContents shard : history.shards()) {
      for (Row row : shard.rows()) {
        if (values.put(row.key(), row.value()) != null) {
          violations.add(new Violation("P5", "key " + row.key() + " is stored twice"));
        }
      }
    }
    return values;
  }

  private void checkScan(Operation operation) {
    if (operation.kind() == Operation.Kind.SCAN
        && operation.outcome() == Operation.Outcome.OK
        && operation.scannedPartitionCount() != history.scannedPartitionCount()) {
      violations.add(
          new Violation("P9", "a scan did not return each partition once: " + operation));
    }
  }

  /** Considers only the keys that no other operation wrote. */
  private void checkAtomicity(
      Operation operation, Map<Long, Register> registers, Map<Long, Long> finalValues) {
    long resultCount =
        operation.writes().stream()
            .filter(
                write -> Objects.requireNonNull(registers.get(write.key())).getWriteCount() == 1)
            .map(write -> finalValues.containsKey(write.key()))
            .distinct()
            .count();
    if (resultCount > 1) {
      violations.add(new Violation("P5", "a transaction was applied partially: " + operation));
    }
  }
}
