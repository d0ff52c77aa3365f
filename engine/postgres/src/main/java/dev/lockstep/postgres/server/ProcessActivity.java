package dev.lockstep.postgres.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The CPU time and context switches of a process, which are constant only while it never runs. */
public record ProcessActivity(Duration cpuTime, List<String> contextSwitches) {
  private static final ProcessActivity NONE = new ProcessActivity(Duration.ZERO, List.of());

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
