package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Drops tables and partitions, and keeps their records. Runs on the state machine's thread. */
record DropHandler(MetadataState state) {
  /** With these, a shard that returns with an older copy repeats the drops. */
  private static final int MAX_CONFIRMED_DROPS = 1_000;

  /** What a shard does with a relation that leaves the catalog. */
  enum Mode {
    KEEP,
    DROP,
    DROP_AND_CONFIRM
  }

  CommandResult dropRelations(List<RelationId> targets, Mode mode) {
    for (RelationId target : targets) {
      Rejected rejection = validateTarget(target);
      if (rejection != null) {
        return rejection;
      }
    }
    List<DropRecord> drops = new ArrayList<>(state.catalog.drops());
    for (RelationId target : targets) {
      // An earlier target can contain this one.
      Table table = state.catalog.findTable(target.tableId()).orElse(null);
      if (table != null && target.partitionId() == null) {
        state.removeTable(table.tableId());
        drops.removeIf(drop -> drop.tableId() == table.tableId());
        if (mode != Mode.KEEP) {
          drops.add(new DropRecord(state.catalog.version(), table.tableId(), null, false));
        }
      } else if (table != null && target.partitionId() != null) {
        for (Partition partition : removePartition(table, target.partitionId())) {
          if (mode != Mode.KEEP) {
            drops.add(
                new DropRecord(
                    state.catalog.version(),
                    table.tableId(),
                    partition,
                    mode == Mode.DROP_AND_CONFIRM));
          }
        }
      }
    }
    if (mode == Mode.DROP_AND_CONFIRM) {
      state.raiseFormatVersion(MetadataSnapshot.DROP_RECORD_FORMAT_VERSION);
    }
    return putDrops(drops);
  }

  CommandResult confirmDrops(List<Long> partitionIds) {
    Set<Long> confirmedIds = Set.copyOf(partitionIds);
    return putDrops(
        state.catalog.drops().stream()
            .map(
                drop ->
                    confirmedIds.contains(drop.getRelationId()) ? drop.withConfirmation() : drop)
            .toList());
  }

  /** Returns why {@code created} cannot be added to a table yet, or null if it can. */
  @Nullable Rejected checkNotReserved(long tableId, Partition created) {
    for (DropRecord drop : state.catalog.drops()) {
      Partition dropped = drop.partition();
      if (drop.pending()
          && drop.tableId() == tableId
          && dropped != null
          && state.membership.getState(dropped.shardId()).isMember()
          && (dropped.name().equals(created.name())
              || dropped.overlapsPartition(created)
              || dropped.hasSameParent(created))) {
        return new Rejected(
            RejectionCode.DROP_PENDING,
            "partition \"%s\" cannot be created until shard %d has dropped partition \"%s\""
                .formatted(created.name(), dropped.shardId(), dropped.name()));
      }
    }
    return null;
  }

  private @Nullable Rejected validateTarget(RelationId target) {
    Table table = state.catalog.findTable(target.tableId()).orElse(null);
    Long partitionId = target.partitionId();
    if (table == null) {
      return CatalogHandler.rejectUnknownTable(target.tableId());
    } else if (partitionId == null) {
      return state
          .findRunningChange(table.tableId())
          .map(CatalogHandler::rejectRunningChange)
          .orElse(null);
    }
    Rejected frozen = new CatalogHandler(state).checkPartitionsUnfrozen(table.tableId());
    if (frozen != null
        || table.partitions().stream().anyMatch(leaf -> leaf.partitionId() == partitionId)
        || table.partitionedRanges().stream()
            .anyMatch(range -> range.partitionId() == partitionId)) {
      return frozen;
    }
    return new Rejected(
        RejectionCode.UNKNOWN_RELATION,
        "table \"%s\" has no partition with id %d".formatted(table.name(), partitionId));
  }

  /** Returns the leaves that it has removed. */
  private List<Partition> removePartition(Table table, long partitionId) {
    Predicate<Partition> isRemoved =
        partition ->
            partition.partitionId() == partitionId
                || (partition.parent() != null && partition.parent().partitionId() == partitionId);
    List<Partition> removed = table.partitions().stream().filter(isRemoved).toList();
    state.putTable(
        table
            .withPartitions(table.partitions().stream().filter(isRemoved.negate()).toList())
            .withPartitionedRanges(
                table.partitionedRanges().stream()
                    .filter(range -> range.partitionId() != partitionId)
                    .toList()));
    for (Partition partition : removed) {
      state
          .findRunningChange(table.tableId())
          .filter(change -> change.decision() == null)
          .ifPresent(change -> new MoveHandler(state).cancelMove(change, partition.partitionId()));
    }
    return removed;
  }

  private CommandResult putDrops(List<DropRecord> drops) {
    long excessCount = drops.stream().filter(drop -> !drop.pending()).count() - MAX_CONFIRMED_DROPS;
    List<DropRecord> retained = new ArrayList<>();
    for (DropRecord drop : drops) {
      if (drop.pending() || excessCount-- <= 0) {
        retained.add(drop);
      }
    }
    state.catalog = state.catalog.withDrops(retained);
    return state.acceptCommand();
  }
}
