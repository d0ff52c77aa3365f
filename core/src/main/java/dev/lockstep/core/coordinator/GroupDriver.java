package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ShardReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Drives the changes that share one decision in one epoch, with a {@link ChangeDriver} per table. A
 * change of one table is a group with one member. Not thread-safe.
 */
final class GroupDriver {
  private final long epoch;
  private final String groupId;
  private final CoordinatorEnvironment environment;
  private final Set<Integer> unreachableShardIds;
  private final Runnable refreshView;
  private final List<ChangeDriver> drivers;
  private final ProgressTracker progressTracker = new ProgressTracker();
  private final Map<Class<?>, CallSchedule> commandSchedules = new HashMap<>();
  private Transition transition = new Transition.RecordIntents();

  GroupDriver(
      long epoch,
      List<String> changeIds,
      List<Integer> shardIds,
      CoordinatorEnvironment environment,
      Set<Integer> unreachableShardIds,
      Runnable refreshView) {
    this.epoch = epoch;
    this.groupId = changeIds.getFirst();
    this.environment = environment;
    this.unreachableShardIds = unreachableShardIds;
    this.refreshView = refreshView;
    this.drivers =
        changeIds.stream()
            .map(
                id ->
                    new ChangeDriver(
                        epoch, id, shardIds, environment, unreachableShardIds, refreshView))
            .toList();
  }

  /** {@code members} are in the order of the constructor's {@code changeIds}. */
  void sendDueRequests(CoordinatorView view, List<ActiveChange> members) {
    Transition planned =
        combineTransitions(members, (driver, member) -> driver.planTransition(view, member));
    transition =
        combineTransitions(members, (driver, member) -> driver.confirmReadiness(member, planned));
    executeTransition(members);
    if (transition instanceof Transition.Abort) {
      // A further Begin or Prepare would lock out writers for a change that cannot commit.
      return;
    }
    for (int index = 0; index < members.size(); index++) {
      drivers.get(index).sendDueRequests(members.get(index), transition);
    }
    progressTracker.recordSample(
        environment.getMonotonicMillis(),
        members.getFirst().change().controls(),
        this::mergeReports);
  }

  ChangeProgress summarizeProgress(boolean includeShards) {
    return progressTracker.summarizeProgress(
        groupId, mergeReports(), unreachableShardIds, transition, includeShards);
  }

  private List<ShardReport> mergeReports() {
    return GroupPlanner.mergeReports(drivers.stream().map(ChangeDriver::getReports).toList());
  }

  private Transition combineTransitions(
      List<ActiveChange> members, BiFunction<ChangeDriver, ActiveChange, Transition> planner) {
    return GroupPlanner.combineTransitions(
        members,
        IntStream.range(0, members.size())
            .mapToObj(index -> planner.apply(drivers.get(index), members.get(index)))
            .toList());
  }

  private void executeTransition(List<ActiveChange> members) {
    long timestamp = environment.getWallClockMillis();
    switch (transition) {
      case Transition.Wait _, Transition.RecordIntents _ -> {}
      case Transition.OpenVote _ ->
          executeCommand(new CoordinatorCommand.OpenVote(epoch, groupId, timestamp));
      case Transition.Commit _ -> executeCommand(createCommit(members, timestamp));
      case Transition.Abort(String reason) ->
          executeCommand(new CoordinatorCommand.DecideAbort(epoch, groupId, reason, timestamp));
      case Transition.Finish _ -> executeCommand(new ChangeCommand.Finish(groupId, timestamp));
    }
  }

  private Command createCommit(List<ActiveChange> members, long timestampMillis) {
    Map<String, List<Integer>> otherYesVotes = new TreeMap<>();
    for (int index = 1; index < members.size(); index++) {
      ActiveChange member = members.get(index);
      otherYesVotes.put(member.change().changeId(), drivers.get(index).collectYesVotes(member));
    }
    ActiveChange first = members.getFirst();
    return new CoordinatorCommand.DecideCommit(
        epoch,
        groupId,
        drivers.getFirst().collectYesVotes(first),
        timestampMillis,
        first.voteAttempt(),
        otherYesVotes);
  }

  private void executeCommand(Command command) {
    CallSchedule schedule =
        commandSchedules.computeIfAbsent(command.getClass(), _ -> new CallSchedule());
    if (schedule.tryStartCall(environment.getMonotonicMillis())) {
      environment.executeCommand(
          command,
          _ -> {
            schedule.completeCall(environment.getMonotonicMillis() + ChangeDriver.RETRY_MILLIS);
            refreshView.run();
          });
    }
  }
}
