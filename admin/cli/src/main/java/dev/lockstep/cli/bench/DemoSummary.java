package dev.lockstep.cli.bench;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import dev.lockstep.cluster.TableVerifier.Verification;
import dev.lockstep.core.model.ChangeState;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The last lines of the demo: each promise that it checked, and the write latency. */
final class DemoSummary {
  private DemoSummary() {}

  static void printSummary(ChangeBenchmark.Report report) {
    BenchmarkConsole.printProblems(report.errors(), report.violations());
    report.verification().unreadStandbys().forEach(System.out::println);
    formatLines(report).forEach(System.out::println);
  }

  static List<String> formatLines(ChangeBenchmark.Report report) {
    Verification verification = report.verification();
    return List.of(
        formatCheck(
            report.status().state() == ChangeState.COMMITTED,
            "The change commits despite %d coordinator kills: %s after %.0f s. %s",
            report.coordinatorKillCount(),
            report.status().state(),
            report.changeSeconds(),
            Objects.toString(report.status().reason(), "")),
        formatCheck(
            verification.hasPassed(),
            "All %,d partitions have the committed schema, and standbys equal their primaries.",
            verification.partitionCount()),
        formatCheck(
            verification.problems().containsAll(report.violations()),
            "Every acknowledged write is among the %,d rows, and no read was stale.",
            verification.rowCount()),
        formatCheck(report.errors().isEmpty(), "No client operation was refused or failed."),
        "Write latency, with all nodes on this machine:",
        formatLatency("before the change", report.before()),
        formatLatency("during the change", report.during()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // DemoSummaryTest formats every template.
  private static String formatCheck(boolean passed, String template, Object... arguments) {
    return (passed ? "ok      " : "FAILED  ")
        + String.format(Locale.ROOT, template, arguments).strip();
  }

  private static String formatLatency(String period, WriteLatency latency) {
    return String.format(
        Locale.ROOT,
        "  %s: p50 %.0f ms, p99 %.0f ms, max %.0f ms in %,d writes",
        period,
        latency.p50Millis(),
        latency.p99Millis(),
        latency.maxMillis(),
        latency.writeCount());
  }
}
