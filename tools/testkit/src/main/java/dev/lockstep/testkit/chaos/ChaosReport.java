package dev.lockstep.testkit.chaos;

import dev.lockstep.testkit.history.Fault;
import dev.lockstep.testkit.history.History;
import dev.lockstep.testkit.history.HistoryChecker;
import dev.lockstep.testkit.history.Operation;
import dev.lockstep.testkit.history.Violation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The violations in a history, and counts that show what it exercised.
 *
 * @param timeoutCounts the changes that the shard timeout and the vote timeout aborted
 * @param errorCounts by SQLSTATE
 */
public record ChaosReport(
    Map<String, Long> faultCounts,
    Map<String, Long> changeCounts,
    Map<String, Long> timeoutCounts,
    Map<String, Long> operationCounts,
    Map<String, Long> errorCounts,
    List<Violation> violations) {
  public static ChaosReport of(History history) {
    return new ChaosReport(
        countValues(history.faults().stream().map(Fault::kind)),
        countValues(
            history.listOutcomes().stream()
                .map(reply -> (reply.state() + " " + reply.strategy()).strip())),
        countValues(
            history.listOutcomes().stream()
                .filter(reply -> reply.isShardTimeout() || reply.isVoteTimeout())
                .map(reply -> reply.isShardTimeout() ? "shard" : "vote")),
        countValues(history.operations().stream().map(operation -> operation.outcome().name())),
        countValues(
            history.operations().stream()
                .map(Operation::error)
                .filter(error -> !error.isEmpty())
                .map(error -> error.substring(0, error.indexOf(' ')))),
        HistoryChecker.findViolations(history));
  }

  private static Map<String, Long> countValues(Stream<String> values) {
    return values.collect(
        Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
  }
}
