package dev.lockstep.testkit.history;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** P1 and P2: the schemas that clients saw. The initial schema has the marker 0. */
record SchemaCheck(History history, List<Violation> violations) {
  void checkSchemas() {
    Set<Long> committed = new HashSet<>(Set.of(0L));
    NavigableMap<Long, Long> minimumByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    for (ChangeReply commit : history.listSchemaCommits()) {
      committed.add(commit.number());
      minimumByTime.put(commit.interval().endNanos(), commit.number());
    }
    Map<Integer, Long> newestByConnection = new HashMap<>();
    List<Operation> operations =
        history.operations().stream()
            .filter(operation -> !operation.markers().isEmpty())
            .sorted(Comparator.comparingLong(operation -> operation.interval().startNanos()))
            .toList();
    for (Operation operation : operations) {
      long oldest = Collections.min(operation.markers());
      long minimum = minimumByTime.lowerEntry(operation.interval().startNanos()).getValue();
      if (oldest < minimum) {
        addViolation(
            "P1",
            "an old schema was seen after change " + minimum + " was reported COMMITTED",
            operation);
      }
      if (!committed.containsAll(operation.markers())) {
        addViolation("P1", "the schema of a change that did not commit was seen", operation);
      }
      if (operation.markers().size() > 1) {
        addViolation("P2", "one operation saw several schemas", operation);
      }
      if (newestByConnection.merge(operation.connectionId(), oldest, Math::max) > oldest) {
        addViolation("P2", "a connection returned to an older schema", operation);
      }
    }
  }

  private void addViolation(String promise, String description, Operation operation) {
    violations.add(new Violation(promise, description + ": " + operation));
  }
}
