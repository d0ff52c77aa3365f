package dev.lockstep.core.metadata;

import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.ProtocolTimeouts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the metadata leader's ticks: how much time has passed, and which shards are unreachable. A
 * shard is unreachable if neither the lease holder nor the leader's probe reaches it. Every replica
 * feeds one with views, so that a new leader counts the time of its election. Thread-safe.
 */
public final class TickPlanner {
  public static final long PROBE_TIMEOUT_MILLIS = 2_000;

  /** The age after which the holder's report is ignored, and all shards are probed. */
  private static final long RENEWAL_TIMEOUT_MILLIS = 2_000;

  /** After a gap in its renewals, the holder needs up to this long to notice a lost shard. */
  private static final long OUTDATED_REPORT_MILLIS = 5_000;

  /** Covers a round and its successor. An older result could clear the timer of a later loss. */
  private static final long MAX_ROUND_AGE_MILLIS = 5_000;

  private final QuorumLossDetector quorumLoss = new QuorumLossDetector();
  private long clockMillis = -1;
  private long clockObservedAtMillis;
  private @Nullable CoordinatorLease lease;
  private long leaseObservedAtMillis;
  private LeaseCommand.@Nullable RenewLease renewal;
  private long renewedAtMillis;
  private long reportsCurrentFromMillis = Long.MIN_VALUE;
  private @Nullable ProbeRound round;

  /**
   * The results of concurrent probes.
   *
   * @param reachability by id of each probed shard, whether it answers or is recovering
   * @param clientReachable whether the replica was in contact with a gateway or another client
   */
  public record ProbeRound(
      long startMillis, Map<Integer, Boolean> reachability, boolean clientReachable) {}

  /** Records a renewal that this replica has committed as the leader. */
  public synchronized void recordRenewal(LeaseCommand.RenewLease latest, long nowMillis) {
    if (renewal == null
        || latest.epoch() != renewal.epoch()
        || latest.renewalCount() > renewal.renewalCount()) {
      // Two such periods never adjoin, so the reports of an overloaded holder still count.
      if (renewal == null || (!hasRecentRenewal(nowMillis) && isReportCurrent())) {
        reportsCurrentFromMillis = nowMillis + OUTDATED_REPORT_MILLIS;
      }
      renewal = latest;
      renewedAtMillis = nowMillis;
    }
  }

  /** Records the replica's applied state, which may be stale. */
  public synchronized void observeView(CoordinatorView view, long nowMillis) {
    quorumLoss.observeView(view, nowMillis);
    if (view.quorumClockMillis() != clockMillis) {
      clockMillis = view.quorumClockMillis();
      clockObservedAtMillis = nowMillis;
    }
    if (!view.lease().equals(lease)) {
      lease = view.lease();
      leaseObservedAtMillis = nowMillis;
    }
  }

  /** Returns the shards that the leader must probe. */
  public synchronized List<Integer> listSuspectedShardIds(CoordinatorView view, long nowMillis) {
    if (view.listUndecidedChanges().isEmpty()) {
      return List.of();
    }
    if (renewal == null || !hasRecentRenewal(nowMillis)) {
      return view.listMemberIds();
    }
    if (isReportCurrent()) {
      return renewal.unreachableShardIds();
    }
    // An outdated report must not clear a timer that the leader's probes have started.
    return Stream.concat(
            renewal.unreachableShardIds().stream(),
            view.listMemberIds().stream().filter(view.unreachableSinceMillis()::containsKey))
        .distinct()
        .toList();
  }

  private boolean hasRecentRenewal(long nowMillis) {
    return renewal != null && nowMillis - renewedAtMillis < RENEWAL_TIMEOUT_MILLIS;
  }

  private boolean isReportCurrent() {
    return renewedAtMillis >= reportsCurrentFromMillis;
  }

  public synchronized void recordRound(ProbeRound latest) {
    round = latest;
  }

  /**
   * Returns the tick that follows {@code view}, if one is required. A failed tick needs no retry.
   */
  public synchronized Optional<TimerCommand.QuorumTick> planTick(
      CoordinatorView view, long nowMillis, long timestampMillis) {
    observeView(view, nowMillis);
    if (round != null && nowMillis - round.startMillis() > MAX_ROUND_AGE_MILLIS) {
      round = null;
    }
    boolean renewed = hasRecentRenewal(nowMillis);
    if (view.listUndecidedChanges().isEmpty() || (!renewed && isIsolated(view))) {
      return Optional.empty();
    }
    Map<Integer, Boolean> reachability = round == null ? Map.of() : round.reachability();
    // Until its probe completes, a shard is as the holder or the last tick reported it.
    List<Integer> unreachableShardIds =
        listSuspectedShardIds(view, nowMillis).stream()
            .filter(
                shardId ->
                    !reachability.getOrDefault(
                        shardId, !renewed && !view.unreachableSinceMillis().containsKey(shardId)))
            .toList();
    TimerCommand.Tick tick =
        new TimerCommand.Tick(
            clockMillis,
            Math.clamp(nowMillis - clockObservedAtMillis, 1, ProtocolTimeouts.MAX_TICK_MILLIS),
            unreachableShardIds,
            nowMillis - leaseObservedAtMillis < ProtocolTimeouts.COORDINATOR_TIMEOUT_MILLIS,
            timestampMillis);
    return Optional.of(new TimerCommand.QuorumTick(tick, quorumLoss.listInterruptedChangeIds()));
  }

  /**
   * Records that {@code command} was accepted, so that the next one includes its commit latency.
   */
  public synchronized void recordAcceptance(TimerCommand.QuorumTick command, long plannedAtMillis) {
    clockMillis = command.tick().observedClockMillis() + command.tick().elapsedMillis();
    clockObservedAtMillis = plannedAtMillis;
  }

  /** A quorum that reaches no other node is no quorum to the cluster, so no timeout runs. */
  private boolean isIsolated(CoordinatorView view) {
    return round != null
        && !round.clientReachable()
        && round.reachability().size() == view.listMemberIds().size()
        && !round.reachability().containsValue(true);
  }
}
