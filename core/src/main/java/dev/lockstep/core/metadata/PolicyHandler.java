package dev.lockstep.core.metadata;

import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.metadata.CommandResult.Rejected;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.DropBudget;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.NewRange;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.core.policy.TableRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies {@link PolicyCommand}s. Runs on the state machine's thread. */
record PolicyHandler(MetadataState state) {
  CommandResult apply(PolicyCommand command) {
    Table table = state.catalog.findTable(command.tableId()).orElse(null);
    if (table == null) {
      return CatalogHandler.rejectUnknownTable(command.tableId());
    }
    return switch (command) {
      case PolicyCommand.SetPolicy set -> setPolicy(table, set);
      case PolicyCommand.Step step when step.epoch() != state.lease.epoch() ->
          LeaseHandler.rejectEpoch(step.epoch(), state.lease);
      case PolicyCommand.Step step -> {
        PolicyState policy = table.policy();
        yield policy == null ? rejectObsoleteStep(table) : applyStep(table, policy, step);
      }
    };
  }

  private CommandResult applyStep(Table table, PolicyState policy, PolicyCommand.Step step) {
    return switch (step) {
      case PolicyCommand.CreateRange create ->
          new PolicyHandler(state.createCopy()).createRange(table, policy.policy(), create)
                  instanceof Rejected rejection
              ? rejection
              : createRange(table, policy.policy(), create);
      case PolicyCommand.StartExpiry start -> startExpiry(table, policy, start);
      case PolicyCommand.CancelExpiry cancel ->
          policy.hasExpiry(cancel.expiryId())
              ? putPolicy(table, policy.withoutExpiry())
              : rejectObsoleteStep(table);
      case PolicyCommand.FinishExpiry finish -> finishExpiry(table, policy, finish);
    };
  }

  /** A repeated command neither refills the budget nor discards a running export. */
  private CommandResult setPolicy(Table table, PolicyCommand.SetPolicy command) {
    PartitionPolicy policy = command.policy();
    if (policy == null) {
      return putPolicy(table, null);
    } else if (table.definition().getKey().isDiscrete()) {
      return new Rejected(
          RejectionCode.UNSUPPORTED,
          "table \"%s\" is not partitioned by range".formatted(table.name()));
    }
    PolicyState previous = table.policy();
    boolean continuesExpiry =
        previous != null
            && !command.suspendsDrops()
            && Objects.equals(previous.policy().keptCount(), policy.keptCount())
            && Objects.equals(previous.policy().archiveLocation(), policy.archiveLocation());
    state.raiseFormatVersion(MetadataSnapshot.GROUP_FORMAT_VERSION);
    return putPolicy(
        table,
        new PolicyState(
            policy,
            previous == null ? DropBudget.FULL : previous.budget(),
            previous != null && continuesExpiry ? previous.expiry() : null,
            command.suspendsDrops()));
  }

  /** A rejection can leave a part applied. */
  private CommandResult createRange(
      Table table, PartitionPolicy policy, PolicyCommand.CreateRange command) {
    NewRange range = command.range();
    PartitionKey key = table.findSubpartitionKey();
    if (range.leafNames().size() != policy.leafBounds().size()) {
      return rejectObsoleteStep(table);
    } else if (key == null || range.leafNames().isEmpty()) {
      return createLeaf(command, range.name(), null, null);
    }
    var request =
        new CatalogCommand.CreatePartitionedRange(
            "",
            table.tableId(),
            table.schemaVersion(),
            new PartitionedRange(0, range.name(), range.lowerBound(), range.upperBound(), key));
    CommandResult result = new CatalogHandler(state).createPartitionedRange(table, request);
    for (int index = 0;
        index < range.leafNames().size() && !(result instanceof Rejected);
        index++) {
      result =
          createLeaf(
              command,
              range.leafNames().get(index),
              policy.leafBounds().get(index),
              getTable(command).partitionedRanges().getLast());
    }
    return result;
  }

  private CommandResult createLeaf(
      PolicyCommand.CreateRange command,
      String name,
      @Nullable DiscreteBound bound,
      @Nullable PartitionedRange parent) {
    long lowerBound = command.range().lowerBound();
    long upperBound = command.range().upperBound();
    Table table = getTable(command);
    // No leaf of a new range can be moving.
    PartitionLayout layout =
        new PartitionLayout(
            table.partitions(), table.partitionedRanges(), List.of(), state.placements);
    layout.excludeShards(state.membership.states().keySet());
    Integer shardId =
        layout
            .findShard(
                new NewPartition(name, lowerBound, upperBound, null, true, bound, parent, false),
                command.shardGroups())
            .orElse(null);
    return new CatalogHandler(state)
        .createPartitions(
            command.tableId(),
            List.of(
                new NewPartition(
                    name, lowerBound, upperBound, shardId, true, bound, parent, false)));
  }

  private CommandResult startExpiry(
      Table table, PolicyState policy, PolicyCommand.StartExpiry command) {
    if (!(PolicyPlanner.planExpiry(table, policy, state.lease, command.currentKey())
            instanceof PolicyPlanner.Start(TableRange range))
        || range.partitionId() != command.partitionId()) {
      return rejectObsoleteStep(table);
    }
    return putPolicy(
        table,
        new PolicyState(
            policy.policy(),
            policy.budget().withDrop(state.lease, policy.policy().maxDropsPerDay()),
            new PolicyState.Expiry(state.catalog.version() + 1, range.name(), range.lowerBound()),
            false));
  }

  private CommandResult finishExpiry(
      Table table, PolicyState policy, PolicyCommand.FinishExpiry command) {
    PolicyState.Expiry expiry = policy.expiry();
    TableRange range =
        TableRange.listRanges(table).stream()
            .filter(candidate -> expiry != null && candidate.matchesExpiry(expiry))
            .findFirst()
            .orElse(null);
    if (range == null
        || !policy.hasExpiry(command.expiryId())
        || !range.listLeafIds().equals(command.leafIds())
        || table.schemaVersion() != command.schemaVersion()) {
      return rejectObsoleteStep(table);
    }
    CommandResult result =
        new DropHandler(state)
            .dropRelations(
                List.of(new RelationId(table.tableId(), range.partitionId())),
                DropHandler.Mode.DROP_AND_CONFIRM);
    return result instanceof Rejected
        ? result
        : putPolicy(getTable(command), policy.withoutExpiry());
  }

  private CommandResult putPolicy(Table table, @Nullable PolicyState policy) {
    if (!Objects.equals(table.policy(), policy)) {
      state.putTable(table.withPolicy(policy));
    }
    return state.acceptCommand();
  }

  private Table getTable(PolicyCommand command) {
    return state.catalog.findTable(command.tableId()).orElseThrow();
  }

  private static Rejected rejectObsoleteStep(Table table) {
    return new Rejected(
        RejectionCode.INVALID_STATE,
        "table \"%s\" or its policy has changed since the step was planned"
            .formatted(table.name()));
  }
}
