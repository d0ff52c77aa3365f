package dev.lockstep.postgres.change.inplace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.lockstep.postgres.change.inplace.StatementEffect.NewPartitionIndex;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Groups the partitions on which DDL has the same effect, so that the empty copy needs only the
 * first of each group. See journal/in-place-at-scale.md.
 */
record PartitionSample(HierarchyDefinition live, List<List<RelationDefinition>> groups) {
  /** Returns the sample that contains every partition. */
  static PartitionSample ofAllPartitions(HierarchyDefinition live) {
    return new PartitionSample(live, live.getPartitions().stream().map(List::of).toList());
  }

  /**
   * Groups the partitions that differ only in their bounds and in names of the same length.
   *
   * @param identifiers those of the DDL, which can name one partition or one of its indexes
   */
  static PartitionSample groupPartitions(HierarchyDefinition live, Set<String> identifiers) {
    Map<String, List<IndexDefinition>> indexesByTable =
        live.indexes().stream().collect(groupingBy(IndexDefinition::tableName));
    Set<String> constrainedNames =
        live.constraints().stream().map(CheckConstraint::tableName).collect(toSet());
    Map<Object, List<RelationDefinition>> groups = new LinkedHashMap<>();
    for (RelationDefinition partition : live.getPartitions()) {
      String name = partition.name();
      List<IndexDefinition> indexes = indexesByTable.getOrDefault(name, List.of());
      boolean isDistinct =
          constrainedNames.contains(name)
              || indexes.stream().anyMatch(index -> index.parentName() == null)
              || identifiers.stream().anyMatch(identifier -> identifier.startsWith(name));
      groups
          .computeIfAbsent(
              isDistinct ? name : buildGroupKey(partition, indexes), _ -> new ArrayList<>())
          .add(partition);
    }
    return new PartitionSample(live, List.copyOf(groups.values()));
  }

  PartitionSample limitGroups(int maxGroupCount) {
    return new PartitionSample(live, groups.stream().limit(maxGroupCount).toList());
  }

  /** Returns the definition of the empty copy. */
  HierarchyDefinition getHierarchy() {
    Set<String> names = groups.stream().map(group -> group.getFirst().name()).collect(toSet());
    return live.withoutPartitions(
        live.getPartitions().stream()
            .map(RelationDefinition::name)
            .filter(name -> !names.contains(name))
            .toList());
  }

  /**
   * Extends {@code effects} to every partition of each group, and omits any other. Returns nothing
   * if PostgreSQL would truncate a partition's name in that of an index, or number the index
   * because another relation has its name.
   *
   * @param liveNames the names of all relations in the live namespace
   */
  Optional<List<StatementEffect>> expandEffects(
      List<StatementEffect> effects, Set<String> liveNames) {
    Map<String, String> tablesByName = new HashMap<>();
    liveNames.forEach(name -> tablesByName.put(name, ""));
    live.indexes().forEach(index -> tablesByName.put(index.name(), index.tableName()));
    for (StatementEffect effect : effects) {
      effect.indexes().forEach(index -> tablesByName.put(index.name(), ""));
      effect.partitionIndexes().forEach(index -> tablesByName.put(index.definition().name(), ""));
    }
    List<StatementEffect> expanded = new ArrayList<>();
    for (StatementEffect effect : effects) {
      Map<String, List<NewPartitionIndex>> sampled =
          effect.partitionIndexes().stream()
              .collect(groupingBy(index -> index.early().partitionName()));
      List<NewPartitionIndex> indexes = new ArrayList<>();
      for (List<RelationDefinition> group : groups) {
        String sampledName = group.getFirst().name();
        for (NewPartitionIndex index : sampled.getOrDefault(sampledName, List.of())) {
          indexes.add(index);
          String indexName = index.definition().name();
          for (RelationDefinition partition : group.subList(1, group.size())) {
            if (!indexName.startsWith(sampledName + "_")) {
              return Optional.empty();
            }
            String name = partition.name() + indexName.substring(sampledName.length());
            if (!tablesByName
                .computeIfAbsent(name, _ -> partition.name())
                .equals(partition.name())) {
              return Optional.empty();
            }
            indexes.add(index.withPartition(partition, name));
          }
        }
      }
      expanded.add(effect.withPartitionIndexes(indexes));
    }
    return Optional.of(expanded);
  }

  private static List<Object> buildGroupKey(
      RelationDefinition partition, List<IndexDefinition> indexes) {
    String name = partition.name();
    return List.of(
        name.getBytes(UTF_8).length,
        partition.namespace(),
        partition.storageClauses(),
        // The signature ends with the oids of the defaults.
        partition.columnSignature().replaceFirst("[{][0-9,]*}$", ""),
        partition.tableStatements().toString().replace(name, "\0"),
        indexes.stream()
            .map(
                index ->
                    List.of(
                        index.name().replace(name, "\0"),
                        String.valueOf(index.parentName()),
                        index.method(),
                        index.constraint(),
                        index.replicaIdentity()))
            .collect(toSet()));
  }
}
