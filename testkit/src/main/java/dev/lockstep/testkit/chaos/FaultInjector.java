package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.rpc.NodeRole;
import dev.lockstep.rpc.Parallel;
import dev.lockstep.testkit.CommandOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Applies a fault for a duration and then undoes it. Thread-safe for disjoint nodes. */
record FaultInjector(LocalCluster cluster, ProxyNetwork network) {
  void injectFault(FaultKind kind, List<LocalNode> nodes, Duration duration)
      throws IOException, InterruptedException {
    switch (kind) {
      case KILL -> restartNodes(nodes, duration, LocalNode::kill);
      case PAUSE -> {
        Parallel.forEach(nodes, LocalNode::pause);
        Thread.sleep(duration);
        Parallel.forEach(nodes, LocalNode::resume);
      }
      case ISOLATE -> network.applyPartition(new NetworkPartition(nodes, List.of()), duration);
      case ISOLATE_EXCEPT_GATEWAYS ->
          network.applyPartition(
              new NetworkPartition(nodes, listNodes(NodeRole.GATEWAY)), duration);
      case ISOLATE_WITH_ONE_GATEWAY -> {
        List<LocalNode> side = new ArrayList<>(nodes);
        side.add(listNodes(NodeRole.GATEWAY).getLast());
        network.applyPartition(new NetworkPartition(side, List.of()), duration);
      }
      case WIPE_DISK -> restartNodes(nodes, duration, FaultInjector::wipeDisk);
      case ROLL_BACK_DISK -> rollBackDisks(nodes, duration);
      case KILL_AGENT ->
          restartNodes(
              nodes,
              duration,
              node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
      case KILL_POSTGRES ->
          restartNodes(
              nodes,
              duration,
              node -> node.listPostmasters().forEach(ProcessHandle::destroyForcibly));
    }
  }

  List<LocalNode> listNodes(NodeRole role) {
    return cluster.getNodes().stream().filter(node -> node.config().role() == role).toList();
  }

  private void restartNodes(
      List<LocalNode> nodes, Duration downtime, Parallel.Action<LocalNode> crash)
      throws IOException, InterruptedException {
    Parallel.forEach(nodes, crash);
    Thread.sleep(downtime);
    cluster.startNodes(nodes);
  }

  private void rollBackDisks(List<LocalNode> nodes, Duration lostPeriod)
      throws IOException, InterruptedException {
    restartNodes(
        nodes,
        Duration.ZERO,
        node -> {
          node.kill();
          runCommand(
              "cp", "-a", node.getDataDirectory().toString(), getBackupDirectory(node).toString());
        });
    Thread.sleep(lostPeriod);
    restartNodes(
        nodes,
        Duration.ZERO,
        node -> {
          wipeDisk(node);
          Files.move(getBackupDirectory(node), node.getDataDirectory());
        });
  }

  private static Path getBackupDirectory(LocalNode node) {
    return node.getDataDirectory().resolveSibling(node.config().name() + ".backup");
  }

  private static void wipeDisk(LocalNode node) throws IOException, InterruptedException {
    node.kill();
    runCommand("rm", "-rf", node.getDataDirectory().toString());
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    CommandOutput output = CommandOutput.runProcess(new ProcessBuilder(command));
    if (output.exitCode() != 0) {
      throw new IOException(List.of(command) + " failed: " + output.stderr());
    }
  }
}
