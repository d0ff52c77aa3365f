package dev.lockstep.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creations and drops that take effect together. No creation depends on one of the drops. */
public record CatalogEdit(List<Creation> creations, List<Drop> drops) {
  /** A change carries its edit in its plan, which every shard reads repeatedly. */
  public static final int MAX_RELATION_COUNT = 500;

  /** The ids and shards of {@code partitions} are ignored. */
  public record Creation(long tableId, List<Partition> partitions) {}

  /**
   * Drops a partition or partitioned range, or the table if {@code partitionId} is null.
   *
   * @param name identifies a partition that has received another id by a move
   */
  public record Drop(long tableId, @Nullable Long partitionId, String name) {}
}
