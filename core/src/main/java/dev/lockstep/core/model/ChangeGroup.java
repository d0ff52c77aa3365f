package dev.lockstep.core.model;

import dev.lockstep.core.OptionalField;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins one {@link Change} per table into a change with one vote and one decision. Clients know
 * only the id of the first member, which is the id of the group.
 *
 * @param changeIds those of all members
 * @param statements those of all members in the submitted order; empty except in the first member
 * @param catalogEdit what the COMMIT also creates and drops; null except in the first member
 */
public record ChangeGroup(
    List<String> changeIds,
    List<String> statements,
    @OptionalField @Nullable CatalogEdit catalogEdit) {
  /** Each member has its own connections, builds and lock attempts on every shard. */
  public static final int MAX_TABLE_COUNT = 16;

  /** Divides {@code elements} by the group of their change, and preserves their order. */
  public static <T> List<List<T>> groupMembers(
      Collection<T> elements, Function<T, Change> accessor) {
    return List.copyOf(
        elements.stream()
            .collect(
                Collectors.groupingBy(
                    element -> accessor.apply(element).findGroupId(),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values());
  }

  /** Returns the statements that were submitted under the id of the change with {@code plan}. */
  public static List<String> listSubmittedStatements(ChangePlan plan) {
    ChangeGroup group = plan.group();
    Reversal reversal = plan.reversal();
    if (group != null) {
      return group.statements();
    }
    return reversal == null
        ? plan.statements()
        : Retention.describeStatements(reversal.retainedPlan().statements());
  }

  public static List<String> createChangeIds(String groupId, int tableCount) {
    return IntStream.rangeClosed(1, tableCount)
        .mapToObj(number -> number == 1 ? groupId : groupId + "#" + number)
        .toList();
  }
}
