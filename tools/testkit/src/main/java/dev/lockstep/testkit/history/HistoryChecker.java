package dev.lockstep.testkit.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Compares a {@link History} with every promise. */
public final class HistoryChecker {
  /** Lost connections, rollbacks, exhausted resources and unavailable servers. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "40", "53", "57");

  private HistoryChecker() {}

  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    new SchemaCheck(history, violations).checkSchemas();
    new DecisionCheck(history, violations).checkDecisions();
    new TimeoutCheck(history, violations).checkTimeouts();
    new RowCheck(history, violations).checkRows();
    new SnapshotCheck(history, violations).checkSnapshots();
    new ShardCheck(history, violations).checkShards();
    history.livenessFailures().forEach(failure -> violations.add(new Violation("P9", failure)));
    for (Operation operation : history.operations()) {
      String error = operation.error();
      if (!error.isEmpty() && TRANSIENT_ERROR_CLASSES.stream().noneMatch(error::startsWith)) {
        violations.add(new Violation("P9", "valid SQL received a permanent error: " + operation));
      }
    }
    return violations;
  }
}
