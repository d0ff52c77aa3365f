package dev.lockstep.core.policy;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.PolicyState;
import dev.lockstep.core.model.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Derives the next steps of a partition policy from the catalog, as pure functions. {@code
 * currentKey} is the present time, or for an integer key the lower bound of the highest range that
 * has rows.
 */
public final class PolicyPlanner {
  /** A longer gap before the current range is more likely a wrong clock than an outage. */
  private static final int MAX_FILLED_GAP_COUNT = 7;

  /** The next step towards dropping a table's oldest expired range. */
  public sealed interface ExpiryStep {}

  public record Idle() implements ExpiryStep {}

  public record Wait(TableRange range, String reason) implements ExpiryStep {}

  public record Start(TableRange range) implements ExpiryStep {}

  /** Exports the range if the policy has an archive, takes the vote, and drops it. */
  public record Finish(TableRange range, long expiryId) implements ExpiryStep {}

  /** The range is gone, or no longer expired. */
  public record Cancel(long expiryId) implements ExpiryStep {}

  private PolicyPlanner() {}

  /** Returns the missing ranges, oldest first. They fill what existing ranges leave uncovered. */
  public static List<NewRange> planCreations(
      Catalog catalog, Table table, PartitionPolicy policy, RangeGrid grid, long currentKey) {
    List<TableRange> ranges = TableRange.listRanges(table);
    long currentIndex = grid.findIndex(currentKey);
    long firstIndex = findFirstIndex(ranges, policy, grid, currentKey);
    List<NewRange> created = new ArrayList<>();
    for (long index = firstIndex; index <= currentIndex + policy.premakeCount(); index++) {
      long lowerBound = grid.getBound(index);
      long upperBound = grid.getBound(index + 1);
      for (TableRange range : ranges) {
        if (range.lowerBound() < upperBound && range.upperBound() > lowerBound) {
          // A gap that has passed would expire, and then be created again.
          if (lowerBound < range.lowerBound() && currentKey < range.lowerBound()) {
            created.add(nameRange(catalog, policy, grid, lowerBound, range.lowerBound()));
          }
          lowerBound = range.upperBound();
        }
      }
      if (lowerBound < upperBound) {
        created.add(nameRange(catalog, policy, grid, lowerBound, upperBound));
      }
    }
    return created;
  }

  /** After an outage, late rows need the ranges between the newest one and the current one. */
  private static long findFirstIndex(
      List<TableRange> ranges, PartitionPolicy policy, RangeGrid grid, long currentKey) {
    long currentIndex = grid.findIndex(currentKey);
    if (ranges.isEmpty() || ranges.getLast().upperBound() > currentKey) {
      return currentIndex;
    }
    long gapCount = currentIndex - grid.findIndex(ranges.getLast().upperBound());
    Integer keptCount = policy.keptCount();
    return gapCount > MAX_FILLED_GAP_COUNT
        ? currentIndex
        : currentIndex - (keptCount == null ? gapCount : Math.min(gapCount, keptCount));
  }

  private static NewRange nameRange(
      Catalog catalog, PartitionPolicy policy, RangeGrid grid, long lowerBound, long upperBound) {
    for (int attempt = 0; ; attempt++) {
      String suffix = attempt == 0 ? "" : "v" + (attempt + 1);
      String name = grid.formatName(lowerBound, suffix);
      List<String> leafNames =
          IntStream.range(0, policy.leafBounds().size())
              .mapToObj(index -> grid.formatName(lowerBound, suffix + "_" + index))
              .toList();
      if (!hasAnyName(catalog, Set.of(name)) && !hasAnyName(catalog, Set.copyOf(leafNames))) {
        return new NewRange(name, lowerBound, upperBound, leafNames);
      }
    }
  }

  private static boolean hasAnyName(Catalog catalog, Set<String> names) {
    return catalog.tables().stream()
        .anyMatch(
            table ->
                names.contains(table.name())
                    || names.stream().anyMatch(table::hasIndex)
                    || table.partitions().stream().anyMatch(leaf -> names.contains(leaf.name()))
                    || table.partitionedRanges().stream()
                        .anyMatch(range -> names.contains(range.name())));
  }

  /**
   * Returns the ranges to drop, oldest first. The kept ones are counted among those that exist, so
   * a clock that jumps by years expires no more than one that passes the premade ranges.
   */
  public static List<TableRange> listExpiredRanges(
      Table table, PartitionPolicy policy, long currentKey) {
    List<TableRange> past =
        TableRange.listRanges(table).stream()
            .filter(range -> range.upperBound() <= currentKey)
            .toList();
    Integer keptCount = policy.keptCount();
    return keptCount == null ? List.of() : past.subList(0, Math.max(0, past.size() - keptCount));
  }

  public static ExpiryStep planExpiry(
      Table table, PolicyState state, CoordinatorLease lease, long currentKey) {
    List<TableRange> expired = listExpiredRanges(table, state.policy(), currentKey);
    PolicyState.Expiry expiry = state.expiry();
    if (expiry != null) {
      return expired.stream()
          .filter(range -> range.matchesExpiry(expiry))
          .<ExpiryStep>map(range -> new Finish(range, expiry.expiryId()))
          .findFirst()
          .orElse(new Cancel(expiry.expiryId()));
    } else if (expired.isEmpty()) {
      return new Idle();
    }
    return findDropObstacle(state, lease)
        .<ExpiryStep>map(reason -> new Wait(expired.getFirst(), reason))
        .orElse(new Start(expired.getFirst()));
  }

  /** Returns why no further drop may begin now. */
  public static Optional<String> findDropObstacle(PolicyState state, CoordinatorLease lease) {
    if (state.dropsSuspended()) {
      return Optional.of("a restore has suspended the drops; set --keep-partitions again");
    }
    int maxDropsPerDay = state.policy().maxDropsPerDay();
    long delayMillis = state.budget().computeDelayMillis(lease, maxDropsPerDay);
    return delayMillis == 0
        ? Optional.empty()
        : Optional.of(
            "--max-drops-per-day %d allows it in %d min"
                .formatted(maxDropsPerDay, Math.ceilDiv(delayMillis, 60_000)));
  }

  /**
   * Returns whether a shard that has read {@code catalog} must accept writes again to a partition
   * that it has closed for {@code expiryId}. A partition that awaits its drop stays closed.
   */
  public static boolean requiresReopening(
      Catalog catalog, long tableId, String partitionName, long expiryId) {
    return catalog.version() >= expiryId
        && catalog
            .findTable(tableId)
            .map(
                table ->
                    table.findPartitionByName(partitionName).isPresent()
                        && (table.policy() == null || !table.policy().hasExpiry(expiryId)))
            // A released table keeps its data.
            .orElse(true);
  }
}
