package dev.lockstep.cli.change;

import dev.lockstep.cli.option.DurationConverter;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.ChangeStatus;
import dev.lockstep.client.MetadataClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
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

  /** The first call includes the start of the TLS client, so it keeps at least its default. */
  Duration getCallTimeout() {
    return Collections.max(List.of(quorumTimeout, MetadataClient.DEFAULT_TIMEOUT));
  }

  ChangeStatus awaitOutcome(ChangeClient client, String changeId) throws InterruptedException {
    try (ProgressDisplay display = new ProgressDisplay()) {
      return client.awaitOutcome(changeId, quorumTimeout, display::showStatus);
    }
  }
}
