package dev.lockstep.rpc;

import dev.lockstep.common.ProcessorTimes;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Linux's counters of a node's host, which are read at each scrape and omitted if unreadable. */
final class HostMetrics {
  private static final int SENT_BYTES_FIELD = 9;

  private HostMetrics() {}

  static void registerGauges(PrometheusRegistry registry) {
    Metrics.registerGauge(
        registry,
        "lockstep_host_cpu_seconds",
        "Time of all processors of the host since boot",
        List.of("mode"),
        HostMetrics::reportCpuTimes);
    Metrics.registerGauge(
        registry,
        "lockstep_host_sent_bytes",
        "Bytes that a network interface of the host has sent since boot",
        List.of("interface"),
        HostMetrics::reportSentBytes);
    Metrics.registerGauge(
        registry,
        "lockstep_host_processors",
        "Online processors of the host",
        () ->
            (double)
                readLines("/proc/stat").stream()
                    .filter(line -> line.matches("cpu[0-9].*"))
                    .count());
  }

  private static void reportCpuTimes(GaugeWithCallback.Callback gauge) {
    ProcessorTimes.readTimes()
        .secondsByMode()
        .forEach((mode, seconds) -> gauge.call(seconds, mode));
  }

  private static void reportSentBytes(GaugeWithCallback.Callback gauge) {
    for (String line : readLines("/proc/net/dev")) {
      if (line.contains(":")) {
        String[] fields = line.strip().split("[:\\s]+", -1);
        gauge.call(Double.parseDouble(fields[SENT_BYTES_FIELD]), fields[0]);
      }
    }
  }

  private static List<String> readLines(String path) {
    try {
      return Files.readAllLines(Path.of(path));
    } catch (IOException _) {
      return List.of();
    }
  }
}
