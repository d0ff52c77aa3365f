package dev.lockstep.core.metadata;

import dev.lockstep.core.model.ChangePhase;
import java.util.List;

/**
 * The replicated state machine of the metadata group. It checks every precondition of every
 * command, and its state is a function of the log alone.
 *
 * <p>Not thread-safe: the caller serializes all calls. Results and snapshots are immutable.
 */
public final class MetadataStateMachine {
  private final MetadataState state = new MetadataState();
  private final CatalogHandler catalogHandler = new CatalogHandler(state);
  private final ChangeHandler changeHandler = new ChangeHandler(state);
  private final CommitProtocolHandler commitProtocolHandler = new CommitProtocolHandler(state);
  private final LeaseHandler leaseHandler = new LeaseHandler(state);
  private final PlacementHandler placementHandler = new PlacementHandler(state);
  private final TimerHandler timerHandler = new TimerHandler(state);
  private final QueryHandler queryHandler = new QueryHandler(state);

  /** Applies the command that is committed at {@code logIndex}. */
  public CommandResult apply(long logIndex, Command command) {
    state.position = logIndex;
    return switch (command) {
      case CatalogCommand catalog -> catalogHandler.apply(catalog);
      case ChangeCommand change -> changeHandler.apply(change);
      case CoordinatorCommand coordinator -> commitProtocolHandler.apply(coordinator);
      case HandoffCommand handoff -> new MoveHandler(state).apply(handoff);
      case LeaseCommand lease -> leaseHandler.apply(lease);
      case MembershipCommand membership -> new MembershipHandler(state).apply(membership);
      case NotificationCommand.AcknowledgeEvents acknowledgement ->
          new NotificationHandler(state).acknowledgeEvents(acknowledgement);
      case PolicyCommand policy -> new PolicyHandler(state).apply(policy);
      case RepositoryCommand.SetRepository(String location) -> {
        state.repositoryLocation = location;
        state.raiseFormatVersion(MetadataSnapshot.REPOSITORY_FORMAT_VERSION);
        yield state.acceptCommand();
      }
      case TimerCommand timer -> timerHandler.apply(timer);
      case PlacementCommand placement -> placementHandler.apply(placement);
    };
  }

  /**
   * Returns whether applying {@code command} now would only refresh values that are sent
   * periodically, unless it expires a deadline.
   */
  public boolean isRecomputable(Command command) {
    return command instanceof LeaseCommand.RenewLease
        || command instanceof TimerCommand
        || (command instanceof PlacementCommand.RecordPositions record
            && record.positions().stream().allMatch(placementHandler::continuesTerm));
  }

  /** Returns the phases of the unfinished changes. An expired deadline modifies one. */
  public List<ChangePhase> listActivePhases() {
    return state.activeChanges.values().stream().map(active -> active.change().phase()).toList();
  }

  /** Answers {@code query} from the applied state. */
  public <R> R query(Query<R> query) {
    return query.resultType().cast(queryHandler.answerQuery(query));
  }

  public MetadataSnapshot takeSnapshot() {
    return state.takeSnapshot();
  }

  /** Replaces the whole state with {@code snapshot}. */
  public void restoreSnapshot(MetadataSnapshot snapshot) {
    state.restoreSnapshot(snapshot);
  }
}
