package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shared memory segments of PostgreSQL processes that receive SIGKILL. PostgreSQL removes such
 * segments only when it restarts in the same data directory. Otherwise they remain until the next
 * boot, and no server can start once there are {@code kernel.shmmni} of them. Not thread-safe.
 */
public final class SharedMemory {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemory.class);

  /** The end of a line of /proc/PID/maps. The inode number of a System V segment is its id. */
  private static final Pattern MAPPING =
      Pattern.compile(
          " (\\d+) +/SYSV\\p{XDigit}{8} \\(deleted\\)$| (/dev/shm/PostgreSQL\\.\\d+)$",
          Pattern.MULTILINE);

  private final Set<String> systemVIds = new HashSet<>();
  private final Set<Path> posixFiles = new HashSet<>();

  /** Sends SIGKILL to {@code processes}, and records the segments of PostgreSQL's among them. */
  public void killProcesses(List<ProcessHandle> processes) {
    processes.forEach(this::recordSegments);
    processes.forEach(ProcessHandle::destroyForcibly);
  }

  /** Removes the recorded segments. The caller has waited for the killed processes to exit. */
  public void removeSegments() {
    try {
      for (Path file : posixFiles) {
        Files.deleteIfExists(file);
      }
      if (!systemVIds.isEmpty()) {
        // A session of its own keeps Ctrl-C from reaching ipcrm.
        List<String> command = new ArrayList<>(List.of("setsid", "ipcrm"));
        systemVIds.forEach(id -> command.add("--shmem-id=" + id));
        // The exit code is nonzero if the server has removed a segment itself.
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .onExit()
            .join();
      }
    } catch (IOException failure) {
      LOG.warn(
          "cannot remove the shared memory {} {}: {}", systemVIds, posixFiles, failure.toString());
    }
  }

  private void recordSegments(ProcessHandle process) {
    Path directory = Path.of("/proc", Long.toString(process.pid()));
    try {
      if (!Files.readString(directory.resolve("comm")).strip().equals("postgres")) {
        return;
      }
      Matcher mapping = MAPPING.matcher(Files.readString(directory.resolve("maps"), ISO_8859_1));
      // The handle compares start times. A reused pid can belong to another server, which is live.
      if (!process.isAlive()) {
        return;
      }
      while (mapping.find()) {
        if (mapping.group(1) != null) {
          systemVIds.add(mapping.group(1));
        } else {
          posixFiles.add(Path.of(mapping.group(2)));
        }
      }
    } catch (IOException _) {
      // The process has exited.
    }
  }
}
