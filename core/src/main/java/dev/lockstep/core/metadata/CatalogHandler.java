package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies catalog commands. Runs on the state machine's thread. */
final class CatalogHandler {

  private final MetadataState state;

  CatalogHandler(MetadataState state) {
    this.state = state;
  }

  CommandResult apply(CatalogCommand command) {
    DropHandler drops = new DropHandler(state);
    if (command instanceof CatalogCommand.ConfirmDrops confirmation) {
      return drops.confirmDrops(confirmation.partitionIds());
    } else if (state.recentRequests.contains(command.requestId())) {
      return state.acceptCommand();
    } else if (RequestDecisions.resolveAbort(state, command)) {
      return RequestDecisions.rejectAborted();
    }
    CommandResult result =
        switch (command) {
          case CatalogCommand.DecideRequest _, CatalogCommand.ConfirmDrops _ ->
              state.acceptCommand();
          case CatalogCommand.CreateTable create -> createTable(create);
          case CatalogCommand.AdoptTable adopt -> adoptTable(adopt);
          case CatalogCommand.DropTable drop ->
              drops.dropRelations(
                  List.of(new RelationId(drop.tableId(), null)),
                  drop.recordsDrop() ? DropHandler.Mode.DROP : DropHandler.Mode.KEEP);
          case CatalogCommand.CreatePartitions create ->
              createPartitions(create.tableId(), create.partitions());
          case CatalogCommand.CreatePartitionedRange create ->
              applyToTable(create.tableId(), table -> createPartitionedRange(table, create));
          case CatalogCommand.SetRejectedPartitions update ->
              applyToTable(update.tableId(), table -> setRejectedPartitions(table, update));
          case CatalogCommand.DropPartition drop ->
              drops.dropRelations(
                  List.of(new RelationId(drop.tableId(), drop.partitionId())),
                  drop.recordsDrop() ? DropHandler.Mode.DROP : DropHandler.Mode.KEEP);
          case CatalogCommand.DropRelations drop ->
              drops.dropRelations(drop.targets(), DropHandler.Mode.DROP_AND_CONFIRM);
          case CatalogCommand.EditCatalog(_, CatalogEdit edit) ->
              CatalogEditHandler.applyAtomically(state, edit);
          case CatalogCommand.RaiseMinimumVersion _ -> raiseMinimumVersion();
        };
    if (result instanceof CommandResult.Accepted) {
      if (state.catalog.tables().stream()
          .anyMatch(table -> table.listKeys().getLast().isDiscrete())) {
        // An earlier release would ignore the discrete bounds.
        state.raiseFormatVersion(MetadataSnapshot.MOVE_FORMAT_VERSION);
      }
      RequestDecisions.recordAcceptance(state, command.requestId());
    }
    return result;
  }

  static Rejected rejectUnknownTable(long tableId) {
    return new Rejected(
        RejectionCode.UNKNOWN_RELATION, "table with id " + tableId + " does not exist");
  }

  static Rejected rejectRunningChange(Change change) {
    return new Rejected(RejectionCode.CHANGE_IN_PROGRESS, change.describeConflict());
  }

  static Rejected rejectDuplicateName(String name) {
    return new Rejected(
        RejectionCode.DUPLICATE_RELATION, "relation \"" + name + "\" already exists");
  }

  private CommandResult applyToTable(long tableId, Function<Table, CommandResult> operation) {
    return state
        .catalog
        .findTable(tableId)
        .map(operation)
        .orElseGet(() -> rejectUnknownTable(tableId));
  }

  CommandResult createPartitions(long tableId, List<NewPartition> requests) {
    Rejected frozen = checkPartitionsUnfrozen(tableId);
    return frozen == null
        ? applyToTable(tableId, table -> createPartitions(table, requests))
        : frozen;
  }

  /** Returns why no partition of a table can be created or dropped, or null if one can. */
  @Nullable Rejected checkPartitionsUnfrozen(long tableId) {
    Change running = state.findRunningChange(tableId).orElse(null);
    if (running != null && running.phase() == ChangePhase.VOTING) {
      return new Rejected(
          RejectionCode.VOTE_OPEN,
          "the partitions of table \"%s\" are frozen while change %s is voting"
              .formatted(running.tableName(), running.findGroupId()));
    }
    return null;
  }

  private CommandResult createTable(CatalogCommand.CreateTable command) {
    Rejected frozen = new MembershipHandler(state).checkSchemaUnfrozen();
    if (frozen != null) {
      return frozen;
    }
    Set<String> names = collectRelationNames();
    if (names.contains(command.definition().name())) {
      return rejectDuplicateName(command.definition().name());
    }
    for (TableSchema.Index index : command.schema().indexes()) {
      if (names.contains(index.name())) {
        return rejectDuplicateName(index.name());
      }
    }
    state.putTable(
        new Table(
            ++state.lastId,
            command.definition(),
            Table.INITIAL_VERSION,
            command.schema(),
            List.of(),
            List.of()));
    return state.acceptCommand();
  }

  private CommandResult adoptTable(CatalogCommand.AdoptTable command) {
    if (collectRelationNames().contains(command.definition().name())) {
      return rejectDuplicateName(command.definition().name());
    }
    return createPartitions(
        new Table(
            ++state.lastId,
            command.definition(),
            Table.INITIAL_VERSION,
            command.schema(),
            List.of(),
            List.of()),
        command.partitions());
  }

  private CommandResult raiseMinimumVersion() {
    long version = state.catalog.version() + 1;
    state.catalog = new Catalog(version, state.catalog.tables(), state.catalog.drops(), version);
    state.raiseFormatVersion(MetadataSnapshot.DROP_RECORD_FORMAT_VERSION);
    return state.acceptCommand();
  }

  private CommandResult createPartitions(Table table, List<NewPartition> requests) {
    if (state.placements.isEmpty()) {
      return new Rejected(RejectionCode.INVALID_STATE, "the topology is not initialized");
    }
    Set<String> names = collectRelationNames();
    // Only a partition that already exists on its server is requested with a shard.
    boolean repeatsNames =
        table.allowsRepeatedPartitionNames()
            && requests.stream().allMatch(request -> request.shardId() != null);
    if (repeatsNames) {
      table.partitions().forEach(partition -> names.remove(partition.name()));
    }
    PartitionLayout layout = createLayout(table);
    long lastId = state.lastId;
    for (NewPartition request : requests) {
      Rejected rejection =
          (repeatsNames
                  ? !names.contains(request.name()) && !layout.hasNameOnShard(request)
                  : names.add(request.name()))
              ? layout.validatePartition(request)
              : rejectDuplicateName(request.name());
      if (rejection == null) {
        rejection =
            new DropHandler(state).checkNotReserved(table.tableId(), request.toPartition(0, 0));
      }
      if (rejection != null) {
        return rejection;
      }
      layout.addPartition(++lastId, request);
    }
    state.lastId = lastId;
    state.putTable(table.withPartitions(layout.getPartitions()));
    return state.acceptCommand();
  }

  private PartitionLayout createLayout(Table table) {
    List<Move> moves =
        state
            .findRunningChange(table.tableId())
            .filter(change -> change.decision() == null)
            .map(change -> change.plan().moves())
            .orElse(List.of());
    PartitionLayout layout =
        new PartitionLayout(table.partitions(), table.partitionedRanges(), moves, state.placements);
    layout.excludeShards(state.membership.states().keySet());
    layout.setAdopted(table.isAdopted());
    return layout;
  }

  CommandResult createPartitionedRange(Table table, CatalogCommand.CreatePartitionedRange command) {
    PartitionedRange range = command.range();
    NewPartition request =
        new NewPartition(range.name(), range.lowerBound(), range.upperBound(), null);
    Rejected rejection =
        collectRelationNames().contains(range.name())
            ? rejectDuplicateName(range.name())
            : createLayout(table).validatePartition(request);
    if (rejection == null) {
      rejection =
          new DropHandler(state).checkNotReserved(table.tableId(), request.toPartition(0, 0));
    }
    if (rejection == null) {
      rejection = validateSubpartitionKey(table, range.key(), command.schemaVersion());
    }
    if (rejection != null) {
      return rejection;
    }
    List<PartitionedRange> ranges = new ArrayList<>(table.partitionedRanges());
    ranges.add(
        new PartitionedRange(
            ++state.lastId, range.name(), range.lowerBound(), range.upperBound(), range.key()));
    state.putTable(table.withPartitionedRanges(ranges));
    return state.acceptCommand();
  }

  /**
   * While a table has a subpartition key, each change preserves it. The first use must exclude
   * others.
   */
  private @Nullable Rejected validateSubpartitionKey(
      Table table, PartitionKey key, long schemaVersion) {
    PartitionKey existing = table.findSubpartitionKey();
    if (existing != null) {
      return existing.equals(key)
          ? null
          : new Rejected(
              RejectionCode.UNSUPPORTED,
              "all partitioned partitions of \"%s\" must use PARTITION BY %s"
                  .formatted(table.name(), existing.formatClause()));
    }
    Change running = state.findRunningChange(table.tableId()).orElse(null);
    if (running != null && !running.plan().preservesSubpartitionKey(key)) {
      return rejectRunningChange(running);
    }
    return schemaVersion == table.schemaVersion()
        ? null
        : new Rejected(
            RejectionCode.STALE_SCHEMA_VERSION,
            "the partition key was validated for schema version %d, but table \"%s\" is at version %d"
                .formatted(schemaVersion, table.name(), table.schemaVersion()));
  }

  private CommandResult setRejectedPartitions(
      Table table, CatalogCommand.SetRejectedPartitions command) {
    Stream<Partition> retained =
        table.rejectedPartitions().stream()
            .filter(partition -> partition.shardId() != command.shardId());
    state.putTable(
        table.withRejectedPartitions(
            Stream.concat(retained, command.partitions().stream()).toList()));
    return state.acceptCommand();
  }

  /**
   * Clients see all managed relations in one namespace, so their names must not collide. A running
   * change reserves the names of its indexes.
   */
  Set<String> collectRelationNames() {
    Set<String> names = new HashSet<>();
    for (Table table : state.catalog.tables()) {
      names.add(table.name());
      table.partitions().forEach(partition -> names.add(partition.name()));
      table.partitionedRanges().forEach(range -> names.add(range.name()));
      table.schema().indexes().forEach(index -> names.add(index.name()));
    }
    for (ActiveChange active : state.activeChanges.values()) {
      Change change = active.change();
      if (change.state() == ChangeState.RUNNING) {
        change.plan().resultingSchema().indexes().forEach(index -> names.add(index.name()));
      }
    }
    return names;
  }
}
