package dev.lockstep.core.failover;

import dev.lockstep.core.model.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the primaries whose writes are slow because of their host. That requires three things at
 * once: slow writes, a host that delivers little of a resource for which the node waits, and a
 * standby whose host has that resource to spare. The host then suspends bulk work, and hands over
 * only if that does not help. Times are monotonic milliseconds. Not thread-safe. See
 * journal/slow-hosts.md.
 */
final class SlowHostDetector {
  /** Hosts measure themselves from this delay on, so that their samples precede a longer one. */
  private static final long SLOW_WRITE_MILLIS = 50;

  private static final long MEASUREMENT_MILLIS = 3_000;

  // The thresholds of a shard's score, which is the slow time less a fraction of the other time.
  private static final long SUSPENSION_SCORE = 400;

  /** A suspension that has not helped by this score ends, so that the change can finish. */
  private static final long MAX_SCORE = 30_000;

  /**
   * A shorter delay is left to the table's latency budget. A suspension delays the whole change,
   * and a switchover delays writes by seconds.
   */
  private static final long HARMFUL_WRITE_MILLIS = 200;

  /** The successor's own primaries must write this many times as fast. */
  private static final int MIN_SPEEDUP = 4;

  /** The start of a suspension, in which the disk still has a queue of bulk writes. */
  private static final long SETTLING_MILLIS = 1_000;

  private static final long HANDOVER_SCORE = 3_500;

  // Suspensions have not helped either if this many in a row end in a stall within RELAPSE_MILLIS.
  private static final int MAX_RELAPSE_COUNT = 5;
  private static final long STALLED_WRITE_MILLIS = 500;
  private static final long RELAPSE_MILLIS = 10_000;

  private static final double RECOVERY_RATE = 0.2;

  /** A pause of the caller is no evidence. */
  private static final long MAX_STEP_MILLIS = 250;

  private static final long SUSPENSION_MILLIS = 3_000;
  private static final long RESIGNATION_TIMEOUT_MILLIS = 1_500;

  /** The old primary can win the election, if a standby fails during it. */
  private static final long HANDOVER_INTERVAL_MILLIS = 60_000;

  /** The successor must replay this much before it serves. */
  private static final long MAX_LAG_BYTES = 128 << 20;

  private static final class History {
    long term;
    double score;

    /** Like {@link #score}, for the delays that persist during a suspension. */
    double handoverScore;

    int relapseCount;
    long suspensionStartMillis;
    long updatedMillis;
    long measurementEndMillis = Long.MIN_VALUE;
    long suspensionEndMillis = Long.MIN_VALUE;
    long nextHandoverMillis = Long.MIN_VALUE;
    @Nullable Slowness slowness;
  }

  private final Map<Integer, History> histories = new HashMap<>();

  /**
   * Records the latest replies of a shard's nodes, and returns a handover once it is due.
   *
   * @param candidates the standbys that may become the primary
   */
  Optional<Handover> pollHandover(
      ShardPlacement placement,
      Map<String, ReplicaStatus> statuses,
      Map<String, HostReport> reports,
      List<String> candidates,
      long nowMillis) {
    History history = histories.computeIfAbsent(placement.shardId(), _ -> new History());
    long stepMillis = Math.clamp(nowMillis - history.updatedMillis, 0, MAX_STEP_MILLIS);
    history.updatedMillis = nowMillis;
    if (history.term != placement.term()) {
      history.term = placement.term();
      history.score = 0;
      history.handoverScore = 0;
      history.relapseCount = 0;
      history.slowness = null;
    }
    String primary = placement.primary();
    ReplicaStatus status = primary == null ? null : statuses.get(primary);
    HostReport report = primary == null ? null : reports.get(primary);
    if (status == null
        || report == null
        || status.state() != ReplicaState.PRIMARY
        || candidates.isEmpty()
        || (history.slowness != null && history.slowness.handsOver())) {
      return Optional.empty();
    }
    long delayMillis =
        Math.max(
            status.commitDelayMillis(),
            report.writeDelayMillis().getOrDefault(placement.shardId(), 0L));
    boolean isHostSlow = false;
    Set<String> successors = new TreeSet<>();
    if (delayMillis >= SLOW_WRITE_MILLIS) {
      history.measurementEndMillis = nowMillis + MEASUREMENT_MILLIS;
    }
    if (delayMillis >= HARMFUL_WRITE_MILLIS) {
      for (String candidate : candidates) {
        HostReport standby = reports.get(candidate);
        Slowness slowness = standby == null ? null : compareHosts(report, standby, delayMillis);
        if (standby != null && slowness != null) {
          isHostSlow = true;
          history.slowness = slowness;
          if (justifiesHandover(standby, delayMillis)) {
            successors.add(candidate);
          }
        }
      }
    }
    history.score += isHostSlow ? stepMillis : -RECOVERY_RATE * stepMillis;
    history.score = Math.clamp(history.score, 0, 2 * MAX_SCORE);
    if (isHostSlow && history.score >= SUSPENSION_SCORE && history.score < MAX_SCORE) {
      extendSuspension(history, delayMillis, nowMillis);
    }
    updateHandoverScore(history, delayMillis, !successors.isEmpty(), stepMillis, nowMillis);
    Slowness slowness = history.slowness;
    if (successors.isEmpty() || slowness == null) {
      return Optional.empty();
    }
    boolean relapses =
        history.relapseCount >= MAX_RELAPSE_COUNT && nowMillis < history.suspensionEndMillis;
    if ((history.handoverScore < HANDOVER_SCORE && !relapses)
        || nowMillis < history.nextHandoverMillis
        || hasQuarantinedStandby(placement, reports)
        || !canElectQuickly(placement, status, statuses)) {
      return Optional.empty();
    }
    history.nextHandoverMillis = nowMillis + HANDOVER_INTERVAL_MILLIS;
    history.suspensionEndMillis = nowMillis + SUSPENSION_MILLIS;
    history.slowness = slowness.withHandover();
    return Optional.of(
        new Handover(
            placement.term(),
            primary + " is slow: " + slowness.reason(),
            successors,
            nowMillis + RESIGNATION_TIMEOUT_MILLIS));
  }

  private static void extendSuspension(History history, long delayMillis, long nowMillis) {
    if (nowMillis >= history.suspensionEndMillis) {
      boolean relapses =
          delayMillis >= STALLED_WRITE_MILLIS
              && nowMillis - RELAPSE_MILLIS < history.suspensionEndMillis;
      history.relapseCount = relapses ? history.relapseCount + 1 : 0;
      history.suspensionStartMillis = nowMillis;
    }
    history.suspensionEndMillis = nowMillis + SUSPENSION_MILLIS;
  }

  private static void updateHandoverScore(
      History history, long delayMillis, boolean hasSuccessor, long stepMillis, long nowMillis) {
    boolean isSuspended =
        nowMillis < history.suspensionEndMillis
            && nowMillis - history.suspensionStartMillis >= SETTLING_MILLIS;
    if (delayMillis < HARMFUL_WRITE_MILLIS) {
      history.handoverScore -= stepMillis;
    } else if (!hasSuccessor) {
      history.handoverScore -= RECOVERY_RATE * stepMillis;
    } else if (isSuspended || history.score >= MAX_SCORE) {
      history.handoverScore += stepMillis;
    }
    history.handoverScore = Math.clamp(history.handoverScore, 0, 2 * HANDOVER_SCORE);
  }

  /** Spare capacity is no proof for a host that has slow writes of its own. */
  private static boolean justifiesHandover(HostReport standby, long delayMillis) {
    return standby.slowness() == null
        && standby.writeDelayMillis().values().stream()
            .allMatch(millis -> MIN_SPEEDUP * millis <= delayMillis);
  }

  /** Returns whether the nodes of {@code shardId} must measure their hosts. */
  boolean requiresLoad(int shardId, long nowMillis) {
    History history = histories.get(shardId);
    return history != null && nowMillis < history.measurementEndMillis;
  }

  /** Returns the finding to send to the primary of {@code placement}. */
  Optional<Slowness> findSlowness(ShardPlacement placement, long nowMillis) {
    return Optional.ofNullable(histories.get(placement.shardId()))
        .filter(history -> history.term == placement.term())
        .filter(history -> nowMillis < history.suspensionEndMillis)
        .map(history -> history.slowness);
  }

  private static @Nullable Slowness compareHosts(
      HostReport primary, HostReport standby, long delayMillis) {
    HostLoad load = primary.load();
    HostLoad offer = standby.load();
    if (load == null || offer == null || offer.disk().isSlow() || offer.processors().isStarved()) {
      return null;
    }
    HostLoad.Processors processors = load.processors();
    if (processors.isStarved() && offer.processors().canRelieve(processors)) {
      return new Slowness(
          Slowness.Resource.PROCESSORS,
          processors.usedCores(),
          String.format(
              Locale.ROOT,
              "writes take %d ms, and the node receives %.1f of %d processors",
              delayMillis,
              processors.usedCores(),
              processors.count()),
          false);
    }
    if (load.disk().isSlow() && offer.disk().canRelieve(load.disk())) {
      return new Slowness(
          Slowness.Resource.DISK,
          processors.usedCores(),
          String.format(
              Locale.ROOT,
              "writes take %d ms, and a flush of the disk takes %.0f ms at %.0f MiB/s",
              delayMillis,
              load.disk().flushMillis(),
              load.disk().bytesPerSecond() / (1 << 20)),
          false);
    }
    return null;
  }

  /** If a second host of one shard looks slow, the clients are the more likely cause. */
  private static boolean hasQuarantinedStandby(
      ShardPlacement placement, Map<String, HostReport> reports) {
    return placement.listStandbys().stream()
        .map(reports::get)
        .anyMatch(report -> report != null && report.isQuarantined());
  }

  /** An election without the slow host requires both standbys, and waits for their replay. */
  private static boolean canElectQuickly(
      ShardPlacement placement, ReplicaStatus primary, Map<String, ReplicaStatus> statuses) {
    return placement.listStandbys().stream()
        .map(statuses::get)
        .allMatch(
            standby ->
                standby != null
                    && standby.isStreamingIn(placement.term())
                    && standby.position() != null
                    && primary.position() != null
                    && primary.position().lsn() - standby.position().lsn() <= MAX_LAG_BYTES);
  }
}
