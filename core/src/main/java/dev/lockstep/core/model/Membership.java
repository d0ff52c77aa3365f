package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the shards differ from those with which the cluster was created. The metadata owns it, and
 * each node keeps a copy in its cluster file. In {@link #INITIAL} the counts are unknown.
 *
 * @param shardCount the number of ids that were ever assigned
 * @param sequenceStride each shard generates every such value of a sequence
 * @param states by shard id, those other than ACTIVE
 */
public record Membership(
    long version,
    int initialShardCount,
    int shardCount,
    int sequenceStride,
    Map<Integer, ShardState> states,
    List<AddedNode> addedNodes) {
  public static final Membership INITIAL = new Membership(0, 0, 0, 0, Map.of(), List.of());

  /** A shard node at its first address, with the properties of its entry in the cluster file. */
  public record AddedNode(
      String name,
      String host,
      String listenAddress,
      int basePort,
      List<Integer> shardIds,
      @OptionalField @Nullable String zone) {}

  public ShardState getState(int shardId) {
    return states.getOrDefault(shardId, ShardState.ACTIVE);
  }

  public List<Integer> listShardIds(Predicate<ShardState> filter) {
    return IntStream.range(0, shardCount).filter(id -> filter.test(getState(id))).boxed().toList();
  }

  /** Fills in the counts of {@link #INITIAL}. */
  public Membership withInitialCount(int count) {
    return version == 0 ? new Membership(0, count, count, count, states, addedNodes) : this;
  }

  /** Adds {@code count} PROVISIONING shards. */
  public Membership withAddedShards(int count, List<AddedNode> nodes) {
    return new Membership(
            version,
            initialShardCount,
            shardCount + count,
            sequenceStride,
            states,
            Stream.concat(addedNodes.stream(), nodes.stream()).toList())
        .withStates(
            IntStream.range(shardCount, shardCount + count).boxed().toList(),
            ShardState.PROVISIONING);
  }

  /**
   * Doubling the stride leaves each shard a subset of its earlier values, so the shards can adopt
   * it one at a time.
   */
  public Membership withStates(List<Integer> shardIds, ShardState state) {
    Map<Integer, ShardState> newStates = new TreeMap<>(states);
    shardIds.forEach(shardId -> newStates.put(shardId, state));
    newStates.values().removeIf(ShardState.ACTIVE::equals);
    int stride = sequenceStride;
    while (state == ShardState.JOINING && stride <= Collections.max(shardIds)) {
      stride *= 2;
    }
    return new Membership(
        version + 1,
        initialShardCount,
        shardCount,
        stride,
        Collections.unmodifiableMap(newStates),
        addedNodes);
  }
}
