package dev.lockstep.postgres.change.adopted.ddl;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The indexes to drop, rename and create so that one hierarchy has those of another. Immutable. */
final class IndexDifference {
  private final List<IndexDefinition> obsolete;
  private final List<IndexDefinition> missing;

  /** The expected name of each index that is kept, by actual name. */
  private final Map<String, String> newNames = new LinkedHashMap<>();

  IndexDifference(List<IndexDefinition> actual, List<IndexDefinition> expected) {
    obsolete = new ArrayList<>(actual);
    missing = new ArrayList<>(expected);
    // An index of a partition can match only after its parent has.
    for (boolean partitioned : List.of(true, false)) {
      matchIndexes(
          (source, target) ->
              source.partitioned() == partitioned && source.name().equals(target.name()));
      matchIndexes((source, _) -> source.partitioned() == partitioned);
    }
  }

  boolean isEmpty() {
    return obsolete.isEmpty()
        && missing.isEmpty()
        && newNames.entrySet().stream().allMatch(entry -> entry.getKey().equals(entry.getValue()));
  }

  boolean keepsIndex(String actualName) {
    return newNames.containsKey(actualName);
  }

  /** Returns the indexes to create, in an order in which each parent attaches its own children. */
  List<IndexDefinition> getMissingIndexes() {
    return missing.stream()
        .sorted(
            Comparator.comparing(IndexDefinition::partitioned)
                .thenComparing(IndexDefinition.CREATION_ORDER))
        .toList();
  }

  /** Returns the obsolete indexes that are not dropped together with a parent. */
  List<IndexDefinition> listDroppedIndexes() {
    return obsolete.stream().filter(index -> index.parentName() == null).toList();
  }

  /** Returns the statements that drop and rename indexes. Two indexes may exchange their names. */
  List<String> buildDropsAndRenames(TableLayout layout) {
    List<String> statements = new ArrayList<>();
    listDroppedIndexes()
        .forEach(index -> statements.add(index.buildDropStatement(layout.shadowNamespace())));
    List<String> finalRenames = new ArrayList<>();
    newNames.forEach(
        (name, newName) -> {
          if (!name.equals(newName)) {
            String temporaryName = layout.getTemporaryName("renamed_" + finalRenames.size());
            statements.add(buildRename(layout, name, temporaryName));
            finalRenames.add(buildRename(layout, temporaryName, newName));
          }
        });
    statements.addAll(finalRenames);
    return statements;
  }

  private void matchIndexes(BiPredicate<IndexDefinition, IndexDefinition> condition) {
    for (IndexDefinition target : List.copyOf(missing)) {
      obsolete.stream()
          .filter(
              source ->
                  condition.test(source, target)
                      && source.hasSameStructure(target)
                      && hasSameParent(source, target))
          .findFirst()
          .ifPresent(
              source -> {
                obsolete.remove(source);
                missing.remove(target);
                newNames.put(source.name(), target.name());
              });
    }
  }

  private boolean hasSameParent(IndexDefinition source, IndexDefinition target) {
    String parentName = target.parentName();
    return parentName == null
        ? source.parentName() == null
        : parentName.equals(newNames.get(source.parentName()));
  }

  private static String buildRename(TableLayout layout, String name, String newName) {
    return "ALTER INDEX "
        + layout.qualifyShadow(name)
        + " RENAME TO "
        + Sql.quoteIdentifier(newName);
  }
}
