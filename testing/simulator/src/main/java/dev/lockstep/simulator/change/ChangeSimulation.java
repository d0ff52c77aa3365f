package dev.lockstep.simulator.change;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Reversal;
import dev.lockstep.simulator.kernel.NodeFaults;
import dev.lockstep.simulator.kernel.Scheduler;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** One seeded run of consecutive changes under faults, followed by the liveness checks. */
public final class ChangeSimulation {
  static final long FINAL_ANSWER_TIMEOUT_MILLIS = 60_000;
  private static final long CLEANUP_TIMEOUT_MILLIS = 15_000;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;

  private ChangeSimulation(Scheduler scheduler, int shardCount) {
    this.scheduler = scheduler;
    this.cluster =
        new SimulatedCluster(
            scheduler,
            scheduler.drawBoolean(0.15) ? FaultProfile.COORDINATORS : FaultProfile.ALL,
            shardCount);
  }

  /** Runs the simulation and throws InvariantViolation at the first violated promise. */
  public static void run(Scheduler scheduler, int shardCount) {
    runPhases(new ChangeSimulation(scheduler, shardCount));
  }

  /** Like {@link #run}, with changes that move partitions. */
  public static void runWithMoves(Scheduler scheduler, int shardCount) {
    ChangeSimulation simulation = new ChangeSimulation(scheduler, shardCount);
    simulation.cluster.movesPartitions = true;
    runPhases(simulation);
  }

  /** Like {@link #run}, with changes of both tables, which move partitions in half of the runs. */
  public static void runWithGroups(Scheduler scheduler, int shardCount) {
    ChangeSimulation simulation = new ChangeSimulation(scheduler, shardCount);
    simulation.cluster.submitsGroups = true;
    simulation.cluster.movesPartitions = scheduler.drawBoolean(0.5);
    new SimulatedJoinClient(simulation.cluster).start();
    runPhases(simulation);
  }

  /** Like {@link #runWithMoves}, with moves that are added while a change runs. */
  public static void runWithAddedMoves(Scheduler scheduler, int shardCount) {
    ChangeSimulation simulation = new ChangeSimulation(scheduler, shardCount);
    simulation.cluster.movesPartitions = true;
    simulation.cluster.addsMoves = true;
    simulation.cluster.submitsGroups = scheduler.drawBoolean(0.25);
    runPhases(simulation);
    for (Change change : simulation.cluster.checker.getMetadata().changes()) {
      for (Move move : change.plan().moves()) {
        if (change.state() == ChangeState.COMMITTED && move.isAdded()) {
          scheduler.incrementCounter(
              "committed move: " + requireNonNull(move.reason()).replaceAll("\\d+", "N"));
          if (change.plan().isSource(move.targetShardId())) {
            scheduler.incrementCounter("committed move to a source");
          }
        }
      }
    }
  }

  /** Like {@link #run}, with repacks and windows, beside moves in half of the runs. */
  public static void runWithMaintenance(Scheduler scheduler, int shardCount) {
    ChangeSimulation simulation = new ChangeSimulation(scheduler, shardCount);
    simulation.cluster.submitsMaintenance = true;
    simulation.cluster.movesPartitions = scheduler.drawBoolean(0.5);
    runPhases(simulation);
    for (Change change : simulation.cluster.checker.getMetadata().changes()) {
      if (change.plan().repack() != null) {
        scheduler.incrementCounter("repack " + change.state());
      }
      if (change.events().stream().anyMatch(event -> event.detail().endsWith("UTC closed"))) {
        scheduler.incrementCounter(change.state() + " after a closed window");
      }
    }
  }

  /** Like {@link #run}, with retained changes that are reverted, cancelled or left to expire. */
  public static void runWithRetention(Scheduler scheduler, int shardCount) {
    ChangeSimulation simulation = new ChangeSimulation(scheduler, shardCount);
    simulation.cluster.retainsChanges = true;
    simulation.cluster.movesPartitions = scheduler.drawBoolean(0.5);
    simulation.cluster.addsMoves = simulation.cluster.movesPartitions && scheduler.drawBoolean(0.3);
    simulation.cluster.submitsGroups = scheduler.drawBoolean(0.4);
    if (simulation.cluster.submitsGroups) {
      new SimulatedJoinClient(simulation.cluster).start();
    }
    runPhases(simulation);
    for (Change change : simulation.cluster.checker.getMetadata().changes()) {
      Reversal reversal = change.plan().reversal();
      if (reversal != null) {
        scheduler.incrementCounter(
            "reverse "
                + change.state()
                + (change.plan().group() == null ? "" : " in a group")
                + (reversal.retainedPlan().moves().isEmpty() ? "" : " after moves"));
      }
    }
  }

  private static void runPhases(ChangeSimulation simulation) {
    simulation.runWithFaults();
    simulation.checkFinalAnswers();
    simulation.checkCoordinatorOutage();
    simulation.checkNextChangeCommits();
    simulation.checkStalledOperation();
    simulation.checkCleanup();
  }

  private void runWithFaults() {
    cluster.recoverAllNodes();
    SimulatedOperator operator = new SimulatedOperator(cluster);
    operator.start();
    FaultInjector faults = new FaultInjector(cluster);
    faults.start();
    scheduler.runFor(3_000L + scheduler.drawInt(22_000));
    faults.stop();
    operator.crash();
    cluster.tickTimestampMillis = 0;
    // A delayed operator request could pause or submit a change during the liveness checks.
    cluster.metadata.setWriteFault(
        command ->
            command instanceof ChangeCommand.Submit
                || command instanceof ChangeCommand.SubmitGroup
                || command instanceof ChangeCommand.SetPaused);
    // Requests that the metadata accepted earlier commit within this time.
    scheduler.runFor(50);
    for (ActiveChange active : cluster.checker.getMetadata().activeChanges()) {
      cluster.metadata.applyCommand(
          new ChangeCommand.SetPaused(active.change().changeId(), false, 0));
      cluster.metadata.applyCommand(new ChangeCommand.Cutover(active.change().changeId(), 0));
    }
  }

  /** P4 must hold even if a shard never returns. */
  private void checkFinalAnswers() {
    boolean shardLost = cluster.profile == FaultProfile.ALL && scheduler.drawBoolean(0.1);
    SimulatedShard shard = scheduler.drawElement(cluster.shards);
    Predicate<BooleanSupplier> runUntil =
        condition ->
            scheduler.runUntil(
                () -> {
                  if (shardLost && shard.isRunning()) {
                    shard.crash();
                  }
                  return condition.getAsBoolean();
                },
                FINAL_ANSWER_TIMEOUT_MILLIS);
    boolean finished = runUntil.test(this::hasOnlyReverseChanges);
    if (finished && !cluster.hasNoActiveChange()) {
      // A revert waits for a lost shard, because its abort would destroy the old values.
      for (ActiveChange active : cluster.checker.getMetadata().activeChanges()) {
        String changeId = active.change().changeId();
        cluster.metadata.applyCommand(
            shardLost
                ? new ChangeCommand.Cancel(changeId, "cancelled", 0)
                : new ChangeCommand.Cutover(changeId, 0));
      }
      finished = runUntil.test(cluster::hasNoActiveChange);
    }
    checkInvariant(
        finished,
        "P4: no final answer within 60 s of the quorum returning",
        cluster.checker.getMetadata().activeChanges());
    for (Change change : cluster.checker.getMetadata().changes()) {
      String reason = change.reason();
      if (change.plan().group() != null) {
        scheduler.incrementCounter(
            "member " + change.state() + (change.plan().moves().isEmpty() ? "" : " with moves"));
      }
      scheduler.incrementCounter(
          reason == null
              ? "committed"
              : "aborted: " + reason.replaceAll("s? \\d+(, \\d+)*( and \\d+ more)?", " N"));
      checkInvariant(
          cluster.profile == FaultProfile.ALL || change.state() == ChangeState.COMMITTED,
          "P9: coordinator faults alone aborted a change",
          change);
    }
  }

  private boolean hasOnlyReverseChanges() {
    return cluster.checker.getMetadata().activeChanges().stream()
        .allMatch(active -> active.change().plan().reversal() != null);
  }

  private void checkCoordinatorOutage() {
    if (scheduler.drawBoolean(0.05)) {
      // The scheduled end of an earlier fault would otherwise restart a node during the outage.
      cluster.recoverAllNodes();
      scheduler.runFor(NodeFaults.MAX_FAULT_MILLIS);
      new CoordinatorOutage(cluster, scheduler).checkShardTimeout();
    }
  }

  private void checkStalledOperation() {
    if (scheduler.drawBoolean(0.05)) {
      scheduler.runFor(NodeFaults.MAX_FAULT_MILLIS);
      new StalledOperation(cluster, scheduler).checkTableIsolation();
    }
  }

  private void checkNextChangeCommits() {
    long previousVersion = cluster.checker.getReportedVersion();
    cluster.submitChange("final");
    cluster.recoverAllNodes();
    checkInvariant(
        scheduler.runUntil(
            () -> cluster.checker.getReportedVersion() > previousVersion,
            FINAL_ANSWER_TIMEOUT_MILLIS),
        "P9: a change did not commit after the faults stopped",
        cluster.checker.getMetadata().changes().getLast());
  }

  private void checkCleanup() {
    for (SimulatedShard shard : cluster.shards) {
      boolean settled =
          scheduler.runUntil(
              () ->
                  cluster.tableIds.stream()
                          .allMatch(
                              tableId ->
                                  shard.getData().getTable(tableId).schemaVersion()
                                      == cluster.checker.getReportedVersion(tableId))
                      && shard.getData().getMarkedChangeIds().isEmpty(),
              CLEANUP_TIMEOUT_MILLIS);
      checkInvariant(
          settled, "P8: a shard kept a marker or an old schema", shard.getName(), shard.getData());
      checkInvariant(
          scheduler.runUntil(() -> hasCatalogPartitions(shard), CLEANUP_TIMEOUT_MILLIS),
          "P8: the partitions of a shard differ from the catalog",
          shard.getName(),
          shard.getData());
    }
  }

  private boolean hasCatalogPartitions(SimulatedShard shard) {
    int shardId = cluster.shards.indexOf(shard);
    return cluster.checker.getMetadata().catalog().tables().stream()
        .allMatch(
            table ->
                Set.copyOf(table.getPartitionsOnShard(shardId))
                    .equals(Set.copyOf(shard.getData().getTable(table.tableId()).partitions())));
  }
}
