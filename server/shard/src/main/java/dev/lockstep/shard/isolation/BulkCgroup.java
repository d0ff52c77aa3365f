package dev.lockstep.shard.isolation;

import dev.lockstep.postgres.change.throttle.BackendIsolation;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cgroup below the agent's own whose processes have idle priority and can be frozen. Thread-safe.
 *
 * <p>A frozen backend can hold a lock of the WAL, and nothing in the kernel ends a freeze. A
 * watchdog process therefore thaws the cgroup four times per second, whatever the agent does, and
 * removes it when the agent closes it or dies.
 */
final class BulkCgroup implements AutoCloseable {
  private static final String PREFIX = "lockstep-bulk-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,9})-\\d+");
  private static final AtomicInteger NEXT_NUMBER = new AtomicInteger();

  /** The arguments are the directories, the freezer's first. It ends with its standard input. */
  private static final String WATCHDOG_SCRIPT =
      """
      trap '' HUP INT TERM
      while read -r -t 0.25 || (($? > 128)); do echo 0 >"$1/cgroup.freeze"; done
      echo 0 >"$1/cgroup.freeze"
      for directory; do
        members=$directory/cgroup.threads
        [[ -e $members ]] || members=$directory/tasks
        for _ in {1..50}; do
          for pid in $(<"$members"); do echo "$pid" >"${directory%/*}/cgroup.procs"; done
          rmdir "$directory" || [[ ! -d $directory ]] && break
          sleep 0.1
        done
      done
      """;

  private final CgroupParents parents;
  private final String name;
  private final Process watchdog;
  private final FileOutputStream freezeFile;

  BulkCgroup(CgroupParents parents) throws IOException {
    this.parents = parents;
    this.name = PREFIX + ProcessHandle.current().pid() + "-" + NEXT_NUMBER.incrementAndGet();
    this.watchdog = startWatchdog(parents, name);
    try {
      for (Path parent : parents.listDirectories()) {
        Files.createDirectories(parent.resolve(name));
      }
      if (parents.isUnified()) {
        // Only a threaded subtree may have a controller while its root contains processes.
        Files.writeString(resolveCpuFile("cgroup.type"), "threaded");
        Files.writeString(parents.cpu().resolve("cgroup.subtree_control"), "+cpu");
      }
      setIdlePriority();
      freezeFile =
          new FileOutputStream(parents.freezer().resolve(name).resolve("cgroup.freeze").toFile());
    } catch (IOException failure) {
      stopWatchdog(watchdog);
      throw failure;
    }
  }

  /** Thaws and removes the cgroups of agents that were killed together with their watchdog. */
  static void removeOrphans(CgroupParents parents) throws IOException {
    for (Path parent : parents.listDirectories()) {
      try (DirectoryStream<Path> children = Files.newDirectoryStream(parent, PREFIX + "*")) {
        for (Path child : children) {
          Matcher match = NAME.matcher(child.getFileName().toString());
          if (match.matches() && ProcessHandle.of(Long.parseLong(match.group(1))).isEmpty()) {
            stopWatchdog(startWatchdog(parents, match.group()));
          }
        }
      }
    }
  }

  /** Nothing may be frozen without the watchdog. */
  boolean hasWatchdog() {
    return watchdog.isAlive();
  }

  void addProcess(int pid) throws IOException {
    for (Path parent : parents.listDirectories()) {
      Files.writeString(parent.resolve(name).resolve("cgroup.procs"), Integer.toString(pid));
    }
  }

  void removeProcess(int pid) throws IOException {
    for (Path parent : parents.listDirectories()) {
      Files.writeString(parent.resolve("cgroup.procs"), Integer.toString(pid));
    }
  }

  void setFrozen(boolean frozen) throws IOException {
    freezeFile.write(frozen && hasWatchdog() ? '1' : '0');
  }

  void setIdlePriority() throws IOException {
    Files.writeString(resolveCpuFile("cpu.idle"), "1");
  }

  /** Gives the cgroup the share of {@code processCount} ordinary processes, from 1 to 100. */
  void setNormalPriority(int processCount) throws IOException {
    Files.writeString(resolveCpuFile("cpu.idle"), "0");
    Files.writeString(
        resolveCpuFile(parents.isUnified() ? "cpu.weight" : "cpu.shares"),
        Integer.toString(Math.clamp(processCount, 1, 100) * (parents.isUnified() ? 100 : 1024)));
  }

  /** Returns the remaining processes to the agent's cgroup. */
  @Override
  public void close() throws IOException {
    freezeFile.close();
    stopWatchdog(hasWatchdog() ? watchdog : startWatchdog(parents, name));
  }

  private Path resolveCpuFile(String fileName) {
    return parents.cpu().resolve(name).resolve(fileName);
  }

  private static Process startWatchdog(CgroupParents parents, String name) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("bash", "-c", WATCHDOG_SCRIPT, BackendIsolation.WATCHDOG_NAME));
    parents.listDirectories().forEach(parent -> command.add(parent.resolve(name).toString()));
    return new ProcessBuilder(command)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }

  private static void stopWatchdog(Process watchdog) throws IOException {
    watchdog.getOutputStream().close();
    watchdog.onExit().join();
  }
}
