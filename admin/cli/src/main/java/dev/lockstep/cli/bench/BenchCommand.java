package dev.lockstep.cli.bench;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.StandardChange;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadHosts;
import dev.lockstep.bench.load.LoadShare;
import dev.lockstep.cli.change.AlterCommand.StrategyConverter;
import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.Strategy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench} command. */
@Command(
    name = "bench",
    subcommands = {BenchRewriteCommand.class, BenchWritesCommand.class},
    description = {
      "Times one schema change of a new table under open-loop traffic, and checks every answer.",
      "Without a cluster it runs on a temporary one."
    })
public final class BenchCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Option(
      names = "--reference",
      preprocessor = ReferenceDefaults.class,
      description =
          "The reference run: " + ReferenceDefaults.OPTIONS + ". Later options override these.")
  boolean reference;

  @Option(names = "--shards", paramLabel = "N", description = "Shards of a temporary cluster.")
  int shardCount = 3;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways of a temporary cluster.")
  int gatewayCount = 2;

  @Option(names = "--table", paramLabel = "NAME", description = "The table to create.")
  String tableName = "bench_events";

  @Option(names = "--partitions", paramLabel = "N", description = "Daily partitions.")
  int partitionCount = 51;

  @Option(
      names = "--leaves",
      paramLabel = "N",
      description = "Spreads each of the two newest days over N hash partitions.")
  int leafCount = 1;

  @Option(names = "--rows", paramLabel = "N", description = "Initial rows per day.")
  int rowsPerPartition = 50_000;

  @Mixin LoadOptions load = new LoadOptions();

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Traffic before the change.")
  int warmupSeconds = 15;

  @Option(names = "--cooldown", paramLabel = "SECONDS", description = "Traffic after the change.")
  int cooldownSeconds = 2;

  @Option(
      names = "--load-hosts",
      paramLabel = "N",
      description = "Other hosts that send the traffic. Each runs this command with --load-host.")
  int loadHostCount;

  @Option(
      names = "--load-host",
      paramLabel = "INDEX",
      description =
          "Only sends this host's share of the traffic, through the gateway of that index.")
  @Nullable Integer loadHostIndex;

  @Option(
      names = "--change",
      description =
          "A: a constant default. B: a generated column. CONTROL: no effect, and no kills.")
  StandardChange change = StandardChange.B;

  @Option(names = "--strategy", converter = StrategyConverter.class, description = "As for alter.")
  Strategy strategy = Strategy.AUTO;

  @Option(names = "--relocate", paramLabel = "auto|always|never", description = "As for alter.")
  Relocation relocation = Relocation.AUTO;

  @Option(names = "--max-rows-per-second", paramLabel = "N", description = "As for alter.")
  long maxRowsPerSecond;

  @Option(names = "--kills", paramLabel = "N", description = "Kills of the local coordinator.")
  int coordinatorKillCount;

  @Option(names = "--kill-during-vote", description = "Also kills it between vote and decision.")
  boolean killDuringVote;

  @Option(
      names = "--long-queries",
      paramLabel = "N",
      description = "Clients that repeat a 5 s query.")
  int longQueryCount;

  @Option(
      names = "--profile",
      description =
          "Also measures the hardware's limit, and prints where the time went as Markdown tables.")
  boolean profiled;

  @Option(names = "--chart", paramLabel = "FILE", description = "Writes latency over time as SVG.")
  @Nullable Path chartFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Writes the latency of each second as CSV.")
  @Nullable Path timelineFile;

  @Option(
      names = "--shard-timeline",
      paramLabel = "FILE",
      description = "Writes the latency of each second and shard as CSV.")
  @Nullable Path shardTimelineFile;

  @Override
  public Integer call() throws Exception {
    EventTable table = new EventTable(tableName, partitionCount, rowsPerPartition, leafCount);
    if (loadHostIndex != null) {
      try (ClusterConnection connection = cluster.openConnection()) {
        LoadHosts.sendShare(
            connection, table, load.toSettings(), new LoadShare(loadHostIndex, loadHostCount));
      }
      return 0;
    }
    boolean isControl = change == StandardChange.CONTROL;
    ChangeBenchmark.Result result =
        runJob(
            new ChangeBenchmark(
                table,
                load.toSettings(),
                loadHostCount,
                Duration.ofSeconds(warmupSeconds),
                Duration.ofSeconds(cooldownSeconds),
                change,
                ChangeOptions.ofStrategy(strategy, maxRowsPerSecond),
                relocation,
                new ChangeBenchmark.Disturbances(
                    isControl ? 0 : coordinatorKillCount,
                    !isControl && killDuringVote,
                    longQueryCount),
                profiled));
    output.printReport(result.report(), BenchmarkConsole::printReport);
    if (chartFile != null) {
      Files.writeString(chartFile, result.chart().renderSvg());
    }
    if (timelineFile != null) {
      Files.writeString(timelineFile, LatencyText.formatTimeline(result.timeline()));
    }
    if (shardTimelineFile != null) {
      Files.writeString(shardTimelineFile, LatencyText.formatShardTimeline(result.timeline()));
    }
    return result.report().isSuccess() ? 0 : 1;
  }

  private ChangeBenchmark.Result runJob(ChangeBenchmark benchmark) throws Exception {
    if (!cluster.isPresent()) {
      return new BenchmarkConsole()
          .runOnTemporaryCluster(
              benchmark, ClusterLayout.ofLocalNodes(shardCount, 3, 5, 3, gatewayCount));
    }
    try (ClusterConnection connection = cluster.openConnection()) {
      return new BenchmarkConsole().runOnCluster(benchmark, connection);
    }
  }
}
