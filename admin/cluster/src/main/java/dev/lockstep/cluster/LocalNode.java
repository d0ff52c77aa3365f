package dev.lockstep.cluster;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Polling;
import dev.lockstep.postgres.change.throttle.BackendIsolation;
import dev.lockstep.postgres.server.SharedMemory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Controls the processes of one node on this machine: its JVM and its PostgreSQL servers. */
public record LocalNode(Path clusterDirectory, NodeConfig config) {
  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);

  public Path getDataDirectory() {
    return clusterDirectory.resolve("data").resolve(config.name());
  }

  public Path getLogFile() {
    return clusterDirectory.resolve("logs").resolve(config.name() + ".log");
  }

  /** Returns the node's JVM, if it is running. */
  public Optional<ProcessHandle> findProcess() {
    String arguments = String.join(" ", getArguments());
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile())))
          .filter(process -> process.info().commandLine().orElse("").endsWith(arguments));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Starts the node in its own session, unless it is running, and returns its JVM. */
  public ProcessHandle start() throws IOException {
    Optional<ProcessHandle> running = findProcess();
    if (running.isPresent()) {
      return running.get();
    }
    Files.createDirectories(clusterDirectory.resolve("logs"));
    return startProcess(
        JvmOptions.createProcessBuilder(JvmOptions.getNodeOptions(config.role()), getArguments()));
  }

  /** Starts the command of {@code builder} as this node's JVM. */
  public ProcessHandle startProcess(ProcessBuilder builder) throws IOException {
    builder
        .redirectInput(new File("/dev/null"))
        .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
        .redirectErrorStream(true);
    builder.command().addFirst("setsid");
    Process process = builder.start();
    long startNanos = System.nanoTime();
    Files.writeString(getPidFile(), Long.toString(process.pid()));
    // During each exec the command line is empty, and findProcess would miss the process.
    while (process.isAlive()
        && !(process.info().command().orElse("").endsWith("/java") && findProcess().isPresent())
        && System.nanoTime() - startNanos < EXEC_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    }
    return process.toHandle();
  }

  /** Sends SIGTERM to the JVM, and then kills whatever outlives the shutdown timeout. */
  public void stop() throws IOException, InterruptedException {
    resume();
    List<ProcessHandle> jvm = findProcess().stream().toList();
    jvm.forEach(ProcessHandle::destroy);
    Polling.waitUntil(
        SHUTDOWN_TIMEOUT, EXIT_POLL_INTERVAL, () -> jvm.stream().allMatch(LocalNode::hasExited));
    kill();
  }

  /** A container's init process can take seconds to reap a zombie, which counts as alive. */
  static boolean hasExited(ProcessHandle process) {
    try {
      // The main thread is a zombie while the other threads still hold the files and ports.
      return !process.isAlive()
          || Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"))
              .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException _) {
      return !process.isAlive();
    }
  }

  /** Sends SIGKILL to every process of the node, waits for their exit and frees shared memory. */
  public void kill() throws InterruptedException {
    SharedMemory memory = new SharedMemory();
    // The second pass covers a process that was forked during the first.
    for (int pass = 0; pass < 2; pass++) {
      List<ProcessHandle> processes = listProcesses();
      memory.killProcesses(processes.stream().filter(process -> !isWatchdog(process)).toList());
      resumeWatchdogs(processes);
      waitForExit(processes);
    }
    // A backend that was forked just before its postmaster was killed exits by itself.
    memory.awaitDetachment(SHUTDOWN_TIMEOUT);
    memory.removeSegments();
  }

  private static void resumeWatchdogs(List<ProcessHandle> processes) throws InterruptedException {
    List<ProcessHandle> watchdogs = processes.stream().filter(LocalNode::isWatchdog).toList();
    try {
      if (!watchdogs.isEmpty()) {
        sendSignal("CONT", watchdogs);
      }
    } catch (IOException _) {
      watchdogs.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** The watchdog removes the node's cgroup and exits by itself. */
  private static boolean isWatchdog(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(BackendIsolation.WATCHDOG_NAME);
  }

  /** Sends SIGSTOP to every process of the node. */
  public void pause() throws IOException, InterruptedException {
    sendSignal("STOP");
    sendSignal("STOP");
  }

  /** Sends SIGCONT to every process of the node. */
  public void resume() throws IOException, InterruptedException {
    sendSignal("CONT");
  }

  /** Returns the postmasters that run in this node's data directory, even without their agent. */
  public List<ProcessHandle> listPostmasters() {
    List<ProcessHandle> postmasters = new ArrayList<>();
    collectPostmasters(getDataDirectory().toFile(), postmasters);
    return postmasters;
  }

  private static void collectPostmasters(File directory, List<ProcessHandle> postmasters) {
    if (new File(directory, "PG_VERSION").exists()) {
      findPostmaster(directory.toPath()).ifPresent(postmasters::add);
      return;
    }
    File[] children = directory.listFiles(File::isDirectory);
    for (File child : children == null ? new File[0] : children) {
      collectPostmasters(child, postmasters);
    }
  }

  private static Optional<ProcessHandle> findPostmaster(Path directory) {
    try {
      String pid =
          Files.readString(directory.resolve("postmaster.pid")).lines().findFirst().orElse("");
      // The working directory distinguishes the postmaster from a process that reuses its pid.
      return Files.isSameFile(Path.of("/proc", pid, "cwd"), directory)
          ? ProcessHandle.of(Long.parseLong(pid))
          : Optional.empty();
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }

  /** Returns the JVM, the postmasters and their descendants. */
  public List<ProcessHandle> listProcesses() {
    List<ProcessHandle> processes = new ArrayList<>();
    for (var root : Stream.concat(findProcess().stream(), listPostmasters().stream()).toList()) {
      if (!processes.contains(root)) {
        processes.add(root);
        root.descendants().forEach(processes::add);
      }
    }
    return processes;
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    sendSignal(signal, listProcesses());
  }

  private static void sendSignal(String signal, List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    // The shell's builtin requires no procps. Its exit code is nonzero if a process has exited.
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }

  private static void waitForExit(List<ProcessHandle> processes) throws InterruptedException {
    Polling.waitUntil(
        SHUTDOWN_TIMEOUT,
        EXIT_POLL_INTERVAL,
        () -> processes.stream().noneMatch(ProcessHandle::isAlive));
  }

  private Path getPidFile() {
    return getLogFile().resolveSibling(config.name() + ".pid");
  }

  private List<String> getArguments() {
    return List.of("node", "run", config.name(), "--cluster", clusterDirectory.toString());
  }
}
