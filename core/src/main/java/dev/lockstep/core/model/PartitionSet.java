package dev.lockstep.core.model;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** Disjoint partitions in the order of {@link Table#partitions}. Not thread-safe. */
public final class PartitionSet {
  /** Orders hash partitions by remainder, which is then their index if their moduli are equal. */
  private static final Comparator<Partition> ORDER =
      Comparator.comparingLong(Partition::lowerBound)
          .thenComparingInt(
              partition ->
                  partition.discreteBound() instanceof DiscreteBound.Hash hash
                      ? hash.remainder()
                      : 0)
          .thenComparing(partition -> partition.discreteBound() == null ? "" : partition.name())
          .thenComparingInt(
              partition -> partition.discreteBound() == null ? 0 : partition.shardId());

  private final NavigableSet<Partition> partitions = new TreeSet<>(ORDER);

  /** Returns a member that overlaps {@code partition}. */
  public Optional<Partition> findOverlap(Partition partition) {
    for (Partition member :
        partitions.headSet(createProbe(partition.upperBound()), false).reversed()) {
      if (member.upperBound() <= partition.lowerBound()) {
        break;
      } else if (member.overlapsPartition(partition)) {
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  /** {@code partition} must not overlap a member. */
  public void addPartition(Partition partition) {
    partitions.add(partition);
  }

  /** Adds {@code partition} and returns true, unless it overlaps a member. */
  public boolean addIfDisjoint(Partition partition) {
    return findOverlap(partition).isEmpty() && partitions.add(partition);
  }

  /** Returns the members with lower bounds below that of {@code partition}, nearest first. */
  public Collection<Partition> listPredecessors(Partition partition) {
    return partitions.headSet(createProbe(partition.lowerBound()), false).reversed();
  }

  /** Returns the other members, nearest first. */
  public Collection<Partition> listSuccessors(Partition partition) {
    return partitions.tailSet(createProbe(partition.lowerBound()), true);
  }

  public List<Partition> toList() {
    return List.copyOf(partitions);
  }

  /** Returns a partition that follows exactly the members with a smaller lower bound. */
  private static Partition createProbe(long lowerBound) {
    return new Partition(0, "", lowerBound, lowerBound, 0);
  }
}
