package dev.lockstep.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The seconds that all processors of this machine have spent in each mode since its boot. */
public record ProcessorTimes(Map<String, Double> secondsByMode) {
  /** The first columns of /proc/stat. */
  private static final List<String> MODES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

  /** USER_HZ, which is 100 on every supported architecture. */
  private static final double TICKS_PER_SECOND = 100;

  /** Reads Linux's counters. The result has no mode if they are unreadable. */
  public static ProcessorTimes readTimes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return parseLine(lines.findFirst().orElseThrow());
    } catch (IOException _) {
      return new ProcessorTimes(Map.of());
    }
  }

  static ProcessorTimes parseLine(String line) {
    String[] fields = line.split("\\s+", -1);
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (int index = 0; index < MODES.size(); index++) {
      seconds.put(MODES.get(index), Long.parseLong(fields[index + 1]) / TICKS_PER_SECOND);
    }
    return new ProcessorTimes(seconds);
  }

  /** Returns the time in which the processors were idle or waited for a disk. */
  public double getIdleSeconds() {
    return sumSeconds("idle", "iowait");
  }

  double getBusySeconds() {
    return sumSeconds("user", "nice", "system", "irq", "softirq");
  }

  double getStolenSeconds() {
    return sumSeconds("steal");
  }

  private double sumSeconds(String... modes) {
    return Stream.of(modes).mapToDouble(mode -> secondsByMode.getOrDefault(mode, 0.0)).sum();
  }
}
