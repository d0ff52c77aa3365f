package dev.lockstep.core.move;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.PartitionPhase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The shards whose replicas share hosts, and the measured speed of their builds. Every build writes
 * to all hosts of its shard, so a move inside a group gains nothing. Not thread-safe.
 */
final class HostGroup {
  /** A shorter window would measure the noise of a virtual machine. */
  static final double MIN_WINDOW_SECONDS = 10;

  /** It also spans this share of the group's whole work, up to a minute. */
  private static final double WINDOW_WORK_SHARE = 0.25;

  private static final double MAX_WORK_WINDOW_SECONDS = 60;

  /** The window spans this many of the periods in which the running builds should finish. */
  private static final double WINDOW_PERIOD_COUNT = 1.5;

  /** After this multiple of its expected duration, a phase counts as not begun. */
  private static final double OVERDUE_RATIO = 2.5;

  private static final double OVERDUE_RATE_SHARE = 0.2;

  /** A group that makes no progress counts as at most this share of the reference rate. */
  private static final double MIN_RATE_SHARE = 0.02;

  /** The processors that one build occupies, on its primary and in the replay. */
  private static final double PROCESSORS_PER_BUILD = 2;

  /** A small host spends about a third of its processor time on its standbys. */
  private static final double MAX_SHARD_SPEEDUP = 1.5;

  private static final int MAX_SAMPLE_COUNT = 4_096;

  /** The work that was certainly complete after {@code activeSeconds}. */
  private record Sample(double activeSeconds, double completedWork) {
    Sample add(Sample other) {
      return new Sample(activeSeconds + other.activeSeconds, completedWork + other.completedWork);
    }
  }

  private final Set<String> hosts = new HashSet<>();
  private final Map<Integer, BuildLoad> loads = new TreeMap<>();
  private final List<Sample> samples = new ArrayList<>(List.of(new Sample(0, 0)));

  /** The totals of each shard, by id. */
  private final Map<Integer, Sample> shardTotals = new HashMap<>();

  private List<Build> builds = List.of();
  private long sampledAtMillis;
  private int maxRunningCount;

  /** Divides the shards of {@code loads}, by id, into groups without a common host. */
  static List<HostGroup> groupShards(Map<Integer, BuildLoad> loads) {
    List<HostGroup> groups = new ArrayList<>();
    loads.forEach(
        (shardId, load) -> {
          HostGroup merged = new HostGroup();
          merged.hosts.addAll(load.hosts());
          merged.loads.put(shardId, load);
          for (HostGroup group : List.copyOf(groups)) {
            if (!Collections.disjoint(group.hosts, load.hosts())) {
              merged.hosts.addAll(group.hosts);
              merged.loads.putAll(group.loads);
              groups.remove(group);
            }
          }
          groups.add(merged);
        });
    return groups;
  }

  /** Records the builds of this group's shards. Time counts only while one is unfinished. */
  void recordSample(long nowMillis, Map<Integer, BuildLoad> allLoads, List<Build> currentBuilds) {
    loads.replaceAll(allLoads::getOrDefault);
    if (builds.stream().anyMatch(build -> build.phase() != PartitionPhase.READY)) {
      Map<Long, Double> earlierWork = new HashMap<>();
      builds.forEach(build -> earlierWork.put(build.partitionId(), build.minCompletedWork()));
      double seconds = (nowMillis - sampledAtMillis) / 1e3;
      double addedWork = 0;
      for (Build build : currentBuilds) {
        double work =
            Math.max(
                0, build.minCompletedWork() - earlierWork.getOrDefault(build.partitionId(), 0.0));
        addedWork += work;
        shardTotals.merge(build.shardId(), new Sample(0, work), Sample::add);
      }
      listActiveShardIds()
          .forEach(shardId -> shardTotals.merge(shardId, new Sample(seconds, 0), Sample::add));
      samples.add(samples.getLast().add(new Sample(seconds, addedWork)));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        // Halves the resolution, and keeps the first and the last sample.
        for (int index = samples.size() - 2; index > 0; index -= 2) {
          samples.remove(index);
        }
      }
    }
    builds = currentBuilds;
    maxRunningCount =
        Math.max(maxRunningCount, (int) builds.stream().filter(Build::isRunning).count());
    sampledAtMillis = nowMillis;
  }

  /** Returns the loads of its shards, by id. */
  Map<Integer, BuildLoad> getLoads() {
    return loads;
  }

  List<Build> getBuilds() {
    return builds;
  }

  /** Returns the processors of the smallest primary. */
  int getProcessorCount() {
    return loads.values().stream().mapToInt(BuildLoad::processorCount).min().orElse(1);
  }

  /** See {@link HostSpeed#computeSpeed}. The other primaries' hosts hold the shard's standbys. */
  double computeSpeed(int shardId) {
    return HostSpeed.computeSpeed(
        requireNonNull(loads.get(shardId)).stolenShare(),
        loads.values().stream().mapToDouble(BuildLoad::stolenShare).max().orElse(0));
  }

  int getTotalProcessorCount() {
    return getProcessorCount() * hosts.size();
  }

  double getWritesPerSecond() {
    return loads.values().stream().mapToDouble(BuildLoad::writesPerSecond).sum();
  }

  long getAvailableBytes() {
    return loads.values().stream().mapToLong(BuildLoad::availableBytes).min().orElse(0);
  }

  /** Returns the number of builds that reach the group's rate together. */
  double getConcurrency() {
    double saturatingCount = Math.max(1, getTotalProcessorCount() / PROCESSORS_PER_BUILD);
    return maxRunningCount == 0 ? saturatingCount : Math.min(saturatingCount, maxRunningCount);
  }

  double getMaxRemainingWork() {
    return builds.stream().mapToDouble(build -> build.work() - build.minCompletedWork()).sum();
  }

  /** Returns a lower bound of its work per second while it had any, or 0 if it completed none. */
  double getMeanRate() {
    Sample last = samples.getLast();
    return last.completedWork() / Math.max(1, last.activeSeconds());
  }

  private List<Integer> listActiveShardIds() {
    return builds.stream()
        .filter(build -> build.phase() != PartitionPhase.READY)
        .map(Build::shardId)
        .distinct()
        .toList();
  }

  /**
   * Returns an upper bound of the work per second that one shard will reach. Its builds cannot use
   * the other primaries' processors, but it becomes faster once its host replays none of theirs.
   */
  double computeMaxShardRate(int shardId, double referenceRate) {
    Sample total = shardTotals.getOrDefault(shardId, new Sample(0, 0));
    if (total.activeSeconds() < computeWindowSeconds(referenceRate)) {
      return Double.POSITIVE_INFINITY;
    }
    double unreportedWork =
        builds.stream()
            .filter(build -> build.shardId() == shardId)
            .mapToDouble(Build::getUnreportedWork)
            .sum();
    return MAX_SHARD_SPEEDUP
        * Math.max(1, total.completedWork() + unreportedWork)
        / total.activeSeconds();
  }

  /** Returns whether {@link #computeMaxRecentRate} has a whole window. */
  boolean isMeasured(double referenceRate) {
    return samples.getLast().activeSeconds() >= computeWindowSeconds(referenceRate);
  }

  /**
   * Returns an upper bound of its recent work per second. Overdue phases lower it at once to a
   * share of {@code referenceRate}, and further only as far as their age proves.
   */
  double computeMaxRecentRate(double referenceRate) {
    double windowSeconds = computeWindowSeconds(referenceRate);
    double creditedWork = 0;
    double unreportedWork = 0;
    double oldestPhaseSeconds = 0;
    for (Build build : builds) {
      if (build.getUnreportedWork() > 0) {
        creditedWork += computeCredit(build, referenceRate);
        unreportedWork += build.getUnreportedWork();
        oldestPhaseSeconds = Math.max(oldestPhaseSeconds, getPhaseSeconds(build));
      }
    }
    double provenRate = computeRate(Math.max(oldestPhaseSeconds, windowSeconds), unreportedWork);
    // However little remains, a stalled group can need as long again as it has had.
    double minRate =
        Math.min(
            MIN_RATE_SHARE * referenceRate,
            Math.max(1, getMaxRemainingWork()) / Math.max(1, samples.getLast().activeSeconds()));
    return Math.max(
        computeRate(windowSeconds, creditedWork),
        Math.clamp(provenRate, minRate, OVERDUE_RATE_SHARE * referenceRate));
  }

  private double computeRate(double windowSeconds, double addedWork) {
    Sample last = samples.getLast();
    Sample first =
        samples.reversed().stream()
            .filter(sample -> sample.activeSeconds() <= last.activeSeconds() - windowSeconds)
            .findFirst()
            .orElse(samples.getFirst());
    return (last.completedWork() + addedWork - first.completedWork())
        / Math.max(1, last.activeSeconds() - first.activeSeconds());
  }

  /** Returns a lower bound of the work that {@code build} has left. */
  double computeMinRemainingWork(Build build, double referenceRate) {
    return build.work() - build.minCompletedWork() - computeCredit(build, referenceRate);
  }

  /** Returns the work that the current phase of {@code build} may have completed unreported. */
  private double computeCredit(Build build, double referenceRate) {
    double runningCount = builds.stream().filter(Build::isRunning).count();
    double expectedSeconds =
        build.getUnreportedWork() * Math.max(runningCount, getConcurrency()) / referenceRate;
    return getPhaseSeconds(build) > Math.max(MIN_WINDOW_SECONDS, OVERDUE_RATIO * expectedSeconds)
        ? 0
        : build.getUnreportedWork();
  }

  private double getPhaseSeconds(Build build) {
    return (sampledAtMillis - build.phaseStartMillis()) / 1e3;
  }

  private double computeWindowSeconds(double referenceRate) {
    double runningWork = builds.stream().filter(Build::isRunning).mapToDouble(Build::work).sum();
    double totalWork = builds.stream().mapToDouble(Build::work).sum();
    return Math.max(
        Math.clamp(
            WINDOW_WORK_SHARE * totalWork / referenceRate,
            MIN_WINDOW_SECONDS,
            MAX_WORK_WINDOW_SECONDS),
        WINDOW_PERIOD_COUNT * runningWork / referenceRate);
  }
}
