package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.model.CoordinatorLease;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the shard timeout without a coordinator. Each metadata replica runs one, so one runs
 * whenever a quorum exists. While the lease is not renewed, it records the unreachable shards and
 * advances the quorum clock, as a renewal would. It takes no lease and sends no step. Thread-safe.
 */
public final class ShardLossMonitor {
  /** The delay between two views, and between two rounds of probes. */
  public static final int POLL_INTERVAL_MILLIS = 400;

  public static final long PROBE_TIMEOUT_MILLIS = 2_000;

  /** Longer than a takeover, so that an ordinary one causes no probes. */
  private static final long RENEWAL_TIMEOUT_MILLIS = 3_000;

  /** What the delayed renewals of a holder can still add to the clock before it resigns. */
  private static final long RESERVED_CLOCK_MILLIS = 3_000;

  /** Covers a round and its successor. An older result could clear the timer of a later loss. */
  private static final long MAX_ROUND_AGE_MILLIS = 5_000;

  private final TimeoutTracker timeoutTracker = new TimeoutTracker();
  private final LongSupplier wallClockMillis;
  private @Nullable CoordinatorLease lease;
  private long leaseObservedAtMillis;
  private @Nullable String probedChangeId;
  private @Nullable ProbeRound round;

  /**
   * The result of one report request to the primary of each shard.
   *
   * @param clientReachable whether the replica was in contact with a gateway or another client
   */
  public record ProbeRound(
      long startMillis, SortedSet<Integer> unreachableShardIds, boolean clientReachable) {}

  /** Creates a monitor; {@code wallClockMillis} supplies only the timestamps for display. */
  public ShardLossMonitor(LongSupplier wallClockMillis) {
    this.wallClockMillis = wallClockMillis;
  }

  /** Returns the change whose report every shard must be asked for, if probes are required. */
  public synchronized Optional<String> findProbedChangeId() {
    return Optional.ofNullable(probedChangeId);
  }

  public synchronized void recordRound(ProbeRound latest) {
    round = latest;
  }

  /** Returns the commands that follow from {@code view}. A failed command needs no retry. */
  public synchronized List<Command> observeView(CoordinatorView view, long nowMillis) {
    if (!view.lease().equals(lease)) {
      lease = view.lease();
      leaseObservedAtMillis = nowMillis;
    }
    boolean renewalOverdue = nowMillis - leaseObservedAtMillis >= RENEWAL_TIMEOUT_MILLIS;
    probedChangeId =
        streamUndecided(view).map(active -> active.change().changeId()).findFirst().orElse(null);
    if (probedChangeId != null && renewalOverdue && isIsolated(view)) {
      return List.of();
    }
    CoordinatorView adjusted = timeoutTracker.adjustTimers(view, nowMillis);
    if (!renewalOverdue && planAborts(adjusted, view.unreachableSinceMillis().keySet()).isEmpty()) {
      probedChangeId = null;
    }
    if (probedChangeId == null) {
      round = null;
    }
    if (round == null || nowMillis - round.startMillis() > MAX_ROUND_AGE_MILLIS) {
      return List.of();
    }
    List<Command> commands = planAborts(adjusted, round.unreachableShardIds());
    if (renewalOverdue) {
      planClockStep(view, round.unreachableShardIds()).ifPresent(commands::add);
    }
    return commands;
  }

  /** A quorum that reaches no other node is no quorum to the cluster, so no timeout runs. */
  private boolean isIsolated(CoordinatorView view) {
    return round != null
        && !round.clientReachable()
        && round.unreachableShardIds().size() == view.shardCount();
  }

  private Optional<Command> planClockStep(CoordinatorView view, Set<Integer> unreachableShardIds) {
    long elapsedMillis = timeoutTracker.getOmittedMillis() - RESERVED_CLOCK_MILLIS;
    if (elapsedMillis < POLL_INTERVAL_MILLIS
        && unreachableShardIds.equals(view.unreachableSinceMillis().keySet())) {
      return Optional.empty();
    }
    return Optional.of(
        new LeaseCommand.AdvanceClock(
            view.quorumClockMillis(), elapsedMillis, List.copyOf(unreachableShardIds)));
  }

  private List<Command> planAborts(CoordinatorView view, Set<Integer> unreachableShardIds) {
    List<Command> aborts = new ArrayList<>();
    for (ActiveChange active : streamUndecided(view).toList()) {
      String reason = ChangePlanner.findShardTimeout(view, active, unreachableShardIds);
      if (reason != null) {
        aborts.add(
            new ChangeCommand.Cancel(
                active.change().changeId(), reason, wallClockMillis.getAsLong()));
      }
    }
    return aborts;
  }

  private static Stream<ActiveChange> streamUndecided(CoordinatorView view) {
    return view.changes().stream().filter(active -> active.change().decision() == null);
  }
}
