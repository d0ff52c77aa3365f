package dev.lockstep.cli.bench;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import dev.lockstep.bench.LatencyPeriod;
import java.util.List;
import java.util.Locale;

/** Formats a benchmark's write latency by second and by shard. */
final class LatencyText {
  private static final int MAX_PRINTED_PERIODS = 12;
  private static final int MAX_PRINTED_SHARDS = 3;
  private static final String CSV_COLUMNS = "writes,p50_ms,p99_ms,max_ms,slow_writes\n";

  private LatencyText() {}

  static void printBreakdown(ChangeBenchmark.Breakdown breakdown) {
    for (ChangeBenchmark.Event event : breakdown.events()) {
      System.out.printf(Locale.ROOT, "second %7.2f: %s%n", event.seconds(), event.label());
    }
    System.out.println("A slow write took over twice the p99 before the change. Times are in ms.");
    System.out.println(
        "   seconds     p50     p99     max    slow  shard: slow of all writes, p99");
    printPeriods("before, during and after the change", breakdown.phases());
    if (breakdown.minutes().size() > 1) {
      printPeriods("minutes after the change", breakdown.minutes());
    }
    printPeriods(
        "periods over the limit: " + breakdown.slowPeriods().size(),
        breakdown.slowPeriods().stream()
            .sorted(comparingLong(LatencyPeriod::slowWriteCount).reversed())
            .limit(MAX_PRINTED_PERIODS)
            .sorted(comparingLong(LatencyPeriod::firstSecond))
            .toList());
  }

  private static void printPeriods(String title, List<LatencyPeriod> periods) {
    System.out.println(title);
    for (LatencyPeriod period : periods) {
      System.out.printf(
          Locale.ROOT,
          "%10s %7.1f %7.1f %7.1f %7d  %s%n",
          period.firstSecond() + ".." + period.lastSecond(),
          period.latency().p50Millis(),
          period.latency().p99Millis(),
          period.latency().maxMillis(),
          period.slowWriteCount(),
          period.shards().stream()
              .filter(shard -> shard.slowWriteCount() > 0)
              .limit(MAX_PRINTED_SHARDS)
              .map(LatencyText::formatShard)
              .collect(joining("; ")));
    }
  }

  private static String formatShard(LatencyPeriod.Shard shard) {
    return String.format(
        Locale.ROOT,
        "%d: %d of %d, %.0f",
        shard.shardId(),
        shard.slowWriteCount(),
        shard.latency().writeCount(),
        shard.latency().p99Millis());
  }

  static String formatTimeline(List<LatencyPeriod> seconds) {
    StringBuilder csv = new StringBuilder("second," + CSV_COLUMNS);
    for (LatencyPeriod second : seconds) {
      csv.append(second.firstSecond())
          .append(formatColumns(second.latency(), second.slowWriteCount()));
    }
    return csv.toString();
  }

  static String formatShardTimeline(List<LatencyPeriod> seconds) {
    StringBuilder csv = new StringBuilder("second,shard," + CSV_COLUMNS);
    for (LatencyPeriod second : seconds) {
      for (LatencyPeriod.Shard shard : second.shards()) {
        csv.append(second.firstSecond()).append(',').append(shard.shardId());
        csv.append(formatColumns(shard.latency(), shard.slowWriteCount()));
      }
    }
    return csv.toString();
  }

  private static String formatColumns(WriteLatency latency, long slowWriteCount) {
    return String.format(
        Locale.ROOT,
        ",%d,%.1f,%.1f,%.1f,%d\n",
        latency.writeCount(),
        latency.p50Millis(),
        latency.p99Millis(),
        latency.maxMillis(),
        slowWriteCount);
  }
}
