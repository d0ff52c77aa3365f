package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.core.model.ChangeState;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code wait} command. */
@Command(
    name = "wait",
    description = {
      "Waits for the outcome of a change.",
      "Exit code: 0 COMMITTED, 1 ABORTED, 2 invalid, 3 UNKNOWN."
    })
public final class WaitCommand extends ChangeClientCommand {
  @Mixin WaitOptions waitOptions = new WaitOptions();

  @Mixin SubmissionOptions submissionOptions = new SubmissionOptions();

  @Parameters(paramLabel = "ID", arity = "0..1", description = "The newest change by default.")
  @Nullable String changeId;

  @Override
  Duration getQuorumTimeout() {
    return waitOptions.getCallTimeout();
  }

  @Override
  @Nullable String getChangeId() {
    return changeId;
  }

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    String resolvedId = resolveChangeId(client);
    ChangeStatus status =
        submissionOptions.awaitSubmission(client, resolvedId, waitOptions.quorumTimeout);
    return reportOutcome(
        status.state() == ChangeState.RUNNING
            ? waitOptions.awaitOutcome(client, resolvedId)
            : status);
  }
}
