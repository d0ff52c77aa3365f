package dev.lockstep.bench;

import dev.lockstep.bench.load.LatencyChart.Marker;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.CoordinatorLease;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Kills and restarts the local lease holder at evenly spaced points of a change's progress, or
 * while its vote is open. Thread-safe.
 */
final class CoordinatorKiller {
  private static final long VOTE_POLL_MILLIS = 10;

  private final ClusterConnection cluster;
  private final int targetCount;
  private final Consumer<String> log;
  private final List<Marker> kills = new CopyOnWriteArrayList<>();
  private volatile long lastKilledEpoch;

  CoordinatorKiller(ClusterConnection cluster, int targetCount, Consumer<String> log) {
    this.cluster = cluster;
    this.targetCount = targetCount;
    this.log = log;
  }

  List<Marker> getKills() {
    return List.copyOf(kills);
  }

  /** Does not wait for a kill during the vote, which would add to the change's measured time. */
  void observeStatus(ChangeStatus status) {
    double thresholdPercent = 100.0 * (kills.size() + 1) / (targetCount + 2);
    // The slowest shard's percentage can pass every threshold just before the vote.
    double workPercent =
        Math.max(status.percent(), status.progress() == null ? 0 : status.progress().workPercent());
    if (!status.isFinal() && kills.size() < targetCount && workPercent >= thresholdPercent) {
      killHolder("at %.0f%% of the work".formatted(workPercent));
    }
  }

  /** Waits for the vote, kills the holder, and returns whether it died before the decision. */
  boolean killDuringVote(String changeId) throws InterruptedException {
    Change change = readChange(changeId);
    while (change.phase() != ChangePhase.VOTING && change.decision() == null) {
      Thread.sleep(VOTE_POLL_MILLIS);
      change = readChange(changeId);
    }
    if (change.decision() != null) {
      return false;
    }
    killHolder("during the vote");
    while (change.decision() == null) {
      Thread.sleep(VOTE_POLL_MILLIS);
      change = readChange(changeId);
    }
    return change.decision().epoch() > lastKilledEpoch;
  }

  private Change readChange(String changeId) {
    return cluster.metadata().query(new Query.GetChange(changeId)).findFirst().orElseThrow();
  }

  private synchronized void killHolder(String occasion) {
    CoordinatorLease lease = cluster.metadata().query(new Query.GetSummary()).lease();
    String holder = lease.holder();
    if (holder == null || lease.epoch() == lastKilledEpoch) {
      return;
    }
    LocalNode node = cluster.getLocalNode(holder);
    if (node.findProcess().isEmpty()) {
      throw new IllegalStateException(holder + " was not started by `cluster up` on this machine");
    }
    try {
      kills.add(new Marker(System.nanoTime(), "kill " + holder));
      node.kill();
      lastKilledEpoch = lease.epoch();
      log.accept("killed %s (epoch %d) %s".formatted(holder, lease.epoch(), occasion));
      node.start();
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException("cannot restart " + holder, failure);
    }
  }
}
