package dev.lockstep.audit;

import dev.lockstep.audit.History.ChangeReply;
import dev.lockstep.audit.History.Invocation;
import dev.lockstep.audit.History.Operation;
import dev.lockstep.audit.History.Outcome;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Summarizes what a run exercised. */
final class Coverage {
  private Coverage() {}

  static String formatSummary(History history) {
    return formatCounts(
            "Operations",
            history.operations().stream().map(operation -> operation.outcome().name()))
        + formatCounts(
            "Acknowledged",
            history.operations().stream()
                .filter(operation -> operation.outcome() == Outcome.ACKNOWLEDGED)
                .map(operation -> operation.kind().name()))
        + formatCounts(
            "Errors",
            history.operations().stream()
                .map(Operation::error)
                .filter(error -> !error.isEmpty())
                .map(error -> error.substring(0, 5)))
        + formatCounts(
            "Changes, with the moves of rebalance and remove-shards",
            history.finalChangeStates().values().stream())
        + formatCounts(
            "Requests",
            history.requests().stream()
                .map(
                    request ->
                        request.variant().replaceFirst(" .*", " ")
                            + history.finalChangeStates().getOrDefault(request.id(), "REFUSED")))
        + formatCounts("Replies", history.replies().stream().map(ChangeReply::state))
        + formatCounts(
            "Successful commands",
            history.invocations().stream()
                .filter(invocation -> invocation.exitCode() == 0)
                .map(Invocation::arguments)
                .filter(arguments -> arguments.getFirst().matches("cluster|rebalance"))
                .map(
                    arguments ->
                        String.join(" ", arguments).replaceAll("^cluster |(-[0-9]| [-0-9]).*", "")))
        + formatCounts(
            "Steps on shards",
            history.shards().stream()
                .flatMap(shard -> shard.steps().stream())
                .map(step -> step.applied() ? "applied" : "rejected"))
        + "Longest operation: %.1f s%n"
            .formatted(
                history.operations().stream()
                        .mapToLong(operation -> operation.endMicros() - operation.startMicros())
                        .max()
                        .orElse(0)
                    / 1e6);
  }

  private static String formatCounts(String title, Stream<String> values) {
    return "%s: %s%n"
        .formatted(
            title,
            values.collect(
                Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting())));
  }
}
