package dev.lockstep.cli.change;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.dashboard.WriteImpact;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code status} command. */
@Command(
    name = "status",
    description = {
      "Shows the state and progress of a change.",
      "An id that was never submitted is recorded as ABORTED. Exit code: 3 for UNKNOWN."
    })
public final class StatusCommand extends ChangeClientCommand {
  /** {@code writeLatency} is null for an unknown or unsubmitted change. */
  private record Report(@JsonUnwrapped ChangeStatus status, @Nullable WriteImpact writeLatency) {}

  @Mixin SubmissionOptions submissionOptions = new SubmissionOptions();

  @Parameters(paramLabel = "ID", arity = "0..1", description = "The newest change by default.")
  @Nullable String changeId;

  @Override
  @Nullable String getChangeId() {
    return changeId;
  }

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    ChangeStatus status =
        client.addBlockedOperations(
            submissionOptions.awaitSubmission(
                client, resolveChangeId(client), MetadataClient.DEFAULT_TIMEOUT));
    WriteImpact impact =
        status.table() == null ? null : WriteImpact.readImpact(getRpcClient(), status, false);
    output.printReport(new Report(status, impact), _ -> StatusText.printDetails(status, impact));
    return status.state() == ChangeState.UNKNOWN ? ExitCodes.UNKNOWN : 0;
  }
}
