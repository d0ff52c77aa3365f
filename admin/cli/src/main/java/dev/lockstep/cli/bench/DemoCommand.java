package dev.lockstep.cli.bench;

import dev.lockstep.bench.ChangeBenchmark;
import dev.lockstep.bench.StandardChange;
import dev.lockstep.bench.load.EventTable;
import dev.lockstep.bench.load.LoadGenerator;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.MachineCapacity;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.Relocation;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.Strategy;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description =
        "Changes a table under traffic on a temporary cluster, and kills the coordinator.")
public final class DemoCommand implements Callable<Integer> {
  private static final int FULL_PARTITION_COUNT = 2000;
  private static final int ROWS_PER_PARTITION = 500;
  private static final int COPY_SECONDS = 30;
  private static final int COORDINATOR_KILL_COUNT = 2;
  private static final long LAST_SHARD_ROWS_PER_SECOND = 5_000;

  @Mixin JsonOption output = new JsonOption();

  @Option(names = "--shards", paramLabel = "N", description = "120 if the machine fits them.")
  @Nullable Integer requestedShardCount;

  @Option(names = "--partitions", paramLabel = "N", description = "2,000 for 120 shards.")
  @Nullable Integer requestedPartitionCount;

  @Override
  public Integer call() throws Exception {
    BenchmarkConsole console = new BenchmarkConsole(DemoCommand::raiseRateOfLastShard);
    int shardCount =
        requestedShardCount == null
            ? MachineCapacity.selectShardCount(console::printLine)
            : requestedShardCount;
    ClusterLayout layout = ClusterLayout.ofLocalNodes(shardCount, 3, 5, 3, 2);
    int partitionCount =
        requestedPartitionCount == null
            ? FULL_PARTITION_COUNT * shardCount / MachineCapacity.FULL_SHARD_COUNT
            : requestedPartitionCount;
    long rowsPerShard = (long) Math.ceilDiv(partitionCount, shardCount) * ROWS_PER_PARTITION;
    ChangeBenchmark benchmark =
        new ChangeBenchmark(
            new EventTable("shipment_events", partitionCount, ROWS_PER_PARTITION),
            new LoadGenerator.Settings(200, 16, 1),
            0,
            Duration.ofSeconds(9),
            Duration.ofSeconds(2),
            StandardChange.A,
            ChangeOptions.ofStrategy(Strategy.COPY, rowsPerShard / COPY_SECONDS),
            Relocation.AUTO,
            new ChangeBenchmark.Disturbances(COORDINATOR_KILL_COUNT, false, 0),
            false);
    ChangeBenchmark.Report report = console.runOnTemporaryCluster(benchmark, layout).report();
    output.printReport(report, DemoSummary::printSummary);
    return report.isSuccess() ? 0 : 1;
  }

  /**
   * The low copy rate only leaves time for the coordinator kills, of which the last is at 50%. The
   * clients double the rows of the busiest shard, which would otherwise copy alone for 25 s.
   */
  private static void raiseRateOfLastShard(ClusterConnection cluster, ChangeStatus status) {
    ChangeProgress progress = status.progress();
    ChangeControls controls = status.controls();
    if (progress != null
        && controls != null
        && status.epoch() > COORDINATOR_KILL_COUNT
        && status.percent() >= 50
        && progress.shardCounts().getOrDefault(ShardPhase.READY, 0)
            == cluster.config().shardCount() - 1
        && controls.maxRowsPerSecond() < LAST_SHARD_ROWS_PER_SECOND) {
      cluster
          .metadata()
          .execute(
              new ChangeCommand.SetThrottle(
                  progress.changeId(), LAST_SHARD_ROWS_PER_SECOND, System.currentTimeMillis()));
    }
  }
}
