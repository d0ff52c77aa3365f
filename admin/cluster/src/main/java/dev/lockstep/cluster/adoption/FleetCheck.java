package dev.lockstep.cluster.adoption;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.CatalogCommand.NewPartition;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionSet;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.external.Attachment;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.external.TableSurvey;
import dev.lockstep.postgres.table.TableDdl;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The comparison of all shards' copies of a table. It can be adopted if there are no problems. */
public record FleetCheck(List<TableSurvey> surveys, List<String> problems, List<String> warnings) {
  private record Member(int shardId, RelationDescription relation, boolean isParent) {}

  /**
   * Reads every server without modifying it. If {@code converges}, the parent tables may differ.
   */
  public static FleetCheck checkFleet(
      Fleet fleet, String clusterId, TableDdl table, boolean converges)
      throws IOException, InterruptedException {
    Map<Integer, String> failures = new ConcurrentHashMap<>();
    List<TableSurvey> surveys =
        Parallel.<Integer, Optional<TableSurvey>>map(
                IntStream.range(0, fleet.servers().size()).boxed().toList(),
                shardId -> {
                  try {
                    return Optional.of(
                        TableSurvey.surveyTable(
                            fleet.servers().get(shardId),
                            new Attachment(clusterId, shardId),
                            table));
                  } catch (SQLException failure) {
                    failures.put(shardId, SqlFailures.describeFailure(failure));
                    return Optional.empty();
                  }
                })
            .stream()
            .flatMap(Optional::stream)
            .toList();
    List<String> problems = new ArrayList<>(groupByText(failures.entrySet().stream()));
    problems.addAll(collectMessages(surveys, TableSurvey::problems));
    List<String> platforms = collectMessages(surveys, survey -> List.of(survey.platform()));
    if (platforms.size() > 1) {
      problems.add("the servers differ: " + String.join("; ", platforms));
    }
    List<String> keys =
        collectMessages(
            surveys,
            survey ->
                List.of(
                    survey.definition().getKey().formatClause()
                        + " "
                        + survey.definition().keyType()));
    if (keys.size() > 1) {
      problems.add("the partition keys differ: " + String.join("; ", keys));
    }
    if (converges) {
      surveys.forEach(survey -> problems.addAll(findDrift(List.of(survey))));
    } else {
      problems.addAll(findDrift(surveys));
    }
    collectMessages(
            surveys,
            survey ->
                survey.dependencies().stream()
                    .filter(
                        definition ->
                            !surveys.stream()
                                .allMatch(other -> other.dependencies().contains(definition)))
                    .toList())
        .forEach(difference -> problems.add("drift: only on " + difference));
    problems.addAll(findPartitionConflicts(surveys));
    return new FleetCheck(surveys, problems, collectMessages(surveys, TableSurvey::warnings));
  }

  public List<NewPartition> getPartitions() {
    return sortPartitions(surveys);
  }

  private static List<NewPartition> sortPartitions(List<TableSurvey> surveys) {
    return surveys.stream()
        .flatMap(survey -> survey.partitions().stream())
        .sorted(Comparator.comparingLong(NewPartition::lowerBound))
        .toList();
  }

  /** Compares every layout with the most common one. */
  private static List<String> findDrift(List<TableSurvey> surveys) {
    Map<Set<String>, List<Member>> layouts = new LinkedHashMap<>();
    for (TableSurvey survey : surveys) {
      for (RelationDescription relation : survey.relations()) {
        layouts
            .computeIfAbsent(new LinkedHashSet<>(relation.listStructure()), _ -> new ArrayList<>())
            .add(
                new Member(
                    survey.shardId(),
                    relation,
                    relation.name().equals(survey.definition().name())));
      }
    }
    if (layouts.size() <= 1) {
      // Rows and index DDL go through the parent, so only its column order and index names matter.
      List<String> parents =
          collectMessages(
              surveys,
              survey ->
                  List.of(
                      "columns "
                          + survey.schema().columns().stream()
                              .map(TableSchema.Column::name)
                              .toList()
                          + ", indexes "
                          + survey.schema().indexes().stream()
                              .map(TableSchema.Index::name)
                              .sorted()
                              .toList()));
      return parents.size() > 1
          ? List.of("drift in column order or index names: " + String.join("; ", parents))
          : List.of();
    }
    var reference =
        Collections.max(
            layouts.entrySet(), Comparator.comparingInt(layout -> layout.getValue().size()));
    return layouts.entrySet().stream()
        .filter(layout -> !layout.getKey().equals(reference.getKey()))
        .map(
            layout ->
                "drift: %s differ from %s: %s"
                    .formatted(
                        describeMembers(layout.getValue()),
                        describeMembers(reference.getValue()),
                        describeDifference(reference.getKey(), layout.getKey())))
        .toList();
  }

  private static String describeMembers(List<Member> members) {
    List<Member> partitions = members.stream().filter(member -> !member.isParent()).toList();
    String subject =
        partitions.isEmpty()
            ? "the parent tables"
            : "%d partitions (such as \"%s\")"
                .formatted(partitions.size(), partitions.getFirst().relation().name());
    return subject
        + " on "
        + formatShards(
            members.stream().map(Member::shardId).collect(Collectors.toCollection(TreeSet::new)));
  }

  private static String describeDifference(Set<String> expected, Set<String> actual) {
    return Stream.concat(
            expected.stream().filter(item -> !actual.contains(item)).map(item -> "missing " + item),
            actual.stream()
                .filter(item -> !expected.contains(item))
                .map(item -> "unexpected " + item))
        .collect(Collectors.joining("; "));
  }

  private static List<String> findPartitionConflicts(List<TableSurvey> surveys) {
    List<String> problems = new ArrayList<>();
    Map<String, Partition> partitionsByName = new HashMap<>();
    PartitionSet disjoint = new PartitionSet();
    for (NewPartition request : sortPartitions(surveys)) {
      Partition partition = request.toPartition(0, requireNonNull(request.shardId()));
      // The partitions of a HASH or LIST table are in the order of their shards.
      Partition duplicate = partitionsByName.put(partition.name(), partition);
      Partition overlap = disjoint.findOverlap(partition).orElse(null);
      if (overlap != null) {
        problems.add(describePartition(partition) + " overlaps " + describePartition(overlap));
        continue;
      } else if (duplicate != null
          && (partition.discreteBound() == null || duplicate.shardId() == partition.shardId())) {
        problems.add(
            describePartition(partition) + " has the name of " + describePartition(duplicate));
      }
      disjoint.addPartition(partition);
    }
    return problems;
  }

  private static String describePartition(Partition partition) {
    return "partition \"" + partition.name() + "\" on shard " + partition.shardId();
  }

  private static List<String> collectMessages(
      List<TableSurvey> surveys, Function<TableSurvey, List<String>> messages) {
    return groupByText(
        surveys.stream()
            .flatMap(
                survey ->
                    messages.apply(survey).stream()
                        .map(text -> Map.entry(survey.shardId(), text))));
  }

  /** Returns one line for each distinct text, prefixed by the shards that it concerns. */
  static List<String> groupByText(Stream<Map.Entry<Integer, String>> messages) {
    Map<String, Set<Integer>> shardIds = new TreeMap<>();
    messages.forEach(
        message ->
            shardIds
                .computeIfAbsent(message.getValue(), _ -> new TreeSet<>())
                .add(message.getKey()));
    return shardIds.entrySet().stream()
        .map(group -> formatShards(group.getValue()) + ": " + group.getKey())
        .toList();
  }

  private static String formatShards(Set<Integer> shardIds) {
    return (shardIds.size() == 1 ? "shard " : "shards ")
        + shardIds.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
