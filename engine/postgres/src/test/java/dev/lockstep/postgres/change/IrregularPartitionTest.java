package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes an adopted table that has a DEFAULT partition and a partition in another schema. */
class IrregularPartitionTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String IN_PLACE_DDL =
      "ALTER TABLE t ADD x int DEFAULT 1; CREATE INDEX ON t (n)";
  private static final String DDL =
      IN_PLACE_DDL + "; ALTER TABLE t ADD CHECK (n >= 0), ADD UNIQUE (day, v)";

  private static final String WRITES =
      "UPDATE t SET n = n + 1 WHERE id % 50 < 3; UPDATE t SET day = day + 20 WHERE id = (SELECT"
          + " min(id) FROM t WHERE day = 0)";

  private static final String BEGIN_WRITE =
      "BEGIN; SET LOCAL statement_timeout = '60s'; LOCK t IN ROW EXCLUSIVE MODE";

  /** Moves the rows of day 5 from the DEFAULT partition to a new one. */
  private static final String SPLIT_DEFAULT =
      """
      CREATE TABLE p5 (LIKE t INCLUDING DEFAULTS);
      WITH moved AS (DELETE FROM other WHERE day = 5 RETURNING *) INSERT INTO p5 TABLE moved;
      ALTER TABLE t ATTACH PARTITION p5 FOR VALUES FROM (5) TO (6)
      """;

  private static final String SPLIT_AND_DROP =
      SPLIT_DEFAULT + "; DROP TABLE p1; INSERT INTO t VALUES (1, 1)";

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createAdoptedTable(POSTGRES, 6_000);
    executeOnBoth(
        """
        CREATE TABLE other PARTITION OF t DEFAULT;
        INSERT INTO t SELECT 5 + i % 2, i, i FROM generate_series(1, 2000) i;
        CREATE SCHEMA {archive} CREATE TABLE t (); ALTER TABLE p0 SET SCHEMA {archive};
        COMMENT ON TABLE {archive}.p0 IS 'archived'; CREATE INDEX local_index ON {archive}.p0 (v)
        """);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"IN_PLACE", "COPY"})
  void partitionsSurviveAnAbortAndACommit(Strategy strategy) throws Exception {
    ChangeExecution aborted = table.setStrategy(strategy).beginChange(IN_PLACE_DDL);
    table.prepareChange(aborted);
    executeOnBoth(WRITES);
    table.abortAndCompare(aborted);

    table.buildChange(IN_PLACE_DDL).close();
    executeOnBoth(WRITES);
    ChangeExecution change = table.reopenChange();
    table.prepareChange(change);
    executeOnBoth(WRITES);
    table.retrySwapAndCompare(change);
  }

  @Test
  void copyFollowsPartitionDdlThatChangesTheKeysOfTheDefaultPartition() throws Exception {
    table.buildChange(DDL).close();
    // The log of the DEFAULT partition is not replayed before the agent sees the new partition.
    executeOnBoth(SPLIT_AND_DROP);
    ChangeExecution change = table.reopenChange();
    drainAndCommit(change);
  }

  @Test
  void runningCopyFollowsASplitOfTheDefaultPartition() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 500);
    executeOnBoth(SPLIT_AND_DROP);

    drainAndCommit(change);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFollowsAPartitionToAnotherSchema(boolean isReady) throws Exception {
    ChangeExecution change =
        isReady ? table.buildChange(DDL) : table.startThrottledChange(DDL, 500);

    executeOnBoth(
        "ALTER TABLE p1 SET SCHEMA {archive}; ALTER TABLE other SET SCHEMA {archive};" + WRITES);

    drainAndCommit(change);
  }

  @Test
  void captureThatWaitsForAWriterDoesNotDeadlockItsSplit() throws Exception {
    table.executeIn(table.getControlNamespace(), SPLIT_AND_DROP);
    Connection job = table.openSession(POSTGRES.getAgentLogin());
    Jdbc.execute(
        job,
        "SET search_path = "
            + table.getLiveNamespace()
            + "; BEGIN; LOCK other IN ROW EXCLUSIVE MODE");
    ChangeExecution change = table.beginChange(DDL);
    change.startBuild();

    Jdbc.execute(
        job,
        """
        DO $$ BEGIN
          WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'other'::regclass AND NOT granted) LOOP
          END LOOP;
          LOCK other;
        END $$; %s; COMMIT
        """
            .formatted(SPLIT_AND_DROP));

    drainAndCommit(change);
  }

  @Test
  void voteThatWaitsForAWriterDoesNotDeadlockItsDdl() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    FutureTask<Throwable> vote =
        new FutureTask<>(() -> catchThrowable(() -> change.prepare(TableFixture.NO_HOOK)));
    try (Connection first = table.openSession(POSTGRES.getAgentLogin());
        Connection second = table.openSession(POSTGRES.getAgentLogin())) {
      Jdbc.execute(first, BEGIN_WRITE);
      Thread.startVirtualThread(vote);
      OpenBug.expectFailure(
          "vote-deadlock: the vote deadlocks with a direct writer that then runs DDL",
          "40P01",
          () ->
              TableFixture.waitUntil(
                  () ->
                      tryLockDuringRequest(first, second) || tryLockDuringRequest(second, first)));
    } finally {
      assertThat(vote.get(TableFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isNull();
    }
  }

  /**
   * Returns whether {@code writer} got an exclusive lock while one request of the vote was waiting
   * both before and afterwards. The vote repeats a request that timed out once its blocker has
   * ended, so {@code successor} replaces {@code writer}.
   */
  private static boolean tryLockDuringRequest(Connection writer, Connection successor)
      throws SQLException {
    Jdbc.execute(
        writer,
        """
        DO $$ DECLARE
          deadline timestamptz = clock_timestamp() + '100 ms';
          waiter text;
          overlapped boolean = false;
        BEGIN
          WHILE waiter IS NULL AND clock_timestamp() < deadline LOOP
            SELECT virtualtransaction INTO waiter FROM pg_locks WHERE relation = 't'::regclass AND NOT granted;
          END LOOP;
          IF waiter IS NOT NULL THEN
            BEGIN
              LOCK ONLY t;
              overlapped = EXISTS (
                SELECT FROM pg_locks WHERE relation = 't'::regclass AND NOT granted AND virtualtransaction = waiter);
              RAISE 'unlock';
            EXCEPTION WHEN raise_exception THEN NULL;
            END;
          END IF;
          PERFORM set_config('test.overlapped', overlapped::text, true);
        END $$
        """);
    boolean overlapped = Jdbc.queryOne(writer, "SHOW test.overlapped", row -> row.getBoolean(1));
    Jdbc.execute(successor, BEGIN_WRITE);
    Jdbc.execute(writer, "ROLLBACK");
    return overlapped;
  }

  @Test
  void unfinishedCopyFollowsASplitOfTheDefaultPartition() throws Exception {
    table.startThrottledChange(DDL, 500).close();
    executeOnBoth(SPLIT_AND_DROP);
    drainAndCommit(table.reopenChange());
  }

  @ParameterizedTest
  @EnumSource(names = {"IN_PLACE", "COPY"})
  void swapFollowsPartitionDdlSinceTheVote(Strategy strategy) throws Exception {
    ChangeExecution change = table.setStrategy(strategy).beginChange(IN_PLACE_DDL);
    table.prepareChange(change);
    executeOnBoth(SPLIT_DEFAULT + "; ALTER TABLE p1 SET SCHEMA {archive};" + WRITES);
    table.retrySwapAndCompare(change);
  }

  @ParameterizedTest
  @EnumSource(names = {"IN_PLACE", "COPY"})
  void indexNameThatIsUsedInThePartitionsSchemaIsRefused(Strategy strategy) throws Exception {
    executeOnBoth("CREATE TABLE {archive}.p0_n_idx ()");

    assertThatThrownBy(
            () -> table.setStrategy(strategy).commitChange(table.beginChange(IN_PLACE_DDL)))
        .hasMessageContaining("relation \"p0_n_idx\" already exists");
    assertThat(table.queryNumber("SELECT count(*) FROM t")).isEqualTo(8_000);
  }

  /** Repeats the drain as an agent does, until the copy has followed the direct DDL. */
  private void drainAndCommit(ChangeExecution change) throws Exception {
    change.setControls(ChangeControls.DEFAULT);
    change.startBuild();
    await()
        .atMost(TableFixture.TIMEOUT)
        .pollInSameThread()
        .failFast(() -> assertThat(change.getProgress().failure()).isNull())
        .ignoreExceptionsMatching(
            failure ->
                failure instanceof SQLException error
                    && (SqlFailures.isTransient(error)
                        || SqlState.NOT_IN_PREREQUISITE_STATE.equals(error.getSQLState())))
        .untilAsserted(
            () -> {
              TableFixture.waitUntilReady(change);
              change.drainSnapshots(TableFixture.NO_HOOK);
            });
    change.prepare(TableFixture.NO_HOOK);
    table.retrySwapAndCompare(change);
  }

  private void executeOnBoth(String script) throws SQLException {
    for (String namespace : new String[] {table.getControlNamespace(), table.getLiveNamespace()}) {
      table.executeIn(namespace, script.replace("{archive}", namespace + "_archive"));
    }
  }
}
