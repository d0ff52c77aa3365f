package dev.lockstep.testkit.history;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** P1 and P2: the schemas that clients saw. The initial schema has the marker 0. */
record SchemaCheck(History history, List<Violation> violations) {
  void checkSchemas() {
    List<Long> markers = history.listMarkers();
    NavigableMap<Long, Integer> minimumByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    List<Long> earliestNanos = new ArrayList<>(List.of(Long.MIN_VALUE));
    Map<Long, List<ChangeReply>> replies = history.groupReplies();
    for (ChangeReply commit : history.listSchemaCommits()) {
      minimumByTime.put(commit.interval().endNanos(), earliestNanos.size());
      // Before its request, the marker of a revert is that of an old schema.
      earliestNanos.add(
          commit.scenario().isReverse()
              ? requireNonNull(replies.get(commit.number())).getFirst().interval().startNanos()
              : Long.MIN_VALUE);
    }
    Map<Integer, Integer> newestByConnection = new HashMap<>();
    List<Operation> operations =
        history.operations().stream()
            .filter(operation -> !operation.markers().isEmpty())
            .sorted(Comparator.comparingLong(operation -> operation.interval().startNanos()))
            .toList();
    for (Operation operation : operations) {
      long oldest = Collections.min(operation.markers());
      int minimum = minimumByTime.lowerEntry(operation.interval().startNanos()).getValue();
      int newest = newestByConnection.getOrDefault(operation.connectionId(), 0);
      // The indexes of the schemas that the operation can have seen.
      NavigableSet<Integer> candidates = new TreeSet<>();
      for (int index = 0; index < markers.size(); index++) {
        if (markers.get(index) == oldest
            && earliestNanos.get(index) <= operation.interval().endNanos()) {
          candidates.add(index);
        }
      }
      if (!markers.containsAll(operation.markers())) {
        addViolation("P1", "the schema of a change that did not commit was seen", operation);
      } else if (candidates.last() < minimum) {
        addViolation(
            "P1",
            "an old schema was seen after that with marker "
                + markers.get(minimum)
                + " was reported COMMITTED",
            operation);
      }
      if (operation.markers().size() > 1) {
        addViolation("P2", "one operation saw several schemas", operation);
      }
      if (!candidates.isEmpty() && candidates.last() < newest) {
        addViolation("P2", "a connection returned to an older schema", operation);
      } else if (!candidates.isEmpty()) {
        newestByConnection.put(
            operation.connectionId(),
            requireNonNullElse(candidates.ceiling(Math.max(minimum, newest)), candidates.last()));
      }
    }
  }

  private void addViolation(String promise, String description, Operation operation) {
    violations.add(new Violation(promise, description + ": " + operation));
  }
}
