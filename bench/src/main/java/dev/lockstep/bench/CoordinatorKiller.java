package dev.lockstep.bench;

import dev.lockstep.bench.load.LatencyChart.Marker;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.CoordinatorLease;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Kills and restarts the local lease holder at evenly spaced points of a change's progress. */
final class CoordinatorKiller {
  private final ClusterConnection cluster;
  private final int targetCount;
  private final Consumer<String> log;
  private final List<Marker> kills = new ArrayList<>();
  private long lastKilledEpoch;

  CoordinatorKiller(ClusterConnection cluster, int targetCount, Consumer<String> log) {
    this.cluster = cluster;
    this.targetCount = targetCount;
    this.log = log;
  }

  List<Marker> getKills() {
    return kills;
  }

  void observeStatus(ChangeStatus status) {
    double thresholdPercent = 100.0 * (kills.size() + 1) / (targetCount + 2);
    if (kills.size() == targetCount || status.percent() < thresholdPercent) {
      return;
    }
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
      node.kill();
      kills.add(new Marker(System.nanoTime(), "kill " + holder));
      lastKilledEpoch = lease.epoch();
      log.accept(
          "killed %s (epoch %d) at %.0f%%".formatted(holder, lease.epoch(), status.percent()));
      node.start();
    } catch (IOException | InterruptedException failure) {
      throw new IllegalStateException("cannot restart " + holder, failure);
    }
  }
}
