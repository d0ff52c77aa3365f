package dev.lockstep.shard;

import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.failover.Slowness;
import dev.lockstep.core.participant.BlockedOperation;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.control.ControlService;
import dev.lockstep.shard.host.DiskStatistics;
import dev.lockstep.shard.host.HostMonitor;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import dev.lockstep.shard.primary.Replication;
import dev.lockstep.shard.replica.HostedReplicas;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The Prometheus metrics of a shard node's replicas, computed at each scrape. Thread-safe. */
final class ShardMetrics {
  private final NodeContext context;
  private final Map<Integer, Replication> primaries = new ConcurrentHashMap<>();

  ShardMetrics(NodeContext context) {
    this.context = context;
  }

  /** Returns a lifecycle that runs {@code delegate} and reports each primary's standby lag. */
  PrimaryLifecycle observePrimaries(PrimaryLifecycle delegate) {
    return primary -> {
      AutoCloseable services = delegate.start(primary);
      primaries.put(primary.shardId(), primary.replication());
      return () -> {
        primaries.remove(primary.shardId(), primary.replication());
        services.close();
      };
    };
  }

  void registerBlockedGauge(ControlService control) {
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_shard_blocked_seconds",
        "How long a primary has been unable to apply an operation of a decided change",
        List.of("shard", "change_id", "operation", "reason"),
        gauge -> {
          for (BlockedOperation blocked : control.listBlockedOperations()) {
            gauge.call(
                blocked.ageMillis() / 1e3,
                Integer.toString(blocked.shardId()),
                blocked.changeId(),
                blocked.action().name(),
                blocked.redactFailure().reason());
          }
        });
  }

  void registerSlownessGauge(HostMonitor host) {
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_host_slow",
        "1 while the host suspends bulk work for lack of the resource, and 2 while it receives no"
            + " primary",
        List.of("resource"),
        gauge -> {
          for (Slowness.Resource resource : Slowness.Resource.values()) {
            gauge.call(
                host.findSlowness()
                    .filter(slowness -> slowness.resource() == resource)
                    .map(slowness -> slowness.handsOver() ? 2 : 1)
                    .orElse(0),
                resource.name());
          }
        });
  }

  void registerGauges(HostedReplicas replicas) {
    Supplier<List<ReplicaStatus>> statuses = replicas::listStatuses;
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_shard_replica_state",
        "1 for the current state of the local replica, and 0 for every other state",
        List.of("shard", "state"),
        gauge -> statuses.get().forEach(status -> reportState(gauge, status)));
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_disk_written_bytes",
        "Bytes written since boot to the device of the data directory",
        () -> DiskStatistics.readWrittenBytes(context.dataDirectory()));
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_disk_busy_seconds",
        "Time since boot in which the device of the data directory had a request in flight",
        () -> DiskStatistics.readBusySeconds(context.dataDirectory()));
    registerShardGauge(
        "lockstep_shard_term",
        "The failover term of the local replica",
        reportValues(statuses, status -> (double) status.term()));
    registerShardGauge(
        "lockstep_shard_commit_delay_seconds",
        "How long the primary has been waiting for a commit to replicate",
        reportValues(statuses, status -> status.commitDelayMillis() / 1e3));
    registerShardGauge(
        "lockstep_shard_standby_lag_bytes",
        "WAL that the most advanced standby has not flushed; +Inf if no standby is streaming",
        this::reportStandbyLag);
  }

  private void registerShardGauge(
      String name, String help, Consumer<GaugeWithCallback.Callback> source) {
    Metrics.registerGauge(context.metrics(), name, help, List.of("shard"), source);
  }

  private static Consumer<GaugeWithCallback.Callback> reportValues(
      Supplier<List<ReplicaStatus>> statuses, ToDoubleFunction<ReplicaStatus> value) {
    return gauge -> {
      for (ReplicaStatus status : statuses.get()) {
        gauge.call(value.applyAsDouble(status), Integer.toString(status.shardId()));
      }
    };
  }

  private static void reportState(GaugeWithCallback.Callback gauge, ReplicaStatus status) {
    for (ReplicaState state : ReplicaState.values()) {
      gauge.call(status.state() == state ? 1 : 0, Integer.toString(status.shardId()), state.name());
    }
  }

  private void reportStandbyLag(GaugeWithCallback.Callback gauge) {
    primaries.forEach(
        (shardId, replication) -> {
          long lagBytes = replication.getStandbyLagBytes();
          gauge.call(
              lagBytes == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) lagBytes,
              shardId.toString());
        });
  }
}
