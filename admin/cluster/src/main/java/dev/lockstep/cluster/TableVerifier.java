package dev.lockstep.cluster;

import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.change.plan.TableDependencies;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.postgres.table.PageChecksums;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import dev.lockstep.postgres.table.TableInspector.Contents;
import dev.lockstep.sql.key.BoundCodec;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one table by reading every shard's PostgreSQL directly. Used once. */
public final class TableVerifier {
  /**
   * The result for one table.
   *
   * @param matchingStandbyCount standbys whose contents equal their primary's in every partition
   * @param busyPartitionCount partitions that all replicas could read, but whose contents could not
   *     be compared because clients wrote to them
   * @param problems the differences and corruptions that were found
   * @param unreadStandbys the standbys that were unavailable, each with the reason
   * @param runningChangeId a change that prevented the comparison of definitions
   */
  public record Verification(
      String table,
      long schemaVersion,
      int partitionCount,
      long rowCount,
      String checksum,
      int matchingStandbyCount,
      int busyPartitionCount,
      List<String> problems,
      List<String> unreadStandbys,
      @Nullable String runningChangeId) {
    /** Returns whether every replica was read and no problem was found. */
    public boolean hasPassed() {
      return problems.isEmpty() && unreadStandbys.isEmpty() && runningChangeId == null;
    }

    /** Keeps only the problems that a running change cannot cause. */
    Verification withRunningChange(String changeId) {
      return new Verification(
          table,
          schemaVersion,
          partitionCount,
          rowCount,
          checksum,
          matchingStandbyCount,
          busyPartitionCount,
          problems.stream()
              .filter(problem -> problem.contains(PageChecksums.FAILURE_PREFIX))
              .toList(),
          unreadStandbys,
          changeId);
    }
  }

  private record ShardResult(
      int shardId,
      List<RelationDescription> relations,
      List<String> dependencies,
      Contents contents,
      StandbyComparison.Result standbys) {}

  /** The cleanup follows the report of a decision. */
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(20);

  /** A shard creates a partition after the catalog has it. */
  private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterConnection cluster;
  private final Table table;
  private final TableDdl location;
  private final Queue<String> problems = new ConcurrentLinkedQueue<>();

  public TableVerifier(ClusterConnection cluster, Table table) {
    this.cluster = cluster;
    this.table = table;
    this.location = new TableDdl(table.getNamespace(), table.name());
  }

  public Verification verifyTable() throws IOException, InterruptedException {
    List<ShardResult> shards =
        Parallel.map(cluster.config().listMemberIds(), this::verifyShard).stream()
            .flatMap(Optional::stream)
            .toList();
    compareDefinitions(shards);
    List<StandbyComparison.Result> standbys = shards.stream().map(ShardResult::standbys).toList();
    standbys.forEach(result -> problems.addAll(result.problems()));
    Contents total =
        shards.stream().map(ShardResult::contents).reduce(new Contents(0, 0), Contents::add);
    return new Verification(
        table.name(),
        table.schemaVersion(),
        table.partitions().size(),
        total.rowCount(),
        HexFormat.of().toHexDigits(total.checksum()),
        standbys.stream().mapToInt(StandbyComparison.Result::matchingCount).sum(),
        standbys.stream().mapToInt(StandbyComparison.Result::busyPartitionCount).sum(),
        problems.stream().distinct().sorted().toList(),
        standbys.stream().flatMap(result -> result.unreadStandbys().stream()).toList(),
        null);
  }

  private void compareDefinitions(List<ShardResult> shards) {
    if (shards.isEmpty()) {
      return;
    }
    ShardResult reference = shards.getFirst();
    List<String> structure = reference.relations().getFirst().listStructure();
    Set<String> leafNames =
        table.partitions().stream()
            .filter(partition -> partition.parent() != null)
            .map(Partition::name)
            .collect(Collectors.toSet());
    for (ShardResult shard : shards) {
      String subject = "shard " + shard.shardId() + ", ";
      for (RelationDescription relation : shard.relations()) {
        RelationDescription common =
            relation.withoutObjects(object -> object.name().equals(BoundCodec.LEAF_CONSTRAINT));
        compareLists(subject + relation.name(), structure, common.listStructure());
        if (common.equals(relation) && leafNames.contains(relation.name())) {
          problems.add(
              subject + relation.name() + ": missing constraint " + BoundCodec.LEAF_CONSTRAINT);
        }
      }
      compareLists(subject + "dependencies", reference.dependencies(), shard.dependencies());
      // The owners of adopted servers may set local properties differently on each.
      if (!table.isAdopted() && structure.equals(shard.relations().getFirst().listStructure())) {
        describeParent(reference)
            .findDifferences(describeParent(shard))
            .forEach(difference -> problems.add(subject + table.name() + ": " + difference));
      }
    }
  }

  /** Each shard's sequences start with another value. */
  private static RelationDescription describeParent(ShardResult shard) {
    return shard.relations().getFirst().withoutProperties(Set.of("seqstart"));
  }

  private Optional<ShardResult> verifyShard(int shardId) throws InterruptedException {
    try {
      return Optional.of(
          cluster.readFromPrimary(shardId, primary -> verifyPrimary(shardId, primary)));
    } catch (SQLException | IllegalStateException failure) {
      problems.add("shard " + shardId + " cannot be read: " + failure.getMessage());
      return Optional.empty();
    }
  }

  private ShardResult verifyPrimary(int shardId, Connection primary)
      throws SQLException, InterruptedException {
    String subject = "shard " + shardId;
    TableInspector.awaitCleanup(primary, table.tableId(), location, CLEANUP_TIMEOUT);
    long storedVersion =
        Jdbc.queryOptional(
                primary,
                "SELECT schema_version FROM lockstep.managed_table WHERE table_id = ?",
                row -> row.getLong(1),
                table.tableId())
            .orElse(0L);
    if (storedVersion != table.schemaVersion()) {
      problems.add(
          "%s has schema version %d; expected %d"
              .formatted(subject, storedVersion, table.schemaVersion()));
    }
    compareLists(subject, List.of(), findOrphanedObjects(primary));
    List<String> expectedNames = listPartitionNames(table, shardId);
    var _ =
        Polling.waitUntil(
            CREATION_TIMEOUT,
            Duration.ofMillis(250),
            () -> readPartitionNames(primary).containsAll(expectedNames));
    List<RelationDescription> relations = TableInspector.readDescriptions(primary, location);
    if (relations.isEmpty()) {
      throw new SQLException("partitioned table " + location.getTable() + " does not exist");
    }
    List<String> partitionNames =
        relations.stream().skip(1).map(RelationDescription::name).toList();
    comparePartitions(shardId, expectedNames, partitionNames);
    compareLists(
        subject + ", committed schema",
        describeSchema(table.schema()),
        describeSchema(ChangePlanner.readSchema(primary, location.getTable())));
    Map<String, Contents> contents = new LinkedHashMap<>();
    PartitionNamespaces namespaces =
        PartitionNamespaces.readNamespaces(primary, location.namespace(), table.name());
    for (String name : partitionNames) {
      String partition = namespaces.qualifyRelation(name);
      PageChecksums.checkRelation(primary, partition);
      contents.put(partition, TableInspector.readContents(primary, partition));
    }
    return new ShardResult(
        shardId,
        table.isAdopted() ? RelationDescription.omitLocalObjects(relations) : relations,
        TableDependencies.readDefinitions(primary, location.getTable()),
        contents.values().stream().reduce(new Contents(0, 0), Contents::add),
        table.isAdopted()
            ? StandbyComparison.Result.NONE
            : new StandbyComparison(cluster, shardId, primary, contents).compareStandbys());
  }

  private static List<String> listPartitionNames(Table table, int shardId) {
    return Stream.concat(table.partitions().stream(), table.listDefaultPartitions().stream())
        .filter(partition -> partition.shardId() == shardId)
        .map(Partition::name)
        .toList();
  }

  private Set<String> readPartitionNames(Connection primary) throws SQLException {
    return Set.copyOf(
        Jdbc.queryList(
            primary,
            "SELECT relname FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent ="
                + " to_regclass(?)",
            row -> row.getString(1),
            location.getTable()));
  }

  /** A partition that was created or dropped since the catalog was read may exist or not. */
  private void comparePartitions(
      int shardId, List<String> expectedNames, List<String> actualNames) {
    List<String> expected = new ArrayList<>(expectedNames);
    List<String> actual = new ArrayList<>(actualNames);
    if (!Set.copyOf(expected).equals(Set.copyOf(actual))) {
      Catalog catalog = cluster.metadata().query(new Query.GetCatalog());
      Set<String> laterNames =
          Set.copyOf(listPartitionNames(catalog.findTable(table.tableId()).orElse(table), shardId));
      Set<String> optionalNames = new HashSet<>(laterNames);
      expectedNames.forEach(optionalNames::remove);
      expectedNames.stream().filter(name -> !laterNames.contains(name)).forEach(optionalNames::add);
      for (DropRecord drop : catalog.listPendingDrops()) {
        Partition dropped = drop.partition();
        if (dropped != null && drop.tableId() == table.tableId() && drop.concernsShard(shardId)) {
          optionalNames.add(dropped.name());
        }
      }
      expected.removeAll(optionalNames);
      actual.removeAll(optionalNames);
    }
    compareLists("shard " + shardId + ", partitions", expected, actual);
  }

  private List<String> findOrphanedObjects(Connection connection) throws SQLException {
    return TableInspector.findOrphanedObjects(connection, table.tableId(), location);
  }

  private static List<String> describeSchema(TableSchema schema) {
    return Stream.concat(
            schema.columns().stream()
                .map(column -> "column " + column.name() + " " + column.type()),
            schema.indexes().stream().map(index -> "index " + index.name()))
        .toList();
  }

  private void compareLists(String subject, List<String> expected, List<String> actual) {
    List<String> unmatched = new ArrayList<>(actual);
    for (String item : expected) {
      if (!unmatched.remove(item)) {
        problems.add(subject + ": missing " + item);
      }
    }
    unmatched.forEach(item -> problems.add(subject + ": unexpected " + item));
  }
}
