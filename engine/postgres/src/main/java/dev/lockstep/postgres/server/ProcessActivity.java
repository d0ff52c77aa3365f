package dev.lockstep.postgres.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The CPU time and context switches of a process, which are constant only while it never runs. */
public record ProcessActivity(Duration cpuTime, List<String> contextSwitches) {
  private static final ProcessActivity NONE = new ProcessActivity(Duration.ZERO, List.of());

  /** Returns empty unless the process is stopped or in an uninterruptible sleep. */
  public static Optional<ProcessActivity> readIfSuspended(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), ISO_8859_1);
      return "TtD".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) < 0
          ? Optional.empty()
          : ProcessHandle.of(pid).map(ProcessActivity::readActivity);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns a constant value for a missing process. */
  static ProcessActivity readActivity(@Nullable ProcessHandle process) {
    if (process == null) {
      return NONE;
    }
    try {
      return new ProcessActivity(
          process.info().totalCpuDuration().orElse(Duration.ZERO),
          Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
              .filter(line -> line.contains("ctxt_switches"))
              .toList());
    } catch (IOException _) {
      return NONE;
    }
  }
}
