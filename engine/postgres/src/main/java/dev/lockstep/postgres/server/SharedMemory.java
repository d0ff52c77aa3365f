package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.lockstep.common.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shared memory segments of PostgreSQL processes that receive SIGKILL. PostgreSQL removes such
 * segments only when it restarts in the same data directory. Otherwise they remain until the next
 * boot, and no server can start once there are {@code kernel.shmmni} of them.
 *
 * <p>A pid does not identify a server, because it can be reused before its mappings are read. Every
 * process of a server attaches the same System V segment, so a server's memory is removed only if
 * the kernel reports no attachment to that segment. Not thread-safe.
 */
public final class SharedMemory {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemory.class);

  /** The end of a line of /proc/PID/maps. The inode number of a System V segment is its id. */
  private static final Pattern SYSTEM_V_MAPPING =
      Pattern.compile(" (\\d+) +/SYSV\\p{XDigit}{8} \\(deleted\\)$", Pattern.MULTILINE);

  private static final Pattern POSIX_MAPPING =
      Pattern.compile(" (/dev/shm/PostgreSQL\\.\\d+)$", Pattern.MULTILINE);
  private static final Path SEGMENT_TABLE = Path.of("/proc/sysvipc/shm");
  private static final int ID_COLUMN = 1;
  private static final int ATTACHMENT_COUNT_COLUMN = 6;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Map<String, Set<Path>> filesBySystemVId = new HashMap<>();

  /** Sends SIGKILL to {@code processes}, and records the segments of PostgreSQL's among them. */
  public void killProcesses(List<ProcessHandle> processes) {
    processes.forEach(process -> recordSegments(process.pid()));
    processes.forEach(ProcessHandle::destroyForcibly);
  }

  /** Waits until no process attaches a recorded segment, or for {@code timeout}. */
  public void awaitDetachment(Duration timeout) throws InterruptedException {
    Polling.waitUntil(timeout, POLL_INTERVAL, () -> listRecordedIds(count -> count > 0).isEmpty());
  }

  /** Removes the recorded segments of the servers whose processes have all exited. */
  public void removeSegments() {
    List<String> ids = listRecordedIds(count -> count == 0);
    if (ids.isEmpty()) {
      return;
    }
    // A session of its own keeps Ctrl-C from reaching ipcrm.
    List<String> command = new ArrayList<>(List.of("setsid", "ipcrm"));
    try {
      for (String id : ids) {
        for (Path file : requireNonNull(filesBySystemVId.get(id))) {
          Files.deleteIfExists(file);
        }
        command.add("--shmem-id=" + id);
      }
      // The exit code is nonzero if a restarted server has removed a segment itself.
      new ProcessBuilder(command)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException failure) {
      LOG.warn("cannot remove the shared memory {}: {}", filesBySystemVId, failure.toString());
    }
  }

  /** Records the segments of the process that now has {@code pid}, if it is PostgreSQL's. */
  void recordSegments(long pid) {
    Path directory = Path.of("/proc", Long.toString(pid));
    try {
      if (!Files.readString(directory.resolve("comm")).strip().equals("postgres")) {
        return;
      }
      String mappings = Files.readString(directory.resolve("maps"), ISO_8859_1);
      Matcher systemV = SYSTEM_V_MAPPING.matcher(mappings);
      if (systemV.find()) {
        Set<Path> files = filesBySystemVId.computeIfAbsent(systemV.group(1), _ -> new HashSet<>());
        POSIX_MAPPING
            .matcher(mappings)
            .results()
            .forEach(file -> files.add(Path.of(file.group(1))));
      }
    } catch (IOException _) {
      // The process has exited.
    }
  }

  private List<String> listRecordedIds(IntPredicate attachmentCountFilter) {
    if (filesBySystemVId.isEmpty()) {
      return List.of();
    }
    try {
      return Files.readAllLines(SEGMENT_TABLE).stream()
          .map(line -> line.strip().split(" +"))
          .filter(row -> filesBySystemVId.containsKey(row[ID_COLUMN]))
          .filter(row -> attachmentCountFilter.test(Integer.parseInt(row[ATTACHMENT_COUNT_COLUMN])))
          .map(row -> row[ID_COLUMN])
          .toList();
    } catch (IOException failure) {
      LOG.warn("cannot read {}: {}", SEGMENT_TABLE, failure.toString());
      return List.of();
    }
  }
}
