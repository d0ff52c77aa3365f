package dev.lockstep.testkit.chaos;

import static dev.lockstep.testkit.chaos.SystemCommands.runCommand;

import dev.lockstep.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Mounts file systems of their own, in sparse files, at the data directories of nodes. They can be
 * filled or slowed without an effect on the machine's disk. Thread-safe for disjoint nodes.
 */
final class NodeVolumes implements AutoCloseable {
  private final Set<LocalNode> mountedNodes = ConcurrentHashMap.newKeySet();

  boolean hasVolume(LocalNode node) {
    return mountedNodes.contains(node);
  }

  /** Moves the data of the stopped {@code node} to a new volume. */
  void mountVolume(LocalNode node) throws IOException, InterruptedException {
    Path directory = Files.createDirectories(node.getDataDirectory());
    Path image = directory.resolveSibling(node.config().name() + ".img");
    Path previous = directory.resolveSibling(node.config().name() + ".previous");
    try {
      runCommand("mkfs.ext4", "-q", "-m0", "-N500000", "-Jsize=64", image.toString(), "32G");
      Files.move(directory, previous);
      runCommand(
          "mount",
          "-o",
          "loop,noinit_itable",
          image.toString(),
          Files.createDirectory(directory).toString());
      mountedNodes.add(node);
    } finally {
      // The loop device keeps the file until it is unmounted.
      Files.deleteIfExists(image);
    }
    runCommand("cp", "-a", previous + "/.", directory.toString());
    runCommand("rm", "-rf", previous.toString());
  }

  /** Discards the volume of the stopped {@code node}, if it has one. */
  void discardVolume(LocalNode node) throws IOException, InterruptedException {
    if (mountedNodes.remove(node)) {
      runCommand("umount", "--lazy", node.getDataDirectory().toString());
    }
  }

  /** Leaves the volumes of {@code nodes} no free space during {@code period}. */
  void fillVolumes(List<LocalNode> nodes, FaultPeriod period)
      throws IOException, InterruptedException {
    try {
      for (LocalNode node : nodes) {
        // The allocation fails once the volume is full, and keeps the blocks that it has received.
        runCommand(
            "sh", "-c", "fallocate -l 32G \"$0\"; test -s \"$0\"", getFiller(node).toString());
      }
      period.waitForEnd();
    } finally {
      for (LocalNode node : nodes) {
        Files.deleteIfExists(getFiller(node));
      }
    }
  }

  /** Returns the major and minor number of the volume of {@code node}. */
  static String readDevice(LocalNode node) throws IOException {
    long device = (Long) Files.getAttribute(node.getDataDirectory(), "unix:dev");
    return ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
  }

  private static Path getFiller(LocalNode node) {
    return node.getDataDirectory().resolve("filler");
  }

  /** Kills the nodes that have a volume, and discards it. */
  @Override
  public void close() throws IOException, InterruptedException {
    for (LocalNode node : List.copyOf(mountedNodes)) {
      node.kill();
      discardVolume(node);
    }
  }
}
