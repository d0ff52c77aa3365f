package dev.lockstep.coordinator;

import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.rpc.Metrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The Prometheus metrics of the changes that this coordinator runs, computed at each scrape. */
record ChangeMetrics(PrometheusRegistry registry, Supplier<List<ChangeProgress>> changes) {
  void registerGauges() {
    registerChangeGauge(
        "lockstep_change_progress_ratio",
        "Completed fraction of the slowest shard's work",
        change -> change.percent() / 100);
    registerChangeGauge(
        "lockstep_change_copied_rows",
        "Rows copied on all shards",
        change -> (double) change.copiedRows());
    registerChangeGauge(
        "lockstep_change_estimated_rows",
        "Rows to copy on all shards",
        change -> (double) change.totalRows());
    registerChangeGauge(
        "lockstep_change_remaining_seconds",
        "Estimated time until the slowest shard is ready; NaN if unknown",
        change -> change.etaSeconds() == null ? Double.NaN : change.etaSeconds().doubleValue());
    Metrics.registerGauge(
        registry,
        "lockstep_change_condition",
        "1 for the current condition of a change, and 0 for the others",
        List.of("change_id", "condition"),
        gauge -> {
          for (ChangeProgress change : changes.get()) {
            for (ChangeProgress.Condition condition : ChangeProgress.Condition.values()) {
              gauge.call(
                  change.condition() == condition ? 1 : 0, change.changeId(), condition.name());
            }
          }
        });
    Metrics.registerGauge(
        registry,
        "lockstep_change_shards",
        "Shards in each phase",
        List.of("change_id", "phase"),
        gauge -> {
          for (ChangeProgress change : changes.get()) {
            for (ShardPhase phase : ShardPhase.values()) {
              gauge.call(
                  change.shardCounts().getOrDefault(phase, 0), change.changeId(), phase.name());
            }
          }
        });
  }

  private void registerChangeGauge(
      String name, String help, ToDoubleFunction<ChangeProgress> value) {
    Metrics.registerGauge(
        registry,
        name,
        help,
        List.of("change_id"),
        gauge -> {
          for (ChangeProgress change : changes.get()) {
            gauge.call(value.applyAsDouble(change), change.changeId());
          }
        });
  }
}
