package dev.lockstep.cli.bench;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.common.Json;
import dev.lockstep.testkit.chaos.ChaosReport;
import dev.lockstep.testkit.chaos.ChaosRun;
import dev.lockstep.testkit.chaos.ChaosSettings;
import dev.lockstep.testkit.chaos.ChaosTimeline;
import dev.lockstep.testkit.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code chaos} command. */
@Command(
    name = "chaos",
    description = {
      "Runs clients and schema changes on a temporary cluster under random faults, and checks what"
          + " they received against the promises.",
      "Exit code: 0 without a violation, else 1."
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATIONS = 20;

  @Mixin JsonOption output = new JsonOption();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the operations, changes and faults.")
  long seed = 1;

  @Option(
      names = "--duration",
      paramLabel = "D",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description = "The minimum time under faults.")
  Duration duration = Duration.ZERO;

  @Option(
      names = "--outage-interval",
      paramLabel = "D",
      defaultValue = "3m",
      converter = DurationConverter.class,
      description = "The time between two changes that lose a shard until they time out.")
  Duration outageInterval = Duration.ZERO;

  @Option(
      names = "--changes",
      paramLabel = "N",
      description = "The minimum number of changes under faults.")
  int minChangeCount;

  @Option(names = "--shards", paramLabel = "N", description = "Shards, each with three copies.")
  int shardCount = 3;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Initial partitions; four per shard by default.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description =
          "Receives history.json, timeline.svg and logs; a new temporary directory by default.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--no-resource-faults",
      description =
          "Omits starved processors and slow or full disks, which create cgroups and mounts.")
  boolean omitsResourceFaults;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    var settings =
        new ChaosSettings(
            seed,
            duration,
            outageInterval,
            minChangeCount,
            shardCount,
            partitionCount == null ? 4 * shardCount : partitionCount,
            !omitsResourceFaults);
    Path directory =
        outputDirectory == null ? Files.createTempDirectory("lockstep-chaos-") : outputDirectory;
    BenchmarkConsole console = new BenchmarkConsole();
    History history =
        ChaosRun.recordHistory(settings, directory.resolve("logs"), console::printLine);
    Json.MAPPER.writeValue(directory.resolve("history.json").toFile(), history);
    Files.writeString(directory.resolve("timeline.svg"), new ChaosTimeline(history).renderSvg());
    console.printLine("history.json, timeline.svg and the logs are in " + directory);
    ChaosReport report = ChaosReport.of(history);
    output.printReport(report, ChaosCommand::printText);
    return report.violations().isEmpty() ? 0 : 1;
  }

  private static void printText(ChaosReport report) {
    report.violations().stream()
        .limit(MAX_PRINTED_VIOLATIONS)
        .forEach(violation -> System.out.println("VIOLATION " + violation));
    System.out.println("faults      " + report.faultCounts());
    System.out.println("changes     " + report.changeCounts());
    System.out.println("timeouts    " + report.timeoutCounts());
    System.out.println("operations  " + report.operationCounts());
    System.out.println("errors      " + report.errorCounts());
    System.out.println(report.violations().size() + " violations");
  }
}
