package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static dev.lockstep.acceptance.gateway.GatewayFixture.stallDrops;
import static dev.lockstep.acceptance.gateway.GatewayFixture.startWaitingDrop;
import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads see each cross-shard transaction on all shards or on none. */
@Timeout(300)
class TransactionIsolationTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  private static final int WRITER_COUNT = 8;
  private static final String UPDATE = "UPDATE account SET amount = amount + %d WHERE id = %d;";

  private final AtomicInteger transferCount = new AtomicInteger();

  @BeforeAll
  static void createAccounts() throws SQLException {
    try (Connection connection = GATEWAY.createTable("account")) {
      Jdbc.execute(
          connection,
          """
          INSERT INTO account (id) SELECT generate_series(0, 2999);
          CREATE TABLE reserve AS SELECT generate_series(0, 9) AS id, 0 AS amount
          """);
      GATEWAY.createTable("payment").close();
      Jdbc.execute(connection, "INSERT INTO payment (id) SELECT generate_series(1000, 2999)");
      GATEWAY.createTable("ledger").close();
      Jdbc.execute(
          connection,
          """
          INSERT INTO ledger (id) SELECT generate_series(0, 2999);
          CREATE TABLE fee AS SELECT generate_series(0, 9) AS id, 0 AS amount;
          CREATE FUNCTION sum_fees() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(amount) FROM fee';
          CREATE FUNCTION record_fee(bigint) RETURNS bigint LANGUAGE sql
            AS 'INSERT INTO fee VALUES (-1, 0) RETURNING $1'
          """);
    }
  }

  @Test
  void readsAnotherTableWhileADropDelaysTheWritesOfItsTransaction() throws Exception {
    try (Connection job = GATEWAY.createTable("expiring");
        Connection client = GATEWAY.createTable("expired_total");
        Connection holder = GATEWAY.openConnection(0)) {
      Jdbc.execute(holder, "BEGIN; SELECT count(*) FROM expiring");
      Jdbc.execute(
          job, "BEGIN; INSERT INTO expired_total VALUES (1), (1001); DROP TABLE expiring_2");
      Future<Boolean> commit = startWaitingDrop(job, "COMMIT");
      try {
        FutureTask<String> read =
            new FutureTask<>(() -> queryText(client, "SELECT count(*) FROM account"));
        Thread.startVirtualThread(read);
        assertThat(read.get(3, TimeUnit.SECONDS)).isEqualTo("3000");
      } finally {
        Jdbc.execute(holder, "COMMIT");
        commit.get();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(amount) FROM account",
        "SELECT amount FROM account WHERE amount <> 0 ORDER BY id",
        "SELECT amount FROM account WHERE id < 1010 UNION ALL SELECT amount FROM account WHERE id"
            + " BETWEEN 2000 AND 2999"
      })
  void readsAConstantSumDuringTransfers(String query) throws Exception {
    runWithWriters(
        TransactionIsolationTest::buildTransfer,
        () -> {
          try (Connection reader = GATEWAY.openConnection(0)) {
            for (int index = 0; index < 60 || transferCount.get() < 100; index++) {
              reader.setAutoCommit(index % 3 == 0);
              if (index % 3 == 2) {
                Jdbc.execute(reader, UPDATE.formatted(0, 1999));
              }
              assertThat(querySum(reader, query)).isZero();
            }
          }
          return null;
        });
  }

  /** Some transfers write one shard, so no barrier defers them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(a.amount + b.amount) FROM ledger a JOIN ledger b ON b.id = a.id + 100"
            + " WHERE a.id % 1000 < 10 AND b.id % 1000 < 110",
        "SELECT (SELECT sum(amount) FROM ledger WHERE id % 1000 < 100)"
            + " + (SELECT sum(amount) FROM ledger WHERE id % 1000 BETWEEN 100 AND 199)",
        "SELECT (SELECT sum(amount) FROM ledger) + sum(amount) FROM fee",
        "SELECT sum(amount) + sum_fees() FROM ledger",
        "SELECT amount, id, note FROM ledger UNION ALL SELECT sum_fees(), 0, ''"
      })
  void usesOneSnapshotOnEachShard(String query) throws Exception {
    runWithWriters(
        TransactionIsolationTest::buildLedgerTransfer,
        () -> {
          try (Connection reader = GATEWAY.openConnection(0)) {
            for (int index = 0; index < 45 || transferCount.get() < 100; index++) {
              reader.setAutoCommit(index % 3 == 0);
              if (index % 3 == 2) {
                // A large merge that reads unpartitioned tables is refused after a write on shard
                // 0.
                Jdbc.execute(reader, UPDATE.formatted(0, query.contains("note") ? 2999 : 999));
                Jdbc.execute(reader, UPDATE.formatted(0, 1999));
              }
              assertThat(querySum(reader, query)).isZero();
            }
          }
          return null;
        });
  }

  /** PostgreSQL evaluates the constant in Bind, for longer than a shard defers a commit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT amount FROM ledger WHERE id % 1000 < 200 AND",
        "SELECT sum(amount) FROM ledger WHERE id % 1000 < 200 AND",
        "SELECT sum(amount) + sum_fees() FROM ledger WHERE"
      })
  void completesAQueryWithASlowBindDuringTransfers(String prefix) throws Exception {
    String query = prefix + " id::text <> md5(repeat(?, 400000000))";
    runWithWriters(
        TransactionIsolationTest::buildLedgerTransfer,
        () -> {
          try (Connection reader = GATEWAY.openConnection(0)) {
            List<Long> amounts = Jdbc.queryList(reader, query, row -> row.getLong(1), "x");
            assertThat(amounts.stream().reduce(Long::sum)).hasValue(0L);
          }
          return null;
        });
  }

  /** The final query needs the client's session, and its rows arrive after the barrier's limit. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completesASlowMergeInATransactionThatWrites(boolean writesInQuery) throws Exception {
    String query =
        """
        SELECT %s((SELECT sum(amount) FROM fee) + total), ratio = 1999 / 7::float8, label, missing IS NULL
        FROM (SELECT sum(amount) AS total, max(id %% 2000 / 7::float8) AS ratio,
            max(CASE WHEN id > 999 THEN '"a\\' END::char(5)) AS label, max(note) AS missing
          FROM ledger WHERE id <> 1500 OR length(md5(repeat(id::text, 100000000))) > 0) totals
        """
            .formatted(writesInQuery ? "record_fee" : "");
    runWithWriters(
        TransactionIsolationTest::buildLedgerTransfer,
        () -> {
          try (Connection reader = GATEWAY.openConnection(0)) {
            reader.setAutoCommit(false);
            Jdbc.execute(reader, "SET extra_float_digits = 0");
            if (!writesInQuery) {
              Jdbc.execute(reader, "INSERT INTO fee VALUES (-1, 7)");
            }
            List<Object> values =
                Jdbc.queryOne(
                    reader,
                    query,
                    row ->
                        List.of(
                            row.getInt(1), row.getBoolean(2), row.getString(3), row.getBoolean(4)));
            assertThat(values).containsExactly(writesInQuery ? 0 : 7, true, "\"a\\  ", true);
            assertThat(queryText(reader, "SELECT count(*) FROM fee WHERE id = -1")).isEqualTo("1");
            assertThat(queryText(reader, "SHOW extra_float_digits")).isEqualTo("0");
            assertThat(queryText(reader, "SELECT count(*) FROM pg_cursors WHERE name <> ''"))
                .isEqualTo("0");
          }
          return null;
        });
  }

  /** The statement waits on its first shard while a transaction on all shards commits. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          updated | UPDATE updated SET note = 'x' WHERE amount = 1 RETURNING id
          joined  | UPDATE joined j SET note = n FROM (VALUES (1, 'x')) v (a, n) WHERE j.amount = a RETURNING id
          deleted | DELETE FROM deleted WHERE amount = 1 RETURNING id
          locked  | SELECT id FROM locked WHERE amount = 1 FOR UPDATE
          """)
  void selectsRowsInOneSnapshotAndRechecksTheirNewestVersions(String table, String sql)
      throws Exception {
    try (Connection client = GATEWAY.createTable(table);
        Connection writer = GATEWAY.openConnection(1);
        Connection shard = GATEWAY.getCluster().connectToShard(0)) {
      Jdbc.execute(
          writer,
          "INSERT INTO %s (id, amount) SELECT s + n, sign(n) FROM generate_series(0, 2000, 1000) s, generate_series(0, 2) n"
              .formatted(table));
      writer.setAutoCommit(false);
      // On each shard, row 0 starts to match, row 1 stops, row 2 still matches and row 3 is new.
      Jdbc.execute(writer, "UPDATE " + table + " SET amount = (id % 1000 <> 1)::int");
      Jdbc.execute(
          writer, "INSERT INTO " + table + " (id, amount) VALUES (3, 1), (1003, 1), (2003, 1)");
      FutureTask<List<Integer>> ids =
          new FutureTask<>(() -> Jdbc.queryList(client, sql, row -> row.getInt(1)));
      Thread.startVirtualThread(ids);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> queryText(shard, "SELECT count(*) FROM pg_locks WHERE NOT granted"),
              "1"::equals);
      writer.commit();

      assertThat(ids.get()).containsExactlyInAnyOrder(2, 1002, 2002);
    }
  }

  @Test
  void updatesEachRowOnceAcrossBatchesAndDuplicateJoinRows() throws SQLException {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          """
          CREATE TABLE bulk (day date, id int, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
          CREATE TABLE "Bulk.0" PARTITION OF bulk FOR VALUES FROM (MINVALUE) TO ('2027-01-02');
          CREATE TABLE bulk_1 PARTITION OF bulk FOR VALUES FROM ('2027-01-02') TO (MAXVALUE);
          INSERT INTO bulk SELECT date '2027-01-01' + n % 2, n, 0 FROM generate_series(1, 24000) n
          """);
      Jdbc.update(connection, "UPDATE bulk SET amount = amount + ?", 1);
      Jdbc.update(
          connection,
          "UPDATE bulk SET amount = amount + ? FROM generate_series(1, ?) n WHERE (id > ? OR n <"
              + " 0)",
          1,
          3,
          0);

      assertThat(queryText(connection, "SELECT count(*) FROM bulk WHERE amount = 2"))
          .isEqualTo("24000");
    }
  }

  @Test
  void checksADeferrableConstraintAtTheEndOfAMultiShardUpdate() throws SQLException {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          """
          CREATE TABLE ranked (day int, id int, rank int, PRIMARY KEY (day, id), UNIQUE (day, rank) DEFERRABLE)
            PARTITION BY RANGE (day);
          CREATE TABLE ranked_0 PARTITION OF ranked FOR VALUES FROM (0) TO (1);
          CREATE TABLE ranked_1 PARTITION OF ranked FOR VALUES FROM (1) TO (2);
          INSERT INTO ranked SELECT n % 2, n, n / 2 FROM generate_series(0, 23999) n
          """);
      Jdbc.execute(connection, "UPDATE ranked SET rank = rank + 1");
      assertThat(queryText(connection, "SELECT count(*) FROM ranked WHERE rank = id / 2 + 1"))
          .isEqualTo("24000");

      String duplicatingUpdate = "UPDATE ranked SET rank = rank % 11999";
      assertSqlState("23505", () -> Jdbc.execute(connection, "BEGIN;" + duplicatingUpdate));
      Jdbc.execute(
          connection, "ROLLBACK; BEGIN; SET CONSTRAINTS ALL DEFERRED;" + duplicatingUpdate);
      assertSqlState("23505", () -> Jdbc.execute(connection, "COMMIT"));
    }
  }

  /** The second query outlasts the time for which a shard defers a commit. */
  @ParameterizedTest
  @ValueSource(strings = {"true", "id <> 1500 OR length(md5(repeat(id::text, 100000000))) > 0"})
  void readsAnUnpartitionedTableInTheSameSnapshot(String condition) throws Exception {
    String query =
        "SELECT amount FROM payment WHERE %s UNION ALL SELECT amount FROM reserve"
            .formatted(condition);
    runWithWriters(
        TransactionIsolationTest::buildPayment,
        () -> {
          try (Connection reader = GATEWAY.openConnection(0)) {
            do {
              assertThat(querySum(reader, query)).isZero();
            } while (transferCount.get() < 300);
          }
          return null;
        });
  }

  @Test
  void completesARepeatableReadTransactionWithinThreeAttemptsDuringTransfers() throws Exception {
    runWithWriters(
        TransactionIsolationTest::buildTransfer,
        () -> {
          int failureCount = 0;
          try (Connection reader = beginRepeatableRead()) {
            for (int index = 0; index < 40 || transferCount.get() < 100; index++) {
              try {
                assertThat(
                        querySum(reader, "SELECT sum(amount) FROM account_2")
                            + querySum(reader, "SELECT sum(amount) FROM account_0")
                            + querySum(reader, "SELECT sum(amount) FROM account_1"))
                    .isZero();
              } catch (SQLException error) {
                assertThat(error.getSQLState()).isEqualTo("40001");
                assertThat(++failureCount).isLessThan(3);
              }
              reader.rollback();
            }
          }
          return null;
        });
  }

  @Test
  void refusesALateShardOnlyAfterATransactionThatIncludedAnEarlierOne() throws Exception {
    try (Connection reader = beginRepeatableRead();
        Connection writer = GATEWAY.openConnection(1)) {
      assertThat(queryText(reader, "SELECT amount FROM account WHERE id = 500")).isEqualTo("0");
      Jdbc.execute(writer, UPDATE.formatted(-50, 500) + UPDATE.formatted(50, 2500));

      assertThat(queryText(reader, "SELECT amount FROM account WHERE id = 1500")).isEqualTo("0");
      assertSqlState(
          "40001", () -> queryText(reader, "SELECT amount FROM account WHERE id = 2500"));
    }
  }

  @Test
  void commitsTheCrossShardTransactionsOfMoreClientsThanSessions() throws Exception {
    int clientCount = 600;
    CyclicBarrier allConnected = new CyclicBarrier(clientCount);
    try (Connection connection = GATEWAY.createTable("entry")) {
      Parallel.forEach(
          IntStream.range(0, clientCount).boxed().toList(),
          index -> {
            try (Connection client =
                GATEWAY.getEndpoint(index % 2).openConnection(Map.of("sslmode", "disable"))) {
              client.setAutoCommit(false);
              allConnected.await();
              Jdbc.update(client, "INSERT INTO entry (id) VALUES (?)", index % 3 * 1000 + index);
              // The first statements of the other clients exhaust every pool meanwhile.
              Thread.sleep(2000);
              Jdbc.update(
                  client, "INSERT INTO entry (id) VALUES (?)", (index + 1) % 3 * 1000 + index);
              client.commit();
            }
          });

      assertThat(queryText(connection, "SELECT count(*) FROM entry")).isEqualTo("1200");
    }
  }

  private static Connection beginRepeatableRead() throws SQLException {
    Connection connection = GATEWAY.openConnection(0);
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    return connection;
  }

  private static long querySum(Connection connection, String query) throws SQLException {
    return Jdbc.queryList(connection, query, row -> row.getLong(1)).stream().reduce(0L, Long::sum);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          relocated | INSERT INTO payment VALUES (7)
          converted | SELECT count(*) FROM reserve
          """)
  void refusesRowsThatAChangeHasCopiedSinceTheSnapshot(String table, String firstStatement)
      throws Exception {
    try (Connection operator = GATEWAY.createTable(table);
        Connection client = GATEWAY.openConnection(0)) {
      Jdbc.execute(client, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + firstStatement);
      String partition = findPartition(operator, table, 1);
      if (table.equals("relocated")) {
        // The partition must reach a shard that the INSERT has not used.
        partition = findPartition(operator, table, findShardId(operator, "payment_0"));
        GATEWAY.movePartition(partition);
      } else {
        Jdbc.execute(operator, "ALTER TABLE converted ALTER amount TYPE int USING amount + 1");
      }
      String query = "SELECT count(*) FROM " + partition;
      // This makes the gateway read the new catalog.
      assertThat(queryText(operator, query)).isEqualTo("0");
      assertSqlState("40001", () -> queryText(client, query));

      Jdbc.execute(client, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + firstStatement);
      assertThat(queryText(client, query)).isEqualTo("0");
    }
  }

  @Test
  void readsADropTogetherWithTheWritesOfItsTransaction() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("sample");
        Connection client = GATEWAY.createTable("sample_total");
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String dropped = findPartition(job, "sample", 2);
      String total = findPartition(job, "sample_total", 1);
      Jdbc.execute(job, "INSERT INTO sample VALUES (" + getFirstId(dropped) + ")");
      stallDrops(holder);
      Jdbc.execute(job, "BEGIN; INSERT INTO sample_total VALUES (" + getFirstId(total) + ")");
      Future<Long> commit =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + dropped + "; COMMIT"));
      awaitDropRecord(client, dropped);

      String query =
          "SELECT (SELECT count(*) FROM sample WHERE id = %d) + (SELECT count(*) FROM %s)"
              .formatted(getFirstId(dropped), total);
      assertThat(queryDuringDrop(executor, client, query, holder)).isEqualTo("1");
      commit.get();
    }
  }

  /** The statements have a primary key, so they run in batches. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          keyed_read  | SELECT amount FROM %s WHERE id = %d
          keyed_write | UPDATE %s SET amount = amount WHERE id = %d RETURNING amount
          """)
  void findsTheWritesOfAVisibleDropByKey(String table, String sql) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable(table + "_log");
        Connection client = GATEWAY.createTable(table);
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String dropped = findPartition(job, table + "_log", 2);
      int totalId = getFirstId(findPartition(job, table, 1));
      stallDrops(holder);
      Jdbc.execute(
          job, "BEGIN; INSERT INTO %s (id, amount) VALUES (%d, 7)".formatted(table, totalId));
      Future<Long> commit =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + dropped + "; COMMIT"));
      try {
        awaitDropRecord(client, dropped);

        assertThat(Jdbc.queryList(client, sql.formatted(table, totalId), row -> row.getInt(1)))
            .containsExactly(7);
      } finally {
        Jdbc.execute(holder, "COMMIT");
        commit.get();
      }
    }
  }

  /** The statement on the unpartitioned table commits the job on shard 0 before its drop ends. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          locked_read  | SELECT sum(amount) FROM %2$s
          locked_write | UPDATE %2$s SET amount = amount WHERE id = %3$d RETURNING amount
          locked_scan  | SELECT sum(amount) FROM %1$s WHERE id IN (%3$d, %4$d)
          """)
  void showsTheWritesOfADelayedDropToTheNextLockHolder(String table, String sql) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable(table + "_log");
        Connection client = GATEWAY.createTable(table);
        Connection holder = GATEWAY.getCluster().connectToShard(1)) {
      String dropped = findPartition(job, table + "_log", 1);
      String counter = findPartition(job, table, 2);
      int counterId = getFirstId(counter);
      String query =
          sql.formatted(table, counter, counterId, getFirstId(findPartition(job, table, 1)));
      String lock = "UPDATE " + table + "_run SET run_count = run_count + 1 RETURNING run_count";
      Jdbc.execute(job, "CREATE TABLE " + table + "_run AS SELECT 0 AS run_count");
      Jdbc.execute(job, "INSERT INTO %s (id, amount) VALUES (%d, 0)".formatted(table, counterId));
      assertThat(queryText(client, query)).isEqualTo("0");
      stallDrops(holder);
      Jdbc.execute(job, "BEGIN; " + lock + "; UPDATE " + counter + " SET amount = 1");
      Future<Long> commit =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + dropped + "; COMMIT"));
      try {
        awaitDropRecord(client, dropped);

        assertThat(queryText(client, lock)).isEqualTo("2");
        assertThat(queryText(client, query)).isEqualTo("1");
      } finally {
        Jdbc.execute(holder, "COMMIT");
        commit.get();
      }
    }
  }

  @Test
  void runsTheRoutinesOfADelayedDropForTheNextLockHolder() throws Exception {
    assertThat(callRoutineOfADelayedDrop("tariff", "", "SELECT get_tariff() FROM %s", false))
        .isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          toll | CREATE TABLE toll_archive (id int PRIMARY KEY) PARTITION BY RANGE (id); | SELECT get_toll() FROM %s
          duty | '' | INSERT INTO %s (id, amount) VALUES (%d + 1, get_duty()) RETURNING amount
          """)
  void runsTheRoutinesOfADelayedDropAfterOtherDdlOrInAnInsert(
      String table, String precedingDdl, String sql) throws Exception {
    String result = callRoutineOfADelayedDrop(table, precedingDdl, sql, true);

    assertThat(result).isEqualTo("2");
  }

  /**
   * Runs {@code sql} once shard 0 has committed the transaction that changes a routine's result
   * from 1 to 2. That transaction also has {@code precedingDdl} and a stalled drop.
   *
   * @param sql is formatted with the partition of shard 2 and its first id
   */
  private static String callRoutineOfADelayedDrop(
      String table, String precedingDdl, String sql, boolean awaitsCommit) throws Exception {
    String definition =
        "CREATE OR REPLACE FUNCTION get_" + table + "() RETURNS int IMMUTABLE RETURN ";
    String lock = "UPDATE " + table + "_run SET run_count = run_count + 1 RETURNING run_count";
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable(table + "_log");
        Connection client = GATEWAY.createTable(table);
        Connection holder = GATEWAY.getCluster().connectToShard(1)) {
      String dropped = findPartition(job, table + "_log", 1);
      Jdbc.execute(job, "CREATE TABLE " + table + "_run AS SELECT 0 AS run_count");
      Jdbc.execute(job, definition + 1);
      String partition = findPartition(job, table, 2);
      Jdbc.execute(job, "INSERT INTO " + table + " VALUES (" + getFirstId(partition) + ")");
      stallDrops(holder);
      Jdbc.execute(job, "BEGIN; " + lock + "; " + definition + 2);
      Future<Long> commit =
          executor.submit(
              () -> Jdbc.update(job, precedingDdl + "DROP TABLE " + dropped + "; COMMIT"));
      try {
        awaitDropRecord(client, dropped);
        if (awaitsCommit) {
          try (Connection shard = GATEWAY.getCluster().connectToShard(2)) {
            await()
                .atMost(Duration.ofMinutes(1))
                .until(
                    () -> queryText(shard, "SELECT count(*) FROM pg_prepared_xacts").equals("0"));
          }
        }
        assertThat(queryText(client, lock)).isEqualTo("2");
        return queryText(client, sql.formatted(partition, getFirstId(partition)));
      } finally {
        Jdbc.execute(holder, "COMMIT");
        commit.get();
      }
    }
  }

  @Test
  void readsAnotherTableWhileAStalledDropDelaysTheWritesOfItsTransaction() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("stalled");
        Connection client = GATEWAY.createTable("stalled_total");
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String dropped = findPartition(job, "stalled", 2);
      stallDrops(holder);
      Jdbc.execute(job, "BEGIN; INSERT INTO stalled_total VALUES (1), (1001), (2001)");
      Future<Long> commit =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + dropped + "; COMMIT"));
      try {
        awaitDropRecord(client, dropped);
        Future<String> read =
            executor.submit(() -> queryText(client, "SELECT count(*) FROM account"));

        assertThat(read.get(1, TimeUnit.MINUTES)).isNotNull();
      } finally {
        Jdbc.execute(holder, "COMMIT");
        commit.get();
      }
    }
  }

  @Test
  void readsTheWritesOfADropThatWaitsForAnotherPartition() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("probe");
        Connection client = GATEWAY.createTable("probe_total");
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String dropped = findPartition(job, "probe", 1);
      String delayed = findPartition(job, "probe", 2);
      String total = findPartition(job, "probe_total", 1);
      Jdbc.execute(job, "INSERT INTO probe VALUES (" + getFirstId(dropped) + ")");
      stallDrops(holder);
      Jdbc.execute(job, "BEGIN; INSERT INTO probe_total VALUES (" + getFirstId(total) + ")");
      Future<Long> commit =
          executor.submit(
              () -> Jdbc.update(job, "DROP TABLE " + dropped + ", " + delayed + "; COMMIT"));
      awaitDropRecord(client, dropped);
      String count =
          queryText(
              client,
              "SELECT (SELECT count(*) FROM probe WHERE id = %d) + (SELECT count(*) FROM %s)"
                  .formatted(getFirstId(dropped), total));
      Jdbc.execute(holder, "COMMIT");
      commit.get();

      assertThat(count).isEqualTo("1");
    }
  }

  @Test
  void readsTheWritesOfADropInATransactionThatHasUsedTheTable() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("gauge");
        Connection client = GATEWAY.createTable("gauge_total");
        Connection observer = GATEWAY.openConnection(0);
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String kept = findPartition(job, "gauge", 0);
      String dropped = findPartition(job, "gauge", 2);
      String total = findPartition(job, "gauge_total", 1);
      Jdbc.execute(job, "INSERT INTO gauge VALUES (" + getFirstId(dropped) + ")");
      Jdbc.execute(client, "BEGIN; SELECT * FROM gauge WHERE id = " + getFirstId(kept));
      stallDrops(holder);
      Jdbc.execute(job, "BEGIN; INSERT INTO gauge_total VALUES (" + getFirstId(total) + ")");
      Future<Long> commit =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + dropped + "; COMMIT"));
      awaitDropRecord(observer, dropped);
      String count =
          queryDuringDrop(
              executor,
              client,
              "SELECT (SELECT count(*) FROM gauge WHERE id = %d) + (SELECT count(*) FROM %s)"
                  .formatted(getFirstId(dropped), total),
              holder);
      Jdbc.execute(client, "COMMIT");
      commit.get();

      assertThat(count).isEqualTo("1");
    }
  }

  @Test
  void readsAChangeTogetherWithTheWritesOfItsTransaction() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("shifted");
        Connection client = GATEWAY.openConnection(0)) {
      String partition = findPartition(job, "shifted", 0);
      Jdbc.execute(job, "INSERT INTO shifted VALUES (" + getFirstId(partition) + ")");
      Jdbc.execute(job, "CREATE TABLE shift AS SELECT 0 AS value");
      String migration =
          "BEGIN; UPDATE shift SET value = value + 1;"
              + " ALTER TABLE shifted ALTER amount TYPE int USING amount + 1; COMMIT";
      Jdbc.execute(
          job, "CREATE FUNCTION get_shift() RETURNS int STABLE LANGUAGE sql AS 'TABLE shift'");
      for (int index = 0; index < 4; index++) {
        String prefix =
            index % 2 == 0
                ? "SELECT amount - value FROM shift, "
                : "SELECT amount - get_shift() FROM ";
        Future<Long> commit = executor.submit(() -> Jdbc.update(job, migration));
        while (!commit.isDone()) {
          assertThat(queryText(client, prefix + partition)).isEqualTo("0");
        }
        commit.get();
      }
    }
  }

  @Test
  void runsTheRoutinesThatAMigrationReplacesOnItsNewSchema() throws Exception {
    String routines =
        """
        CREATE OR REPLACE FUNCTION set_unit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.amount := %1$d; RETURN NEW; END';
        CREATE OR REPLACE FUNCTION subtract_unit(amount bigint) RETURNS bigint STABLE LANGUAGE sql
          RETURN amount - %1$d;
        """;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("scaled")) {
      Jdbc.execute(job, routines.formatted(0));
      Jdbc.execute(
          job,
          "CREATE TRIGGER set_unit BEFORE INSERT ON scaled FOR EACH ROW EXECUTE FUNCTION"
              + " set_unit()");
      Jdbc.execute(job, "INSERT INTO scaled (id) VALUES (0), (1000), (2000)");
      int firstId = getFirstId(findPartition(job, "scaled", 2));
      String check = "SELECT count(*) FROM scaled WHERE subtract_unit(amount) <> 0";
      AtomicInteger insertCount = new AtomicInteger();
      for (int unit = 1; unit <= 3; unit++) {
        String migration =
            "BEGIN; %s ALTER TABLE scaled ALTER amount TYPE int USING amount + 1; COMMIT"
                .formatted(routines.formatted(unit));
        Future<Long> commit = executor.submit(() -> Jdbc.update(job, migration));
        Parallel.forEach(
            List.of("", check, check + " AND id = " + firstId),
            query -> {
              try (Connection client = GATEWAY.openConnection(0)) {
                while (!commit.isDone()) {
                  if (query.isEmpty()) {
                    int id = firstId + insertCount.incrementAndGet() % 1000;
                    Jdbc.execute(
                        client,
                        "INSERT INTO scaled (id) VALUES (%d) ON CONFLICT DO NOTHING".formatted(id));
                  } else {
                    assertThat(queryText(client, query)).isEqualTo("0");
                  }
                }
              }
            });
        commit.get();
        assertThat(queryText(job, check)).isEqualTo("0");
      }
    }
  }

  @Test
  void readsAllPartitionsOfADropOrNone() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("expired");
        Connection observer = GATEWAY.openConnection(0);
        Connection client = GATEWAY.openConnection(0);
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String kept = findPartition(job, "expired", 0);
      String first = findPartition(job, "expired", 1);
      String delayed = findPartition(job, "expired", 2);
      addSecondPartitions(job, "expired");
      Jdbc.execute(job, "INSERT INTO expired VALUES (0), (1000), (2000)");
      Jdbc.execute(client, "BEGIN; SELECT * FROM " + kept);
      stallDrops(holder);
      Future<Long> drop =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + first + ", " + delayed));
      awaitDropRecord(observer, delayed);

      assertThat(queryDuringDrop(executor, client, "SELECT count(*) FROM expired", holder))
          .isEqualTo("1");
      Jdbc.execute(client, "COMMIT");
      drop.get();
    }
  }

  @Test
  void readsAllPartitionsOfADropOrNoneInALaterTransaction() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("outdated");
        Connection client = GATEWAY.openConnection(0);
        Connection holder = GATEWAY.getCluster().connectToShard(2)) {
      String kept = findPartition(job, "outdated", 0);
      String first = findPartition(job, "outdated", 1);
      String delayed = findPartition(job, "outdated", 2);
      addSecondPartitions(job, "outdated");
      assumeTrue(
          readCatalog().findTable("outdated").orElseThrow().partitions().stream()
                  .filter(partition -> partition.shardId() == 2)
                  .count()
              > 1);
      Jdbc.execute(job, "INSERT INTO outdated VALUES (0), (1000), (2000)");
      stallDrops(holder);
      Future<Long> drop =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + first + ", " + delayed));
      String count;
      try {
        awaitDropRecord(client, delayed);
        await().atMost(Duration.ofMinutes(1)).until(() -> readCatalog().drops().size() == 1);
        Jdbc.execute(client, "BEGIN; SELECT * FROM " + kept);
        count = queryDuringDrop(executor, client, "SELECT count(*) FROM outdated", holder);
        Jdbc.execute(client, "COMMIT");
      } finally {
        Jdbc.execute(holder, "COMMIT");
      }
      drop.get();

      assertThat(count).isIn("1", "3");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          delaying_read  | SELECT * FROM delaying_read_1
          delaying_write | INSERT INTO delaying_write VALUES (1001)
          """)
  void usesAPartitionWhileDelayingItsDrop(String table, String sql) throws Exception {
    try (Connection job = GATEWAY.createTable(table);
        Connection holder = GATEWAY.openConnection(0)) {
      Jdbc.execute(holder, "BEGIN; SELECT * FROM " + table + "_1");
      Future<Boolean> drop = startWaitingDrop(job, "DROP TABLE " + table + "_1");
      Throwable failure = catchThrowable(() -> Jdbc.execute(holder, sql));
      Jdbc.execute(holder, "ROLLBACK");
      drop.get();

      assertThat(failure).isNull();
    }
  }

  /** A deferred uniqueness check holds the job between its vote and the record of its drop. */
  @Test
  void usesAPartitionOrGetsARetryableErrorAfterLockingItSinceTheVote() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection job = GATEWAY.createTable("voted");
        Connection client = GATEWAY.openConnection(0);
        Connection inserter = GATEWAY.openConnection(0);
        Connection observer = GATEWAY.getCluster().connectToShard(0);
        Connection holder = GATEWAY.getCluster().connectToShard(1)) {
      String dropped = findPartition(job, "voted", 1);
      Jdbc.execute(job, "CREATE TABLE voted_run (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
      stallDrops(holder);
      Jdbc.execute(inserter, "BEGIN; INSERT INTO voted_run VALUES (1)");
      Jdbc.execute(job, "BEGIN; INSERT INTO voted_run VALUES (1)");
      Future<Long> commit =
          executor.submit(() -> Jdbc.update(job, "DROP TABLE " + dropped + "; COMMIT"));
      String waiterCount =
          "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'";
      Throwable failure;
      try {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> queryText(observer, waiterCount).equals("1"));
        Jdbc.execute(client, "BEGIN; SELECT * FROM " + dropped);
        Jdbc.execute(inserter, "ROLLBACK");
        awaitDropRecord(inserter, dropped);
        failure = catchThrowable(() -> Jdbc.execute(client, "SELECT * FROM " + dropped));
      } finally {
        for (Connection connection : List.of(inserter, client, holder)) {
          Jdbc.execute(connection, "ROLLBACK");
        }
        commit.get();
      }

      expectFailure(
          "gaps7-3: a transaction that has locked a partition since the vote loses its name",
          "42P01",
          () -> {
            if (failure != null
                && !(failure instanceof SQLException error
                    && "40001".equals(error.getSQLState()))) {
              throw failure;
            }
          });
    }
  }

  /** Shard 1 decides the commit, and a lock on its decisions keeps that in doubt on shard 2. */
  @Test
  void joinsAfterADropWhileACommitOfAnotherTableIsInDoubt() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection client = GATEWAY.createTable("trimmed");
        Connection writer = GATEWAY.createTable("undecided");
        Connection holder = GATEWAY.getCluster().connectToShard(0);
        Connection observer = GATEWAY.getCluster().connectToShard(1);
        Connection locker = GATEWAY.getCluster().connectToShard(1)) {
      String dropped = findPartition(client, "trimmed", 0);
      String join =
          "SELECT count(*) FROM %s JOIN %s USING (id)"
              .formatted(findPartition(client, "trimmed", 2), findPartition(client, "account", 2));
      String insert =
          "BEGIN; INSERT INTO undecided VALUES (%d), (%d); COMMIT"
              .formatted(
                  getFirstId(findPartition(client, "undecided", 1)),
                  getFirstId(findPartition(client, "undecided", 2)));
      // The gateway must keep the catalog of this drop, and know that no drop is pending.
      awaitConfirmedDrops();
      long dropVersion = readCatalog().version() + 1;
      Future<Throwable> drop = startDelayedDrop(client, holder, dropped);
      Jdbc.execute(holder, "COMMIT");
      drop.get();
      awaitConfirmedDrops();
      Jdbc.execute(client, "SELECT * FROM trimmed WHERE id = " + getFirstId(dropped));

      Jdbc.execute(locker, "BEGIN; LOCK lockstep_transaction.decision_v1 IN SHARE MODE");
      Future<Long> commit = executor.submit(() -> Jdbc.update(writer, insert));
      Callable<Boolean> isInDoubt =
          () ->
              queryText(
                      observer,
                      "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND"
                          + " query ~ 'record_commit_v1'")
                  .equals("1");
      await().atMost(Duration.ofMinutes(1)).until(() -> commit.isDone() || isInDoubt.call());
      Future<String> count = executor.submit(() -> queryText(client, join));
      Throwable failure = catchThrowable(() -> count.get(3, TimeUnit.SECONDS));
      assumeTrue(isInDoubt.call() && readCatalog().version() == dropVersion);
      Jdbc.execute(locker, "ROLLBACK");
      // The resolver of shard 2 can now abort the commit, so neither result is checked.
      await().atMost(Duration.ofMinutes(1)).until(() -> commit.isDone() && count.isDone());

      assertThat(failure).isNull();
    }
  }

  /**
   * Returns once gateway 0 routes without {@code partition}, whose drop waits for the transaction
   * that this begins on {@code holder}, a connection to its shard. The result is the error of the
   * DROP, or null.
   */
  private static Future<Throwable> startDelayedDrop(
      Connection job, Connection holder, String partition) throws SQLException {
    stallDrops(holder);
    FutureTask<Throwable> drop =
        new FutureTask<>(() -> catchThrowable(() -> Jdbc.execute(job, "DROP TABLE " + partition)));
    Thread.startVirtualThread(drop);
    try (Connection observer = GATEWAY.openConnection(0)) {
      awaitDropRecord(observer, partition);
    }
    return drop;
  }

  /** The tests count the pending drops. */
  @BeforeEach
  void awaitConfirmedDrops() {
    await().atMost(Duration.ofMinutes(1)).until(() -> readCatalog().drops().isEmpty());
  }

  /** Each shard gets a second partition, so a scan needs the shards of the dropped ones. */
  private static void addSecondPartitions(Connection connection, String table) throws SQLException {
    for (int index = 3; index < 6; index++) {
      Jdbc.execute(
          connection,
          "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d000) TO (%2$d999)"
              .formatted(table, index));
    }
  }

  private static Catalog readCatalog() {
    return GATEWAY.getCluster().getConnection().metadata().query(new Query.GetCatalog());
  }

  /** Commits {@code holder}, which delays a drop, once {@code query} has ended or waited 2 s. */
  private static String queryDuringDrop(
      ExecutorService executor, Connection client, String query, Connection holder)
      throws Exception {
    Future<String> result = executor.submit(() -> queryText(client, query));
    try {
      return result.get(2, TimeUnit.SECONDS);
    } catch (TimeoutException waiting) {
      Jdbc.execute(holder, "COMMIT");
      return result.get();
    } finally {
      Jdbc.execute(holder, "COMMIT");
    }
  }

  /**
   * Returns once the gateway of {@code connection} routes without {@code partition}. It polls the
   * metadata, because a retried query of a status view can commit a shard's prepared writes.
   */
  private static void awaitDropRecord(Connection connection, String partition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> readCatalog().findTableByPartition(partition).isEmpty());
    refreshCatalog(connection);
  }

  /** A gateway reads the newest catalog before it reports a key without a partition. */
  private static void refreshCatalog(Connection connection) {
    assertSqlState("23514", () -> Jdbc.execute(connection, "INSERT INTO account VALUES (9000)"));
  }

  private static String findPartition(Connection connection, String table, int shardId)
      throws SQLException {
    return queryText(
        connection,
        "SELECT partition_name FROM lockstep.partitions WHERE table_name = '%s' AND shard_id = %d"
            .formatted(table, shardId));
  }

  private static int findShardId(Connection connection, String partition) throws SQLException {
    return Integer.parseInt(
        queryText(
            connection,
            "SELECT shard_id FROM lockstep.partitions WHERE partition_name = '" + partition + "'"));
  }

  private static int getFirstId(String partition) {
    return 1000 * Integer.parseInt(partition.substring(partition.length() - 1));
  }

  private void runWithWriters(IntFunction<String> transferBuilder, Callable<Void> reader)
      throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    Parallel.forEach(
        IntStream.rangeClosed(0, WRITER_COUNT).boxed().toList(),
        index -> {
          try (Connection writer = GATEWAY.openConnection(index % 2)) {
            if (index == WRITER_COUNT) {
              reader.call();
            }
            while (index < WRITER_COUNT && !stopped.get()) {
              Jdbc.execute(writer, transferBuilder.apply(index));
              transferCount.incrementAndGet();
            }
          } finally {
            stopped.set(true);
          }
        });
  }

  /** Only the ids 200 to 299 of a partition exchange amounts with the table fee. */
  private static String buildLedgerTransfer(int index) {
    String update = UPDATE.replace("account", "ledger");
    if (index >= 5) {
      return UPDATE.replace("account", "fee").formatted(-1, index)
          + update.formatted(1, index % 3 * 1000 + 200 + index);
    }
    int debitShardId = index % 3;
    int creditShardId = index < 3 ? debitShardId : debitShardId + 1;
    return update.formatted(-1, debitShardId * 1000 + index)
        + update.formatted(1, creditShardId * 1000 + 100 + index);
  }

  private static String buildPayment(int index) {
    return "UPDATE reserve SET amount = amount - 1 WHERE id = "
        + index
        + ";"
        + UPDATE.replace("account", "payment").formatted(1, 1000 + index);
  }

  /** The writers cover each pair of shards, and all three. */
  private static String buildTransfer(int index) {
    return index < 6
        ? UPDATE.formatted(-1, index % 3 * 1000 + index)
            + UPDATE.formatted(1, (index + 1) % 3 * 1000 + index)
        : UPDATE.formatted(-3, index)
            + UPDATE.formatted(1, 1000 + index)
            + UPDATE.formatted(2, 2000 + index);
  }
}
