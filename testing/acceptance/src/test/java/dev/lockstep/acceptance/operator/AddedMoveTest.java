package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.acceptance.protocol.StallingIndex;
import dev.lockstep.client.CatalogCache;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MoveMethods;
import dev.lockstep.client.MoveSummary;
import dev.lockstep.client.ShardClient;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Move;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.core.move.Reassignment;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves that are added to a running change. Each shard has a host of its own. */
class AddedMoveTest extends RelocationTestBase {
  @BeforeAll
  static void startCluster() throws Exception {
    fixture =
        new OperatorFixture(
            new TestCluster(
                ClusterLayout.ofLocalNodes(OperatorFixture.SHARD_COUNT, 1, 1, 2, 2)
                    .withShardHosts(List.of("127.0.0.2", "127.0.0.3", "127.0.0.4"))));
    StallingIndex.createFunction(fixture.cluster());
  }

  /**
   * The first partition leaves during its build and then changes its target. The last one leaves
   * after its build, for a shard that is a source too.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rewritten | ALTER TABLE @ ADD doubled bigint GENERATED ALWAYS AS (amount * 2) STORED; CREATE INDEX ON @ (doubled)
          indexed | CREATE INDEX ON @ (amount)
          checked | ALTER TABLE @ ADD level int DEFAULT 7, ADD CHECK (amount >= 0); CREATE UNIQUE INDEX ON @ (level, day, id)
          """)
  void commitMovesEveryAcknowledgedWrite(String table, String ddl) throws Exception {
    createTable(table);
    createTable("local_" + table);
    List<Partition> partitions = readPartitions(table);
    int ownerId = partitions.getFirst().shardId();
    List<ModelWriter> writers = startWriters(table);
    submitSlowly(table, ddl.replace("@", table));

    reassignPartition(table, partitions.getFirst(), ownerId + 1);
    fixture.runCli(0, "throttle", table, "--max-rows-per-second=0");
    fixture.waitUntilBlockedOn(table, "the cutover command");
    reassignPartition(table, partitions.getFirst(), ownerId + 2);
    reassignPartition(table, partitions.getLast(), ownerId);
    fixture.forceTakeover();
    fixture.runCli(0, "cutover", table);
    fixture.runCli(0, "wait", table);

    assertWritesStored(table, writers);
    assertThat(readPartitions(table))
        .containsAll(
            readChange(table).plan().listActiveMoves().stream()
                .map(Move::getMovedPartition)
                .toList())
        .doesNotContain(partitions.getFirst(), partitions.getLast());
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
    waitUntilVerified(table);
  }

  @ParameterizedTest
  @CsvSource({"copy, cutover", "copy, cancel", "in-place, cutover", "in-place, cancel"})
  void addedMovesOutlastRestartsAndADrop(String strategy, String control) throws Exception {
    String table = (strategy + "_" + control).replace('-', '_');
    createTable(table);
    List<Partition> partitions = readPartitions(table);
    Partition moved = partitions.getFirst();
    Partition dropped = partitions.getLast();
    submitSlowly(
        table,
        "ALTER TABLE %1$s ADD level int DEFAULT 7; CREATE INDEX ON %1$s (level)".formatted(table),
        "--strategy=" + strategy);

    reassignPartition(table, moved, moved.shardId() + 1);
    reassignPartition(table, dropped, dropped.shardId() + 1);
    for (int shardId :
        List.of(moved.shardId(), (moved.shardId() + 1) % OperatorFixture.SHARD_COUNT)) {
      fixture.cluster().getNode("shard-" + shardId).kill();
      fixture.cluster().startNodes("shard-" + shardId);
    }
    fixture.runCli(0, "throttle", table, "--max-rows-per-second=0");
    fixture.waitUntilBlockedOn(table, "the cutover command");
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(connection, "DROP TABLE " + dropped.name());
      Jdbc.execute(connection, "UPDATE " + table + " SET amount = amount + 1 WHERE day = 0");
    }
    String query = "SELECT count(*) || '/' || sum(amount) FROM " + table;
    List<String> expectedTotals = queryGateway(query);
    fixture.cluster().runCli(control, table);

    boolean commits = control.equals("cutover");
    fixture.runCli(commits ? 0 : 1, "wait", table);
    assertThat(queryGateway(query)).isEqualTo(expectedTotals);
    assertThat(readPartitions(table).contains(moved)).isNotEqualTo(commits);
    assertThat(fixture.listColumns(table).contains("level")).isEqualTo(commits);
    waitUntilVerified(table);
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "in-place"})
  void stalledBuildsLeaveTheirShard(String strategy) throws Exception {
    String table = "stalled_" + strategy.replace('-', '_');
    createTable(table);
    // A smaller partition is copied into its indexes.
    queryGateway(
        "UPDATE %s SET note = (SELECT string_agg(md5(id || '/' || n), '') FROM generate_series(1, 100) n) RETURNING id"
            .formatted(table));
    List<ModelWriter> writers = startWriters(table);

    fixture.runCli(
        0,
        "alter",
        "--detach",
        "--id=" + table,
        "--strategy=" + strategy,
        "-c",
        buildStallingIndex(table));

    assertThat(
            fixture.waitForStatus(table, status -> status.state() == ChangeState.COMMITTED).moves())
        .extracting(MoveSummary::reason)
        .containsOnly("shard 0 would finish last");
    assertWritesStored(table, writers);
    assertThat(readPartitions(table)).extracting(Partition::shardId).doesNotContain(0);
    waitUntilVerified(table);
  }

  /** The rate limit excludes moves for speed. */
  @Test
  void buildsThatSlowHotRowsMoveOrAreNamed() throws Exception {
    createTable("cold");
    AtomicBoolean stopped = new AtomicBoolean();
    FutureTask<Boolean> updates = new FutureTask<>(() -> updateHotRow(stopped));
    Thread.startVirtualThread(updates);
    try {
      fixture.runCli(
          0,
          "alter",
          "--detach",
          "--id=pinned",
          "--relocate=never",
          "-c",
          buildStallingIndex("cold"));
      fixture.waitForStatus(
          "pinned",
          status -> String.valueOf(status.waitingFor()).contains("hot rows in \"counters\""));
      assertThat(readMoves("pinned")).isEmpty();
      fixture.cluster().runCli("cancel", "pinned");
      waitUntilVerified("cold");

      fixture.runCli(
          0,
          "alter",
          "--detach",
          "--id=cold",
          "--max-rows-per-second=100000",
          "-c",
          buildStallingIndex("cold"));

      assertThat(
              fixture
                  .waitForStatus("cold", status -> status.state() == ChangeState.COMMITTED)
                  .moves())
          .extracting(MoveSummary::reason)
          .containsOnly("builds slow the hot rows of shard 0");
    } finally {
      stopped.set(true);
    }
    updates.get();
    waitUntilVerified("cold");
  }

  /** Each version fills most of a page, so that it adds an index entry. */
  private static boolean updateHotRow(AtomicBoolean stopped) throws Exception {
    try (Connection connection = fixture.cluster().connectToGateway()) {
      Jdbc.execute(
          connection, "CREATE TABLE counters (id int PRIMARY KEY, total bigint, padding text)");
      Jdbc.execute(connection, "INSERT INTO counters VALUES (1, 0, repeat('a', 1800))");
      Jdbc.execute(connection, "SET enable_seqscan = off");
      while (!stopped.get()) {
        Jdbc.execute(connection, "UPDATE counters SET total = total + 1 WHERE id = 1;".repeat(20));
      }
    }
    return true;
  }

  private static String buildStallingIndex(String table) throws Exception {
    return "CREATE INDEX ON %s (%s)"
        .formatted(table, StallingIndex.buildExpression(fixture.cluster(), 0, "amount"));
  }

  /** Returns once the builds have begun, which then take about 25 s. */
  private static void submitSlowly(String changeId, String ddl, String... options)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "alter",
                "--detach",
                "--postpone",
                "--max-rows-per-second=40",
                "--id",
                changeId,
                "-c",
                ddl));
    arguments.addAll(List.of(options));
    fixture.runCli(0, arguments.toArray(String[]::new));
    fixture.waitForStatus(
        changeId, status -> status.progress() != null && status.progress().copiedRows() > 0);
  }

  /** Sends the coordinator's command until the plan has the move. */
  private static void reassignPartition(String changeId, Partition partition, int targetIndex) {
    int targetId = targetIndex % OperatorFixture.SHARD_COUNT;
    MetadataClient metadata = fixture.cluster().getConnection().metadata();
    PartitionLoad load =
        new ShardClient(fixture.cluster().getConnection().rpcClient(), new CatalogCache(metadata))
                .call(
                    partition.shardId(),
                    MoveMethods.MEASURE_PARTITIONS,
                    partition.shardId(),
                    Duration.ofMinutes(1))
                .partitions()
                .stream()
                .filter(candidate -> candidate.partitionId() == partition.partitionId())
                .findFirst()
                .orElseThrow();
    OperatorFixture.POLLING.untilAsserted(
        () -> {
          metadata.execute(
              new CoordinatorCommand.ReassignPartitions(
                  metadata.query(new Query.GetSummary()).lease().epoch(),
                  changeId,
                  readChange(changeId).plan().moveRevision(),
                  List.of(new Reassignment(load, targetId, "a test requires it")),
                  System.currentTimeMillis()),
              Duration.ofMinutes(1));
          assertThat(readChange(changeId).plan().listIncomingMoves(targetId))
              .extracting(Move::partition)
              .contains(partition);
        });
  }

  private static Change readChange(String changeId) {
    return fixture
        .cluster()
        .getConnection()
        .metadata()
        .query(new Query.GetChange(changeId))
        .findFirst()
        .orElseThrow();
  }
}
