package dev.lockstep.postgres.change;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Selects the alternative designs that journal/copy-pipeline.md compares. */
public final class Experiment {
  private Experiment() {}

  public static boolean isEnabled(String name) {
    return readFlags().contains(name);
  }

  public static int getValue(String name, int defaultValue) {
    for (String flag : readFlags()) {
      if (flag.startsWith(name + "=")) {
        return Integer.parseInt(flag.substring(name.length() + 1));
      }
    }
    return defaultValue;
  }

  public static String getParallelSettings() {
    return getValue("w", 0) > 0 ? "SET LOCAL min_parallel_table_scan_size = 0; SET LOCAL max_parallel_workers = " + getValue("pool", 8) + ";" : "";
  }

  private static volatile List<String> flags = List.of();
  private static volatile long readMillis;

  private static List<String> readFlags() {
    if (System.currentTimeMillis() - readMillis > 500) {
      try {
        flags = List.of(Files.readString(Path.of(VARIANT_FILE)).strip().split("\\+"));
      } catch (IOException _) {
        flags = List.of();
      }
      readMillis = System.currentTimeMillis();
    }
    return flags;
  }

  private static final String VARIANT_FILE = "/tmp/lockstep-variant";

  static void recordGrant(double level, String delay) {
    try {
      Files.writeString(
          Path.of("/tmp/lockstep-grants"),
          System.currentTimeMillis() + " " + Math.min(12, level) + " " + delay + "\n",
          StandardOpenOption.APPEND);
    } catch (IOException _) {
      // No benchmark is running.
    }
  }
}
