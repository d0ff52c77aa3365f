package dev.lockstep.cli.change;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that wait for an outcome, as a mixin. */
final class WaitOptions {
  @Option(
      names = "--quorum-timeout",
      paramLabel = "D",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description = "Reports UNKNOWN after this long without a metadata quorum.")
  Duration quorumTimeout = ChangeClient.DEFAULT_QUORUM_TIMEOUT;

  ChangeStatus awaitOutcome(ChangeClient client, String changeId) throws InterruptedException {
    try (ProgressDisplay display = new ProgressDisplay()) {
      return client.awaitOutcome(changeId, quorumTimeout, display::showStatus);
    }
  }
}
