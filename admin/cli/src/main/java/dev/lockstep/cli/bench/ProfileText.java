package dev.lockstep.cli.bench;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.ChangeProfile;
import java.util.Locale;
import java.util.Map;

/** Formats a {@link ChangeProfile} as Markdown tables. */
final class ProfileText {
  private final StringBuilder text = new StringBuilder();

  private ProfileText() {}

  static String formatProfile(ChangeBenchmark.Report report, ChangeProfile profile) {
    ProfileText output = new ProfileText();
    output.appendSummary(report, profile);
    output.appendLastShards(profile);
    output.appendHosts(profile);
    return output.text.toString();
  }

  private void appendSummary(ChangeBenchmark.Report report, ChangeProfile profile) {
    text.append("| Profile | |\n|---|--:|\n");
    appendRow("**Time, s**", formatCell(report.changeSeconds()) + ", " + report.status().state());
    ChangeProfile.Quantiles limit = profile.limit();
    if (limit != null) {
      appendRow(
          "Limit, s: PostgreSQL's own work on the median shard, without clients", limit.half());
      appendRow("That work on half, 90% and all of the shards, s", formatQuantiles(limit));
      appendRow("Time over limit", report.changeSeconds() / limit.half());
    }
    appendRow("**Seconds until half, 90% and all of the shards had finished**", "");
    for (ChangeProfile.Phase phase : profile.phases()) {
      appendRow(
          phase.name() + ", " + phase.seconds().count() + " shards",
          formatQuantiles(phase.seconds()));
    }
    appendRow("**Write p50, p99 and maximum, ms**", "");
    appendLatency("Before", report.before());
    appendLatency("During", report.during());
    appendLatency("After", report.after());
    appendRow(
        "**Shards until 90% were built, at " + formatCell(profile.mainPeriodSeconds()) + " s**",
        "% of the time");
    profile.shardTimePercents().entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .forEach(share -> appendRow(share.getKey(), share.getValue()));
  }

  private void appendLatency(String period, ChangeBenchmark.WriteLatency latency) {
    appendRow(period, formatTriple(latency.p50Millis(), latency.p99Millis(), latency.maxMillis()));
  }

  private void appendLastShards(ChangeProfile profile) {
    text.append(
        """

        | Last shards | Host | Built at, s | Rows | Most frequent delay | % of its build |
        |---|---|--:|--:|---|--:|
        """);
    for (ChangeProfile.LastShard shard : profile.lastShards()) {
      appendRow(
          shard.shardId(),
          shard.host(),
          shard.readySeconds() == null ? "never" : shard.readySeconds(),
          shard.rowCount(),
          shard.waitingFor() == null ? "none" : shard.waitingFor(),
          shard.waitingPercent());
    }
  }

  private void appendHosts(ChangeProfile profile) {
    text.append(
        """

        | Host until the 90% | Node | Processors | Computing, % | Network, % | I/O wait, % | Idle, % | Stolen, % \
        | Disk busy, % | Sent, MB/s | Stolen in the whole change, s | Peak stolen, % |
        |---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
        """);
    for (ChangeProfile.HostUsage host : profile.hosts()) {
      appendRow(
          host.host(),
          host.nodeName(),
          host.processorCount(),
          host.computingPercent(),
          host.networkPercent(),
          host.ioWaitPercent(),
          host.idlePercent(),
          host.stealPercent(),
          host.diskBusyPercent(),
          host.sentMegabytesPerSecond(),
          host.stealSeconds(),
          host.peakStealPercent());
    }
  }

  private static String formatQuantiles(ChangeProfile.Quantiles quantiles) {
    return formatTriple(quantiles.half(), quantiles.ninetyPercent(), quantiles.all());
  }

  private static String formatTriple(double first, double second, double third) {
    return String.join(", ", formatCell(first), formatCell(second), formatCell(third));
  }

  private static String formatCell(Object value) {
    return value instanceof Double number
        ? String.format(Locale.ROOT, "%.1f", number)
        : value.toString().replace("|", "\\|");
  }

  private void appendRow(Object... cells) {
    for (Object cell : cells) {
      text.append("| ").append(formatCell(cell)).append(' ');
    }
    text.append("|\n");
  }
}
