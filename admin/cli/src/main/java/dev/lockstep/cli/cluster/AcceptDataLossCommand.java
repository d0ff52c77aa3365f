package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.ExitCodes;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterStatus;
import dev.lockstep.cluster.SharedObjectRepair;
import dev.lockstep.cluster.membership.SequenceRepair;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.PlacementCommand.ElectionResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.WalPosition;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "accept-data-loss",
    description =
        "Lets a shard that lost a majority of its disks serve from its most advanced copy.")
final class AcceptDataLossCommand implements Callable<Integer> {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(paramLabel = "SHARD")
  int shardId;

  @Option(names = "--confirm", description = "Without it, the possible loss is only reported.")
  boolean confirmed;

  record Report(
      int shardId,
      String node,
      WalPosition position,
      WalPosition recordedPosition,
      boolean accepted) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      if (confirmed && isAccepted(connection)) {
        System.err.printf(
            "lockstep: shard %d has a primary; repeating the repairs of its last loss%n", shardId);
        return repairShard(connection);
      }
      ElectionResult copy =
          ClusterStatus.readStatus(connection, false).shards().stream()
              .filter(shard -> shard.id() == shardId)
              .findFirst()
              .map(ClusterStatus.Shard::unprovenCopy)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "shard "
                              + shardId
                              + " has no copy that waits for this command; all its nodes must be"
                              + " up, with empty data directories for lost disks"));
      WalPosition recorded =
          connection
              .metadata()
              .query(new Query.GetTopology())
              .getShard(shardId)
              .replicatedPosition();
      if (confirmed
          && connection
                  .metadata()
                  .execute(
                      new PlacementCommand.AcceptDataLoss(
                          shardId,
                          copy.term(),
                          copy.primary(),
                          copy.position(),
                          System.currentTimeMillis(),
                          true))
              instanceof CommandResult.Rejected rejected) {
        throw new IllegalStateException(rejected.message());
      }
      output.printReport(
          new Report(shardId, copy.primary(), copy.position(), recorded, confirmed),
          AcceptDataLossCommand::printText);
      return confirmed ? repairShard(connection) : ExitCodes.REFUSED;
    }
  }

  /** During a switchover the shard neither serves nor has a copy that waits for this command. */
  private boolean isAccepted(ClusterConnection connection)
      throws IOException, InterruptedException {
    if (connection.metadata().query(new Query.GetTimeline()).events().stream()
        .noneMatch(event -> event.isDataLossOf(shardId))) {
      return false;
    }
    long deadline = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
    while (!connection.isShardServing(shardId)) {
      if (System.nanoTime() - deadline > 0
          || ClusterStatus.readStatus(connection, false)
              .listUnacceptedShardIds()
              .contains(shardId)) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Repairs this shard and those that still await a repair, and admits clients to them. */
  private int repairShard(ClusterConnection connection) throws InterruptedException {
    var timeline = connection.metadata().query(new Query.GetTimeline());
    List<Integer> pendingIds =
        connection.config().listMemberIds().stream().filter(timeline::isRepairPending).toList();
    int exitCode = repairSharedObjects(connection, shardId);
    try {
      if (!new SequenceRepair(connection).repairSequences()) {
        System.err.println(
            "lockstep: clients wait until you accept the losses of the other shards, or repeat this"
                + " command once those serve");
        return exitCode;
      }
    } catch (SQLException | IOException | IllegalStateException failure) {
      System.err.println(
          "lockstep: sequences can repeat ids until a repetition of this command succeeds: "
              + failure.getMessage());
      exitCode = 1;
    }
    for (int pendingId : pendingIds) {
      if (pendingId != shardId) {
        exitCode |= repairSharedObjects(connection, pendingId);
      }
      var _ =
          connection
              .metadata()
              .execute(
                  new PlacementCommand.FinishLossRepair(pendingId, System.currentTimeMillis()));
    }
    return exitCode;
  }

  private static int repairSharedObjects(ClusterConnection connection, int shardId)
      throws InterruptedException {
    Optional<String> problem = new SharedObjectRepair(connection, shardId).repairObjects();
    problem.ifPresent(
        text ->
            System.err.printf(
                "lockstep: correct the types, routines and roles in the PostgreSQL of shard %d:"
                    + " %s%n",
                shardId, text));
    return problem.isPresent() ? 1 : 0;
  }

  private static void printText(Report report) {
    System.out.printf(
        "the copy of shard %d on %s ends at %s; acknowledged writes were last recorded at %s%n",
        report.shardId(), report.node(), report.position(), report.recordedPosition());
    System.out.println(
        report.position().isAtLeast(report.recordedPosition())
            ? "writes after that record, usually of the last 2 s before the failure, may be lost"
            : "acknowledged writes are lost");
    System.out.println(report.accepted() ? "accepted" : "repeat with --confirm to accept that");
  }
}
