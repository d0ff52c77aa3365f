package dev.lockstep.client.policy;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.DropBudget;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.PartitionPolicy.Interval;
import dev.lockstep.core.model.PartitionPolicy.Unit;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.policy.TableRange;
import dev.lockstep.sql.key.KeyTypes;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options of the {@code partitions} command. One that is null keeps its value in the table's
 * policy, or else has a default that follows from the table's newest ranges.
 */
public record PolicyOptions(
    @Nullable Integer premakeCount,
    @Nullable Integer keptCount,
    @Nullable Integer maxDropsPerDay,
    @Nullable String archiveLocation,
    @Nullable String interval,
    @Nullable ZoneId timeZone) {
  public static final PolicyOptions NONE = new PolicyOptions(null, null, null, null, null, null);
  private static final int DEFAULT_PREMAKE_COUNT = 7;
  private static final long SECONDS_PER_DAY = 86_400;
  private static final Pattern TIME_INTERVAL =
      Pattern.compile("([1-9][0-9]{0,3}) ?(s|m|h|d|(?:second|minute|hour|day|week|month|year)s?)");

  /** Throws IllegalArgumentException if the table cannot have the resulting policy. */
  public PartitionPolicy buildPolicy(Table table) {
    if (table.definition().getKey().isDiscrete()) {
      throw new IllegalArgumentException(
          "table \"%s\" is not partitioned by range".formatted(table.name()));
    } else if (!table.listDefaultPartitions().isEmpty()) {
      throw new IllegalArgumentException(
          "table \"%s\" has a DEFAULT partition, which can have rows of a new range"
              .formatted(table.name()));
    }
    PartitionPolicy previous = table.policy() == null ? null : table.policy().policy();
    List<TableRange> ranges = TableRange.listRanges(table);
    if (previous != null && interval == null && timeZone == null) {
      return mergePolicy(previous, previous.interval(), previous.maxDropsPerDay(), ranges);
    }
    String zone = previous == null ? "UTC" : previous.interval().timeZone();
    Interval resolved = resolveInterval(table, ranges, timeZone == null ? zone : timeZone.getId());
    int defaultMaxDrops = computeDefaultMaxDrops(resolved);
    return mergePolicy(
        requireNonNullElse(
            previous,
            new PartitionPolicy(
                DEFAULT_PREMAKE_COUNT, null, defaultMaxDrops, null, resolved, List.of())),
        resolved,
        previous == null || previous.maxDropsPerDay() == computeDefaultMaxDrops(previous.interval())
            ? defaultMaxDrops
            : previous.maxDropsPerDay(),
        ranges);
  }

  private PartitionPolicy mergePolicy(
      PartitionPolicy previous, Interval resolved, int defaultMaxDrops, List<TableRange> ranges) {
    return new PartitionPolicy(
        requireNonNullElse(premakeCount, previous.premakeCount()),
        keptCount == null ? previous.keptCount() : keptCount,
        requireNonNullElse(maxDropsPerDay, defaultMaxDrops),
        archiveLocation == null ? previous.archiveLocation() : archiveLocation,
        resolved,
        ranges.isEmpty() ? List.of() : listLeafBounds(ranges.getLast()));
  }

  /** Allows twice the rate at which ranges expire. */
  private static int computeDefaultMaxDrops(Interval interval) {
    long rangesPerDay = interval.unit() == Unit.SECONDS ? SECONDS_PER_DAY / interval.length() : 1;
    return (int) Math.max(DropBudget.MAX_BURST_COUNT, 2 * rangesPerDay);
  }

  private static List<DiscreteBound> listLeafBounds(TableRange newest) {
    List<DiscreteBound> bounds =
        newest.leaves().stream().map(Partition::discreteBound).filter(Objects::nonNull).toList();
    double hashFraction =
        bounds.stream()
            .mapToDouble(
                bound -> bound instanceof DiscreteBound.Hash hash ? 1.0 / hash.modulus() : 1)
            .sum();
    if (newest.leaves().isEmpty() || (!bounds.isEmpty() && hashFraction < 1 - 1e-9)) {
      throw new IllegalArgumentException(
          "new ranges get the leaves of \"%s\", but that lacks some; create them first"
              .formatted(newest.name()));
    }
    return bounds;
  }

  private Interval resolveInterval(Table table, List<TableRange> ranges, String zone) {
    if (!ranges.isEmpty() && isUnbounded(table.keyType(), ranges.getLast().upperBound())) {
      throw new IllegalArgumentException(
          "partition \"%s\" has no upper bound, so no range can follow it"
              .formatted(ranges.getLast().name()));
    }
    CalendarGrid calendar = createGrid(table, new Interval(0, 1, Unit.DAYS, zone));
    // 2001 began on a Monday, so weeks, months and years all begin at that origin.
    long defaultOrigin =
        KeyTypes.isInteger(table.keyType())
            ? 0
            : calendar.encodeLocalTime(LocalDateTime.of(2001, 1, 1, 0, 0));
    long origin = ranges.isEmpty() ? defaultOrigin : ranges.getLast().upperBound();
    if (interval != null) {
      return parseInterval(table.keyType(), interval, origin, zone);
    }
    List<TableRange> newest =
        ranges.reversed().stream()
            .filter(range -> !isUnbounded(table.keyType(), range.lowerBound()))
            .limit(2)
            .toList();
    return newest.stream()
        .limit(1)
        .flatMap(range -> listCandidates(calendar, range))
        .filter(candidate -> candidate.length() > 0)
        .filter(
            candidate ->
                newest.stream().allMatch(range -> isOnGrid(createGrid(table, candidate), range)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the newest ranges of \"%s\" have no common length in time zone %s; pass --interval or --time-zone"
                        .formatted(table.name(), zone)));
  }

  private static boolean isUnbounded(KeyType keyType, long bound) {
    return bound == Long.MIN_VALUE
        || bound == Long.MAX_VALUE
        || (keyType == KeyType.DATE && (bound == Integer.MIN_VALUE || bound == Integer.MAX_VALUE));
  }

  private static CalendarGrid createGrid(Table table, Interval interval) {
    return new CalendarGrid(table.name(), table.keyType(), interval);
  }

  /** Returns the possible lengths of {@code range}, the largest unit first. */
  private static Stream<Interval> listCandidates(CalendarGrid calendar, TableRange range) {
    long origin = range.upperBound();
    long keyCount = origin - range.lowerBound();
    String zone = calendar.interval().timeZone();
    if (KeyTypes.isInteger(calendar.keyType())) {
      return Stream.of(new Interval(origin, keyCount, Unit.KEYS, zone));
    }
    LocalDateTime start = calendar.decodeKey(range.lowerBound());
    LocalDateTime end = calendar.decodeKey(origin);
    // In UTC, the months of another zone begin on varying days.
    long monthCount = end.getDayOfMonth() > 28 ? 0 : start.until(end, ChronoUnit.MONTHS);
    return Stream.of(
        new Interval(origin, monthCount, Unit.MONTHS, zone),
        new Interval(origin, start.until(end, ChronoUnit.DAYS), Unit.DAYS, zone),
        new Interval(
            origin,
            calendar.keyType() == KeyType.DATE ? 0 : keyCount / CalendarGrid.MICROS_PER_SECOND,
            Unit.SECONDS,
            zone));
  }

  private static boolean isOnGrid(CalendarGrid grid, TableRange range) {
    long index = grid.findIndex(range.lowerBound());
    return grid.getBound(index) == range.lowerBound()
        && grid.getBound(index + 1) == range.upperBound();
  }

  private static Interval parseInterval(KeyType keyType, String text, long origin, String zone) {
    if (KeyTypes.isInteger(keyType)) {
      if (!text.matches("[1-9][0-9]{0,17}")) {
        throw new IllegalArgumentException(
            "--interval is '%s'; an integer key requires a positive number".formatted(text));
      }
      return new Interval(origin, Long.parseLong(text), Unit.KEYS, zone);
    }
    Matcher fields = TIME_INTERVAL.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "--interval is '%s'; expected 1 to 9999 and a unit, such as 6h, 1d or '3 months'"
              .formatted(text));
    }
    long count = Long.parseLong(fields.group(1));
    Interval parsed =
        switch (fields.group(2).replaceFirst("(?<=.)s$", "")) {
          case "s", "second" -> new Interval(origin, count, Unit.SECONDS, zone);
          case "m", "minute" -> new Interval(origin, 60 * count, Unit.SECONDS, zone);
          case "h", "hour" -> new Interval(origin, 3_600 * count, Unit.SECONDS, zone);
          case "d", "day" -> new Interval(origin, count, Unit.DAYS, zone);
          case "week" -> new Interval(origin, 7 * count, Unit.DAYS, zone);
          case "month" -> new Interval(origin, count, Unit.MONTHS, zone);
          default -> new Interval(origin, 12 * count, Unit.MONTHS, zone);
        };
    if (keyType == KeyType.DATE && parsed.unit() == Unit.SECONDS) {
      throw new IllegalArgumentException(
          "--interval is '%s'; a date key requires days, weeks, months or years".formatted(text));
    } else if (parsed.unit() == Unit.MONTHS && parsed.length() > 1_200) {
      throw new IllegalArgumentException(
          "--interval is '%s'; expected at most 100 years".formatted(text));
    }
    return parsed;
  }
}
