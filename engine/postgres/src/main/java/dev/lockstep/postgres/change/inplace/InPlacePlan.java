package dev.lockstep.postgres.change.inplace;

import dev.lockstep.postgres.change.plan.DependencyTable;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.util.List;
import java.util.Map;

/**
 * The work of an in-place change on one shard, for one set of partitions.
 *
 * @param fingerprints the live definitions for which this plan is valid
 * @param hasNewDependencies whether the change needs a {@link DependencyTable}
 * @param earlyColumns the ALTER TABLE actions that add the columns which the build needs
 * @param enforcedRules describe the objects that can refuse a write before the commit
 * @param swapStatements read no row if {@code indexes} and {@code checks} are valid on every
 *     partition
 */
record InPlacePlan(
    Map<String, String> fingerprints,
    List<RelationDefinition> partitions,
    List<PartitionIndex> indexes,
    boolean hasUniqueIndex,
    boolean hasNewDependencies,
    List<String> earlyColumns,
    List<EarlyCheck> checks,
    List<String> enforcedRules,
    List<String> swapStatements) {

  InPlacePlan withSwapStatements(List<String> statements) {
    return new InPlacePlan(
        fingerprints,
        partitions,
        indexes,
        hasUniqueIndex,
        hasNewDependencies,
        earlyColumns,
        checks,
        enforcedRules,
        statements);
  }

  List<PartitionIndex> getIndexes(String partitionName) {
    return indexes.stream().filter(index -> index.partitionName().equals(partitionName)).toList();
  }
}
