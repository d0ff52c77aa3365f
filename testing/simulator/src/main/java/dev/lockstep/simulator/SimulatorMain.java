package dev.lockstep.simulator;

import dev.lockstep.simulator.build.BuildSimulation;
import dev.lockstep.simulator.change.ChangeSimulation;
import dev.lockstep.simulator.failover.FailoverSimulation;
import dev.lockstep.simulator.failover.SlowHostSimulation;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.policy.PolicySimulation;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The command line of the simulator. It exits with 1 if any seed fails. */
@CommandLine.Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the protocol state machines under simulated faults.")
public final class SimulatorMain implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  long seedCount = 10_000;

  @Option(names = "--shards", description = "The number of shards.")
  int shardCount = 4;

  @Option(names = "--trace", description = "Replay only the first seed and print its events.")
  boolean trace;

  @Option(
      names = "--failover",
      description = "Simulate the elections of one shard instead of changes.")
  boolean failover;

  @Option(names = "--slow-hosts", description = "Simulate slow and unreachable primaries.")
  boolean slowHosts;

  @Option(names = "--moves", description = "Let the changes move partitions.")
  boolean moves;

  @Option(names = "--added-moves", description = "Also add moves to running changes.")
  boolean addedMoves;

  @Option(names = "--maintenance", description = "Simulate repacks and windows.")
  boolean maintenance;

  @Option(names = "--groups", description = "Simulate changes of several tables.")
  boolean groups;

  @Option(names = "--retention", description = "Simulate retained changes and their reverts.")
  boolean retention;

  @Option(names = "--builds", description = "Simulate the build of one partition.")
  boolean builds;

  @Option(names = "--policies", description = "Simulate a partition policy with an archive.")
  boolean policies;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorMain()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || shardCount < 1) {
      System.err.printf("--count (%d) and --shards (%d) must be positive%n", seedCount, shardCount);
      return CommandLine.ExitCode.USAGE;
    }
    Consumer<Scheduler> simulation = selectSimulation();
    if (trace) {
      simulation.accept(new Scheduler(firstSeed, System.out::println));
      return 0;
    }
    SeedRunner.Summary summary = SeedRunner.runSeeds(firstSeed, seedCount, simulation);
    summary.counters().forEach((name, count) -> System.out.printf("%,15d  %s%n", count, name));
    summary
        .failures()
        .forEach((seed, error) -> System.out.printf("FAILED --seed %d: %s%n", seed, error));
    return summary.failures().isEmpty() ? 0 : 1;
  }

  private Consumer<Scheduler> selectSimulation() {
    if (failover) {
      return FailoverSimulation::run;
    } else if (policies) {
      return PolicySimulation::run;
    } else if (builds) {
      return BuildSimulation::run;
    } else if (addedMoves) {
      return scheduler -> ChangeSimulation.runWithAddedMoves(scheduler, shardCount);
    } else if (slowHosts) {
      return SlowHostSimulation::run;
    } else if (maintenance) {
      return scheduler -> ChangeSimulation.runWithMaintenance(scheduler, shardCount);
    } else if (retention) {
      return scheduler -> ChangeSimulation.runWithRetention(scheduler, shardCount);
    } else if (groups) {
      return scheduler -> ChangeSimulation.runWithGroups(scheduler, shardCount);
    }
    return moves
        ? scheduler -> ChangeSimulation.runWithMoves(scheduler, shardCount)
        : scheduler -> ChangeSimulation.run(scheduler, shardCount);
  }
}
