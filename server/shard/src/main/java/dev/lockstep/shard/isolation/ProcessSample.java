package dev.lockstep.shard.isolation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The scheduling state of one process.
 *
 * @param runnable whether it runs or waits for a processor
 */
public record ProcessSample(boolean runnable, long cpuMillis) {
  /** USER_HZ is 100 on every architecture that Java supports. */
  private static final int MILLIS_PER_TICK = 10;

  private static final int USER_TIME_INDEX = 11;

  /** Returns empty if the process has exited. */
  static Optional<ProcessSample> readSample(int pid) {
    String stat = readProcessFile(pid, "stat");
    if (stat.isEmpty()) {
      return Optional.empty();
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", USER_TIME_INDEX + 3);
    long tickCount =
        Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[USER_TIME_INDEX + 1]);
    return Optional.of(new ProcessSample(fields[0].equals("R"), tickCount * MILLIS_PER_TICK));
  }

  /** Returns the children of the single-threaded process {@code pid}. */
  public static List<Integer> listChildPids(long pid) {
    return Arrays.stream(readProcessFile(pid, "task/" + pid + "/children").split(" "))
        .filter(word -> !word.isBlank())
        .map(Integer::valueOf)
        .toList();
  }

  /** Returns the content of /proc/{@code pid}/{@code name}, or "" if the process has exited. */
  public static String readProcessFile(long pid, String name) {
    try {
      return Files.readString(Path.of("/proc/" + pid, name), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
