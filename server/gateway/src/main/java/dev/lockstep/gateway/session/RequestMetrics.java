package dev.lockstep.gateway.session;

import dev.lockstep.rpc.Metrics;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The durations and errors of client requests. A request lasts from a client's first message to the
 * gateway's ReadyForQuery, so it includes retries and an implicit commit. The COMMIT of a
 * transaction that has written is a write of its own. Thread-safe.
 */
public final class RequestMetrics {
  /** A client can raise any SQLSTATE, so the number of label values requires a limit. */
  private static final int MAX_SQL_STATE_COUNT = 200;

  private static final long BLOCKED_WRITE_NANOS = Duration.ofSeconds(1).toNanos();

  private final DistributionDataPoint reads;
  private final DistributionDataPoint writes;
  private final DistributionDataPoint others;
  private final Counter errors;
  private final Counter failedWrites;
  private final Set<Timer> timers = ConcurrentHashMap.newKeySet();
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
    failedWrites =
        Counter.builder()
            .name("lockstep_gateway_failed_writes_total")
            .help("Write requests that ended with an error")
            .withoutExemplars()
            .register(registry);
    Metrics.registerGauge(
        registry,
        "lockstep_gateway_blocked_writes",
        "Write requests that have been running for over 1 s",
        () -> (double) timers.stream().filter(Timer::isWriteBlocked).count());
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

  /** Times the consecutive requests of one connection, whose thread alone may call it. */
  public final class Timer {
    private volatile long startNanos;
    private boolean hasQuery;
    private volatile boolean hasWrite;
    private boolean hasError;
    private boolean hasUncommittedWrite;

    private Timer() {}

    /** Includes this connection in the count of blocked writes, until {@link #unregisterTimer}. */
    public void registerTimer() {
      timers.add(this);
    }

    public void unregisterTimer() {
      timers.remove(this);
    }

    private boolean isWriteBlocked() {
      return hasWrite && System.nanoTime() - startNanos > BLOCKED_WRITE_NANOS;
    }

    public void startRequest() {
      startNanos = System.nanoTime();
      hasQuery = false;
      hasError = false;
    }

    public void markError() {
      hasError = true;
    }

    public void markQuery(boolean isWrite) {
      hasQuery = true;
      hasWrite |= isWrite;
      hasUncommittedWrite |= isWrite;
    }

    /**
     * Records that the transaction is about to end.
     *
     * @param commitsRows whether the request counts as a write if the transaction has written
     */
    public void markTransactionEnd(boolean commitsRows) {
      hasWrite |= commitsRows && hasUncommittedWrite;
      hasUncommittedWrite = false;
    }

    /** {@code isIdle} is false if a transaction block remains open. */
    public void finishRequest(boolean isIdle) {
      hasUncommittedWrite &= !isIdle;
      DistributionDataPoint durations = hasWrite ? writes : hasQuery ? reads : others;
      durations.observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
      if (hasWrite && hasError) {
        failedWrites.inc();
      }
      hasWrite = false;
    }
  }
}
