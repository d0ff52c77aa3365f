package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.WalPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The metadata's part of a restore point. Only client commits pause while the shards' positions are
 * read, so the positions can divide any other work. That is harmless if a restore aborts the work,
 * or if its decision precedes the point and every shard can repeat it alone.
 */
public final class RestorePointRules {
  /** Exceeds what the source cluster can have allocated after a point. */
  private static final long COUNTER_GAP = Catalog.RECOVERY_VERSION_GAP;

  private RestorePointRules() {}

  /**
   * Returns why positions that were read between the states {@code before} and {@code after} are no
   * restore point.
   */
  public static Optional<String> findObstacle(MetadataSnapshot before, MetadataSnapshot after) {
    if (before.catalog().version() != after.catalog().version()
        || !before.recentRequests().equals(after.recentRequests())
        || !before.membership().equals(after.membership())) {
      return Optional.of("the catalog or the shards changed during the attempt");
    }
    return findObstacle(before).or(() -> findObstacle(after));
  }

  /** Returns why no restore point can be recorded in {@code state}. */
  public static Optional<String> findObstacle(MetadataSnapshot state) {
    for (ActiveChange active : state.activeChanges()) {
      Change change = active.change();
      if (change.phase() == ChangePhase.VOTING || change.hasOutcome(Outcome.COMMIT)) {
        return Optional.of("change %s is %s".formatted(change.changeId(), change.phase()));
      }
    }
    if (!state.catalog().listPendingDrops().isEmpty()) {
      return Optional.of("a drop is pending");
    }
    return state.membership().states().entrySet().stream()
        .filter(shard -> !shard.getValue().isMember() && shard.getValue() != ShardState.REMOVED)
        .findFirst()
        .map(shard -> "shard %d is %s".formatted(shard.getKey(), shard.getValue()));
  }

  /** Returns whether a restore of {@code state} commits a prepared transaction with that DDL. */
  public static boolean isDdlCommitted(
      MetadataSnapshot state, boolean isChange, String decisionId) {
    MetadataStateMachine machine = new MetadataStateMachine();
    machine.restoreSnapshot(state);
    return isChange
        ? machine
            .query(new Query.GetChange(decisionId))
            .findFirst()
            .filter(change -> change.hasOutcome(Outcome.COMMIT))
            .isPresent()
        : machine.query(new Query.IsRequestAccepted(decisionId));
  }

  /**
   * Returns {@code snapshot} without the values that change in an idle cluster, and without the
   * notification URLs: a restored cluster would post other outcomes under the source's change ids.
   */
  public static MetadataSnapshot removeTransientState(MetadataSnapshot snapshot) {
    MetadataState state = new MetadataState();
    state.restoreSnapshot(snapshot);
    state.position = 0;
    state.lease = new CoordinatorLease(snapshot.lease().epoch(), null, 0, 0);
    state.quorumClockMillis = 0;
    state.unreachableSinceMillis.clear();
    state.membership = state.getMembership();
    state.placements = new ArrayList<>();
    state.repositoryLocation = null;
    for (Change change : snapshot.changes()) {
      state.putChange(change.withOptions(change.options().withNotification(null)));
    }
    return state.takeSnapshot();
  }

  /**
   * Returns the metadata that replaces that of the empty cluster {@code target}. Undecided changes
   * are aborted, every counter exceeds those of both clusters, and each shard awaits an election
   * among the copies that were staged for {@code restoreId}.
   *
   * @param stored a result of {@link #removeTransientState}
   * @param positions those of the restore point
   */
  public static MetadataSnapshot buildRestoredSnapshot(
      MetadataSnapshot stored,
      Map<Integer, WalPosition> positions,
      MetadataSnapshot target,
      String restoreId,
      long timestampMillis) {
    MetadataState state = new MetadataState();
    state.restoreSnapshot(stored);
    state.position = target.position() + COUNTER_GAP;
    state.lease =
        new CoordinatorLease(
            stored.lease().epoch() + target.lease().epoch() + COUNTER_GAP, null, 0, 0);
    state.lastId += COUNTER_GAP;
    state.lastSchemaVersion += COUNTER_GAP;
    Catalog catalog = stored.catalog();
    state.catalog =
        new Catalog(
            catalog.version() + target.catalog().version() + COUNTER_GAP,
            catalog.tables().stream().map(RestorePointRules::suspendDrops).toList(),
            catalog.drops(),
            catalog.minimumVersion());
    state.membership = mergeMemberships(stored.membership(), target.membership());
    state.raiseFormatVersion(target.formatVersion());
    for (ShardPlacement placement : target.placements()) {
      WalPosition position = positions.get(placement.shardId());
      state.placements.add(
          position == null ? placement : placement.withRestoredData(restoreId, position));
    }
    for (ActiveChange active : stored.activeChanges()) {
      new ChangeHandler(state)
          .apply(
              new ChangeCommand.Cancel(
                  active.change().changeId(),
                  "the cluster was restored to a time before the decision",
                  timestampMillis));
    }
    return state.takeSnapshot();
  }

  private static Table suspendDrops(Table table) {
    return table.policy() == null ? table : table.withPolicy(table.policy().withSuspendedDrops());
  }

  /** The sequences depend on the source's counts, and the addresses are the target's. */
  private static Membership mergeMemberships(Membership source, Membership target) {
    return source.version() == 0 && target.version() == 0
        ? Membership.INITIAL
        : new Membership(
            source.version() + target.version() + 1,
            source.initialShardCount(),
            source.shardCount(),
            source.sequenceStride(),
            source.states(),
            List.copyOf(target.addedNodes()));
  }
}
