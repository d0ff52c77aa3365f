package dev.lockstep.sql.key;

import dev.lockstep.core.model.DiscreteBound;
import dev.lockstep.core.model.KeyValue;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.tree.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects a superset of the partitions that have rows which match a WHERE condition. Immutable. */
public final class PartitionFilter {
  /**
   * The result of pruning.
   *
   * @param includesGap whether the condition can match keys that no known partition contains
   * @param overlapped a selected partition for which {@link Table#findOverlap} has a result
   */
  public record Selection(BitSet shardIds, boolean includesGap, @Nullable Partition overlapped) {}

  private final Table table;
  private final @Nullable KeyCondition rangeCondition;
  private final @Nullable KeyCondition discreteCondition;

  /** The servers with a DEFAULT partition, which accepts the keys of all other servers. */
  private final BitSet defaultShardIds = new BitSet();

  /**
   * Analyzes the {@code conjuncts} of a condition.
   *
   * @param relationName the name or alias that qualifies the table's columns
   * @param repeatedParameters numbers of the placeholders that the statement has more than once
   * @param mayWiden whether a join can give a column another type
   */
  public PartitionFilter(
      Table table,
      String relationName,
      List<Node> conjuncts,
      Set<Integer> repeatedParameters,
      Predicate<String> mayWiden) {
    List<Partition> boundedRejections = new ArrayList<>(table.rejectedPartitions());
    for (Partition partition : table.listDefaultPartitions()) {
      defaultShardIds.set(partition.shardId());
      boundedRejections.remove(partition);
    }
    this.table = table.withRejectedPartitions(boundedRejections);
    Function<PartitionKey, KeyCondition> parser =
        key ->
            new KeyCondition(
                key, relationName, conjuncts, repeatedParameters, mayWiden.test(key.column()));
    List<PartitionKey> keys = table.listKeys();
    this.rangeCondition = keys.getFirst().isDiscrete() ? null : parser.apply(keys.getFirst());
    this.discreteCondition = keys.getLast().isDiscrete() ? parser.apply(keys.getLast()) : null;
  }

  /** Returns the shards that can have matching rows. */
  public Selection selectShards(KeyEvaluator evaluator) {
    Selection selection = selectPartitions(findSegments(evaluator), findValues(evaluator));
    selection.shardIds().or(defaultShardIds);
    return selection;
  }

  /** Returns the shards to which matching rows can belong after {@code assignments}, by column. */
  public BitSet selectDestinations(Map<String, KeyExpression> assignments, KeyEvaluator evaluator) {
    KeyExpression assignedKey = rangeCondition == null ? null : assignments.get(table.keyColumn());
    BitSet segments = assignedKey == null ? findSegments(evaluator) : new BitSet();
    if (assignedKey != null && !assignedKey.isConstant()) {
      segments = KeyRange.ALL.findSegments(table);
    } else if (assignedKey != null) {
      OptionalLong key = evaluator.evaluateKey(assignedKey, table.keyType());
      if (key.isPresent()) {
        segments =
            KeyRange.createAround(KeyPrecision.roundKey(table, key.getAsLong()), 0)
                .findSegments(table);
      }
    }
    PartitionKey lastKey = table.listKeys().getLast();
    KeyExpression assignedValue =
        discreteCondition == null ? null : assignments.get(lastKey.column());
    Set<KeyValue> values = assignedValue == null ? findValues(evaluator) : null;
    if (assignedValue != null && assignedValue.isConstant()) {
      KeyValue value =
          KeyPrecision.truncateValue(
              table,
              lastKey,
              evaluator.evaluateValues(List.of(assignedValue), lastKey.type()).getFirst());
      values = value == null ? Set.of() : Set.of(value);
    }
    return selectPartitions(segments, values).shardIds();
  }

  private BitSet findSegments(KeyEvaluator evaluator) {
    return rangeCondition == null
        ? KeyRange.ALL.findSegments(table)
        : rangeCondition.findSegments(table, evaluator);
  }

  private @Nullable Set<KeyValue> findValues(KeyEvaluator evaluator) {
    return discreteCondition == null ? null : discreteCondition.findValues(evaluator);
  }

  /** {@code values} are those of the discrete key; null stands for all. */
  private Selection selectPartitions(BitSet segments, @Nullable Set<KeyValue> values) {
    BitSet shardIds = new BitSet();
    boolean includesGap = false;
    Partition overlapped = null;
    for (int index = segments.nextSetBit(0); index >= 0; index = segments.nextSetBit(index + 1)) {
      if (index % 2 == 0) {
        includesGap |= hasGapBefore(index / 2);
        continue;
      }
      Partition first = table.partitions().get(index / 2);
      List<Partition> selected = List.of(first);
      if (first.discreteBound() != null) {
        List<Partition> siblings = table.findPartitions(first.lowerBound());
        index += 2 * (siblings.size() - 1);
        selected =
            values == null
                ? siblings
                : values.stream()
                    .flatMap(value -> table.findPartition(first.lowerBound(), value).stream())
                    .toList();
        includesGap |=
            values == null ? !coversAllValues(siblings) : selected.size() < values.size();
      }
      for (Partition partition : selected) {
        shardIds.set(partition.shardId());
        if (!table.rejectedPartitions().isEmpty() && table.findOverlap(partition).isPresent()) {
          overlapped = partition;
        }
      }
    }
    return new Selection(shardIds, includesGap, overlapped);
  }

  /** The siblings are disjoint, and each modulus divides the largest. */
  private static boolean coversAllValues(List<Partition> siblings) {
    List<Integer> moduli = new ArrayList<>();
    for (Partition partition : siblings) {
      if (!(partition.discreteBound() instanceof DiscreteBound.Hash hash)) {
        return false;
      }
      moduli.add(hash.modulus());
    }
    int maxModulus = Collections.max(moduli);
    return moduli.stream().mapToInt(modulus -> maxModulus / modulus).sum() == maxModulus;
  }

  private boolean hasGapBefore(int index) {
    List<Partition> partitions = table.partitions();
    long start = index == 0 ? Long.MIN_VALUE : partitions.get(index - 1).upperBound();
    long end = index == partitions.size() ? Long.MAX_VALUE : partitions.get(index).lowerBound();
    return start < end;
  }
}
