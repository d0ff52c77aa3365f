package dev.lockstep.testkit.chaos;

import dev.lockstep.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A cgroup of version 1 or 2, below that of this process, which limits one node until it is closed.
 */
final class NodeCgroup implements AutoCloseable {
  private static final Path ROOT = Path.of("/sys/fs/cgroup");
  private static final AtomicInteger NEXT_NUMBER = new AtomicInteger();
  private static final int MAX_REMOVAL_ATTEMPTS = 100;
  private static final int CPU_QUOTA_MICROS = 20_000;
  private static final int CPU_PERIOD_MICROS = 100_000;
  private static final int DISK_BYTES_PER_SECOND = 15 << 20;
  private static final int DISK_WRITES_PER_SECOND = 20;

  private final Path parent;
  private final Path directory;

  private NodeCgroup(String controller) throws IOException {
    parent = locateParent(controller);
    directory =
        Files.createDirectory(
            parent.resolve(
                "lockstep-chaos-"
                    + ProcessHandle.current().pid()
                    + "-"
                    + NEXT_NUMBER.incrementAndGet()));
  }

  /** Limits {@code node} to 0.2 processors. */
  static NodeCgroup limitProcessors(LocalNode node) throws IOException, InterruptedException {
    return limitNode(
        node,
        "cpu",
        isUnified()
            ? List.of(new Limit("cpu.max", CPU_QUOTA_MICROS + " " + CPU_PERIOD_MICROS))
            : List.of(
                new Limit("cpu.cfs_period_us", Integer.toString(CPU_PERIOD_MICROS)),
                new Limit("cpu.cfs_quota_us", Integer.toString(CPU_QUOTA_MICROS))));
  }

  /** Limits the writes of {@code node} to its volume. */
  static NodeCgroup limitDisk(LocalNode node) throws IOException, InterruptedException {
    String device = NodeVolumes.readDevice(node);
    return limitNode(
        node,
        "blkio",
        isUnified()
            ? List.of(
                new Limit(
                    "io.max",
                    device + " wbps=" + DISK_BYTES_PER_SECOND + " wiops=" + DISK_WRITES_PER_SECOND))
            : List.of(
                new Limit("blkio.throttle.write_bps_device", device + " " + DISK_BYTES_PER_SECOND),
                new Limit(
                    "blkio.throttle.write_iops_device", device + " " + DISK_WRITES_PER_SECOND)));
  }

  private record Limit(String fileName, String value) {}

  private static NodeCgroup limitNode(LocalNode node, String controller, List<Limit> limits)
      throws IOException, InterruptedException {
    NodeCgroup cgroup = new NodeCgroup(controller);
    try {
      for (Limit limit : limits) {
        Files.writeString(cgroup.directory.resolve(limit.fileName()), limit.value());
      }
      for (ProcessHandle process : node.listProcesses()) {
        moveProcess(process.pid(), cgroup.directory);
      }
      return cgroup;
    } catch (IOException failure) {
      cgroup.close();
      throw failure;
    }
  }

  private static void moveProcess(long pid, Path target) throws IOException {
    try {
      Files.writeString(target.resolve("cgroup.procs"), Long.toString(pid));
    } catch (IOException failure) {
      if (ProcessHandle.of(pid).isPresent()) {
        throw failure;
      }
    }
  }

  private static boolean isUnified() {
    return Files.exists(ROOT.resolve("cgroup.controllers"));
  }

  private static Path locateParent(String controller) throws IOException {
    String name = isUnified() ? "" : controller;
    return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
        .map(line -> line.split(":", 3))
        .filter(fields -> List.of(fields[1].split(",", -1)).contains(name))
        .map(fields -> Path.of(ROOT.toString(), name, fields[2]))
        .findFirst()
        .orElseThrow(
            () -> new IOException("this process is in no cgroup of the controller " + controller));
  }

  /** Repeats the removal, because a member can fork or be exiting meanwhile. */
  @Override
  public void close() throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        for (String pid : Files.readAllLines(directory.resolve("cgroup.procs"))) {
          moveProcess(Long.parseLong(pid), parent);
        }
        Files.delete(directory);
        return;
      } catch (IOException failure) {
        if (attempt == MAX_REMOVAL_ATTEMPTS) {
          throw failure;
        }
        Thread.sleep(100);
      }
    }
  }
}
