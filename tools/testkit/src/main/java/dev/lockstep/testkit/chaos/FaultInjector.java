package dev.lockstep.testkit.chaos;

import static dev.lockstep.testkit.chaos.SystemCommands.runCommand;

import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Applies a fault for a period and then undoes it. Thread-safe for disjoint nodes. */
record FaultInjector(LocalCluster cluster, ProxyNetwork network, ResourceFaults resources) {
  void injectFault(FaultKind kind, List<LocalNode> nodes, FaultPeriod period)
      throws IOException, InterruptedException {
    switch (kind) {
      case KILL -> restartNodes(nodes, period, LocalNode::kill);
      case PAUSE -> {
        Parallel.forEach(nodes, LocalNode::pause);
        period.waitForEnd();
        Parallel.forEach(nodes, LocalNode::resume);
      }
      case ISOLATE -> network.applyPartition(new NetworkPartition(nodes, List.of()), period);
      case ISOLATE_EXCEPT_GATEWAYS ->
          network.applyPartition(new NetworkPartition(nodes, listNodes(NodeRole.GATEWAY)), period);
      case ISOLATE_WITH_ONE_GATEWAY -> {
        List<LocalNode> side = new ArrayList<>(nodes);
        side.add(listNodes(NodeRole.GATEWAY).getLast());
        network.applyPartition(new NetworkPartition(side, List.of()), period);
      }
      case STARVE_PROCESSORS, SLOW_DISK, FILL_DISK -> resources.injectFault(kind, nodes, period);
      case WIPE_DISK -> restartNodes(nodes, period, this::wipeDisk);
      case ROLL_BACK_DISK -> rollBackDisks(nodes, period);
      case KILL_AGENT ->
          restartNodes(
              nodes, period, node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
      case KILL_POSTGRES ->
          restartNodes(
              nodes,
              period,
              node -> node.listPostmasters().forEach(ProcessHandle::destroyForcibly));
    }
  }

  List<LocalNode> listNodes(NodeRole role) {
    return cluster.getNodes().stream().filter(node -> node.config().role() == role).toList();
  }

  private void restartNodes(
      List<LocalNode> nodes, FaultPeriod period, Parallel.Action<LocalNode> crash)
      throws IOException, InterruptedException {
    Parallel.forEach(nodes, crash);
    period.waitForEnd();
    cluster.startNodes(nodes);
  }

  private void rollBackDisks(List<LocalNode> nodes, FaultPeriod period)
      throws IOException, InterruptedException {
    restartNodes(
        nodes,
        () -> {},
        node -> {
          node.kill();
          runCommand(
              "cp", "-a", node.getDataDirectory().toString(), getBackupDirectory(node).toString());
        });
    period.waitForEnd();
    restartNodes(
        nodes,
        () -> {},
        node -> {
          wipeDisk(node);
          Files.move(getBackupDirectory(node), node.getDataDirectory());
        });
  }

  private static Path getBackupDirectory(LocalNode node) {
    return node.getDataDirectory().resolveSibling(node.config().name() + ".backup");
  }

  private void wipeDisk(LocalNode node) throws IOException, InterruptedException {
    node.kill();
    resources.discardVolume(node);
    runCommand("rm", "-rf", node.getDataDirectory().toString());
  }
}
