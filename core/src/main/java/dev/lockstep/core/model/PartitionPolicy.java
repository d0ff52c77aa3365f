package dev.lockstep.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator's rule for creating and dropping the ranges of a table.
 *
 * @param premakeCount the number of ranges that must exist after the current one
 * @param keptCount the number of ranges that stay before the current one; null to drop none
 * @param archiveLocation where a range is exported before its drop; null for no export
 * @param leafBounds those of the leaves of each new range; empty for plain partitions
 */
public record PartitionPolicy(
    int premakeCount,
    @Nullable Integer keptCount,
    int maxDropsPerDay,
    @Nullable String archiveLocation,
    Interval interval,
    List<DiscreteBound> leafBounds) {
  public static final int MAX_PREMAKE_COUNT = 1_000;

  /** The unit of a range's length. Days and months are those of a calendar. */
  public enum Unit {
    KEYS,
    SECONDS,
    DAYS,
    MONTHS
  }

  /**
   * The bounds of new ranges: {@code origin} plus any multiple of {@code length} units.
   *
   * @param timeZone the zone in which days begin
   */
  public record Interval(long origin, long length, Unit unit, String timeZone) {}

  public PartitionPolicy {
    if (premakeCount < 0 || premakeCount > MAX_PREMAKE_COUNT) {
      throw new IllegalArgumentException(
          "--premake is %d; expected 0 to %d".formatted(premakeCount, MAX_PREMAKE_COUNT));
    } else if (keptCount != null && keptCount < 0) {
      throw new IllegalArgumentException(
          "--keep-partitions is %d; expected 0 or more".formatted(keptCount));
    } else if (maxDropsPerDay < 1) {
      throw new IllegalArgumentException(
          "--max-drops-per-day is %d; expected 1 or more".formatted(maxDropsPerDay));
    } else if (archiveLocation != null && keptCount == null) {
      throw new IllegalArgumentException("--archive requires --keep-partitions");
    }
  }
}
