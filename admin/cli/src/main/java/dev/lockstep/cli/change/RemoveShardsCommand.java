package dev.lockstep.cli.change;

import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.client.ChangeClient;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.membership.ShardRemoval;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.model.AbortReasons;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.sql.SqlException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code cluster remove-shards} command. */
@Command(
    name = "remove-shards",
    description = {
      "Moves the partitions of shards to the others, online, and then removes those shards.",
      "Repeat it after an interruption. Exit code: 0 removed, 1 a move ABORTED, 2 refused, 3"
          + " UNKNOWN."
    })
public final class RemoveShardsCommand extends MoveSeriesCommand {
  @Parameters(paramLabel = "ID", arity = "1..*")
  List<Integer> shardIds = List.of();

  @Override
  int runCommand(ChangeClient client) throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      ShardRemoval removal = new ShardRemoval(connection, shardIds);
      Report report = evacuateShards(client, removal);
      if (!dryRun && report.getExitCode() == 0) {
        for (NodeConfig node : removal.removeShards()) {
          getLog()
              .printf(
                  "%s on %s has left the cluster; stop it if it runs, and delete its data"
                      + " directory%n",
                  node.name(), node.host());
        }
        getLog().println("removed " + AbortReasons.formatShardIds(shardIds));
      }
      output.printReport(report, this::printSummary);
      return report.getExitCode();
    } catch (SQLException failure) {
      throw new IOException(failure.getMessage() + "; repeat the command", failure);
    }
  }

  /** After a refusal or an aborted move, the shards accept partitions again. */
  private Report evacuateShards(ChangeClient client, ShardRemoval removal)
      throws IOException, InterruptedException {
    List<Integer> memberIds = removal.listMemberIds();
    if (memberIds.isEmpty()) {
      return new Report(List.of(), List.of(), List.of());
    } else if (dryRun) {
      return runMoves(client, memberIds);
    }
    removal.setLeaving(true);
    try {
      Report report = runMoves(client, memberIds);
      if (report.getExitCode() == ExitCodes.getExitCode(ChangeState.ABORTED)) {
        removal.setLeaving(false);
      }
      return report;
    } catch (SqlException | IllegalArgumentException refusal) {
      removal.setLeaving(false);
      throw refusal;
    }
  }
}
