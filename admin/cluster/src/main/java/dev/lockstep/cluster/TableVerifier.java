package dev.lockstep.cluster;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.Polling;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.plan.ChangePlanner;
import dev.lockstep.postgres.table.TableDdl;
import dev.lockstep.postgres.table.TableInspector;
import dev.lockstep.postgres.table.TableInspector.Contents;
import dev.lockstep.postgres.table.TableInspector.Relation;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks one table by reading every shard's PostgreSQL directly. Used once. */
public final class TableVerifier {
  /**
   * The result for one table.
   *
   * @param matchingStandbyCount standbys whose contents equal their primary's; one that is down, or
   *     whose primary is being written, is not compared
   */
  public record Verification(
      String table,
      long schemaVersion,
      int partitionCount,
      long rowCount,
      String checksum,
      int matchingStandbyCount,
      List<String> problems) {}

  private record ShardResult(List<Relation> relations, Contents contents) {}

  /** Cleanup and replay on standbys both follow the report of a decision. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(20);

  private final ClusterConnection cluster;
  private final Table table;
  private final TableDdl location;
  private final Queue<String> problems = new ConcurrentLinkedQueue<>();
  private final AtomicInteger matchingStandbyCount = new AtomicInteger();

  public TableVerifier(ClusterConnection cluster, Table table) {
    this.cluster = cluster;
    this.table = table;
    this.location = new TableDdl(table.getNamespace(), table.name());
  }

  public Verification verifyTable() throws IOException, InterruptedException {
    List<ShardResult> shards =
        Parallel.map(
            IntStream.range(0, cluster.config().shardCount()).boxed().toList(), this::verifyShard);
    shards.stream()
        .flatMap(shard -> shard.relations().stream())
        .findFirst()
        .ifPresent(reference -> compareDefinitions(shards, reference));
    Contents total =
        shards.stream().map(ShardResult::contents).reduce(new Contents(0, 0), Contents::add);
    return new Verification(
        table.name(),
        table.schemaVersion(),
        table.partitions().size(),
        total.rowCount(),
        HexFormat.of().toHexDigits(total.checksum()),
        matchingStandbyCount.get(),
        problems.stream().sorted().toList());
  }

  private void compareDefinitions(List<ShardResult> shards, Relation reference) {
    for (int shardId = 0; shardId < shards.size(); shardId++) {
      for (Relation relation : shards.get(shardId).relations()) {
        compareLists(
            "shard " + shardId + ", " + relation.name(),
            reference.definition(),
            relation.definition());
      }
    }
  }

  private ShardResult verifyShard(int shardId) throws InterruptedException {
    try {
      return cluster.readFromPrimary(shardId, primary -> verifyPrimary(shardId, primary));
    } catch (SQLException | IllegalStateException failure) {
      problems.add("shard " + shardId + " cannot be read: " + failure.getMessage());
      return new ShardResult(List.of(), new Contents(0, 0));
    }
  }

  private ShardResult verifyPrimary(int shardId, Connection primary)
      throws SQLException, InterruptedException {
    String subject = "shard " + shardId;
    waitUntil(primary, connection -> findLeftovers(connection).isEmpty());
    compareLists(subject, List.of(), findLeftovers(primary));
    List<Relation> relations = TableInspector.readRelations(primary, location);
    compareLists(
        subject + ", partitions",
        table.getPartitionsOnShard(shardId).stream().map(Partition::name).toList(),
        relations.stream().skip(1).map(Relation::name).toList());
    compareLists(
        subject + ", committed schema",
        describeSchema(table.schema()),
        describeSchema(ChangePlanner.readSchema(primary, location.getTable())));
    Contents contents = TableInspector.readContents(primary, location);
    if (!table.isAdopted()) {
      compareStandbys(shardId, primary, contents);
    }
    return new ShardResult(relations, contents);
  }

  private List<String> findLeftovers(Connection connection) throws SQLException {
    return TableInspector.findLeftovers(connection, table.tableId(), location);
  }

  private void compareStandbys(int shardId, Connection primary, Contents expected)
      throws SQLException, InterruptedException {
    String position =
        Jdbc.queryOne(primary, "SELECT pg_current_wal_lsn()", row -> row.getString(1));
    for (NodeConfig node : cluster.config().getReplicas(shardId)) {
      Contents actual =
          readStandby(cluster.getReplicaEndpoint(node.name(), shardId), position).orElse(null);
      if (expected.equals(actual)) {
        matchingStandbyCount.incrementAndGet();
      } else if (actual != null
          && expected.equals(TableInspector.readContents(primary, location))) {
        problems.add(
            "shard %d: the standby on %s has %s; the primary has %s"
                .formatted(shardId, node.name(), actual, expected));
      }
    }
  }

  /** Returns the contents of a replica that is a standby and has replayed {@code position}. */
  private Optional<Contents> readStandby(SqlEndpoint replica, String position)
      throws InterruptedException {
    try (Connection standby = replica.openConnection()) {
      boolean current =
          Jdbc.queryOne(standby, "SELECT pg_is_in_recovery()", row -> row.getBoolean(1))
              && waitUntil(
                  standby,
                  connection ->
                      Jdbc.queryOne(
                          connection,
                          "SELECT pg_last_wal_replay_lsn() >= ?::pg_lsn",
                          row -> row.getBoolean(1),
                          position));
      return current
          ? Optional.of(TableInspector.readContents(standby, location))
          : Optional.empty();
    } catch (SQLException _) {
      return Optional.empty();
    }
  }

  private static boolean waitUntil(Connection connection, Jdbc.TransactionBody<Boolean> condition)
      throws SQLException, InterruptedException {
    return Polling.waitUntil(
        SETTLE_TIMEOUT, Duration.ofMillis(250), () -> condition.call(connection));
  }

  private static List<String> describeSchema(TableSchema schema) {
    return Stream.concat(
            schema.columns().stream()
                .map(column -> "column " + column.name() + " " + column.type()),
            schema.indexes().stream().map(index -> "index " + index.name()))
        .toList();
  }

  private void compareLists(String subject, List<String> expected, List<String> actual) {
    expected.stream()
        .filter(item -> !actual.contains(item))
        .forEach(item -> problems.add(subject + ": missing " + item));
    actual.stream()
        .filter(item -> !expected.contains(item))
        .forEach(item -> problems.add(subject + ": unexpected " + item));
  }
}
