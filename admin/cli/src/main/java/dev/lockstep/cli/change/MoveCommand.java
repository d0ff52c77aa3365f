package dev.lockstep.cli.change;

import dev.lockstep.client.ChangeClient;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.Strategy;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code move} command. */
@Command(
    name = "move",
    description = {
      "Moves a partition to another shard, online.",
      "Prints the id first. Exit code: 0 COMMITTED, 1 ABORTED, 2 refused or invalid, 3 UNKNOWN."
    })
public final class MoveCommand extends SubmitCommand {
  @Parameters(
      paramLabel = "PARTITION",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Its name, as in lockstep.partitions.")
  String partitionName = "";

  @Option(
      names = "--to",
      paramLabel = "SHARD",
      required = true,
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "The id of the new owner.")
  int targetShardId;

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    ChangeOptions options = createOptions(Strategy.COPY);
    return runSubmission(
        client,
        beforeSubmit ->
            client.submitMove(changeId, partitionName, targetShardId, options, beforeSubmit));
  }
}
