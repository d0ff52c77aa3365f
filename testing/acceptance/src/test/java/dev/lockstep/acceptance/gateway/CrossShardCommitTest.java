package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Statements that write to three shards are atomic while a node fails or a swap is due. */
@Timeout(300)
class CrossShardCommitTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture(3);
  private static final int WRITER_COUNT = 8;

  private final AtomicLong lastWriteId = new AtomicLong();
  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> rolledBackIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> observedRowCounts = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  @Test
  void survivesGatewayCrashes() throws Exception {
    runWithWriters(
        "crash",
        () -> {
          assertThat(GATEWAY.getCluster().runCli("cluster", "kill", "gateway-1").exitCode())
              .isZero();
          GATEWAY.getCluster().startNodes("gateway-1");
          return null;
        });
  }

  @Test
  void survivesAGatewayThatResumesAfterShardsResolvedItsTransactions() throws Exception {
    runWithWriters(
        "pause",
        () -> {
          assertThat(GATEWAY.getCluster().runCli("cluster", "pause", "gateway-1").exitCode())
              .isZero();
          try {
            awaitEmptyOnAllShards("pg_prepared_xacts");
          } finally {
            GATEWAY.getCluster().getNode("gateway-1").resume();
          }
          return null;
        });
  }

  @Test
  void rollsBackTheTransactionsOfAPausedGatewayButNotAnIdleOne() throws Exception {
    try (Connection writer = GATEWAY.createTable("locked");
        Connection idle = GATEWAY.openConnection(0);
        Connection paused = GATEWAY.openConnection(1)) {
      Jdbc.execute(writer, "INSERT INTO locked VALUES (1), (2), (1001), (1002)");
      Jdbc.execute(idle, "BEGIN; UPDATE locked SET amount = 1 WHERE id IN (2, 1002)");
      Jdbc.execute(paused, "BEGIN; UPDATE locked SET amount = 10 WHERE id IN (1, 1001)");
      assertThat(GATEWAY.getCluster().runCli("cluster", "pause", "gateway-1").exitCode()).isZero();
      try {
        Jdbc.execute(writer, "SET lock_timeout = '40s'");
        Jdbc.execute(writer, "UPDATE locked SET amount = amount + 100 WHERE id IN (1, 1001)");
      } finally {
        GATEWAY.getCluster().getNode("gateway-1").resume();
      }
      assertSqlState("40001", () -> Jdbc.execute(paused, "COMMIT"));
      Jdbc.execute(idle, "COMMIT");
      assertThat(queryText(paused, "SELECT sum(amount) FROM locked")).isEqualTo("202");
    }
  }

  /** Shard 0 stores the decisions, and shards 1 and 2 prepare. */
  @Test
  void survivesAFailoverOfEachShard() throws Exception {
    AtomicInteger nextShardId = new AtomicInteger();
    runWithWriters(
        "failover",
        () -> {
          String primary =
              GATEWAY
                  .getCluster()
                  .getConnection()
                  .metadata()
                  .query(new Query.GetTopology())
                  .shards()
                  .get(nextShardId.getAndIncrement())
                  .primary();
          GATEWAY.getCluster().getNode(primary).kill();
          awaitMoreWrites();
          GATEWAY.getCluster().startNodes(primary);
          GATEWAY.getCluster().awaitReplicasCaughtUp(Duration.ofMinutes(2));
          return null;
        });
  }

  @Test
  void createsSharedObjectsOnAllShardsOrNoneDuringGatewayCrashes() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      executor.execute(this::createSharedObjects);
      try {
        for (int iteration = 0; iteration < 2; iteration++) {
          int targetCount = acknowledgedIds.size() + 3;
          await().atMost(Duration.ofMinutes(2)).until(() -> acknowledgedIds.size() >= targetCount);
          GATEWAY.getCluster().getNode("gateway-1").kill();
          GATEWAY.getCluster().startNodes("gateway-1");
        }
      } finally {
        stopped = true;
      }
    }
    // This waits for the locks of every earlier transaction with such DDL.
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(connection, "CREATE ROLE shared_0; CREATE TYPE shared_0 AS ENUM ()");
    }
    awaitEmptyOnAllShards("pg_prepared_xacts");
    Set<List<Long>> storedIds = new HashSet<>();
    for (int shardId : List.of(0, 1, 2)) {
      try (Connection shard = GATEWAY.getCluster().connectToShard(shardId)) {
        for (String names :
            List.of("SELECT rolname FROM pg_roles", "SELECT typname FROM pg_type")) {
          storedIds.add(
              Jdbc.queryList(
                  shard,
                  "SELECT substr(name, 8)::bigint FROM ("
                      + names
                      + ") object(name) WHERE name ~ '^shared_' ORDER BY 1",
                  row -> row.getLong(1)));
        }
      }
    }
    assertThat(storedIds).hasSize(1).allMatch(ids -> ids.containsAll(acknowledgedIds));
  }

  private void createSharedObjects() {
    while (!stopped) {
      try (Connection connection = GATEWAY.openConnection(1)) {
        while (!stopped) {
          long objectId = lastWriteId.incrementAndGet();
          Jdbc.execute(
              connection,
              "CREATE ROLE shared_%1$d; CREATE TYPE shared_%1$d AS ENUM ()".formatted(objectId));
          acknowledgedIds.add(objectId);
        }
      } catch (SQLException failure) {
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  @Test
  void survivesSwaps() throws Exception {
    runWithWriters(
        "swap",
        () -> {
          CommandOutput output =
              GATEWAY
                  .getCluster()
                  .runCli("alter", "--strategy", "copy", "-c", "CREATE INDEX ON swap (write_id)");
          assertThat(output.exitCode()).as(output.toString()).isZero();
          return null;
        });
  }

  @Test
  void survivesHandoffs() throws Exception {
    runWithWriters(
        "handoff",
        () -> {
          GATEWAY.movePartition("handoff_0");
          return null;
        });
  }

  @Test
  void insertsShareACommitButNeitherAnErrorNorALockWait() throws Exception {
    String insert = "INSERT INTO spread VALUES (1, ?), (2, ?), (3, ?)";
    try (Connection holder = GATEWAY.openConnection(0);
        Connection blocked = GATEWAY.openConnection(0);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      Jdbc.execute(
          holder,
          """
          CREATE TABLE spread (id int, write_id bigint, at timestamptz DEFAULT now(), PRIMARY KEY (id, write_id))
            PARTITION BY HASH (id);
          CREATE TABLE spread_0 PARTITION OF spread FOR VALUES WITH (MODULUS 3, REMAINDER 0);
          CREATE TABLE spread_1 PARTITION OF spread FOR VALUES WITH (MODULUS 3, REMAINDER 1);
          CREATE TABLE spread_2 PARTITION OF spread FOR VALUES WITH (MODULUS 3, REMAINDER 2);
          """);
      Jdbc.update(holder, insert, 0L, 0L, 0L);
      Jdbc.execute(holder, "BEGIN; INSERT INTO spread VALUES (2, -1)");
      Future<Long> blockedRowCount =
          executor.submit(() -> Jdbc.update(blocked, insert, -1L, -1L, -1L));
      try {
        Parallel.forEach(
            IntStream.range(0, 24).boxed().toList(),
            _ -> {
              try (Connection client = GATEWAY.openConnection(0)) {
                for (int index = 0; index < 30; index++) {
                  long writeId = lastWriteId.incrementAndGet();
                  if (writeId % 10 == 0) {
                    assertSqlState(
                        "23505", () -> Jdbc.update(client, insert, writeId, writeId, 0L));
                  } else {
                    assertThat(Jdbc.update(client, insert, writeId, writeId, writeId)).isEqualTo(3);
                    acknowledgedIds.add(writeId);
                  }
                }
              }
            });
        assertThat(blockedRowCount).isNotDone();
      } finally {
        Jdbc.execute(holder, "ROLLBACK");
      }

      assertThat(blockedRowCount.get()).isEqualTo(3);
      assertThat(
              Jdbc.queryList(
                  holder,
                  "SELECT write_id FROM spread WHERE write_id > 0 ORDER BY 1",
                  row -> row.getLong(1)))
          .isEqualTo(
              acknowledgedIds.stream().sorted().flatMap(id -> Stream.of(id, id, id)).toList());
      assertThat(
              Set.copyOf(
                  Jdbc.queryList(
                      holder, "SELECT xmin FROM spread WHERE id = 1", row -> row.getString(1))))
          .hasSizeLessThan(acknowledgedIds.size());
    }
  }

  private void runWithWriters(String table, Callable<Void> fault) throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          GatewayFixture.getTableDdl(table)
              .replace(
                  "id int PRIMARY KEY", "id int, write_id bigint, PRIMARY KEY (id, write_id)"));
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        IntStream.range(0, WRITER_COUNT).forEach(_ -> executor.execute(() -> writeRows(table)));
        List.of(0, 1).forEach(index -> executor.execute(() -> countRows(table, index)));
        try {
          for (int iteration = 0; iteration < 3; iteration++) {
            awaitMoreWrites();
            fault.call();
          }
        } finally {
          stopped = true;
        }
      }
      awaitEmptyOnAllShards("pg_prepared_xacts");
      awaitEmptyOnAllShards("lockstep_transaction.decision_v1");
      assertThat(observedRowCounts).hasSizeGreaterThan(3).allMatch(count -> count % 3 == 0);
      assertThat(
              Jdbc.queryList(
                  connection,
                  "SELECT write_id FROM " + table + " GROUP BY write_id HAVING count(*) <> 3",
                  row -> row.getLong(1)))
          .isEmpty();
      Set<Long> storedIds =
          new HashSet<>(
              Jdbc.queryList(connection, "SELECT write_id FROM " + table, row -> row.getLong(1)));
      assertThat(acknowledgedIds).allMatch(storedIds::contains);
      assertThat(rolledBackIds).noneMatch(storedIds::contains);
    }
  }

  private void awaitMoreWrites() {
    int targetCount = acknowledgedIds.size() + 100;
    await().atMost(Duration.ofMinutes(1)).until(() -> acknowledgedIds.size() >= targetCount);
  }

  private void writeRows(String table) {
    while (!stopped) {
      long writeId = 0;
      try (Connection connection = GATEWAY.openConnection(1)) {
        while (!stopped) {
          writeId = lastWriteId.incrementAndGet();
          Jdbc.update(
              connection,
              "INSERT INTO " + table + " VALUES (1, ?), (1001, ?), (2001, ?)",
              writeId,
              writeId,
              writeId);
          acknowledgedIds.add(writeId);
        }
      } catch (SQLException failure) {
        if ("40001".equals(failure.getSQLState())) {
          rolledBackIds.add(writeId);
        }
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  private void countRows(String table, int gatewayIndex) {
    while (!stopped) {
      try (Connection connection = GATEWAY.openConnection(gatewayIndex)) {
        while (!stopped) {
          observedRowCounts.add(
              Long.valueOf(queryText(connection, "SELECT count(*) FROM " + table)));
        }
      } catch (SQLException failure) {
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  private static void awaitEmptyOnAllShards(String relation) {
    for (int shardId : List.of(0, 1, 2)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  GATEWAY
                      .getCluster()
                      .getConnection()
                      .readFromPrimary(
                          shardId, shard -> queryText(shard, "SELECT count(*) FROM " + relation)),
              "0"::equals);
    }
  }
}
