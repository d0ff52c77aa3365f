package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link CatalogEdit}. A rejection can leave a part applied, so every caller first tries
 * it on a copy of the state. Runs on the state machine's thread.
 */
final class CatalogEditHandler {
  private CatalogEditHandler() {}

  static CommandResult applyAtomically(MetadataState state, CatalogEdit edit) {
    Rejected rejection = applyEdit(state.createCopy(), edit);
    if (rejection != null) {
      return rejection;
    }
    applyEdit(state, edit);
    return state.acceptCommand();
  }

  /** Returns the edit that the COMMIT of the group of {@code change} applies, or null. */
  static @Nullable CatalogEdit findEdit(MetadataState state, Change change) {
    ChangeGroup group = state.listMembers(change).getFirst().plan().group();
    return group == null ? null : group.catalogEdit();
  }

  /** Returns whether the cause of {@code rejection} ends without an operator. */
  static boolean isTemporary(Rejected rejection) {
    return switch (rejection.code()) {
      case VOTE_OPEN, DROP_PENDING, CHANGE_IN_PROGRESS -> true;
      default -> false;
    };
  }

  /**
   * Applies an edit that has waited for its change. It omits what other clients have done
   * meanwhile, and follows the partitions that have moved.
   */
  static @Nullable Rejected applyDeferredEdit(MetadataState state, CatalogEdit edit) {
    return applyEdit(
        state,
        new CatalogEdit(
            edit.creations().stream().map(creation -> omitExisting(state, creation)).toList(),
            edit.drops().stream()
                .flatMap(
                    drop ->
                        state
                            .catalog
                            .findTable(drop.tableId())
                            .flatMap(table -> resolveDrop(table, drop))
                            .stream())
                .toList()));
  }

  private static CatalogEdit.Creation omitExisting(
      MetadataState state, CatalogEdit.Creation creation) {
    List<Partition> existing =
        state.catalog.findTable(creation.tableId()).map(Table::partitions).orElse(List.of());
    return new CatalogEdit.Creation(
        creation.tableId(),
        creation.partitions().stream()
            .filter(
                partition ->
                    existing.stream().noneMatch(createRequest(partition)::matchesPartition))
            .toList());
  }

  private static Optional<CatalogEdit.Drop> resolveDrop(Table table, CatalogEdit.Drop drop) {
    Long id = drop.partitionId();
    if (id == null
        || table.partitions().stream().anyMatch(leaf -> leaf.partitionId() == id)
        || table.partitionedRanges().stream().anyMatch(range -> range.partitionId() == id)) {
      return Optional.of(drop);
    }
    // The partitions of an adopted table never move, and can share a name.
    return table
        .findPartitionByName(drop.name())
        .filter(_ -> !table.isAdopted())
        .map(moved -> new CatalogEdit.Drop(drop.tableId(), moved.partitionId(), drop.name()));
  }

  private static @Nullable Rejected applyEdit(MetadataState state, CatalogEdit edit) {
    for (CatalogEdit.Creation creation : edit.creations()) {
      List<NewPartition> requests =
          creation.partitions().stream().map(CatalogEditHandler::createRequest).toList();
      if (!requests.isEmpty()
          && new CatalogHandler(state).createPartitions(creation.tableId(), requests)
              instanceof Rejected rejection) {
        return rejection;
      }
    }
    List<RelationId> targets =
        edit.drops().stream()
            .map(drop -> new RelationId(drop.tableId(), drop.partitionId()))
            .distinct()
            .toList();
    return !targets.isEmpty()
            && new DropHandler(state).dropRelations(targets, DropHandler.Mode.DROP_AND_CONFIRM)
                instanceof Rejected rejection
        ? rejection
        : null;
  }

  private static NewPartition createRequest(Partition partition) {
    return new NewPartition(
        partition.name(),
        partition.lowerBound(),
        partition.upperBound(),
        null,
        true,
        partition.discreteBound(),
        partition.parent(),
        false);
  }
}
