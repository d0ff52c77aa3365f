package dev.lockstep.cli.cluster;

import dev.lockstep.cli.option.ClusterOption;
import dev.lockstep.cli.option.JsonOption;
import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterStatus;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardState;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows the gateways, nodes and shards.")
final class ClusterStatusCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin JsonOption output = new JsonOption();

  @Option(names = "--show-credentials", description = "Includes passwords in URLs.")
  boolean showCredentials;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterConnection connection = cluster.openConnection()) {
      output.printReport(
          ClusterStatus.readStatus(connection, showCredentials), ClusterStatusCommand::printText);
    }
    return 0;
  }

  private static void printText(ClusterStatus status) {
    status.gateways().forEach(url -> System.out.println("gateway         " + url));
    status.applicationGateways().forEach(url -> System.out.println("gateway         " + url));
    status.readerGateways().forEach(url -> System.out.println("gateway         " + url));
    status.dashboards().forEach(url -> System.out.println("dashboard       " + url));
    for (ClusterStatus.Node node : status.nodes()) {
      System.out.printf(
          "%-15s %s%s%s%s%s%s%n",
          node.name(),
          node.up() ? "up, pid " + node.pid() : "down",
          node.up() ? ", version " + Objects.toString(node.version(), "unknown") : "",
          node.zone() == null ? "" : ", zone " + node.zone(),
          node.leader() ? ", leader" : "",
          node.drained() ? ", drained" : "",
          node.problem() == null ? "" : ", " + node.problem());
      if (node.slowness() != null) {
        System.out.println("  " + node.slowness().formatText());
      }
      node.blocked().forEach(blocked -> System.out.println("  " + blocked.formatText()));
    }
    for (ClusterStatus.Shard shard : status.shards()) {
      System.out.printf(
          "shard %-9d %sprimary %s %s%n",
          shard.id(),
          shard.state() == ShardState.ACTIVE ? "" : shard.state() + ", ",
          Objects.toString(shard.primary(), "unknown"),
          Objects.toString(shard.postgresUrl(), ""));
      long term =
          shard.replicas().stream()
              .flatMap(replica -> Stream.ofNullable(replica.status()))
              .mapToLong(ReplicaStatus::term)
              .max()
              .orElse(0);
      shard.replicas().forEach(replica -> printUnhealthyReplica(replica, term));
      if (shard.unprovenCopy() != null) {
        System.out.printf(
            "  no remaining copy provably has every write; see: lockstep cluster accept-data-loss"
                + " %d%n",
            shard.id());
      }
    }
    status
        .zoneViolations()
        .forEach(violation -> System.out.println("zones           " + violation));
  }

  private static void printUnhealthyReplica(ClusterStatus.Replica replica, long term) {
    ReplicaStatus status = replica.status();
    if (status == null) {
      System.out.printf("  %-13s down%n", replica.node());
    } else if (status.term() < term
        || (status.state() != ReplicaState.PRIMARY && status.state() != ReplicaState.STREAMING)) {
      System.out.printf(
          "  %-13s %s in term %d%s%n",
          replica.node(),
          status.state(),
          status.term(),
          status.problem() == null ? "" : ": " + status.problem());
    }
  }
}
