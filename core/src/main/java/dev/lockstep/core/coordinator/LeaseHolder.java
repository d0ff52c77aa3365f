package dev.lockstep.core.coordinator;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The work of one epoch: renewing the lease, fencing the shards and driving each unfinished change.
 * It starts from the metadata alone, so recovery is the normal path. Not thread-safe.
 */
final class LeaseHolder {
  private static final long DELAYED_RENEWAL_INTERVAL_MILLIS =
      ProtocolTimeouts.MAX_TAKEOVER_TIMEOUT_MILLIS + 1_500;
  private static final long FENCE_RETRY_MILLIS = 1_000;

  private final long epoch;
  private final CoordinatorEnvironment environment;
  private final Runnable refreshView;
  private final CallSchedule renewalSchedule = new CallSchedule();
  private final List<CallSchedule> fenceSchedules = new ArrayList<>();
  private final Set<Integer> fencedShardIds = new HashSet<>();
  private final Set<Integer> unreachableShardIds = new TreeSet<>();
  private final Map<String, GroupDriver> drivers = new HashMap<>();

  private long renewalCount;

  private long renewedAtMillis;

  LeaseHolder(CoordinatorView view, CoordinatorEnvironment environment, Runnable refreshView) {
    this.epoch = view.lease().epoch();
    this.environment = environment;
    this.refreshView = refreshView;
    this.renewedAtMillis = environment.getMonotonicMillis();
  }

  boolean hasLostLease() {
    return environment.getMonotonicMillis() - renewedAtMillis
        > ProtocolTimeouts.COORDINATOR_TIMEOUT_MILLIS;
  }

  Optional<GroupDriver> findDriver(String groupId) {
    return Optional.ofNullable(drivers.get(groupId));
  }

  void sendDueRequests(CoordinatorView view, boolean renewalsDelayed) {
    fenceShards(view);
    if (!renewalsDelayed
        || environment.getMonotonicMillis() - renewedAtMillis >= DELAYED_RENEWAL_INTERVAL_MILLIS) {
      renewLease();
    }
    Set<String> activeIds = new HashSet<>();
    for (List<ActiveChange> members : view.listGroups()) {
      List<String> changeIds = members.getFirst().change().listMemberIds();
      activeIds.add(changeIds.getFirst());
      drivers
          .computeIfAbsent(
              changeIds.getFirst(),
              _ ->
                  new GroupDriver(
                      epoch,
                      changeIds,
                      view.listMemberIds(),
                      environment,
                      unreachableShardIds,
                      refreshView))
          .sendDueRequests(view, members);
    }
    drivers.keySet().retainAll(activeIds);
  }

  private void renewLease() {
    long nowMillis = environment.getMonotonicMillis();
    if (!renewalSchedule.tryStartCall(nowMillis)) {
      return;
    }
    Command renewal =
        new LeaseCommand.RenewLease(epoch, ++renewalCount, List.copyOf(unreachableShardIds));

    environment.executeCommand(
        renewal,
        reply -> {
          renewalSchedule.completeCall(nowMillis + ProtocolTimeouts.LEASE_RENEWAL_INTERVAL_MILLIS);
          if (reply.orElse(null) instanceof CommandResult.LeaseGranted) {
            renewedAtMillis = nowMillis;
          }
        });
  }

  /** Sends the epoch to each shard once. Between changes, Fence also probes unreachable shards. */
  private void fenceShards(CoordinatorView view) {
    long nowMillis = environment.getMonotonicMillis();
    while (fenceSchedules.size() < view.shardCount()) {
      // Unreachable until it answers, so that a takeover does not restart the shard timeout.
      unreachableShardIds.add(fenceSchedules.size());
      fenceSchedules.add(new CallSchedule());
    }
    // A shard that joins later is fenced then.
    view.nonMemberIds().forEach(unreachableShardIds::remove);
    for (int shardId : view.listMemberIds()) {
      boolean required =
          !fencedShardIds.contains(shardId)
              || (view.changes().isEmpty() && unreachableShardIds.contains(shardId));
      if (required && fenceSchedules.get(shardId).tryStartCall(nowMillis)) {
        fenceShard(shardId);
      }
    }
  }

  private void fenceShard(int shardId) {
    environment.sendStep(
        shardId,
        new Step.Fence(epoch),
        reply -> {
          fenceSchedules
              .get(shardId)
              .completeCall(environment.getMonotonicMillis() + FENCE_RETRY_MILLIS);
          if (reply.orElse(null) instanceof StepResult.Fenced) {
            fencedShardIds.add(shardId);
            unreachableShardIds.remove(shardId);
          }
        });
  }
}
