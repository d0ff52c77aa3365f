package dev.lockstep.cli.change;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option of the commands that can run concurrently with {@code alter --id}, as a mixin. */
final class SubmissionOptions {
  @Option(
      names = "--submission-timeout",
      paramLabel = "D",
      defaultValue = "30s",
      converter = DurationConverter.NonNegative.class,
      description = "Records an unknown id as ABORTED after this long.")
  Duration submissionTimeout = Duration.ZERO;

  ChangeStatus awaitSubmission(ChangeClient client, String changeId, Duration quorumTimeout)
      throws InterruptedException {
    return client.awaitSubmission(
        changeId,
        submissionTimeout,
        quorumTimeout,
        () ->
            System.err.printf(
                "the id is unknown; waiting up to %d s for its submission%n",
                submissionTimeout.toSeconds()));
  }
}
