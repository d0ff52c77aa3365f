package dev.lockstep.core.move;

import dev.lockstep.core.model.PartitionPhase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When a {@link HostGroup} finishes, while a round of planning takes builds from it or adds some. A
 * source is judged by its earliest finish and a target by its latest, so that the uncertainty of a
 * measurement never causes a move. Times are seconds from now. Not thread-safe.
 */
final class GroupForecast {
  /** Converting and hashing the rows for another shard costs this share of a copy. */
  private static final double READ_WORK_RATIO = 0.3;

  private final HostGroup group;
  private final double referenceRate;

  private final double targetRate;
  private final List<Build> incoming = new ArrayList<>();

  /** The time that the whole group would need for each of its own builds. */
  private final Map<Build, Double> localSeconds = new LinkedHashMap<>();

  /** The least time that its shard needs for each that does not move, and so has no slow source. */
  private final Map<Build, Double> shardSeconds = new LinkedHashMap<>();

  private final double runningCount;
  private double readSeconds;
  private double targetSeconds;
  private double incomingSeconds;
  private double availableBytes;

  /**
   * Creates the forecast without further moves.
   *
   * @param referenceRate the work per second of a typical group with these processors
   */
  GroupForecast(HostGroup group, double referenceRate, double bytesPerRow) {
    this.group = group;
    this.referenceRate = referenceRate;
    boolean measured = group.isMeasured(referenceRate);
    double remainingWork = group.getMaxRemainingWork();
    double sourceRate = group.computeMaxRecentRate(referenceRate);
    double meanRate = measured ? group.getMeanRate() : 0;
    targetRate =
        meanRate == 0 && (remainingWork == 0 || !measured)
            ? referenceRate
            : Math.max(1, remainingWork == 0 ? meanRate : Math.min(meanRate, sourceRate));
    for (Build build : measured ? group.getBuilds() : List.<Build>of()) {
      if (build.phase() != PartitionPhase.READY) {
        double work = group.computeMinRemainingWork(build, referenceRate);
        localSeconds.put(build, work / sourceRate);
        if (!build.moved()) {
          shardSeconds.put(build, work / group.computeMaxShardRate(build.shardId(), referenceRate));
        }
      }
    }
    runningCount =
        Math.clamp(
            (double) group.getBuilds().stream().filter(Build::isRunning).count(),
            1,
            group.getConcurrency());
    targetSeconds = remainingWork / targetRate;
    availableBytes = group.getAvailableBytes() - remainingWork * bytesPerRow;
  }

  HostGroup getGroup() {
    return group;
  }

  List<Build> getIncoming() {
    return incoming;
  }

  /** Returns the latest finish of a group that receives builds, and otherwise the earliest. */
  double getFinishSeconds() {
    return incoming.isEmpty() ? computeSourceFinish(null, readSeconds) : targetSeconds;
  }

  /** Returns how long this group works on the planned moves alone. */
  double getMoveSeconds() {
    return readSeconds + incomingSeconds;
  }

  boolean hasSpace(double bytes) {
    return bytes <= availableBytes;
  }

  double computeFinishWithout(Build build) {
    return computeSourceFinish(build, readSeconds + computeReadSeconds(build));
  }

  /** A build does not become faster when the others leave. */
  private double computeSourceFinish(@Nullable Build omitted, double addedSeconds) {
    double sum = addedSeconds;
    double maximum = 0;
    for (Map.Entry<Build, Double> entry : localSeconds.entrySet()) {
      if (!entry.getKey().equals(omitted)) {
        sum += entry.getValue();
        maximum = Math.max(maximum, entry.getValue());
      }
    }
    double slowestSeconds =
        sumShardSeconds(omitted).values().stream().max(Double::compare).orElse(0.0);
    return Math.max(Math.max(sum, slowestSeconds), maximum * runningCount);
  }

  /** Returns the least time that each shard needs for its builds other than {@code omitted}. */
  Map<Integer, Double> sumShardSeconds(@Nullable Build omitted) {
    Map<Integer, Double> sums = new HashMap<>();
    shardSeconds.forEach(
        (build, seconds) ->
            sums.merge(build.shardId(), build.equals(omitted) ? 0 : seconds, Double::sum));
    return sums;
  }

  /** One build cannot use the whole group. */
  double computeFinishWith(Build build) {
    return Math.max(targetSeconds + build.rowCount() / targetRate, computeLatency(build));
  }

  void removeBuild(Build build) {
    localSeconds.remove(build);
    shardSeconds.remove(build);
    readSeconds += computeReadSeconds(build);
  }

  void addBuild(Build build, double bytes) {
    targetSeconds = computeFinishWith(build);
    incomingSeconds =
        Math.max(incomingSeconds + build.rowCount() / targetRate, computeLatency(build));
    availableBytes -= bytes;
    incoming.add(build);
  }

  private double computeLatency(Build build) {
    return build.rowCount() * group.getConcurrency() / targetRate;
  }

  /** The reads write nothing and can use any replica, so a slow disk does not delay them. */
  private double computeReadSeconds(Build build) {
    return READ_WORK_RATIO * build.rowCount() / referenceRate;
  }
}
