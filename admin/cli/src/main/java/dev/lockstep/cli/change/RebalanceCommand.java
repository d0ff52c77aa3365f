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
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code rebalance} command. It stores no plan: each run measures the cluster again. */
@Command(
    name = "rebalance",
    description = {
      "Moves partitions online, one at a time, to equalize bytes and writes per processor.",
      "Each move is a change whose id starts with KEY. Stops at the first that does not commit.",
      "Exit code: 0 all COMMITTED, 1 ABORTED, 2 refused or invalid, 3 UNKNOWN."
    })
public final class RebalanceCommand extends SubmitCommand {
  /** {@code changes} has the outcome of each move that was submitted. */
  record Report(List<PlannedMove> moves, List<String> obstacles, List<ChangeStatus> changes) {}

  @Option(names = "--dry-run", description = "Lists the moves without running them.")
  boolean dryRun;

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    if (detach) {
      throw new IllegalArgumentException(
          "rebalance does not support --detach: it submits each move after the previous one");
    }
    ChangeOptions options = createOptions(Strategy.COPY);
    PrintStream log = output.isEnabled() ? System.err : System.out;
    for (String runningId : dryRun ? List.<String>of() : client.listRunningMoveIds()) {
      log.println("waiting for the running move " + runningId);
      ChangeStatus status = waitOptions.awaitOutcome(client, runningId);
      if (!status.isFinal()) {
        return reportOutcome(status);
      }
    }
    RebalancePlan plan = client.planRebalance();
    plan.obstacles().forEach(log::println);
    plan.moves().forEach(move -> log.println(move.formatText()));
    String idPrefix = changeId;
    List<ChangeStatus> changes = new ArrayList<>();
    for (PlannedMove move : dryRun ? List.<PlannedMove>of() : plan.moves()) {
      changeId = "%s-%d-%d".formatted(idPrefix, move.partitionId(), move.targetShardId());
      client.submitMove(
          changeId,
          move.partition(),
          move.targetShardId(),
          options,
          () -> log.println(changeId + " moves " + move.partition()));
      changes.add(waitOptions.awaitOutcome(client, changeId));
      if (changes.getLast().state() != ChangeState.COMMITTED) {
        break;
      }
    }
    output.printReport(new Report(plan.moves(), plan.obstacles(), changes), this::printSummary);
    return changes.isEmpty() ? 0 : ExitCodes.getExitCode(changes.getLast().state());
  }

  private void printSummary(Report report) {
    List<ChangeStatus> failed =
        report.changes().stream()
            .filter(status -> status.state() != ChangeState.COMMITTED)
            .toList();
    failed.forEach(StatusText::printOutcome);
    if (report.moves().isEmpty()) {
      System.out.println("no move improves the balance");
    } else if (!dryRun) {
      System.out.printf(
          "%d of %d moves committed%n",
          report.changes().size() - failed.size(), report.moves().size());
    }
  }
}
