package dev.lockstep.testkit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P9: a query or a REPEATABLE READ transaction sees each transaction on all its shards or none. */
record SnapshotCheck(History history, List<Violation> violations) {
  void checkSnapshots() {
    Map<Row, Operation> writers = new HashMap<>();
    history
        .operations()
        .forEach(operation -> operation.writes().forEach(row -> writers.put(row, operation)));
    for (Operation reader : history.operations()) {
      if (reader.kind() == Operation.Kind.SNAPSHOT_READ && isPartial(reader.reads(), writers)) {
        violations.add(new Violation("P9", "a read saw a part of a transaction: " + reader));
      }
    }
  }

  /** Returns whether a row is older than a write of its key by the writer of another row. */
  private static boolean isPartial(List<Row> reads, Map<Row, Operation> writers) {
    for (Row row : reads) {
      Operation writer = writers.get(row);
      for (Row otherRow : reads) {
        if (writer == null || !writesKey(writer, otherRow) || writer.writes().contains(otherRow)) {
          continue;
        }
        Operation otherWriter = writers.get(otherRow);
        // Two writers of both keys have one order, so one of the rows is older.
        if (otherWriter == null
            || writesKey(otherWriter, row)
            || (otherWriter.outcome() == Operation.Outcome.OK
                && otherWriter.interval().endsBefore(writer.interval()))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean writesKey(Operation operation, Row row) {
    return operation.writes().stream().anyMatch(write -> write.key() == row.key());
  }
}
