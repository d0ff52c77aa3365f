package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, signals and stops the processes of one server. One thread at a time changes state. */
final class Postmaster {
  private static final Logger LOG = LoggerFactory.getLogger(Postmaster.class);
  private static final String LOG_FILE = "postgres.log";
  private static final String PID_FILE = PostgresServer.DATA + "/postmaster.pid";
  private static final int PID_FILE_STATUS_INDEX = 7;
  private static final long MAX_LOG_BYTES = 32L << 20;
  private static final Duration CLEAN_STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IMMEDIATE_STOP_TIMEOUT = Duration.ofMillis(300);
  private static final Pattern WRITTEN_BYTES = Pattern.compile("wchar: (\\d+)");
  private static final int LOG_TAIL_BYTES = 1500;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Other failures of a start concern the settings, the port, the memory or permissions. */
  private static final Pattern DATA_FAILURE =
      Pattern.compile("startup process|checksum in control file|valid data directory");

  private final ServerDirectory directory;
  private long logStartOffset;
  private volatile @Nullable Process process;
  private volatile @Nullable ProcessHandle checkpointer;

  Postmaster(ServerDirectory directory) {
    this.directory = directory;
  }

  boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive();
  }

  Optional<Integer> findPid() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(alive -> (int) alive.pid());
  }

  String readStartupTitle() {
    return findStartupProcess().map(Postmaster::readTitle).orElse("");
  }

  ProcessActivity readStartupActivity() {
    return ProcessActivity.readActivity(findStartupProcess().orElse(null));
  }

  ProcessActivity readActivity() {
    Process current = process;
    return ProcessActivity.readActivity(current == null ? null : current.toHandle());
  }

  /** Returns 0 if the counter is unavailable. Thread-safe. */
  long readCheckpointerBytes() {
    ProcessHandle current = checkpointer;
    if (current == null) {
      current = findChild(": checkpointer").orElse(null);
      checkpointer = current;
    }
    if (current == null) {
      return 0;
    }
    try {
      Matcher match =
          WRITTEN_BYTES.matcher(
              Files.readString(Path.of("/proc", Long.toString(current.pid()), "io")));
      return match.find() ? Long.parseLong(match.group(1)) : 0;
    } catch (IOException _) {
      checkpointer = current.isAlive() ? current : null;
      return 0;
    }
  }

  private Optional<ProcessHandle> findStartupProcess() {
    return findChild(": startup");
  }

  private Optional<ProcessHandle> findChild(String title) {
    return Stream.ofNullable(process)
        .filter(Process::isAlive)
        .flatMap(Process::children)
        .filter(child -> readTitle(child).contains(title))
        .findFirst();
  }

  private static String readTitle(ProcessHandle child) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(child.pid()), "cmdline")).trim();
    } catch (IOException _) {
      // The child has exited.
      return "";
    }
  }

  /**
   * Returns once the postmaster handles signals.
   *
   * @throws CorruptDataException if the server has exited because of its data
   */
  void start() throws IOException {
    List<String> arguments =
        List.of(
            "-D",
            directory.resolveProgramPath(PostgresServer.DATA),
            "--config-file=" + directory.resolveProgramPath(ServerConfiguration.SETTINGS_FILE));
    logStartOffset = directory.resolvePath(LOG_FILE).toFile().length();
    Process started =
        directory
            .buildProcess("postgres", arguments)
            .redirectOutput(Redirect.appendTo(directory.resolvePath(LOG_FILE).toFile()))
            .start();
    process = started;
    awaitStatus(status -> !status.isEmpty());
  }

  /** Waits without a timeout, because the duration of crash recovery depends on the WAL size. */
  void awaitReady() throws IOException {
    awaitStatus("ready"::equals);
  }

  void sendSignal(String signalName) throws IOException {
    sendSignal(signalName, requireNonNull(process).pid());
  }

  private void sendSignal(String signalName, long pid) throws IOException {
    directory.runProgram("pg_ctl", List.of("kill", signalName, Long.toString(pid)), "");
  }

  /** The server appends to its log, so the file can be truncated in place. */
  void rotateLog() throws IOException {
    Path logFile = directory.resolvePath(LOG_FILE);
    if (logFile.toFile().length() > MAX_LOG_BYTES) {
      Files.copy(
          logFile, directory.resolvePath(LOG_FILE + ".1"), StandardCopyOption.REPLACE_EXISTING);
      Files.write(logFile, new byte[0]);
    }
  }

  private void awaitStatus(Predicate<String> isExpected) throws IOException {
    Process started = requireNonNull(process);
    while (!isExpected.test(readStatus(started.pid()))) {
      if (!started.isAlive()) {
        String logTail = readLogTail();
        String message =
            "postgres exited with code %d during startup; %s ends with: %s"
                .formatted(started.exitValue(), directory.resolvePath(LOG_FILE), logTail);
        throw DATA_FAILURE.matcher(logTail).find()
            ? new CorruptDataException(message)
            : new IOException(message);
      }
      sleepPollInterval();
    }
  }

  void stopCleanly() throws IOException {
    requestStop("INT", CLEAN_STOP_TIMEOUT);
    stopImmediately();
  }

  /** On return no process uses the data directory, so none can write or acknowledge WAL. */
  void stopImmediately() throws IOException {
    if (process == null && readPidFile().isEmpty()) {
      Files.deleteIfExists(directory.resolvePath(PID_FILE));
      return;
    }
    requestStop("QUIT", IMMEDIATE_STOP_TIMEOUT);
    SharedMemory memory = new SharedMemory();
    Process current = process;
    if (current != null && current.isAlive()) {
      memory.killProcesses(
          Stream.concat(Stream.of(current.toHandle()), current.descendants()).toList());
      current.onExit().join();
    }
    // Backends outlive a killed postmaster, and their shared memory blocks the next start.
    List<ProcessHandle> survivors = findServerProcesses();
    while (!survivors.isEmpty()) {
      memory.killProcesses(survivors);
      sleepPollInterval();
      survivors = findServerProcesses();
    }
    memory.removeSegments();
    // The recorded pid may now be a zombie or another process, which would also block the start.
    Files.deleteIfExists(directory.resolvePath(PID_FILE));
    process = null;
  }

  private void requestStop(String signalName, Duration timeout) throws IOException {
    List<String> lines = readPidFile();
    if (lines.isEmpty() || !isServerProcess(lines.getFirst())) {
      return;
    }
    try {
      sendSignal(signalName, Long.parseLong(lines.getFirst()));
    } catch (IOException failure) {
      LOG.warn("cannot send SIG{} to PostgreSQL: {}", signalName, failure.getMessage());
    }
    long deadline = System.nanoTime() + timeout.toNanos();
    while (isServerProcess(lines.getFirst()) && System.nanoTime() - deadline < 0) {
      sleepPollInterval();
    }
  }

  private List<ProcessHandle> findServerProcesses() {
    return ProcessHandle.allProcesses()
        .filter(handle -> isServerProcess(Long.toString(handle.pid())))
        .toList();
  }

  /** Every process of a server has the data directory as its working directory. */
  private boolean isServerProcess(String pid) {
    try {
      return Files.readSymbolicLink(Path.of("/proc", pid, "cwd"))
              .equals(directory.resolvePath(PostgresServer.DATA))
          && Files.readString(Path.of("/proc", pid, "comm")).strip().equals("postgres");
    } catch (IOException | InvalidPathException _) {
      // The process has exited or is inaccessible, or the pid file is corrupt.
      return false;
    }
  }

  private String readStatus(long pid) throws IOException {
    List<String> lines = readPidFile();
    return lines.size() > PID_FILE_STATUS_INDEX && lines.getFirst().equals(Long.toString(pid))
        ? lines.get(PID_FILE_STATUS_INDEX).strip()
        : "";
  }

  private List<String> readPidFile() throws IOException {
    try {
      return Files.readAllLines(directory.resolvePath(PID_FILE), ISO_8859_1);
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }

  private String readLogTail() throws IOException {
    Path logFile = directory.resolvePath(LOG_FILE);
    try (InputStream log = Files.newInputStream(logFile)) {
      long logBytes = Files.size(logFile);
      // A rotation truncates the file.
      log.skipNBytes(
          Math.max(logStartOffset <= logBytes ? logStartOffset : 0, logBytes - LOG_TAIL_BYTES));
      return new String(log.readAllBytes(), UTF_8).strip();
    }
  }

  private static void sleepPollInterval() throws InterruptedIOException {
    try {
      Thread.sleep(POLL_INTERVAL);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for PostgreSQL");
    }
  }
}
