package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.client.RepackRequest;
import dev.lockstep.core.model.Strategy;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code repack} command. */
@Command(
    name = "repack",
    description = {
      "Rebuilds partitions and their indexes online, one partition per shard at a time.",
      "Prints the id first. Exit code: 0 COMMITTED, 1 ABORTED, 2 refused or invalid, 3 UNKNOWN."
    })
public final class RepackCommand extends SubmitCommand {
  @Parameters(
      paramLabel = "TABLE",
      showDefaultValue = Visibility.NEVER,
      description = "A sharded table.")
  String tableName = "";

  @Option(
      names = "--partition",
      paramLabel = "NAME",
      description = "Rebuilds only this partition, or the leaves of this range.")
  @Nullable String partitionName;

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    if (postpone) {
      throw new IllegalArgumentException(
          "--postpone is not supported: each partition is replaced as soon as it is rebuilt");
    }
    var request =
        new RepackRequest(changeId, tableName, partitionName, createOptions(Strategy.COPY));
    return runSubmission(client, beforeSubmit -> client.submitRepack(request, beforeSubmit));
  }
}
