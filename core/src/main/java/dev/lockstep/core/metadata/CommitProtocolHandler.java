package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CommandResult.ChangeResult;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.TimelineEvent;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** Applies a coordinator's intents, vote and decision. Runs on the state machine's thread. */
final class CommitProtocolHandler {
  private final MetadataState state;

  CommitProtocolHandler(MetadataState state) {
    this.state = state;
  }

  CommandResult apply(CoordinatorCommand command) {
    if (command.epoch() != state.lease.epoch()) {
      return LeaseHandler.rejectEpoch(command.epoch(), state.lease);
    }
    ActiveChange active = state.activeChanges.get(command.changeId());
    if (active == null) {
      Change finished = state.changes.get(command.changeId());
      return finished == null
          ? ChangeHandler.rejectUnknownChange(command.changeId())
          : new ChangeResult(finished);
    }
    return switch (command) {
      case CoordinatorCommand.RecordIntents intents -> recordIntents(active, intents);
      case CoordinatorCommand.ReassignPartitions reassignment ->
          new ReassignmentHandler(state).reassignPartitions(active, reassignment);
      case CoordinatorCommand.OpenVote _ -> openVote(active, command.timestampMillis());
      case CoordinatorCommand.DecideCommit commit -> decideCommit(active, commit);
      case CoordinatorCommand.DecideAbort abort ->
          DecisionSlot.writeOnce(
              state, active.change(), Outcome.ABORT, abort.reason(), abort.timestampMillis());
    };
  }

  private CommandResult recordIntents(
      ActiveChange active, CoordinatorCommand.RecordIntents command) {
    Change change = active.change();
    if (change.phase() != ChangePhase.SUBMITTED) {
      return new ChangeResult(change);
    }
    List<Integer> memberIds = state.getMembership().listShardIds(ShardState::isMember);
    int shardCount = memberIds.size();
    if (!new HashSet<>(memberIds).containsAll(command.shardIds())) {
      return new Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "shardIds %s are not all members of the cluster".formatted(command.shardIds()));
    }
    List<Integer> shardIds =
        Stream.concat(active.intentShardIds().stream(), command.shardIds().stream())
            .sorted()
            .distinct()
            .toList();
    if (shardIds.size() == shardCount) {
      change =
          change
              .withPhase(ChangePhase.COPYING)
              .withEvent(
                  state.createEvent(
                      command.timestampMillis(),
                      TimelineEvent.Kind.INTENTS_RECORDED,
                      shardCount + " shards"));
    }
    long startEpoch = active.startEpoch() == 0 ? command.epoch() : active.startEpoch();
    return state.putActiveChange(new ActiveChange(change, shardIds, startEpoch, 0, 0));
  }

  private CommandResult openVote(ActiveChange active, long timestampMillis) {
    Change change = active.change();
    if (change.phase() == ChangePhase.VOTING || change.decision() != null) {
      return new ChangeResult(change);
    }
    if (state.listMembers(change).stream().anyMatch(member -> member.phase() != ChangePhase.COPYING)
        || change.controls().suspendsWork()
        || change.controls().postponed()) {
      return new Rejected(
          RejectionCode.INVALID_STATE,
          "cannot open the vote of change %s in phase %s with %s"
              .formatted(change.changeId(), change.phase(), change.controls()));
    }
    TimelineEvent event = state.createEvent(timestampMillis, TimelineEvent.Kind.VOTE_OPENED, "");
    return state.updateActiveMembers(
        change,
        member ->
            member
                .withChange(member.change().withPhase(ChangePhase.VOTING).withEvent(event))
                .withVote(
                    TimerHandler.getProvisionalStartMillis(state.quorumClockMillis),
                    member.voteAttempt()));
  }

  private CommandResult decideCommit(ActiveChange active, CoordinatorCommand.DecideCommit command) {
    Change change = active.change();
    if (change.decision() != null) {
      return new ChangeResult(change);
    }
    for (ActiveChange member : state.listActiveMembers(change)) {
      String memberId = member.change().changeId();
      List<Integer> yesVotes = command.getYesVotes(memberId);
      if (change.phase() != ChangePhase.VOTING
          || command.voteAttempt() != member.voteAttempt()
          || !new HashSet<>(yesVotes).containsAll(member.intentShardIds())) {
        return new Rejected(
            RejectionCode.INVALID_STATE,
            "cannot commit change %s in phase %s with %d of %d yes votes of attempt %d"
                .formatted(
                    memberId,
                    change.phase(),
                    yesVotes.size(),
                    member.intentShardIds().size(),
                    command.voteAttempt()));
      }
    }
    if (state.listMembers(change).stream().anyMatch(member -> member.plan().requiresHandoff())) {
      return state.updateActiveMembers(
          change, member -> member.withHandoff(command.epoch(), member.handedOffShardIds()));
    }
    return DecisionSlot.writeOnce(state, change, Outcome.COMMIT, null, command.timestampMillis());
  }
}
