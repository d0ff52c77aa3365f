package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.RetentionStatus;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code revert} command. */
@Command(
    name = "revert",
    description = {
      "Returns to the schema before a change that ran with --retain, with every later write.",
      "Prints the id of the reverse change first. Exit code: 0 COMMITTED, 1 ABORTED, 2 refused or"
          + " invalid, 3 UNKNOWN."
    })
public final class RevertCommand extends ChangeClientCommand {
  @Mixin WaitOptions waitOptions = new WaitOptions();

  @Parameters(
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description = "The retained change, or its reverse change.")
  String changeId = "";

  @Option(names = "--dry-run", description = "Lists the columns that would be discarded.")
  boolean dryRun;

  @Option(names = "--detach", description = "Returns once the revert is requested.")
  boolean detach;

  @Override
  Duration getQuorumTimeout() {
    return waitOptions.getCallTimeout();
  }

  @Override
  String getChangeId() {
    return changeId;
  }

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    ChangeStatus reverse = client.readReverseStatus(changeId);
    RetentionStatus retention = Objects.requireNonNull(reverse.retention());
    changeId = retention.reverseId();
    PrintStream messages = output.isEnabled() ? System.err : System.out;
    messages.println(changeId);
    if (reverse.state() == ChangeState.COMMITTED) {
      return reportOutcome(reverse);
    }
    checkUnblocked(reverse);
    for (String column : retention.discardedColumns()) {
      messages.println(
          "the revert discards column " + StatusText.toSingleLine(column) + " and its values");
    }
    if (dryRun) {
      output.printReport(reverse, StatusText::printOutcome);
      return 0;
    }
    ChangeStatus requested =
        client.applyControl(new ChangeCommand.Cutover(changeId, System.currentTimeMillis()));
    if (detach && requested.state() == ChangeState.RUNNING) {
      output.printReport(requested, _ -> {});
      return 0;
    }
    return reportOutcome(waitOptions.awaitOutcome(client, changeId));
  }

  /** A request would otherwise take effect whenever the last such row happens to be corrected. */
  private static void checkUnblocked(ChangeStatus reverse) {
    ChangeProgress progress = reverse.progress();
    if (progress != null && !progress.invalidRows().isEmpty()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "the previous schema rejects later rows: "
              + StatusText.toSingleLine(
                  progress.invalidRows().stream()
                      .map(InvalidRow::formatText)
                      .collect(Collectors.joining("; "))),
          "Update or delete these rows, and repeat the command.");
    }
  }
}
