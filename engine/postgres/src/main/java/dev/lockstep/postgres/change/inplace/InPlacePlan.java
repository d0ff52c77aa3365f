package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.util.List;
import java.util.Map;

/**
 * The work of an in-place change on one shard, for one set of partitions.
 *
 * @param fingerprints the live definitions for which this plan is valid
 * @param swapStatements read no row if every one of {@code indexes} is valid
 */
record InPlacePlan(
    Map<String, String> fingerprints,
    List<RelationDefinition> partitions,
    List<PartitionIndex> indexes,
    List<String> swapStatements) {
  List<PartitionIndex> getIndexes(String partitionName) {
    return indexes.stream().filter(index -> index.partitionName().equals(partitionName)).toList();
  }
}
