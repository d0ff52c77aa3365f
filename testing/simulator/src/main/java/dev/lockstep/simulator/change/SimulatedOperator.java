package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeGroup;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.HiddenObjects;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Repack;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.core.move.Reassignment;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A client that submits changes, asks for their status, controls them and modifies partitions. */
final class SimulatedOperator extends SimulatedNode {
  private static final ChangeWindow WINDOW = ChangeWindow.parseWindow("00:00-01:00");
  private static final long CLOSED_WINDOW_MILLIS = 2 * 3_600_000;

  private final SimulatedCluster cluster;
  private int changeCount;
  private int requestCount;

  SimulatedOperator(SimulatedCluster cluster) {
    super(cluster.scheduler, "operator");
    this.cluster = cluster;
  }

  @Override
  protected void initializeProcess() {
    schedulePeriodicTimer(
        400,
        () ->
            cluster.metadata.executeQuery(
                this,
                new Query.GetCatalog(),
                reply ->
                    reply.ifPresent(
                        catalog -> sendRequest(catalog, scheduler.drawElement(catalog.tables())))));
  }

  private void sendRequest(Catalog catalog, Table table) {
    if (cluster.movesPartitions && table.partitions().size() < 4) {
      cluster.metadata.executeCommand(this, drawPartitionCommand(table), _ -> {});
    }
    if (cluster.addsMoves && !table.partitions().isEmpty()) {
      reassignPartition(table);
    }
    if (cluster.submitsMaintenance && scheduler.drawBoolean(0.15)) {
      cluster.tickTimestampMillis = scheduler.drawBoolean(0.4) ? CLOSED_WINDOW_MILLIS : 0;
    }
    Command command =
        switch (scheduler.drawInt(6)) {
          case 0 -> drawPartitionCommand(table);
          case 1 -> cluster.profile == FaultProfile.ALL ? drawControlCommand() : drawSubmit(table);
          default ->
              cluster.submitsGroups && scheduler.drawBoolean(0.7)
                  ? drawGroup(catalog, table)
                  : drawSubmit(table);
        };
    if (cluster.retainsChanges) {
      requestReverts();
    }
    cluster.metadata.executeCommand(
        this,
        cluster.retainsChanges && scheduler.drawBoolean(0.8) ? addRetention(command) : command,
        reply -> {
          if (reply.isEmpty()
              && command instanceof ChangeCommand submit
              && (submit instanceof ChangeCommand.Submit
                  || submit instanceof ChangeCommand.SubmitGroup)) {
            cluster.metadata.executeCommand(
                this, new ChangeCommand.ResolveStatus(submit.changeId(), 0), _ -> {});
          }
        });
  }

  private void requestReverts() {
    for (ActiveChange active : cluster.checker.getMetadata().activeChanges()) {
      if (active.change().plan().reversal() != null && scheduler.drawBoolean(0.2)) {
        cluster.metadata.executeCommand(
            this, new ChangeCommand.Cutover(active.change().changeId(), 0), _ -> {});
      }
    }
  }

  private Command addRetention(Command command) {
    long durationMillis =
        cluster.profile == FaultProfile.ALL && scheduler.drawBoolean(0.5)
            ? 1L + scheduler.drawInt(3_000)
            : Duration.ofDays(1).toMillis();
    return switch (command) {
      case ChangeCommand.Submit submit ->
          new ChangeCommand.Submit(
              submit.changeId(),
              submit.tableId(),
              submit.sourceVersion(),
              addRetention(submit.plan(), durationMillis),
              submit.options(),
              0);
      case ChangeCommand.SubmitGroup group ->
          new ChangeCommand.SubmitGroup(
              group.changeId(),
              group.statements(),
              group.members().stream()
                  .map(
                      member ->
                          new ChangeCommand.SubmitGroup.Member(
                              member.tableId(),
                              member.sourceVersion(),
                              addRetention(member.plan(), durationMillis)))
                  .toList(),
              group.options(),
              0,
              group.catalogEdit());
      default -> command;
    };
  }

  private ChangePlan addRetention(ChangePlan plan, long durationMillis) {
    Strategy strategy = scheduler.drawBoolean(0.5) ? Strategy.COPY : Strategy.IN_PLACE;
    return plan.withRetention(
        new Retention(
            durationMillis,
            ChangePlan.EMPTY.withStrategy(strategy, ""),
            List.of(),
            HiddenObjects.NONE,
            0));
  }

  private Command drawGroup(Catalog catalog, Table firstTable) {
    ChangeCommand.Submit first = drawSubmit(firstTable);
    Table second =
        catalog.tables().stream()
            .filter(table -> !table.equals(firstTable))
            .findFirst()
            .orElseThrow();
    if (cluster.profile == FaultProfile.ALL && scheduler.drawBoolean(0.1)) {
      cluster.invalidRowShardIds.put(
          ChangeGroup.createChangeIds(first.changeId(), 2).getLast(),
          scheduler.drawInt(cluster.shards.size()));
    }
    return new ChangeCommand.SubmitGroup(
        first.changeId(),
        List.of(),
        List.of(
            new ChangeCommand.SubmitGroup.Member(
                first.tableId(), first.sourceVersion(), first.plan()),
            new ChangeCommand.SubmitGroup.Member(
                second.tableId(), second.schemaVersion(), drawPlan(second))),
        first.options(),
        0,
        scheduler.drawBoolean(0.5) ? drawEdit(firstTable, second) : null);
  }

  private CatalogEdit drawEdit(Table growingTable, Table shrinkingTable) {
    int day = ++requestCount;
    return new CatalogEdit(
        List.of(
            new CatalogEdit.Creation(
                growingTable.tableId(), List.of(new Partition(0, "p" + day, day, day + 1L, 0)))),
        shrinkingTable.partitions().stream()
            .limit(1)
            .map(
                leaf ->
                    new CatalogEdit.Drop(shrinkingTable.tableId(), leaf.partitionId(), leaf.name()))
            .toList());
  }

  /** Stands for a scheduler with any policy, whose command can arrive at any time. */
  private void reassignPartition(Table table) {
    MetadataSnapshot metadata = cluster.checker.getMetadata();
    for (ActiveChange active : metadata.activeChanges()) {
      if (active.change().tableId() == table.tableId() && scheduler.drawBoolean(0.5)) {
        long partitionId = scheduler.drawElement(table.partitions()).partitionId();
        cluster.metadata.executeCommand(
            this,
            new CoordinatorCommand.ReassignPartitions(
                metadata.lease().epoch(),
                active.change().changeId(),
                active.change().plan().moveRevision(),
                List.of(
                    new Reassignment(
                        new PartitionLoad(partitionId, 0, 0, Map.of()),
                        scheduler.drawInt(cluster.shards.size()),
                        "a random choice")),
                0),
            _ -> {});
      }
    }
  }

  private ChangePlan drawPlan(Table table) {
    if (cluster.submitsMaintenance && scheduler.drawBoolean(0.5)) {
      return ChangePlan.ofRepack("REPACK", table.schema(), new Repack(List.of()));
    }
    return cluster.movesPartitions
        ? ChangePlan.EMPTY.withMoves(
            cluster.addsMoves && scheduler.drawBoolean(0.5) ? List.of() : drawMoves(table),
            cluster.addsMoves ? 1 : 0)
        : ChangePlan.EMPTY;
  }

  private ChangeCommand.Submit drawSubmit(Table table) {
    String changeId = "change-" + ++changeCount;
    ChangeOptions options = ChangeOptions.DEFAULT;
    if (cluster.profile == FaultProfile.ALL) {
      options =
          new ChangeOptions(
              Strategy.COPY,
              scheduler.drawBoolean(0.25) ? RecoveryPolicy.ABORT : RecoveryPolicy.RESUME,
              scheduler.drawBoolean(0.25) ? 2_000 : options.shardTimeoutMillis(),
              new ChangeControls(false, 0, scheduler.drawBoolean(0.05)));
      if (scheduler.drawBoolean(0.1)) {
        cluster.invalidRowShardIds.put(changeId, scheduler.drawInt(cluster.shards.size()));
      }
    }
    if (cluster.submitsMaintenance && scheduler.drawBoolean(0.5)) {
      options = options.withControls(options.controls().withWindow(WINDOW));
    }
    return new ChangeCommand.Submit(
        changeId, table.tableId(), table.schemaVersion(), drawPlan(table), options, 0);
  }

  private List<Move> drawMoves(Table table) {
    List<Integer> targetIds =
        IntStream.range(0, cluster.shards.size())
            .filter(_ -> scheduler.drawBoolean(0.5))
            .boxed()
            .toList();
    return table.partitions().stream()
        .filter(partition -> !targetIds.isEmpty() && !targetIds.contains(partition.shardId()))
        .map(
            partition ->
                new Move(partition, table.keyType(), Map.of(), scheduler.drawElement(targetIds)))
        .toList();
  }

  private Command drawControlCommand() {
    List<ActiveChange> active = cluster.checker.getMetadata().activeChanges();
    String changeId =
        active.isEmpty() ? "change-" + changeCount : active.getLast().change().changeId();
    return switch (scheduler.drawInt(4)) {
      case 0 -> new ChangeCommand.Cancel(changeId, "cancelled", 0);
      case 1 -> new ChangeCommand.Cutover(changeId, 0);
      default -> new ChangeCommand.SetPaused(changeId, scheduler.drawBoolean(0.15), 0);
    };
  }

  private Command drawPartitionCommand(Table table) {
    String requestId = "request-" + ++requestCount;
    if (!table.partitions().isEmpty() && scheduler.drawBoolean(0.3)) {
      return new CatalogCommand.DropPartition(
          requestId, table.tableId(), scheduler.drawElement(table.partitions()).partitionId());
    }
    return new CatalogCommand.CreatePartitions(
        requestId,
        table.tableId(),
        List.of(
            new CatalogCommand.NewPartition(
                "p" + requestCount, requestCount, requestCount + 1L, null)));
  }
}
