package dev.lockstep.rpc;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/** Creates Prometheus metrics with the settings that all roles share. */
public final class Metrics {
  /** The upper bounds of the buckets of every latency histogram. */
  public static final List<Double> LATENCY_BOUNDS_SECONDS =
      List.of(
          0.00025, 0.0005, 0.00075, 0.001, 0.0015, 0.002, 0.003, 0.004, 0.005, 0.0075, 0.01, 0.015,
          0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0);

  private Metrics() {}

  /** Returns an unregistered histogram of durations in seconds. */
  public static Histogram createLatencyHistogram(String name, String help, String... labelNames) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .classicOnly()
        .classicUpperBounds(LATENCY_BOUNDS_SECONDS.stream().mapToDouble(bound -> bound).toArray())
        .withoutExemplars()
        .build();
  }

  /** Registers a gauge that reads {@code value} at each scrape. */
  public static void registerGauge(
      PrometheusRegistry registry, String name, String help, DoubleSupplier value) {
    registerGauge(registry, name, help, List.of(), gauge -> gauge.call(value.getAsDouble()));
  }

  /** Registers a gauge whose {@code source} reports each set of label values at each scrape. */
  public static void registerGauge(
      PrometheusRegistry registry,
      String name,
      String help,
      List<String> labelNames,
      Consumer<GaugeWithCallback.Callback> source) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames.toArray(String[]::new))
        .callback(source)
        .register(registry);
  }
}
