package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.RetentionStatus;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TimelineEvent;
import dev.lockstep.dashboard.WriteImpact;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Formats the status of a change for a terminal. */
final class StatusText {
  private static final int MAX_ISOLATION_PROBLEM_COUNT = 3;

  private StatusText() {}

  static void printOutcome(ChangeStatus status) {
    String detail =
        status.state() == ChangeState.RUNNING ? formatProgress(status) : status.reason();
    System.out.println(status.state() + (detail == null ? "" : ": " + toSingleLine(detail)));
  }

  static void printDetails(ChangeStatus status, @Nullable WriteImpact impact) {
    printField("id", status.id());
    printField("table", status.table());
    printField("state", status.state().name());
    printField("reason", status.reason());
    status.blocked().forEach(blocked -> printField("blocked", blocked.formatText()));
    status.statements().forEach(sql -> printField("statement", sql));
    status.moves().forEach(move -> printField("move", move.formatText()));
    printField("strategy", status.strategy() == null ? null : formatStrategy(status.strategy()));
    if (status.state() == ChangeState.RUNNING) {
      printField("progress", formatProgress(status));
      printField("controls", formatControls(Objects.requireNonNull(status.controls())));
    }
    printRetention(status);
    if (impact != null) {
      WriteImpactText.printImpact(impact, !status.isFinal());
    }
    if (status.progress() != null) {
      printShards(status.progress());
      printInvalidRows(status.progress().invalidRows());
    }
    for (TimelineEvent event : status.events()) {
      Instant time = Instant.ofEpochMilli(event.timestampMillis());
      printField(
          "event",
          "%s epoch %d %s %s".formatted(time, event.epoch(), event.kind(), event.detail()));
    }
  }

  private static void printRetention(ChangeStatus status) {
    RetentionStatus retention = status.retention();
    if (retention == null) {
      return;
    } else if (retention.retainedId().equals(status.id())) {
      printField(
          "retention",
          formatSeconds(retention.durationMillis() / 1_000)
              + " from the commit, under change "
              + retention.reverseId());
      return;
    }
    printField("reverts", retention.retainedId());
    retention.discardedColumns().forEach(column -> printField("discards", "column " + column));
    Long remainingSeconds = retention.remainingSeconds();
    if (remainingSeconds != null) {
      printField(
          "expires", "in " + formatSeconds(remainingSeconds) + ", at " + retention.expiresAt());
    }
    ChangeProgress progress = status.progress();
    if (progress != null && progress.unknownShardIds().isEmpty()) {
      printField(
          "retained",
          String.format(
              Locale.ROOT,
              "%,.1f MiB, and as much on each standby",
              progress.retainedBytes() / 1048576.0));
    }
  }

  static void printInvalidRows(List<InvalidRow> rows) {
    rows.forEach(row -> printField("invalid", row.formatText()));
    if (rows.size() == InvalidRow.MAX_LISTED_COUNT) {
      printField("invalid", "the list is limited to " + rows.size() + " rows; there may be more");
    }
  }

  private static void printShards(ChangeProgress progress) {
    List<Integer> unknownShardIds = progress.unknownShardIds();
    if (unknownShardIds.isEmpty()) {
      printField(
          "rows",
          String.format(Locale.ROOT, "%,d of %,d", progress.copiedRows(), progress.totalRows()));
      printField("shards", progress.shardCounts().toString());
    } else {
      printField(
          "shards", "no current report from " + AbortReasons.formatShardIds(unknownShardIds));
    }
    for (ChangeProgress.SlowShard shard : progress.slowestShards()) {
      printField("slowest", formatSlowShard(shard, !unknownShardIds.contains(shard.shardId())));
    }
    Map<String, List<Integer>> shardIdsByProblem = new TreeMap<>();
    for (ShardReport report : progress.shards()) {
      String problem = report.isolationProblem();
      if (problem != null) {
        shardIdsByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(report.shardId());
      }
    }
    shardIdsByProblem.entrySet().stream()
        .limit(MAX_ISOLATION_PROBLEM_COUNT)
        .forEach(
            entry ->
                printField(
                    "paced",
                    "bulk work on %s is not isolated: %s"
                        .formatted(AbortReasons.formatShardIds(entry.getValue()), entry.getKey())));
  }

  private static String formatSlowShard(ChangeProgress.SlowShard shard, boolean isKnown) {
    StringBuilder text = new StringBuilder("shard " + shard.shardId());
    Long etaSeconds = shard.etaSeconds();
    if (isKnown) {
      text.append(
          String.format(
              Locale.ROOT,
              " at %.1f%%, %,.0f rows/s, ETA %s",
              shard.percent(),
              shard.rowsPerSecond(),
              etaSeconds == null || etaSeconds == 0 ? "unknown" : formatSeconds(etaSeconds)));
    }
    return text + (shard.reason() == null ? formatWait(shard.waitingFor()) : ": " + shard.reason());
  }

  static String formatProgress(ChangeStatus status) {
    StringBuilder text =
        new StringBuilder(
            "%s %s, epoch %d"
                .formatted(formatPercent(status), status.getActivity(), status.epoch()));
    ChangeProgress progress = status.progress();
    if (progress != null && progress.rowsPerSecond() >= 1) {
      text.append(String.format(Locale.ROOT, ", %,.0f rows/s", progress.rowsPerSecond()));
    }
    if (progress != null && progress.etaSeconds() != null) {
      text.append(", ETA ").append(formatSeconds(progress.etaSeconds()));
    } else if (progress != null
        && progress.condition() == ChangeProgress.Condition.NOT_CONVERGING) {
      text.append(", not converging");
    }
    return toSingleLine(text + formatWait(status.waitingFor()));
  }

  private static String formatPercent(ChangeStatus status) {
    String percent = String.format(Locale.ROOT, "%.1f%%", status.percent());
    if (status.isPercentKnown()) {
      return percent;
    }
    return status.percent() == 0 ? "percentage unknown," : "at least " + percent;
  }

  private static String formatWait(@Nullable String waitingFor) {
    return waitingFor == null ? "" : ", waiting for " + waitingFor;
  }

  private static String formatControls(ChangeControls controls) {
    long rate = controls.maxRowsPerSecond();
    return (rate == 0 ? "adaptive throttle" : "at most " + rate + " rows/s per shard")
        + (controls.paused() ? ", paused" : "")
        + (controls.postponed() ? ", cutover postponed" : "");
  }

  static String formatStrategy(Strategy strategy) {
    return strategy.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static String formatSeconds(long seconds) {
    return Duration.ofSeconds(seconds).toString().substring(2).toLowerCase(Locale.ROOT);
  }

  static void printField(String label, @Nullable String value) {
    if (value != null) {
      System.out.printf("%-10s %s%n", label, toSingleLine(value));
    }
  }

  /** Statements and abort reasons contain users' text, which must not control the terminal. */
  static String toSingleLine(String text) {
    return text.replaceAll("\\p{Cc}[\\p{Cc} ]*", " ").strip();
  }
}
