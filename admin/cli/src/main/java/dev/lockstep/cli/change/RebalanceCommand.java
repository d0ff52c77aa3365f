package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** The {@code rebalance} command. */
@Command(
    name = "rebalance",
    description = {
      "Moves partitions online, one at a time, to equalize bytes and writes per processor.",
      "Each move is a change whose id starts with KEY. Stops at the first that does not commit.",
      "Exit code: 0 all COMMITTED, 1 ABORTED, 2 refused or invalid, 3 UNKNOWN."
    })
public final class RebalanceCommand extends MoveSeriesCommand {
  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    Report report = runMoves(client, List.of());
    output.printReport(report, this::printSummary);
    return report.getExitCode();
  }
}
