package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of the transactions that replay, prepare and swap, whatever the size of the data. */
class ReplayBoundsTest extends CutoverTestBase {
  private static final String BULK_INSERT =
      "INSERT INTO t SELECT 0, -i, i FROM generate_series(1, 30000) i";
  private static final String ADD_LARGE_VALUES =
      """
      ALTER TABLE t ADD payload text; ALTER TABLE t ALTER payload SET STORAGE EXTERNAL;
      INSERT INTO t SELECT 0, -i, i, 0, repeat('a', 1 << 20) FROM generate_series(1, 20) i
      """;

  @ParameterizedTest
  @ValueSource(strings = {DDL, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, v)"})
  void bulkUpdateIsReplayedInBoundedTransactions(String ddl) throws Exception {
    table.executeOnBoth("DELETE FROM p0; " + BULK_INSERT);
    ChangeExecution change = table.buildChange(ddl);
    table.executeOnBoth("UPDATE p0 SET n = 1, v = 30001 + id");
    waitUntil(() -> queryShadow("SELECT sum(n) FROM %s") == 30_000);
    assertThat(getLargestTransactionRowCount()).isLessThanOrEqualTo(2_000);
    table.commitAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {DDL, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, v)"})
  void statementsDoNotGrowWithTheUpdatesOfOneRow(String ddl) throws Exception {
    LongAccumulator maxScriptLength = new LongAccumulator(Math::max, 0);
    table
        .getEnvironment()
        .setStatementListener(script -> maxScriptLength.accumulate(script.length()));
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, -i FROM generate_series(1, 5000) i");
    table.buildChange(ddl).close();
    try (Connection client = table.openClient()) {
      Jdbc.execute(client, "SET synchronous_commit = off");
      Jdbc.execute(
          client,
          """
          DO $$ BEGIN FOR i IN 1..30000 LOOP
            UPDATE t SET n = n + 1 WHERE day = 0 AND id = 3;
            IF i % 20 = 0 THEN COMMIT; END IF;
          END LOOP; END $$
          """);
    }
    table.executeIn(table.getControlNamespace(), "UPDATE t SET n = 30000 WHERE id = 3");
    table.executeOnBoth("UPDATE t SET n = 1 WHERE id < 0; DELETE FROM t WHERE id = 6");
    table.commitAndCompare(table.reopenChange());
    assertThat(maxScriptLength.get()).isLessThan(100_000);
  }

  @Test
  void largeValuesAreReplayedInBoundedTransactions() throws Exception {
    table.executeOnBoth(ADD_LARGE_VALUES);
    ChangeExecution change = table.buildChange(DDL);
    table.executeOnBoth("UPDATE t SET n = 1, payload = repeat('b', 1 << 20) WHERE id < 0");
    waitUntil(() -> queryShadow("SELECT sum(n) FROM %s") == 20);
    assertThat(getLargestTransactionRowCount()).isLessThanOrEqualTo(8);
    table.commitAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DDL,
        "ALTER TABLE t ALTER id TYPE numeric",
        "ALTER TABLE t ALTER payload TYPE bytea USING payload::bytea"
      })
  void unchangedLargeValuesAreNotStoredAgain(String ddl) throws Exception {
    table.executeOnBoth(ADD_LARGE_VALUES + "; DELETE FROM t WHERE id < -3");
    ChangeExecution change = table.buildChange(ddl);
    List<Long> valueIds = readShadowValueIds();
    assertThat(valueIds).hasSize(3);
    Connection client = table.openClient();
    String increment = table.duplicateStatement("UPDATE t SET n = n + 1 WHERE id < 0");
    Jdbc.execute(client, increment);
    waitUntil(() -> queryShadow("SELECT sum(n) FROM %s") == 3);
    change.prepare(NO_HOOK);
    Jdbc.execute(client, increment);
    assertThat(readShadowValueIds()).isEqualTo(valueIds);

    Jdbc.execute(
        client,
        table.duplicateStatement("UPDATE t SET payload = repeat('b', 1 << 20) WHERE id = -1")
            + ";"
            + increment);
    assertThat(readShadowValueIds()).filteredOn(valueIds::contains).hasSize(2);
    table.swapAndCompare(change);
  }

  @Test
  void replayDoesNotReadUnchangedLargeValues() throws Exception {
    table.executeOnBoth(ADD_LARGE_VALUES + "; SELECT pg_stat_force_next_flush()");
    long scanCount = closeAndCountToastScans(table.buildChange(DDL));
    Jdbc.execute(table.openClient(), table.duplicateStatement("UPDATE t SET n = 1 WHERE id < 0"));
    ChangeExecution change = table.reopenChange();
    table.prepareChange(change);
    assertThat(closeAndCountToastScans(change)).isEqualTo(scanCount);
    table.swapAndCompare(table.reopenChange());
  }

  /** The replay must keep up with 33,000 rows/s, which requires idle processors. */
  @Tag("throughput")
  @ParameterizedTest
  @ValueSource(strings = {DDL, "ALTER TABLE t ALTER id TYPE numeric"})
  void prepareSucceedsBesideABulkLoader(String ddl) throws Exception {
    ChangeExecution change = table.buildChange(ddl);
    AtomicInteger batchCount = new AtomicInteger();
    ConcurrentWriters loader =
        new ConcurrentWriters(
            table,
            1,
            _ ->
                "INSERT INTO t SELECT 0, -i - 10001 * %d FROM generate_series(1, 10001) i; SELECT pg_sleep_until(now() + '0.3 s')"
                    .formatted(batchCount.getAndIncrement()),
            _ -> false);
    loader.waitForCommits(1);
    change.prepare(NO_HOOK);
    loader.waitForCommits(1);
    loader.close();
    change.swap(NO_HOOK, SwapGate.NONE);
    assertThat(table.queryNumber("SELECT count(*) FROM t WHERE id < 0"))
        .isEqualTo(10_001 * loader.getCommitCount());
  }

  /** Each lock request waits for a transaction whose rows take 400 ms to convert. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", ALTER id TYPE numeric"})
  void prepareSucceedsAlthoughEveryLockedReplayTimesOut(String keyAction) throws Exception {
    table.executeIn(
        "public",
        """
        CREATE OR REPLACE FUNCTION convert_slowly(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN PERFORM pg_sleep(n / 1000.0); RETURN n; END'
        """);
    ChangeExecution change =
        table.buildChange("ALTER TABLE t ALTER n TYPE int USING convert_slowly(n)" + keyAction);
    AtomicInteger nextId = new AtomicInteger();
    String awaitLockRequest =
        """
        ; DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = ''t''::regclass)
          AND clock_timestamp() < now() + ''3 s'' LOOP PERFORM pg_sleep(0.001); END LOOP; END'
        """;
    ConcurrentWriters writer =
        new ConcurrentWriters(
            table,
            1,
            _ ->
                table.duplicateStatement(
                        "UPDATE t SET n = 200 WHERE id = %1$d; DELETE FROM t WHERE id = 300 - %1$d; INSERT INTO t VALUES (0, -%1$d, 0, 200)"
                            .formatted(nextId.addAndGet(3)))
                    + awaitLockRequest,
            _ -> false);
    waitUntil(
        () ->
            table.queryNumber("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                > 0);
    change.prepare(NO_HOOK);
    writer.close();
    table.swapAndCompare(change);
  }

  @Test
  void lockTimeoutRepeatsOnlyItsOwnBatch() throws Exception {
    table.executeOnBoth(BULK_INSERT);
    ChangeExecution change = table.buildChange(DDL);
    Connection blocker = table.openSession(POSTGRES.getAgentLogin());
    blocker.setAutoCommit(false);
    Jdbc.execute(
        blocker, "SELECT FROM %s WHERE id = -30000 FOR UPDATE".formatted(getShadowPartition()));
    table.executeOnBoth("UPDATE t SET n = 1 WHERE id < 0");
    waitUntil(() -> queryShadow("SELECT sum(n) FROM %s") == 28_000);
    String waiters = "SELECT virtualtransaction FROM pg_locks WHERE NOT granted";
    List<String> firstWaiters = table.queryValues(waiters);
    waitUntil(() -> !firstWaiters.containsAll(table.queryValues(waiters)));
    assertThat(change.getProgress().ready()).isFalse();
    blocker.close();
    table.commitAndCompare(change);
  }

  @Test
  void bulkWriteThatCommitsDuringTheLockWaitIsNotReplayedUnderTheLock() throws Exception {
    table.executeOnBoth(BULK_INSERT);
    ChangeExecution change = table.buildChange(DDL);
    Connection writer = table.openTransaction(table.duplicateStatement("UPDATE t SET n = 1"));
    FutureTask<Boolean> commit =
        new FutureTask<>(
            () -> {
              Jdbc.execute(
                  writer,
                  "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation"
                      + " = ''t''::regclass) LOOP END LOOP; END'; COMMIT");
              return true;
            });
    Thread.ofVirtual().start(commit);
    change.prepare(NO_HOOK);
    commit.get();
    assertThat(getLargestTransactionRowCount()).isLessThanOrEqualTo(2_000);
    table.swapAndCompare(change);
  }

  @Test
  void rowsThatAwaitTheBackfillFollowWritesAndSurviveARestart() throws Exception {
    table.executeIn(
        "public",
        """
        CREATE FUNCTION fail_if_locked(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN IF pg_try_advisory_xact_lock_shared(n) THEN RETURN n; END IF; RAISE lock_not_available; END'
        """);
    LockWaitWriter lockWaitWriter = new LockWaitWriter(table);
    Queue<String> writes = new ConcurrentLinkedQueue<>();
    lockWaitWriter.setWrites(writes::poll);
    ChangeExecution change =
        table.buildChange(
            "ALTER TABLE t ALTER n TYPE int USING fail_if_locked(n), ADD UNIQUE (day, v)");
    Connection blocker = table.openTransaction("SELECT pg_advisory_xact_lock(1)");
    writes.add("INSERT INTO t SELECT 0, -generate_series(1, 10001)");
    writes.add("UPDATE t SET n = 1, v = -id WHERE id IN (1, 4, 7, 10)");
    assertThatThrownBy(() -> change.prepare(NO_HOOK)).isInstanceOf(SQLException.class);
    assertThat(lockWaitWriter.hasBackfillStarted()).isTrue();
    change.close();

    table.executeOnBoth("UPDATE t SET n = 2, v = '7' WHERE id = 1; DELETE FROM t WHERE id = 4");
    String copiedIds =
        "SELECT id FROM %s WHERE id <= 10".formatted(table.getLayout().qualifyShadow("p1"));
    assertThat(table.queryValues(copiedIds)).containsExactly("1");
    Connection staleWriter =
        table.openTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    blocker.close();
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    waitUntil(() -> table.queryValues(copiedIds).size() == 3);
    assertThatThrownBy(() -> Jdbc.execute(staleWriter, "DELETE FROM t WHERE id = 7"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    staleWriter.close();
    table.commitAndCompare(resumed);
  }

  @Test
  void backfillOutlastsARowThatMovesToAnotherPartition() throws Exception {
    LockWaitWriter lockWaitWriter = new LockWaitWriter(table);
    Queue<String> writes = new ConcurrentLinkedQueue<>();
    lockWaitWriter.setWrites(writes::poll);
    ChangeExecution change = table.buildChange(DDL);
    writes.add("INSERT INTO t SELECT 0, -generate_series(1, 10001)");
    writes.add("UPDATE t SET n = 1 WHERE id IN (1, 4, 7, 10)");
    lockWaitWriter.addBackfillWrite("UPDATE t SET day = 2 WHERE id IN (1, 4, 7, 10)");
    change.prepare(NO_HOOK);
    assertThat(table.queryNumber("SELECT count(*) FROM p2 WHERE id IN (1, 4, 7, 10)")).isEqualTo(4);
    table.swapAndCompare(change);
  }

  @Test
  void voteAndSwapModifyABoundedNumberOfPartitions() throws Exception {
    table.executeOnBoth(
        IntStream.range(3, 150)
            .mapToObj(
                "CREATE TABLE p%1$d PARTITION OF t FOR VALUES FROM (%1$d) TO (%1$d + 1)"::formatted)
            .collect(Collectors.joining(";")));
    ChangeExecution change = table.buildChange(DDL);
    ConcurrentWriters writers =
        new ConcurrentWriters(
            table,
            2,
            random ->
                table.duplicateStatement(
                    "INSERT INTO t VALUES (%d, 0) ON CONFLICT (day, id) DO UPDATE SET n = t.n + 1"
                        .formatted(random.nextInt(150))),
            _ -> false);
    writers.waitForCommits(200);
    String functionsPerTransaction =
        "SELECT count(*) FROM pg_proc WHERE pronamespace = '%s'::regnamespace GROUP BY xmin ORDER BY 1 DESC"
            .formatted(table.getLayout().workNamespace());
    change.prepare(NO_HOOK);
    assertThat(table.queryNumber(functionsPerTransaction)).isLessThanOrEqualTo(64);
    writers.waitForCommits(200);
    writers.close();
    change.swap(NO_HOOK, SwapGate.NONE);
    assertThat(table.queryNumber(functionsPerTransaction)).isLessThanOrEqualTo(64);
    table.executeOnBoth("UPDATE t SET n = n + 1; UPDATE p100 SET n = 0");
    table.compareSwappedChange(change);
  }

  /** A backend reports its statistics when it exits. */
  private long closeAndCountToastScans(ChangeExecution change) throws SQLException {
    change.close();
    waitUntil(
        () ->
            !table
                .queryValues("SELECT application_name FROM pg_stat_activity")
                .contains(table.getLayout().workNamespace()));
    return table.queryNumber(
        "SELECT idx_scan FROM pg_stat_all_tables JOIN pg_class c ON relid = reltoastrelid WHERE"
            + " c.oid = 'p0'::regclass");
  }

  private List<Long> readShadowValueIds() throws SQLException {
    String toastTable =
        table
            .queryValues(
                "SELECT reltoastrelid::regclass FROM pg_class WHERE oid = '%s'::regclass"
                    .formatted(getShadowPartition()))
            .getFirst();
    return Jdbc.queryList(
        table.openSession(POSTGRES.getAdminLogin()),
        "SELECT DISTINCT chunk_id FROM " + toastTable + " ORDER BY 1",
        row -> row.getLong(1));
  }

  private long getLargestTransactionRowCount() throws SQLException {
    return queryShadow("SELECT count(*) FROM %s WHERE n > 0 GROUP BY xmin ORDER BY 1 DESC");
  }

  private long queryShadow(String template) throws SQLException {
    return table.queryNumber(template.formatted(getShadowPartition()));
  }

  private String getShadowPartition() {
    return table.getLayout().qualifyShadow("p0");
  }
}
