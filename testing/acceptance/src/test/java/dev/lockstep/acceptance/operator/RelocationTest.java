package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that build partitions on other shards, through the command line. */
class RelocationTest extends RelocationTestBase {
  @BeforeAll
  static void startCluster() throws Exception {
    fixture = OperatorFixture.startCluster(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rewritten | ALTER TABLE @ ADD doubled bigint GENERATED ALWAYS AS (amount * 2) STORED; CREATE INDEX ON @ (doubled)
          indexed | ALTER TABLE @ ADD priority int NOT NULL DEFAULT 3; CREATE INDEX ON @ (amount)
          widened | ALTER TABLE @ ALTER id TYPE bigint, ALTER note TYPE varchar(20000), ADD CHECK (id > 0) NOT VALID
          added | ALTER TABLE @ ADD level int DEFAULT 7; CREATE INDEX ON @ (level)
          """)
  void commitMovesEveryAcknowledgedWrite(String table, String ddl) throws Exception {
    createTable(table);
    createTable("local_" + table);
    List<Partition> before = readPartitions(table);
    List<ModelWriter> writers = startWriters(table);

    fixture.runCli(0, "alter", "--relocate=always", "-c", ddl.replace("@", table));

    assertWritesStored(table, writers);
    assertThat(readPartitions(table))
        .hasSameSizeAs(before)
        .extracting(Partition::shardId)
        .doesNotContain(before.getFirst().shardId());
    fixture.runCli(0, "alter", "--relocate=never", "-c", ddl.replace("@", "local_" + table));
    for (String query :
        List.of(
            "SELECT (to_jsonb(stored) - 'number')::text FROM @ stored WHERE id < 0 ORDER BY id",
            "SELECT replace(indexdef, 'local_', '') FROM pg_indexes WHERE tablename LIKE '@%' ORDER"
                + " BY 1")) {
      assertThat(queryGateway(query.replace("@", table)))
          .isNotEmpty()
          .isEqualTo(queryGateway(query.replace("@", "local_" + table)));
    }
    assertThat(queryGateway("SELECT number FROM " + table)).doesNotHaveDuplicates();
    waitUntilVerified(table);
  }

  @Test
  void rowThatTheTargetRejectsAbortsTheChangeAndStaysOnTheSource() throws Exception {
    createTable("rejected");
    List<Partition> before = readPartitions("rejected");
    submitPostponed("rejected", "ALTER TABLE rejected ADD CHECK (amount >= 0)");
    long day = readMoves("rejected").getFirst().partition().lowerBound();
    queryGateway("INSERT INTO rejected (day, id, amount) VALUES (" + day + ", 1, -1) RETURNING id");

    fixture.cluster().runCli("cutover", "rejected");

    assertThat(fixture.runCli(1, "wait", "rejected").stdout()).contains("rejected_amount_check");
    assertThat(readPartitions("rejected")).isEqualTo(before);
    assertThat(queryGateway("SELECT amount FROM rejected WHERE id = 1")).containsExactly("-1");
    waitUntilVerified("rejected");
  }

  @Test
  void droppingAMovingPartitionCancelsItsMove() throws Exception {
    createTable("dropped");
    submitPostponed("dropped", "ALTER TABLE dropped ADD extra int");
    Partition partition = readMoves("dropped").getFirst().partition();
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, "DROP TABLE " + partition.name());
      Jdbc.execute(
          connection,
          "CREATE TABLE %s PARTITION OF dropped FOR VALUES FROM (%d) TO (%d)"
              .formatted(partition.name(), partition.lowerBound(), partition.upperBound()));
      Jdbc.update(
          connection, "INSERT INTO dropped (day, id) VALUES (?, 1)", partition.lowerBound());
    }
    List<String> expectedIds = queryGateway("SELECT id FROM dropped ORDER BY id");

    fixture.runCli(0, "cutover", "dropped");
    fixture.runCli(0, "wait", "dropped");

    assertThat(queryGateway("SELECT id FROM dropped ORDER BY id")).isEqualTo(expectedIds);
    waitUntilVerified("dropped");
  }

  @Test
  void moveSwitchesOnePartitionAndBack() throws Exception {
    createTable("moved");
    String placement =
        "SELECT partition_name || '=' || shard_id FROM lockstep.partitions WHERE table_name ="
            + " 'moved' AND bytes > 0 ORDER BY 1";
    List<String> expectedPlacement = new ArrayList<>(queryGateway(placement));
    List<ModelWriter> writers = startWriters("moved");
    int ownerId = readPartitions("moved").getFirst().shardId();
    for (int shardId : List.of((ownerId + 2) % OperatorFixture.SHARD_COUNT, ownerId)) {
      fixture.runCli(0, "move", "moved_0", "--to=" + shardId);
      expectedPlacement.set(0, "moved_0=" + shardId);
      assertThat(queryGateway(placement))
          .hasSize(ModelWriter.DAY_COUNT)
          .isEqualTo(expectedPlacement);
    }
    assertWritesStored("moved", writers);
    assertThat(fixture.runCli(2, "move", "moved_0", "--to=" + ownerId).stderr())
        .contains("other than the owner " + ownerId);
    waitUntilVerified("moved");
  }

  /** The snapshot lacks a later update, which the target has already copied. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierSnapshotFailsOrKeepsItsRows(boolean withDdl) throws Exception {
    String table = "snapshot_" + withDdl;
    createTable(table);
    String query = "SELECT count(*) || '/' || sum(amount) FROM " + table;
    String expectedTotals = queryGateway(query).getFirst();
    List<Connection> readers = new ArrayList<>();
    for (int day = 0; day < OperatorFixture.SHARD_COUNT; day++) {
      // A plain move waits for the readers of its source.
      if (withDdl || day > 0) {
        readers.add(fixture.cluster().connectToGateway());
        Jdbc.execute(readers.getLast(), "BEGIN ISOLATION LEVEL REPEATABLE READ");
        Jdbc.execute(readers.getLast(), query + " WHERE day = " + day);
      }
    }
    queryGateway("UPDATE " + table + " SET amount = 0 WHERE id > -100 RETURNING id");

    if (withDdl) {
      fixture.runCli(
          0, "alter", "--relocate=always", "-c", "ALTER TABLE " + table + " ALTER id TYPE bigint");
    } else {
      moveFirstPartition(table, 1);
    }

    for (Connection reader : readers) {
      try (reader) {
        assertThat(Jdbc.queryList(reader, query, row -> row.getString(1)))
            .containsExactly(expectedTotals);
      } catch (SQLException failure) {
        assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
      }
    }
  }

  @Test
  void staleGatewayFindsTheOwnerAfterAMoveAndItsCancelledReversal() throws Exception {
    createTable("stale");
    SqlEndpoint endpoint = fixture.cluster().getConnection().getOperatorEndpoints().get(1);
    LocalNode gateway = fixture.cluster().getNode("gateway-1");
    String increment =
        "UPDATE stale SET amount = amount + 1 WHERE day = 0 AND id = -6 RETURNING amount";
    try (Connection stale = endpoint.openConnection()) {
      Jdbc.execute(stale, increment);
      gateway.pause();
      try {
        moveFirstPartition("stale", 1);
        moveFirstPartition("stale", -1, "--id=reversal", "--postpone", "--detach");
        fixture.waitUntilBlockedOn("reversal", "the cutover command");
        assertThatThrownBy(() -> queryGateway("TRUNCATE stale"))
            .hasFieldOrPropertyWithValue("SQLState", "55006");
        fixture.cluster().runCli("cancel", "reversal");
        assertThat(queryGateway(increment)).containsExactly("8");
      } finally {
        gateway.resume();
      }
      assertThat(Jdbc.queryList(stale, increment, row -> row.getString(1))).containsExactly("9");
    }
    assertThat(queryGateway(increment)).containsExactly("10");
    assertThat(queryGateway("SELECT count(*) FROM stale")).containsExactly("3000");
    waitUntilVerified("stale");
  }

  @Test
  void partitionsCreatedDuringAMoveKeepTheirRowsAndUniqueIdentityValues() throws Exception {
    String createPartition =
        "CREATE TABLE numbered_%1$d PARTITION OF numbered FOR VALUES FROM (%1$d) TO (%1$d + 1)";
    String insert = "INSERT INTO numbered (day) VALUES (0), (0), (%d) RETURNING id";
    List<String> expectedIds = new ArrayList<>();
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(
          connection,
          "CREATE TABLE numbered (day int, id int GENERATED ALWAYS AS IDENTITY (CACHE 20), PRIMARY"
              + " KEY (day, id)) PARTITION BY RANGE (day)");
      Jdbc.execute(connection, createPartition.formatted(0));
      expectedIds.addAll(queryGateway(insert.formatted(0)));
      submitPostponed("numbered", "ALTER TABLE numbered ALTER id TYPE bigint");
      for (int day = 1; day < 6; day++) {
        Jdbc.execute(connection, createPartition.formatted(day));
        expectedIds.addAll(queryGateway(insert.formatted(day)));
      }
    }
    List<Partition> expectedPartitions = new ArrayList<>(readPartitions("numbered"));
    expectedPartitions.set(0, readMoves("numbered").getFirst().getMovedPartition());

    fixture.runCli(0, "cutover", "numbered");
    fixture.runCli(0, "wait", "numbered");

    assertThat(readPartitions("numbered")).isEqualTo(expectedPartitions);
    for (int day = 1; day < 6; day++) {
      expectedIds.addAll(queryGateway(insert.formatted(day)));
    }
    assertThat(queryGateway("SELECT id FROM numbered"))
        .doesNotHaveDuplicates()
        .containsExactlyInAnyOrderElementsOf(expectedIds);
    waitUntilVerified("numbered");
  }

  /** Some reader has always just begun its transaction. */
  @Test
  void moveCommitsBesideOverlappingReaders() throws Exception {
    createTable("scanned");
    Queue<Future<?>> reads = new ConcurrentLinkedQueue<>();
    try (ExecutorService readers = Executors.newCachedThreadPool();
        ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          scheduler.scheduleWithFixedDelay(
              () -> reads.add(readers.submit(() -> runLongRead("scanned"))),
              0,
              20,
              TimeUnit.MILLISECONDS);
      moveFirstPartition("scanned", 1, "--id=scanned", "--detach");
      fixture.waitForStatus("scanned", status -> status.state() == ChangeState.COMMITTED);
    }
    for (Future<?> read : reads) {
      read.get();
    }
  }

  private static void runLongRead(String table) {
    try (Connection reader = fixture.cluster().connectToGateway()) {
      Jdbc.execute(reader, "BEGIN; SELECT id FROM " + table + " WHERE day = 0 AND id = -6");
      LockSupport.parkNanos(Duration.ofMillis(800).toNanos());
      Jdbc.execute(reader, "COMMIT");
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
    }
  }

  private static void moveFirstPartition(String table, int shardOffset, String... options)
      throws Exception {
    Partition partition = readPartitions(table).getFirst();
    int targetShardId =
        Math.floorMod(partition.shardId() + shardOffset, OperatorFixture.SHARD_COUNT);
    fixture.runCli(
        0,
        Stream.concat(
                Stream.of("move", partition.name(), "--to=" + targetShardId), Stream.of(options))
            .toArray(String[]::new));
  }

  @Test
  void dryRunListsTheMovesOrNamesTheirObstacle() throws Exception {
    createTable("planned");
    assertThat(
            fixture
                .runCli(
                    0,
                    "alter",
                    "--dry-run",
                    "--relocate=always",
                    "-c",
                    "ALTER TABLE planned ADD extra int")
                .stdout())
        .containsPattern("move.*planned_\\d: shard \\d to shard \\d");
    assertThat(
            fixture
                .runCli(
                    2,
                    "alter",
                    "--dry-run",
                    "--relocate=always",
                    "-c",
                    "ALTER TABLE planned ALTER id TYPE text")
                .stderr())
        .contains("modifies the values or the column order of the primary key");
  }

  private static void submitPostponed(String changeId, String ddl) throws Exception {
    fixture.submitCopy(changeId, ddl, "--relocate=always", "--postpone");
    fixture.waitUntilBlockedOn(changeId, "the cutover command");
  }
}
