package dev.lockstep.metadata;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.Decision;
import dev.lockstep.core.model.Outcome;
import dev.lockstep.rpc.Metrics;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The outcomes of recent changes. They are read from the replicated state at each scrape, because a
 * counter would miss a decision that coincides with a restart or an election.
 */
record OutcomeMetrics(Supplier<RaftReplica> replica) {
  private static final Duration MAX_DECISION_AGE = Duration.ofHours(1);
  private static final int MAX_SCANNED_CHANGE_COUNT = 1_000;

  void registerGauge(PrometheusRegistry registry) {
    Metrics.registerGauge(
        registry,
        "lockstep_change_decision_timestamp_seconds",
        "When a change of the last hour was decided",
        List.of("change_id", "outcome"),
        this::reportDecisions);
  }

  private void reportDecisions(GaugeWithCallback.Callback gauge) {
    RaftReplica current = replica.get();
    if (!current.isLeader()) {
      return;
    }
    long minTimestampMillis = System.currentTimeMillis() - MAX_DECISION_AGE.toMillis();
    for (List<Change> members :
        current.queryAppliedState(new Query.ListChanges(MAX_SCANNED_CHANGE_COUNT)).listGroups()) {
      Change change = members.getFirst();
      Decision decision = change.decision();
      if (decision != null && decision.timestampMillis() >= minTimestampMillis) {
        gauge.call(decision.timestampMillis() / 1e3, change.changeId(), classifyOutcome(change));
      }
    }
  }

  private static String classifyOutcome(Change change) {
    if (change.hasOutcome(Outcome.COMMIT)) {
      return "COMMITTED";
    } else if (AbortReasons.RETENTION_EXPIRED.equals(change.reason())) {
      return "EXPIRED";
    }
    return Objects.toString(change.reason()).startsWith("cancelled") ? "CANCELLED" : "FAILED";
  }
}
