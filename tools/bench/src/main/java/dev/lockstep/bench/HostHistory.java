package dev.lockstep.bench;

import dev.lockstep.bench.ChangeProfile.HostUsage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The scrapes of one host, oldest first. There is at least one. */
record HostHistory(String host, String nodeName, List<NodeMetrics> samples) {
  private static final String[] ALL_MODES = {
    "user", "nice", "system", "irq", "softirq", "iowait", "idle", "steal"
  };

  private record Period(NodeMetrics first, NodeMetrics last) {
    double getIncrease(String series) {
      return last.getValue(series) - first.getValue(series);
    }

    double getRate(String series) {
      return last.nanos() == first.nanos()
          ? 0
          : getIncrease(series) * 1e9 / (last.nanos() - first.nanos());
    }

    double getCpuSeconds(String... modes) {
      return Stream.of(modes)
          .mapToDouble(mode -> getIncrease("lockstep_host_cpu_seconds{mode=\"" + mode + "\"}"))
          .sum();
    }

    double getCpuPercent(String... modes) {
      double totalSeconds = getCpuSeconds(ALL_MODES);
      return totalSeconds <= 0 ? 0 : 100 * getCpuSeconds(modes) / totalSeconds;
    }
  }

  int getProcessorCount() {
    return (int) samples.getLast().getValue("lockstep_host_processors");
  }

  HostUsage computeUsage(long startNanos, long mainEndNanos, long endNanos) {
    List<NodeMetrics> mainSamples = selectSamples(startNanos, mainEndNanos);
    List<NodeMetrics> allSamples = selectSamples(startNanos, endNanos);
    Period main = new Period(mainSamples.getFirst(), mainSamples.getLast());
    return new HostUsage(
        host,
        nodeName,
        getProcessorCount(),
        main.getCpuPercent("user", "nice", "system", "irq"),
        main.getCpuPercent("softirq"),
        main.getCpuPercent("iowait"),
        main.getCpuPercent("idle"),
        main.getCpuPercent("steal"),
        100 * main.getRate("lockstep_disk_busy_seconds"),
        main.first().values().keySet().stream()
                .filter(series -> series.startsWith("lockstep_host_sent_bytes"))
                .filter(series -> !series.contains("\"lo\""))
                .mapToDouble(main::getRate)
                .max()
                .orElse(0)
            / 1e6,
        new Period(allSamples.getFirst(), allSamples.getLast()).getCpuSeconds("steal"),
        IntStream.range(1, allSamples.size())
            .mapToObj(index -> new Period(allSamples.get(index - 1), allSamples.get(index)))
            .mapToDouble(period -> period.getCpuPercent("steal"))
            .max()
            .orElse(0));
  }

  /** Returns the shortest run of samples that covers the interval, as far as any does. */
  private List<NodeMetrics> selectSamples(long startNanos, long endNanos) {
    int firstIndex = 0;
    while (firstIndex + 1 < samples.size() && samples.get(firstIndex + 1).nanos() <= startNanos) {
      firstIndex++;
    }
    int lastIndex = firstIndex;
    while (lastIndex + 1 < samples.size() && samples.get(lastIndex).nanos() < endNanos) {
      lastIndex++;
    }
    return samples.subList(firstIndex, lastIndex + 1);
  }
}
