package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records clients through faults and changes, and compares restored clusters with that record. */
@Tag("slow")
class PointInTimeRestoreTest {
  private static final int POINT_COUNT = 10;
  private static final int CONCURRENT_RESTORE_COUNT = 2;
  private static final String QUERY_OWNERS =
      "SELECT shard_id FROM lockstep.partitions WHERE table_name = 'transfers' ORDER BY"
          + " partition_name";

  @TempDir static Path directory;
  private static Path repository;
  private static TransferRecorder recorder;
  private static Instant firstTime;
  private static Instant timeDuringChange;
  private static Instant timeDuringMoves;
  private static Instant timeBeforeDelete;
  private static List<String> finalOwners;

  @BeforeAll
  static void recordHistory() throws Exception {
    repository = directory.resolve("repository");
    try (PortReservation ports = new PortReservation(3 * NodeConfig.PORT_COUNT);
        OperatorFixture source = startCluster(2, 3, 3)) {
      executeSql(
          source,
          "CREATE TABLE transfers (day int, id int, amount int, number bigserial,"
              + " PRIMARY KEY (day, id)) PARTITION BY RANGE (day)",
          "CREATE TABLE transfers_0 PARTITION OF transfers FOR VALUES FROM (0) TO (1)",
          "CREATE TABLE transfers_1 PARTITION OF transfers FOR VALUES FROM (1) TO (2)",
          "CREATE TABLE notes AS SELECT 'unsharded' AS note");
      assertThat(source.runCli(2, "repository", "backup").stderr()).contains("has no repository");
      try (TransferRecorder clients = new TransferRecorder(source.cluster())) {
        recorder = clients;
        clients.waitForWrites();
        try (UnresolvedTransactions unresolved = new UnresolvedTransactions(source.cluster())) {
          source.runCli(0, "repository", "init", repository.toString());
          firstTime = waitForPoint(repository);
          assertThat(unresolved.listPreparedIds())
              .contains(
                  UnresolvedTransactions.formatGlobalId("decided"),
                  UnresolvedTransactions.formatGlobalId("undecided"));
        }
        failOver(source);
        source.submitCopy(
            "widen",
            "ALTER TABLE transfers ALTER amount TYPE bigint; ALTER TABLE ledger ADD memo text",
            "--postpone");
        timeDuringChange = waitForPoint(repository);

        Path unmounted = Files.move(repository, directory.resolve("unmounted"));
        source.runCli(0, "cutover", "widen");
        source.runCli(0, "wait", "widen");
        POLLING.until(
            () -> source.cluster().runCli("repository", "status").stderr(),
            error -> error.contains("shard 1: " + repository));
        clients.waitForWrites();
        Files.move(unmounted, repository);

        source.runCli(
            0, "cluster", "add-shards", "--count=1", "--base-port=" + ports.getBasePort());
        source.runCli(0, "move", "transfers_1", "--to=2");
        List<String> owners = queryGateway(source, QUERY_OWNERS);
        waitForPoint(repository);
        source.submitCopy(
            "relocate", "ALTER TABLE transfers ADD memo text", "--relocate=always", "--postpone");
        timeDuringMoves = waitForPoint(repository);
        source.runCli(0, "cutover", "relocate");
        source.runCli(0, "wait", "relocate");
        finalOwners = queryGateway(source, QUERY_OWNERS);
        assertThat(finalOwners).isNotEqualTo(owners);
        while (listPoints(waitForPoint(repository)).size() < POINT_COUNT - 1) {
          clients.waitForWrites();
        }
        // With this much WAL, a restore replays while it downloads.
        executeSql(
            source,
            "CREATE TABLE ballast AS SELECT repeat('x', 1500) FROM generate_series(1, 80000)",
            "DROP TABLE ballast");
        timeBeforeDelete = waitForPoint(repository);
      }
      executeSql(source, "DELETE FROM transfers");
      waitForPoint(repository);
    }
  }

  @Test
  void abortsTheChangeThatWasUndecided() throws Exception {
    try (OperatorFixture target = startCluster(2, 1, 1)) {
      assertThat(target.runCli(2, "restore", repository.toString()).stderr())
          .contains("requires a cluster of 3 shards", "unmodified");
      restoreAndCompare(target, timeDuringChange);
      assertThat(target.readStatus("widen").state()).isEqualTo(ChangeState.ABORTED);
      assertThat(queryGateway(target, "SELECT DISTINCT pg_typeof(amount)::text FROM transfers"))
          .containsExactly("integer");
      assertThat(target.listColumns("ledger")).containsExactly("day", "entry");
      target.runCli(0, "alter", "-c", "ALTER TABLE transfers ALTER amount TYPE numeric");
      assertThat(target.runCli(2, "restore", repository.toString()).stderr())
          .contains("requires a new cluster");
      assertThat(target.runCli(2, "repository", "init", repository.toString()).stderr())
          .contains("belongs to cluster");
    }
  }

  @Test
  void restoresAddedShardsAndMovedPartitions() throws Exception {
    try (OperatorFixture target = startCluster(3, 3, 3)) {
      Path backup = findLargestFile(repository.resolve("shard-2/base"));
      byte[] content = Files.readAllBytes(backup);
      byte[] damaged = content.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(backup, damaged);
      try {
        assertThat(target.runCli(2, "restore", repository.toString()).stderr())
            .contains(backup + " is damaged", "unmodified");
      } finally {
        Files.write(backup, content);
      }

      restoreAndCompare(target, timeBeforeDelete);
      assertThat(target.readStatus("widen").state()).isEqualTo(ChangeState.COMMITTED);
      assertThat(queryGateway(target, "SELECT DISTINCT pg_typeof(amount)::text FROM transfers"))
          .containsExactly("bigint");
      assertThat(target.listColumns("ledger")).containsExactly("day", "entry", "memo");
      assertThat(queryGateway(target, QUERY_OWNERS)).isEqualTo(finalOwners);
      checkPartitionRestores(target);
      target.cluster().getNode(readPlacement(target, 2).primary()).kill();
      executeSql(
          target, "CREATE TABLE transfers_2 PARTITION OF transfers FOR VALUES FROM (2) TO (3)");
      assertGeneratedValuesUnique(target, 3);
    }
  }

  /** Two of the ten points have tests of their own. */
  @Test
  void tenPointsEqualTheRecord() throws Exception {
    List<RestorePoint> points = new ArrayList<>(listPoints(timeBeforeDelete));
    points.removeIf(point -> List.of(timeDuringChange, timeBeforeDelete).contains(getTime(point)));
    // A slow run has recorded more points.
    for (int index = points.size() - 1; points.size() > POINT_COUNT - 2; index--) {
      if (!List.of(firstTime, timeDuringMoves).contains(getTime(points.get(index)))) {
        points.remove(index);
      }
    }
    assertThat(points).hasSize(POINT_COUNT - 2);
    Semaphore permits = new Semaphore(CONCURRENT_RESTORE_COUNT);
    Parallel.forEach(
        points,
        point -> {
          permits.acquire();
          try (OperatorFixture target = startCluster(point.positions().size(), 1, 1)) {
            restoreAndCompare(target, getTime(point));
            if (getTime(point).equals(timeDuringMoves)) {
              assertThat(target.readStatus("relocate").state()).isEqualTo(ChangeState.ABORTED);
            }
          } finally {
            permits.release();
          }
        });
  }

  @Test
  void onlyTheOwnerCanReadTheRepository() throws Exception {
    try (Stream<Path> paths = Files.walk(repository)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }

  /** Restores partitions with an older schema, after moves, and with prepared transactions. */
  private static void checkPartitionRestores(OperatorFixture target) throws Exception {
    for (Instant time : List.of(timeDuringChange, timeBeforeDelete)) {
      Parallel.forEach(
          List.of(0, 1), day -> restorePartition(target, time, "transfers_" + day, "day_" + day));
      try (Connection connection = target.cluster().connectToGateway()) {
        recorder.assertStateAt(time, connection, "(TABLE day_0 UNION ALL TABLE day_1) days");
      }
      assertThat(queryGateway(target, "SELECT DISTINCT pg_typeof(amount)::text FROM day_1"))
          .containsExactly(time.equals(timeDuringChange) ? "integer" : "bigint");
      executeSql(target, "DROP TABLE day_0, day_1");
    }
    restorePartition(target, firstTime, "ledger_all", "old_ledger");
    assertOnlyDecidedEntries(target, "old_ledger");
  }

  private static void restorePartition(
      OperatorFixture target, Instant time, String partition, String table) throws Exception {
    target.runCli(
        0,
        "restore",
        repository.toString(),
        "--to-time=" + time,
        "--partition=" + partition,
        "--into=" + table);
  }

  private static void assertOnlyDecidedEntries(OperatorFixture target, String table)
      throws SQLException {
    assertThat(queryGateway(target, "SELECT split_part(entry, ' ', 1) FROM " + table))
        .containsExactly("decided", "decided");
  }

  /** Returns the restorable points from {@code firstTime} to {@code lastTime}, oldest first. */
  private static List<RestorePoint> listPoints(Instant lastTime) throws IOException {
    Repository opened = Repository.open(repository.toString());
    List<RestorePoint> points = new ArrayList<>();
    for (RestorePoints.Window window : new RestorePoints(opened).listWindows()) {
      for (long millis : opened.listPointTimes()) {
        if (window.problem() == null
            && millis >= Math.max(window.startMillis(), firstTime.toEpochMilli())
            && millis <= Math.min(window.endMillis(), lastTime.toEpochMilli())) {
          points.add(opened.readPoint(millis));
        }
      }
    }
    return points;
  }

  private static Instant getTime(RestorePoint point) {
    return Instant.ofEpochMilli(point.timeMillis());
  }

  /** Replaces the primary of shard 1 and the metadata leader, which records the points. */
  private static void failOver(OperatorFixture source) throws Exception {
    TestCluster cluster = source.cluster();
    ShardPlacement placement = readPlacement(source, 1);
    String leader = cluster.findLeader(NodeRole.METADATA).orElseThrow();
    cluster.getNode(placement.primary()).kill();
    cluster.getNode(leader).kill();
    POLLING.until(() -> readPlacement(source, 1).replicatedPosition().term() > placement.term());
    cluster.startNodes(placement.primary(), leader);
    recorder.waitForWrites();
  }

  private static void restoreAndCompare(OperatorFixture target, Instant time) throws Exception {
    // The requested time lies between two points, of which the earlier one is expected.
    String restoredTime =
        target
            .runCli(
                0, "restore", repository.toString(), "--json", "--to-time=" + time.plusSeconds(1))
            .parseJson()
            .get("time")
            .asText();
    assertThat(Instant.parse(restoredTime)).isEqualTo(time);
    try (Connection connection = target.cluster().connectToGateway()) {
      recorder.assertStateAt(time, connection, "transfers");
    }
    assertOnlyDecidedEntries(target, "ledger");
    assertThat(queryGateway(target, "SELECT note FROM notes")).containsExactly("unsharded");
    target.runCli(0, "verify");
  }

  private static void assertGeneratedValuesUnique(OperatorFixture target, int dayCount)
      throws SQLException {
    for (int index = 1; index <= 100; index++) {
      executeSql(
          target,
          "INSERT INTO transfers (day, id) VALUES (%d, -%d)".formatted(index % dayCount, index));
    }
    assertThat(queryGateway(target, "SELECT number FROM transfers")).doesNotHaveDuplicates();
  }

  /** Returns the time of a restorable point that follows this call. */
  private static Instant waitForPoint(Path location) throws Exception {
    Instant startTime = Instant.now();
    Repository opened = Repository.open(location.toString());
    POLLING.until(() -> new RestorePoints(opened).hasRestorablePointAfter(startTime));
    return Instant.ofEpochMilli(new RestorePoints(opened).selectPoint(null).timeMillis());
  }

  private static Path findLargestFile(Path parent) throws Exception {
    try (Stream<Path> files = Files.list(parent)) {
      return files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    }
  }

  private static OperatorFixture startCluster(int shardCount, int replicaCount, int metadataCount)
      throws Exception {
    return new OperatorFixture(
        new TestCluster(ClusterLayout.ofLocalNodes(shardCount, replicaCount, metadataCount, 1, 1)));
  }

  private static ShardPlacement readPlacement(OperatorFixture fixture, int shardId) {
    return fixture
        .cluster()
        .getConnection()
        .metadata()
        .query(new Query.GetTopology())
        .getShard(shardId);
  }

  private static void executeSql(OperatorFixture fixture, String... statements)
      throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      for (String sql : statements) {
        Jdbc.execute(connection, sql);
      }
    }
  }

  private static List<String> queryGateway(OperatorFixture fixture, String sql)
      throws SQLException {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      return Jdbc.queryList(connection, sql, row -> row.getString(1));
    }
  }
}
