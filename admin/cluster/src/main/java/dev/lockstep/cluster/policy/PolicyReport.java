package dev.lockstep.cluster.policy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's partition policy, and what it will do.
 *
 * @param policy null if the table has none
 * @param currentKey the time or integer whose range is the current one
 * @param steps those that are due, creations first
 */
public record PolicyReport(
    String table, @Nullable Policy policy, @Nullable String currentKey, List<Step> steps) {
  /** {@code keepPartitions} is null if no range is dropped. */
  public record Policy(
      int premake,
      @Nullable Integer keepPartitions,
      @Nullable String archive,
      int maxDropsPerDay,
      String interval,
      String timeZone,
      int leavesPerRange,
      boolean dropsSuspended) {}

  /** {@code action} is "create", "drop" or "archive and drop". */
  public record Step(
      String action, String partition, String from, String to, @Nullable String waitingFor) {}
}
