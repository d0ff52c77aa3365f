package dev.lockstep.acceptance.operator;

import static dev.lockstep.acceptance.operator.OperatorFixture.POLLING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Records clients through faults and changes, and compares restored clusters with that record. */
@Tag("slow")
class PointInTimeRestoreTest {
  @TempDir static Path directory;
  private static Path repository;
  private static TransferRecorder recorder;
  private static Instant firstTime;
  private static Instant timeDuringChange;
  private static Instant timeBeforeDelete;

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
        source.runCli(0, "repository", "init", repository.toString());
        firstTime = waitForPoint(repository);
        failOver(source);
        source.submitCopy("widen", "ALTER TABLE transfers ALTER amount TYPE bigint", "--postpone");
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
        source.runCli(0, "move", "transfers_1", "--to=2", "--id=move", "--detach", "--postpone");
        waitForPoint(repository);
        source.runCli(0, "cutover", "move");
        source.runCli(0, "wait", "move");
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
      target.runCli(0, "alter", "-c", "ALTER TABLE transfers ALTER amount TYPE numeric");
      assertThat(target.runCli(2, "restore", repository.toString()).stderr())
          .contains("requires a new cluster");
      assertThat(target.runCli(2, "repository", "init", repository.toString()).stderr())
          .contains("belongs to cluster");

      checkRetentionInS3(target);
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
      assertThat(queryGateway(target, "SELECT shard_id FROM lockstep.partitions ORDER BY 1"))
          .containsExactly("0", "2");
      target.cluster().getNode(readPlacement(target, 2).primary()).kill();
      executeSql(
          target, "CREATE TABLE transfers_2 PARTITION OF transfers FOR VALUES FROM (2) TO (3)");
      assertGeneratedValuesUnique(target, 3);
    }
  }

  /** It starts a cluster for each point, so it runs only with -DrestoreEveryPoint=true. */
  @Test
  @EnabledIfSystemProperty(named = "restoreEveryPoint", matches = "true")
  void everyPointEqualsTheRecord() throws Exception {
    RestorePoints points = new RestorePoints(Repository.open(repository.toString()));
    for (Instant time = timeBeforeDelete; !time.isBefore(firstTime); ) {
      RestorePoint point = points.selectPoint(time);
      time = Instant.ofEpochMilli(point.timeMillis());
      try (OperatorFixture target = startCluster(point.positions().size(), 1, 1)) {
        restoreAndCompare(target, time);
      }
      time = time.minusMillis(1);
    }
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

  private static void checkRetentionInS3(OperatorFixture source) throws Exception {
    try (SeaweedServer server = new SeaweedServer(directory.resolve("s3"))) {
      String location = server.formatLocation("second");
      source.runCli(0, "repository", "init", location);
      var status = source.runCli(0, "repository", "backup", "--json").parseJson();
      assertThat(status.get("problems")).isEmpty();
      String expiredTime = status.get("restorable").get(0).get("from").asText();
      Instant startTime = Instant.now();

      source.runCli(0, "repository", "init", location, "--retention=1ms", "--backup-interval=1s");
      POLLING.until(
          () -> Repository.open(location).getShard(1).listBackups(),
          backups ->
              backups.stream()
                  .allMatch(backup -> backup.endTimeMillis() > startTime.toEpochMilli()));
      assertThat(
              source
                  .runCli(2, "restore", "--dry-run", location, "--to-time=" + expiredTime)
                  .stderr())
          .contains("no restorable point at or before");
      source.runCli(0, "repository", "init", location);
      waitForPoint(location);
      source.runCli(0, "restore", "--dry-run", location);
    }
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
      recorder.assertStateAt(time, connection);
    }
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
  private static Instant waitForPoint(Object location) throws Exception {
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
