package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code history} command. */
@Command(name = "history", description = "Lists changes, newest first.")
public final class HistoryCommand extends ChangeClientCommand {
  @Option(names = "--limit", paramLabel = "N", description = "The maximum number of changes.")
  int limit = 100;

  @Override
  @Nullable String getChangeId() {
    return null;
  }

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be positive, but is " + limit);
    }
    output.printReport(client.listChanges(limit), HistoryCommand::printTable);
    return 0;
  }

  private static void printTable(List<ChangeStatus> changes) {
    String format = "%-36s  %-9s  %-24s  %-16s  %s%n";
    System.out.printf(format, "ID", "STATE", "SUBMITTED", "TABLE", "STATEMENTS");
    for (ChangeStatus change : changes) {
      List<String> requests =
          change.statements().isEmpty()
              ? change.moves().stream().map(move -> "move " + move.formatText()).toList()
              : change.statements();
      String statements = StatusText.toSingleLine(String.join("; ", requests));
      String table = StatusText.toSingleLine(String.valueOf(change.table()));
      System.out.printf(
          format, change.id(), change.state(), change.submittedAt(), table, statements);
    }
  }
}
