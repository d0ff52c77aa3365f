package dev.lockstep.cli.policy;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.client.policy.PolicyOptions;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.policy.PolicyControl;
import dev.lockstep.cluster.policy.PolicyReport;
import dev.lockstep.core.model.PolicyState;
import java.io.IOException;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code partitions} command. */
@Command(
    name = "partitions",
    description =
        "Shows or sets the policy that creates and drops the range partitions of a table. An"
            + " omitted option keeps its value.")
public final class PartitionsCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(paramLabel = "TABLE", description = "A table that is partitioned by range.")
  String tableName = "";

  @Option(
      names = "--premake",
      paramLabel = "N",
      description = "The ranges that must exist after the current one; 7 at first.")
  @Nullable Integer premakeCount;

  @Option(
      names = "--keep-partitions",
      paramLabel = "N",
      description = "The ranges that stay before the current one; all at first.")
  @Nullable Integer keptCount;

  @Option(
      names = "--archive",
      paramLabel = "LOCATION",
      description =
          "Exports each range before its drop, to a shared directory or to"
              + " s3://BUCKET/PREFIX?region=REGION&endpoint=URL.")
  @Nullable String archiveLocation;

  @Option(
      names = "--max-drops-per-day",
      paramLabel = "N",
      description = "At first 10, or twice the ranges of a day if that is more.")
  @Nullable Integer maxDropsPerDay;

  @Option(
      names = "--interval",
      paramLabel = "LENGTH",
      description =
          "The length of new ranges, such as 6h, 1d, '3 months' or 1000000; at first that of the"
              + " newest ones.")
  @Nullable String interval;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone in which days begin, such as Europe/Paris; UTC at first.")
  @Nullable ZoneId timeZone;

  @Option(names = "--dry-run", description = "Shows what the policy would do, and stores nothing.")
  boolean dryRun;

  @Option(names = "--off", description = "Removes the policy.")
  boolean removesPolicy;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PolicyOptions options =
        new PolicyOptions(
            premakeCount,
            keptCount,
            maxDropsPerDay,
            archiveLocation == null ? null : Repository.normalizeLocation(archiveLocation),
            interval,
            timeZone);
    boolean setsPolicy = !options.equals(PolicyOptions.NONE);
    if (removesPolicy && setsPolicy) {
      throw new IllegalArgumentException("--off excludes the options that set a policy");
    }
    try (ClusterConnection connection = cluster.openConnection()) {
      PolicyControl control = new PolicyControl(connection, tableName);
      if (!setsPolicy && !removesPolicy) {
        output.printReport(control.describeStoredPolicy(), PartitionsCommand::printReport);
        return 0;
      }
      PolicyState state = removesPolicy ? null : control.applyOptions(options);
      output.printReport(control.describePolicy(state), PartitionsCommand::printReport);
      if (dryRun) {
        System.err.println("This was a dry run; nothing is stored.");
      } else if (state == null) {
        control.removePolicy();
      } else {
        control.storePolicy(state);
        System.err.println("The policy is set.");
      }
    }
    return 0;
  }

  private static void printReport(PolicyReport report) {
    PolicyReport.Policy policy = report.policy();
    if (policy == null) {
      System.out.printf("Table %s has no partition policy.%n", report.table());
      return;
    }
    System.out.printf("Partition policy of %s, now at %s%n", report.table(), report.currentKey());
    System.out.printf(
        "  ranges   %s in %s%s%n",
        policy.interval(),
        policy.timeZone(),
        policy.leavesPerRange() == 1 ? "" : ", with %d leaves".formatted(policy.leavesPerRange()));
    System.out.printf("  premake  %d after the current one%n", policy.premake());
    if (policy.keepPartitions() == null) {
      System.out.println("  keep     all");
    } else {
      System.out.printf(
          "  keep     %d before the current one, with at most %d drops per day%s%n",
          policy.keepPartitions(),
          policy.maxDropsPerDay(),
          policy.dropsSuspended() ? "; suspended since a restore" : "");
      System.out.printf(
          "  archive  %s%n",
          policy.archive() == null ? "none: rows are deleted" : policy.archive());
    }
    System.out.println(report.steps().isEmpty() ? "No step is due." : "Due steps:");
    for (PolicyReport.Step step : report.steps()) {
      System.out.printf(
          "  %s %s, from %s to %s%s%n",
          step.action(),
          step.partition(),
          step.from(),
          step.to(),
          step.waitingFor() == null ? "" : "; waiting: " + step.waitingFor());
    }
  }
}
