package dev.lockstep.simulator.schedule;

import static dev.lockstep.simulator.kernel.InvariantViolation.checkInvariant;

import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.move.MoveScheduler;
import dev.lockstep.simulator.kernel.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Runs the production {@link MoveScheduler} against a model of the builds of one change. Three
 * shards share three hosts, whose speed varies, and divide it among their running builds.
 */
public final class ScheduleSimulation {
  private static final int GROUP_SIZE = 3;

  /** The work of an index build, and that of a move's source, relative to a copy. */
  private static final double IN_PLACE_WORK_RATIO = 0.19;

  private static final double READ_WORK_RATIO = 0.3;

  private static final int STEPS_PER_EVEN_DURATION = 300;

  /**
   * The table and the machines.
   *
   * @param groupRate the rows per second that three hosts copy, index and verify
   */
  public record Setup(
      int shardCount,
      int partitionsPerShard,
      long rowCount,
      int processorCount,
      double groupRate,
      Strategy strategy) {

    /** 333 GB per shard on 8-core hosts, at the rate that docs/benchmarks.md has for 20 GB. */
    public static Setup ofFullSize(int shardCount, Strategy strategy) {
      return new Setup(shardCount, 17, 53_000_000, 8, 240_000, strategy);
    }

    /** The reference run on 2-core hosts. */
    public static Setup ofReferenceRun(int shardCount, Strategy strategy) {
      return new Setup(shardCount, 17, 300_000, 2, 165_000, strategy);
    }
  }

  /**
   * Limits the group {@code groupIndex} to {@code speed} times its rate.
   *
   * @param startShare when, as a share of the undisturbed duration
   * @param writesPerSecond what clients then write to its first shard
   * @param onlyFirstShard whether only that primary lacks processors, which spares the other two
   */
  public record Fault(
      int groupIndex,
      double startShare,
      double speed,
      double writesPerSecond,
      boolean onlyFirstShard) {
    public Fault(int groupIndex, double startShare, double speed, double writesPerSecond) {
      this(groupIndex, startShare, speed, writesPerSecond, false);
    }
  }

  /** {@code evenSeconds} divides the work among the hosts by their speed, and moves for free. */
  public record Result(double seconds, double evenSeconds, int moveCount, int sourceCount) {}

  private final Scheduler random;
  private final Setup setup;
  private final List<Fault> faults;
  private final List<List<SimulatedBuild>> buildsByShard = new ArrayList<>();
  private final double[] hostSpeeds;
  private final double[] stolenUntilSeconds;
  private final double totalWork;
  private final double undisturbedSeconds;
  private ChangePlan plan;
  private double nowSeconds;

  private ScheduleSimulation(Scheduler random, Setup setup, List<Fault> faults) {
    this.random = random;
    this.setup = setup;
    this.faults = faults;
    int groupCount = setup.shardCount() / GROUP_SIZE;
    hostSpeeds = IntStream.range(0, groupCount).mapToDouble(_ -> drawFactor(0.05)).toArray();
    stolenUntilSeconds = new double[groupCount];
    for (int shardId = 0; shardId < setup.shardCount(); shardId++) {
      buildsByShard.add(new ArrayList<>());
      for (int index = 0; index < setup.partitionsPerShard(); index++) {
        long id = (long) index * setup.shardCount() + shardId;
        addBuild(
            new Partition(id, "p" + id, id, id + 1, shardId),
            (long) (setup.rowCount() * drawFactor(0.1)),
            shardId);
      }
    }
    totalWork =
        buildsByShard.stream().flatMap(List::stream).mapToDouble(SimulatedBuild::getWork).sum();
    undisturbedSeconds = totalWork / groupCount / setup.groupRate();
    plan = ChangePlan.EMPTY.withStrategy(setup.strategy(), "").withMoves(List.of(), 1);
  }

  /** Runs one change to its last build; with {@code scheduled} false, nothing moves. */
  public static Result run(Scheduler random, Setup setup, List<Fault> faults, boolean scheduled) {
    return new ScheduleSimulation(random, setup, faults).runChange(scheduled);
  }

  private Result runChange(boolean scheduled) {
    MoveScheduler scheduler = new MoveScheduler();
    double stepSeconds = Math.max(0.5, undisturbedSeconds / STEPS_PER_EVEN_DURATION);
    double offeredWork = 0;
    double evenSeconds = 0;
    while (buildsByShard.stream()
        .flatMap(List::stream)
        .anyMatch(ScheduleSimulation::isUnfinished)) {
      evenSeconds += offeredWork < totalWork ? stepSeconds : 0;
      offeredWork += advanceBuilds(stepSeconds);
      nowSeconds += stepSeconds;
      if (scheduled) {
        applyProposals(
            scheduler.proposeMoves(
                (long) (nowSeconds * 1e3), plan, ChangeControls.DEFAULT, createReports()));
      }
    }
    return new Result(
        nowSeconds,
        evenSeconds,
        plan.moves().size(),
        (int) plan.moves().stream().map(Move::getSourceShardId).distinct().count());
  }

  /** Returns the work that all hosts could have done. */
  private double advanceBuilds(double seconds) {
    double[] readCounts = new double[hostSpeeds.length];
    List<List<SimulatedBuild>> running = new ArrayList<>();
    for (int group = 0; group < hostSpeeds.length; group++) {
      running.add(startBuilds(group));
      for (SimulatedBuild build : running.getLast()) {
        if (build.isMoved() && build.getPhase() != PartitionPhase.INDEXING) {
          readCounts[build.partition.shardId() / GROUP_SIZE]++;
        }
      }
    }
    double offeredWork = 0;
    for (int group = 0; group < hostSpeeds.length; group++) {
      double rate = setup.groupRate() * hostSpeeds[group] * getSpeed(group, seconds);
      offeredWork +=
          rate * seconds * (GROUP_SIZE - 1 + getShardSpeed(group * GROUP_SIZE)) / GROUP_SIZE;
      double sharerCount =
          Math.max(
              GROUP_SIZE * setup.processorCount() / 2.0,
              running.get(group).size() + READ_WORK_RATIO * readCounts[group]);
      for (SimulatedBuild build : running.get(group)) {
        double readCount = readCounts[build.partition.shardId() / GROUP_SIZE];
        // The reads are a share of the build, but occur in only 60% of it.
        double readRate =
            build.isMoved() && build.getPhase() != PartitionPhase.INDEXING
                ? 0.6 * setup.groupRate() / READ_WORK_RATIO / readCount
                : Double.POSITIVE_INFINITY;
        build.addWork(
            Math.min(getShardSpeed(build.shardId) * rate / sharerCount, readRate) * seconds);
      }
    }
    return offeredWork;
  }

  private List<SimulatedBuild> startBuilds(int group) {
    List<SimulatedBuild> running = new ArrayList<>();
    for (int shardId = group * GROUP_SIZE; shardId < (group + 1) * GROUP_SIZE; shardId++) {
      buildsByShard.get(shardId).stream()
          .filter(ScheduleSimulation::isUnfinished)
          .limit(Math.max(2, setup.processorCount() / 2))
          .forEach(running::add);
    }
    running.forEach(SimulatedBuild::start);
    return running;
  }

  /** About once a minute, a hypervisor takes half of a group's processors for up to 8 s. */
  private double getSpeed(int group, double seconds) {
    if (random.drawBoolean(seconds / 60)) {
      stolenUntilSeconds[group] = nowSeconds + random.drawInt(8_000) / 1e3;
    }
    double stolenShare = Math.clamp((stolenUntilSeconds[group] - nowSeconds) / seconds, 0, 1);
    return findMinSpeed(group, false) * (1 - stolenShare / 2);
  }

  private double getShardSpeed(int shardId) {
    return shardId % GROUP_SIZE == 0 ? findMinSpeed(shardId / GROUP_SIZE, true) : 1;
  }

  private double findMinSpeed(int group, boolean onlyFirstShard) {
    return listFaults(group).stream()
        .filter(fault -> fault.onlyFirstShard() == onlyFirstShard)
        .mapToDouble(Fault::speed)
        .min()
        .orElse(1);
  }

  private List<Fault> listFaults(int group) {
    return faults.stream()
        .filter(fault -> fault.groupIndex() == group)
        .filter(fault -> nowSeconds >= fault.startShare() * undisturbedSeconds)
        .toList();
  }

  private List<ShardReport> createReports() {
    return IntStream.range(0, setup.shardCount()).mapToObj(this::createReport).toList();
  }

  private ShardReport createReport(int shardId) {
    int group = shardId / GROUP_SIZE;
    Set<String> hosts = Set.of(group + "a", group + "b", group + "c");
    double writes =
        shardId % GROUP_SIZE == 0
            ? listFaults(group).stream().mapToDouble(Fault::writesPerSecond).sum()
            : 0;
    return new ShardReport(
            shardId,
            "change",
            ShardPhase.COPYING,
            null,
            null,
            buildsByShard.get(shardId).stream().map(SimulatedBuild::getProgress).toList(),
            false)
        .withLoad(
            plan.moveRevision(),
            new BuildLoad(
                hosts,
                setup.processorCount(),
                1 - getShardSpeed(shardId),
                writes,
                Map.of(),
                Long.MAX_VALUE,
                380,
                null));
  }

  private void applyProposals(List<MoveScheduler.Proposal> proposals) {
    if (proposals.isEmpty()) {
      return;
    }
    List<Move> moves = new ArrayList<>(plan.moves());
    for (MoveScheduler.Proposal proposal : proposals) {
      SimulatedBuild build =
          buildsByShard.get(proposal.builderShardId()).stream()
              .filter(candidate -> candidate.partition.partitionId() == proposal.partitionId())
              .findFirst()
              .orElseThrow();
      checkInvariant(isUnfinished(build), "a finished build was moved", proposal);
      buildsByShard.get(build.shardId).remove(build);
      addBuild(build.partition, build.rowCount, proposal.targetShardId());
      moves.replaceAll(
          move -> move.partition().equals(build.partition) ? move.withCancellation() : move);
      moves.add(
          new Move(build.partition, KeyType.DATE, Map.of(), proposal.targetShardId())
              .withReason(proposal.reason()));
      random.recordEvent("move", (long) nowSeconds + " s", proposal);
    }
    plan = plan.withMoves(moves, plan.moveRevision() + 1);
  }

  private void addBuild(Partition partition, long rowCount, int shardId) {
    boolean inPlace = shardId == partition.shardId() && setup.strategy() == Strategy.IN_PLACE;
    buildsByShard
        .get(shardId)
        .add(
            new SimulatedBuild(
                partition,
                rowCount,
                shardId,
                rowCount * drawFactor(0.1) * (inPlace ? IN_PLACE_WORK_RATIO : 1),
                inPlace ? 0 : 0.4 * drawFactor(0.25),
                inPlace ? 1 : 0.8 * drawFactor(0.1)));
  }

  private static boolean isUnfinished(SimulatedBuild build) {
    return build.getPhase() != PartitionPhase.READY;
  }

  /** Returns a uniform factor within {@code spread} of 1. */
  private double drawFactor(double spread) {
    return 1 + spread * (random.drawInt(2_001) / 1e3 - 1);
  }
}
