package dev.lockstep.cli.change;

import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.RebalancePlan;
import dev.lockstep.client.RebalancePlan.PlannedMove;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Strategy;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * A command that runs moves one at a time. It stores no plan: each run measures the cluster again.
 */
abstract class MoveSeriesCommand extends SubmitCommand {
  /** {@code changes} has the outcome of each move that was submitted. */
  record Report(List<PlannedMove> moves, List<String> obstacles, List<ChangeStatus> changes) {
    int getExitCode() {
      return changes.isEmpty() ? 0 : ExitCodes.getExitCode(changes.getLast().state());
    }
  }

  @Option(names = "--dry-run", description = "Lists the moves without running them.")
  boolean dryRun;

  PrintStream getLog() {
    return output.isEnabled() ? System.err : System.out;
  }

  /** Stops at the first move that does not commit. See {@link ChangeClient#planRebalance}. */
  Report runMoves(ChangeClient client, List<Integer> evacuatedShardIds)
      throws IOException, InterruptedException {
    if (detach) {
      throw new IllegalArgumentException(
          "--detach is not supported: the command submits each move after the previous one");
    }
    ChangeOptions options = createOptions(Strategy.COPY);
    for (String runningId : dryRun ? List.<String>of() : client.listRunningMoveIds()) {
      getLog().println("waiting for the running move " + runningId);
      ChangeStatus status = waitOptions.awaitOutcome(client, runningId);
      if (!status.isFinal()) {
        return new Report(List.of(), List.of(), List.of(status));
      }
    }
    RebalancePlan plan = client.planRebalance(evacuatedShardIds);
    plan.obstacles().forEach(getLog()::println);
    plan.moves().forEach(move -> getLog().println(move.formatText()));
    String idPrefix = changeId;
    List<ChangeStatus> changes = new ArrayList<>();
    for (PlannedMove move : dryRun ? List.<PlannedMove>of() : plan.moves()) {
      changeId = "%s-%d-%d".formatted(idPrefix, move.partitionId(), move.targetShardId());
      client.submitMove(
          changeId,
          move.partition(),
          move.targetShardId(),
          options,
          () -> getLog().println(changeId + " moves " + move.partition()));
      changes.add(waitOptions.awaitOutcome(client, changeId));
      if (changes.getLast().state() != ChangeState.COMMITTED) {
        break;
      }
    }
    return new Report(plan.moves(), plan.obstacles(), changes);
  }

  void printSummary(Report report) {
    if (report.getExitCode() != 0) {
      StatusText.printOutcome(report.changes().getLast());
    }
    if (report.moves().isEmpty()) {
      System.out.println("no partition moves");
    } else if (!dryRun) {
      System.out.printf(
          "%d of %d moves committed%n",
          report.changes().stream()
              .filter(status -> status.state() == ChangeState.COMMITTED)
              .count(),
          report.moves().size());
    }
  }
}
