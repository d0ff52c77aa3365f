package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Notification;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the immutable results of queries. Runs on the state machine's thread. */
final class QueryHandler {
  private final MetadataState state;

  QueryHandler(MetadataState state) {
    this.state = state;
  }

  Object answerQuery(Query<?> query) {
    return switch (query) {
      case Query.GetCatalog _ -> state.catalog.withDrops(state.catalog.listPendingDrops());
      case Query.GetTopology _ -> new Topology(List.copyOf(state.placements), state.membership);
      case Query.GetSummary _ ->
          new MetadataSummary(
              state.position,
              state.lease,
              state.catalog.version(),
              state.placements.size(),
              state.membership.version(),
              Topology.hashPrimaries(state.placements));
      case Query.GetShardView shardQuery -> buildShardView(shardQuery);
      case Query.GetCoordinatorView _ ->
          new CoordinatorView(
              state.position,
              state.lease,
              state.placements.size(),
              state.quorumClockMillis,
              state.copyShardTimers(),
              List.copyOf(state.activeChanges.values()),
              state.formatVersion,
              state.getMembership().listShardIds(shardState -> !shardState.isMember()));
      case Query.GetChange(String changeId) ->
          listGroups(Stream.ofNullable(state.changes.get(changeId)));
      case Query.ListChanges(int limit) ->
          listGroups(
              state.changes.sequencedValues().reversed().stream()
                  .filter(
                      change ->
                          change.tableId() != 0 && change.changeId().equals(change.findGroupId()))
                  .limit(Math.max(limit, 0)));
      case Query.IsRequestAccepted(String requestId) -> state.recentRequests.contains(requestId);
      case Query.GetRepository _ -> new RepositorySetting(state.repositoryLocation);
      case Query.ListNotifyingChanges _ ->
          listGroups(
              state.changes.values().stream()
                  .filter(Notification::isPending)
                  .limit(Query.ListNotifyingChanges.MAX_GROUP_COUNT));
      case Query.GetTimeline _ -> new ClusterTimeline(List.copyOf(state.timeline));
    };
  }

  private ChangeList listGroups(Stream<Change> changes) {
    return new ChangeList(changes.map(state::listMembers).flatMap(List::stream).toList());
  }

  private ShardView buildShardView(Query.GetShardView query) {
    int shardId = query.shardId();
    List<ShardChange> changes =
        Stream.concat(state.activeChanges.keySet().stream(), query.changeIds().stream())
            .distinct()
            .map(state.changes::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingLong(Change::targetVersion))
            .map(change -> buildShardChange(change, shardId))
            .toList();
    ShardPlacement placement =
        shardId >= 0 && shardId < state.placements.size() ? state.placements.get(shardId) : null;
    if (!state.membership.getState(shardId).followsCatalog()) {
      return new ShardView(state.position, state.lease.epoch(), placement, 0, null, List.of());
    }
    Catalog catalog =
        query.knownCatalogVersion() < state.catalog.version()
            ? state.catalog.restrictToShard(shardId)
            : null;
    return new ShardView(
        state.position,
        state.lease.epoch(),
        placement,
        state.catalog.version(),
        catalog,
        changes,
        state.catalog.listPendingDrops().stream()
            .filter(drop -> drop.concernsShard(shardId))
            .toList(),
        catalog != null && shardId == 0 ? state.catalog.collectPartitionIds() : Map.of());
  }

  private ShardChange buildShardChange(Change change, int shardId) {
    ActiveChange active = state.activeChanges.get(change.changeId());
    return new ShardChange(
        change.changeId(),
        findIntent(change, shardId),
        divideRateLimit(change),
        change.phase(),
        change.decision(),
        active == null ? 0 : active.voteAttempt(),
        active != null && active.isHandoffOpen(state.lease.epoch()));
  }

  /** The rate limit of a shard applies to the sum of the members that copy rows. */
  private ChangeControls divideRateLimit(Change change) {
    ChangeControls controls = change.controls();
    long copyCount =
        state.listMembers(change).stream()
            .map(Change::plan)
            .filter(plan -> plan.strategy() == Strategy.COPY || !plan.moves().isEmpty())
            .count();
    return controls.withMaxRowsPerSecond(
        Math.ceilDiv(controls.maxRowsPerSecond(), Math.max(copyCount, 1)));
  }

  /** A finished change yields an intent for every shard, so that a late shard can settle it. */
  private @Nullable Intent findIntent(Change change, int shardId) {
    ActiveChange active = state.activeChanges.get(change.changeId());
    if (change.tableId() == 0 || (active != null && !active.hasIntent(shardId))) {
      return null;
    }
    List<Partition> partitions =
        state
            .catalog
            .findTable(change.tableId())
            .map(table -> table.getPartitionsOnShard(shardId))
            .orElse(List.of());
    return new Intent(
        change.changeId(),
        shardId,
        change.tableId(),
        change.tableName(),
        change.sourceVersion(),
        change.targetVersion(),
        change.plan(),
        partitions);
  }
}
