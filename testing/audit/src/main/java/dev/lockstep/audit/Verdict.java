package dev.lockstep.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The number of evaluations and the violations of each {@link Check}. */
final class Verdict {
  private static final int PRINTED_VIOLATION_COUNT = 5;

  private final Map<Check, Long> evaluationCounts = new EnumMap<>(Check.class);
  private final Map<Check, List<List<Object>>> violations = new EnumMap<>(Check.class);

  static Verdict checkHistory(History history) {
    Verdict verdict = new Verdict();
    new SchemaChecker(history, verdict).checkSchemas();
    new ChangeChecker(history, verdict).checkChanges();
    new RowChecker(history, verdict).checkRows();
    return verdict;
  }

  /**
   * Counts an evaluation of {@code check}, and keeps {@code evidence} unless {@code condition}
   * holds.
   */
  void recordResult(Check check, boolean condition, Object... evidence) {
    evaluationCounts.merge(check, 1L, Long::sum);
    if (!condition) {
      violations.computeIfAbsent(check, _ -> new ArrayList<>()).add(Arrays.asList(evidence));
    }
  }

  Set<Check> getViolatedChecks() {
    return violations.keySet();
  }

  Set<Check> getEvaluatedChecks() {
    return evaluationCounts.keySet();
  }

  String formatReport() {
    StringBuilder report = new StringBuilder();
    Arrays.stream(Check.values())
        .collect(Collectors.groupingBy(check -> check.promise, TreeMap::new, Collectors.toList()))
        .forEach(
            (promise, checks) -> {
              report.append("%s %s%n".formatted(promise, formatResult(checks)));
              for (Check check : checks) {
                List<List<Object>> found = violations.getOrDefault(check, List.of());
                report.append(
                    "  %,7d violations in %,10d: %s%n"
                        .formatted(
                            found.size(),
                            evaluationCounts.getOrDefault(check, 0L),
                            check.description));
                found.stream()
                    .limit(PRINTED_VIOLATION_COUNT)
                    .forEach(evidence -> report.append("      %.900s%n".formatted(evidence)));
              }
            });
    return report.toString();
  }

  private String formatResult(List<Check> checks) {
    if (!Collections.disjoint(checks, getViolatedChecks())) {
      return "VIOLATED";
    } else if (Collections.disjoint(checks, getEvaluatedChecks())) {
      return "NOT CHECKED";
    }
    return getEvaluatedChecks().containsAll(checks) ? "HELD" : "HELD, PARTLY CHECKED";
  }
}
