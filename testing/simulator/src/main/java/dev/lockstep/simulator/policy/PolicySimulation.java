package dev.lockstep.simulator.policy;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.PolicyCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.DropBudget;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.core.policy.RangeGrid;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.simulator.kernel.Network;
import dev.lockstep.simulator.kernel.NodeFaults;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One seeded week of a partition policy with an archive, beside late writes, changes, an operator
 * who edits the policy, wrong clocks and faults. A key is a time in milliseconds.
 */
public final class PolicySimulation {
  static final long TABLE_ID = 1;
  static final long CALL_TIMEOUT_MILLIS = 3_000;
  private static final long DAY_MILLIS = 20_000;
  private static final int PREMAKE_COUNT = 2;
  private static final int KEPT_COUNT = 3;
  private static final int MAX_DROPS_PER_DAY = (int) (2 * 86_400_000 / DAY_MILLIS);
  private static final List<Integer> SHARD_IDS = List.of(0, 1, 2);

  static final RangeGrid GRID =
      new RangeGrid() {
        @Override
        public long getBound(long index) {
          return index * DAY_MILLIS;
        }

        @Override
        public long findIndex(long key) {
          return Math.floorDiv(key, DAY_MILLIS);
        }

        @Override
        public String formatName(long lowerBound, String suffix) {
          return "day" + findIndex(lowerBound) + suffix;
        }
      };

  record Export(long leafId, long expiryId, long schemaVersion) {}

  final Scheduler scheduler;
  final Network network;
  final List<SimulatedOwner> owners = new ArrayList<>();
  private final MetadataStateMachine machine = new MetadataStateMachine();
  private final SimulatedNode metadata;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<DiscreteBound> leafBounds;
  private final Map<Long, Integer> rowCountsByLeafId = new HashMap<>();
  private final Map<Export, Integer> exportedRowCounts = new HashMap<>();
  private final Map<Long, Integer> archivedRowCountsByLeafId = new HashMap<>();
  private final List<Long> expiryTimesMillis = new ArrayList<>();
  private long logIndex;
  private long clockErrorMillis;
  private int changeCount;

  private PolicySimulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    network = new Network(scheduler);
    leafBounds =
        scheduler.drawBoolean(0.5)
            ? List.of()
            : List.of(new DiscreteBound.Hash(2, 0), new DiscreteBound.Hash(2, 1));
    metadata =
        new SimulatedNode(scheduler, "metadata") {
          @Override
          protected void initializeProcess() {}
        };
  }

  /** Runs the simulation and throws InvariantViolation at the first violated rule. */
  public static void run(Scheduler scheduler) {
    PolicySimulation simulation = new PolicySimulation(scheduler);
    simulation.createCluster();
    simulation.runWithFaults();
    simulation.checkConvergence();
  }

  private void createCluster() {
    applyCommand(
        new PlacementCommand.InitializeTopology(
            SHARD_IDS.stream().map(id -> List.of("shard-" + id)).toList()));
    applyCommand(
        new CatalogCommand.CreateTable(
            "table",
            new TableDefinition("events", "", Map.of(), "time", KeyType.BIGINT),
            TableSchema.EMPTY));
    if (!leafBounds.isEmpty()) {
      var key = new PartitionKey(PartitionMethod.HASH, "id", KeyType.BIGINT);
      applyCommand(
          new CatalogCommand.CreatePartitionedRange(
              "range", TABLE_ID, 1, new PartitionedRange(0, "first", -DAY_MILLIS, 0, key)));
    }
    List<CatalogCommand.NewPartition> backlog =
        LongStream.range(-2L - scheduler.drawInt(30), -1)
            .mapToObj(
                day ->
                    new CatalogCommand.NewPartition(
                        "old" + day, GRID.getBound(day), GRID.getBound(day + 1), null))
            .toList();
    applyCommand(new CatalogCommand.CreatePartitions("backlog", TABLE_ID, backlog));
    setPolicy(KEPT_COUNT);
    SHARD_IDS.forEach(shardId -> owners.add(new SimulatedOwner(this, shardId)));
    nodes.addAll(owners);
    nodes.addAll(
        List.of(
            metadata,
            new SimulatedHolder(this, "coordinator-0"),
            new SimulatedHolder(this, "coordinator-1")));
    nodes.forEach(SimulatedNode::start);
  }

  private void setPolicy(int keptCount) {
    var interval = new PartitionPolicy.Interval(0, DAY_MILLIS, PartitionPolicy.Unit.KEYS, "UTC");
    applyCommand(
        new PolicyCommand.SetPolicy(
            TABLE_ID,
            new PartitionPolicy(
                PREMAKE_COUNT, keptCount, MAX_DROPS_PER_DAY, "archive", interval, leafBounds),
            false));
  }

  private void runWithFaults() {
    network.setFaultProbability(0.03);
    while (scheduler.getNowMillis() < 7 * DAY_MILLIS) {
      scheduler.runFor(scheduler.drawInt(4_000));
      switch (scheduler.drawInt(8)) {
        case 0, 1 -> NodeFaults.injectRandomFault(scheduler, scheduler.drawElement(nodes));
        case 2, 3 -> commitChange();
        case 4 -> setPolicy(KEPT_COUNT + scheduler.drawInt(3));
        case 5 -> clockErrorMillis = (scheduler.drawInt(2_000) - 500L) * DAY_MILLIS;
        default -> clockErrorMillis = 0;
      }
    }
    network.setFaultProbability(0);
    clockErrorMillis = 0;
    setPolicy(KEPT_COUNT);
    scheduler.runFor(NodeFaults.MAX_FAULT_MILLIS);
  }

  private void commitChange() {
    String changeId = "change-" + ++changeCount;
    long epoch = machine.query(new Query.GetSummary()).lease().epoch();
    applyCommand(
        new ChangeCommand.Submit(
            changeId,
            TABLE_ID,
            getTable().schemaVersion(),
            ChangePlan.EMPTY,
            ChangeOptions.DEFAULT,
            0));
    applyCommand(new CoordinatorCommand.RecordIntents(epoch, changeId, SHARD_IDS, 0));
    applyCommand(new CoordinatorCommand.OpenVote(epoch, changeId, 0));
    applyCommand(new CoordinatorCommand.DecideCommit(epoch, changeId, SHARD_IDS, 0, 0));
    applyCommand(new ChangeCommand.Finish(changeId, 0));
  }

  private void checkConvergence() {
    checkInvariant(
        scheduler.runUntil(
            () -> hasExpectedRanges() && owners.stream().noneMatch(SimulatedOwner::hasClosedLeaf),
            200 * DAY_MILLIS),
        "the policy did not reach its ranges, or left a partition closed",
        getTable());
  }

  /** A wrong clock can have created ranges in the distant future. */
  private boolean hasExpectedRanges() {
    long today = GRID.findIndex(readWallClock());
    return TableRange.listRanges(getTable()).stream()
        .map(range -> GRID.findIndex(range.lowerBound()))
        .filter(day -> day <= today + PREMAKE_COUNT)
        .toList()
        .equals(LongStream.rangeClosed(today - KEPT_COUNT, today + PREMAKE_COUNT).boxed().toList());
  }

  long readWallClock() {
    return scheduler.getNowMillis() + clockErrorMillis;
  }

  <R> void executeQuery(SimulatedNode client, Query<R> query, Consumer<R> callback) {
    network.<R>call(
        client,
        metadata,
        CALL_TIMEOUT_MILLIS,
        reply -> reply.accept(machine.query(query)),
        result -> result.ifPresent(callback));
  }

  void executeCommand(SimulatedNode client, Command command, Consumer<CommandResult> callback) {
    network.<CommandResult>call(
        client,
        metadata,
        CALL_TIMEOUT_MILLIS,
        reply -> reply.accept(applyCommand(command)),
        result -> result.ifPresent(callback));
  }

  private CommandResult applyCommand(Command command) {
    CommandResult result = machine.apply(++logIndex, command);
    if (result instanceof CommandResult.Rejected || command instanceof LeaseCommand.RenewLease) {
      return result;
    }
    scheduler.recordEvent(command.getClass().getSimpleName(), command);
    if (command instanceof PolicyCommand.StartExpiry) {
      checkDropRate();
    } else if (command instanceof PolicyCommand.FinishExpiry finish) {
      checkDrop(finish);
    }
    return result;
  }

  private void checkDropRate() {
    long nowMillis = scheduler.getNowMillis();
    expiryTimesMillis.add(nowMillis);
    checkInvariant(
        expiryTimesMillis.size()
            <= DropBudget.MAX_BURST_COUNT + MAX_DROPS_PER_DAY * (nowMillis / 86_400_000.0),
        "the drops exceeded their limit",
        expiryTimesMillis);
  }

  private void checkDrop(PolicyCommand.FinishExpiry finish) {
    checkInvariant(
        TableRange.listRanges(getTable()).size() >= KEPT_COUNT,
        "a drop left fewer ranges than the policy keeps",
        getTable());
    for (long leafId : finish.leafIds()) {
      archivedRowCountsByLeafId.put(
          leafId,
          exportedRowCounts.getOrDefault(
              new Export(leafId, finish.expiryId(), finish.schemaVersion()), -1));
      acknowledgeRows(leafId, rowCountsByLeafId.getOrDefault(leafId, 0));
    }
    List<Long> pendingIds =
        machine.query(new Query.GetCatalog()).drops().stream()
            .map(DropRecord::getRelationId)
            .toList();
    machine.apply(++logIndex, new CatalogCommand.ConfirmDrops(pendingIds));
  }

  /** Records that clients have written {@code rowCount} rows in all to a leaf. */
  void acknowledgeRows(long leafId, int rowCount) {
    rowCountsByLeafId.put(leafId, rowCount);
    checkInvariant(
        archivedRowCountsByLeafId.getOrDefault(leafId, rowCount) == rowCount,
        "P5: an acknowledged row is in neither the table nor the archive",
        leafId);
  }

  void storeExport(Export export, int rowCount) {
    exportedRowCounts.put(export, rowCount);
  }

  private Table getTable() {
    return machine.query(new Query.GetCatalog()).tables().getFirst();
  }
}
