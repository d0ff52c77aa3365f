package dev.lockstep.gateway.session;

import dev.lockstep.rpc.Metrics;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The durations and errors of client requests. A request lasts from a client's first message to the
 * gateway's ReadyForQuery, so it includes retries and an implicit commit. Thread-safe.
 */
public final class RequestMetrics {
  /** A client can raise any SQLSTATE, so the number of label values requires a limit. */
  private static final int MAX_SQL_STATE_COUNT = 200;

  private final DistributionDataPoint reads;
  private final DistributionDataPoint writes;
  private final DistributionDataPoint others;
  private final Counter errors;
  private final Set<String> sqlStates = ConcurrentHashMap.newKeySet();

  public RequestMetrics(PrometheusRegistry registry) {
    Histogram durations =
        Metrics.createLatencyHistogram(
            "lockstep_gateway_request_duration_seconds",
            "Time from a client's first message to ReadyForQuery",
            "kind");
    registry.register(durations);
    reads = durations.labelValues("read");
    writes = durations.labelValues("write");
    others = durations.labelValues("other");
    errors =
        Counter.builder()
            .name("lockstep_gateway_errors_total")
            .help("Statement errors sent to clients")
            .labelNames("sqlstate")
            .withoutExemplars()
            .register(registry);
  }

  public void recordError(String sqlState) {
    if (sqlStates.size() < MAX_SQL_STATE_COUNT) {
      sqlStates.add(sqlState);
    }
    errors.labelValues(sqlStates.contains(sqlState) ? sqlState : "other").inc();
  }

  Timer createTimer() {
    return new Timer();
  }

  /** Times the consecutive requests of one connection. Not thread-safe. */
  public final class Timer {
    private long startNanos;
    private boolean hasQuery;
    private boolean hasWrite;

    private Timer() {}

    public void startRequest() {
      startNanos = System.nanoTime();
      hasQuery = false;
      hasWrite = false;
    }

    public void markQuery(boolean isWrite) {
      hasQuery = true;
      hasWrite |= isWrite;
    }

    public void finishRequest() {
      DistributionDataPoint durations = hasWrite ? writes : hasQuery ? reads : others;
      durations.observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
    }
  }
}
