package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.model.ShardReport;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Combines the members of a group into one change, as pure functions. */
final class GroupPlanner {
  private GroupPlanner() {}

  /**
   * Returns the transition of the group: one member aborts it, and only all of them open its vote,
   * commit it or finish it.
   *
   * @param transitions one for each of {@code members}
   */
  static Transition combineTransitions(List<ActiveChange> members, List<Transition> transitions) {
    Transition combined =
        transitions.stream().min(Comparator.comparingInt(GroupPlanner::getRank)).orElseThrow();
    String table =
        "table \"" + members.get(transitions.indexOf(combined)).change().tableName() + "\"";
    return switch (combined) {
      case Transition.Abort(String reason) when !transitions.stream().allMatch(combined::equals) ->
          new Transition.Abort(table + ": " + reason);
      case Transition.Wait wait
          when !wait.shardIds().isEmpty() && !transitions.stream().allMatch(combined::equals) ->
          new Transition.Wait(
              wait.condition() + " for " + table, wait.shardIds(), wait.drainsSnapshots());
      default -> combined;
    };
  }

  /** A drain mirrors writes, so it starts only when nothing else delays the vote. */
  private static int getRank(Transition transition) {
    return switch (transition) {
      case Transition.Abort _ -> 0;
      case Transition.RecordIntents _ -> 1;
      case Transition.Wait wait -> wait.drainsSnapshots() ? 4 : wait.shardIds().isEmpty() ? 3 : 2;
      case Transition.OpenVote _, Transition.Commit _, Transition.Finish _ -> 5;
    };
  }

  /** Returns one report per shard for display, with the phase of its slowest member. */
  static List<ShardReport> mergeReports(List<List<ShardReport>> reportsByMember) {
    if (reportsByMember.size() == 1) {
      return reportsByMember.getFirst();
    }
    return IntStream.range(0, reportsByMember.getFirst().size())
        .mapToObj(index -> reportsByMember.stream().map(reports -> reports.get(index)).toList())
        .map(GroupPlanner::mergeShardReports)
        .toList();
  }

  private static ShardReport mergeShardReports(List<ShardReport> reports) {
    ShardReport slowest =
        reports.stream().min(Comparator.comparing(ShardReport::phase)).orElseThrow();
    return new ShardReport(
            slowest.shardId(),
            reports.getFirst().changeId(),
            slowest.phase(),
            findText(reports, ShardReport::failure),
            findText(reports, ShardReport::waitingFor),
            reports.stream().flatMap(report -> report.partitions().stream()).toList(),
            reports.stream().anyMatch(ShardReport::requiresDrain),
            slowest.voteAttempt(),
            reports.stream().flatMap(report -> report.invalidRows().stream()).toList(),
            findText(reports, ShardReport::isolationProblem))
        .withRetainedBytes(reports.stream().mapToLong(ShardReport::retainedBytes).sum());
  }

  private static @Nullable String findText(
      List<ShardReport> reports, Function<ShardReport, @Nullable String> accessor) {
    return reports.stream().map(accessor).filter(Objects::nonNull).findFirst().orElse(null);
  }
}
