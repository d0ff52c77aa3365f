package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Lock holders that PostgreSQL does not remove, before the vote, at the swap and in the cleanup.
 */
class SwapBlockerTest {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES =
      new TemporaryPostgres(Map.of("autovacuum_naptime", "1s"));

  private static final String DDL = "ALTER TABLE t ADD note text; CREATE INDEX ON t (v)";

  private TableFixture table;

  @AfterEach
  void closeTable() throws SQLException {
    endWraparoundVacuum();
    table.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void wraparoundVacuumBlocksNeitherVoteNorSwapNorCleanup(Strategy strategy) throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 60_000).setStrategy(strategy);
    table.registerResource(startCanceller());
    startWraparoundVacuum();
    long partitionOid = table.queryNumber("SELECT 'p0'::regclass::oid");

    ChangeExecution change = table.buildChange(DDL);
    waitForWraparoundVacuum(partitionOid);
    change.prepare(NO_HOOK);
    waitForWraparoundVacuum(partitionOid);
    change.swap(NO_HOOK, SwapGate.NONE);
    waitForWraparoundVacuum(partitionOid);
    table.cleanUpChange(change);

    assertThat(table.queryNumber("SELECT count(*) FROM t WHERE note IS NULL")).isEqualTo(60_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void adoptedTableDoesNotVoteDuringAWraparoundVacuum(Strategy strategy) throws Exception {
    table = TableFixture.createAdoptedTable(POSTGRES, 60_000).setStrategy(strategy);
    configureSlowVacuum();
    ChangeExecution change = table.buildChange(DDL);
    startWraparoundVacuum();

    assertNoVote(change, "anti-wraparound vacuum");
    endWraparoundVacuum();

    TableFixture.waitUntilReady(change);
    change.drainSnapshots(NO_HOOK);
    table.commitChange(change);
    assertThat(table.queryNumber("SELECT count(*) FROM t WHERE note IS NULL")).isEqualTo(60_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void adoptedTableDoesNotVoteWhileASuperuserHoldsALock(Strategy strategy) throws Exception {
    table = TableFixture.createAdoptedTable(POSTGRES, 300).setStrategy(strategy);
    ChangeExecution change = table.buildChange(DDL);
    waitUntil(
        () -> {
          change.drainSnapshots(NO_HOOK);
          return !change.requiresDrain();
        });
    Connection superuser = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(superuser, "BEGIN; LOCK TABLE p1 IN ACCESS SHARE MODE");

    assertNoVote(change, "a superuser");
    Jdbc.execute(superuser, "COMMIT");

    table.commitAndCompare(change);
  }

  @Test
  void inPlaceSwapOfAnAdoptedTableNamesALongQueryAndDoesNotTerminateIt() throws Exception {
    table = TableFixture.createAdoptedTable(POSTGRES, 300).setStrategy(Strategy.IN_PLACE);
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    Connection barrier = table.openTransaction("SELECT pg_advisory_xact_lock(1)");
    Connection reader = table.openClient();
    int readerPid = Jdbc.queryOne(reader, "SELECT pg_backend_pid()", row -> row.getInt(1));
    FutureTask<Long> query =
        new FutureTask<>(
            () ->
                Jdbc.queryOne(
                    reader,
                    "SELECT count(*), pg_advisory_xact_lock(1) FROM t",
                    row -> row.getLong(1)));
    Thread.startVirtualThread(query);
    waitUntil(
        () ->
            table.queryNumber(
                    "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid = " + readerPid)
                == 1);

    // The first attempt queues behind the young query, and the second finds it long.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
          .hasFieldOrPropertyWithValue("SQLState", "55P03")
          .hasMessageContaining(String.valueOf(readerPid));
    }
    barrier.commit();

    assertThat(query.get()).isEqualTo(300);
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @CsvSource({"false, ROW EXCLUSIVE", "false, ACCESS SHARE", "true, ROW EXCLUSIVE"})
  void inPlaceChangeCommitsUnderOverlappingLongTransactions(boolean adopted, String lockMode)
      throws Exception {
    table =
        adopted
            ? TableFixture.createAdoptedTable(POSTGRES, 300)
            : TableFixture.createStandardTable(POSTGRES, 300);
    ChangeExecution change =
        table.setStrategy(Strategy.IN_PLACE).beginChange("ALTER TABLE t ADD note text");
    String lock = "LOCK t IN " + lockMode + " MODE";
    Queue<Connection> transactions =
        new ArrayDeque<>(List.of(table.openTransaction(lock), table.openTransaction(lock)));
    try (ScheduledExecutorService clients = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          clients.scheduleWithFixedDelay(
              () -> replaceOldestTransaction(transactions, lock), 500, 500, TimeUnit.MILLISECONDS);

      table.prepareChange(change);
      table.retrySwap(change, SwapGate.NONE);
    }

    table.compareSwappedChange(change);
  }

  private void replaceOldestTransaction(Queue<Connection> transactions, String sql) {
    try {
      transactions.add(table.openTransaction(sql));
      transactions.remove().close();
    } catch (SQLException terminated) {
      // The swap has terminated the new transaction.
    }
  }

  private static void assertNoVote(ChangeExecution change, String expectedWait) {
    waitUntil(() -> String.valueOf(change.getProgress().waitingFor()).contains(expectedWait));
    assertThat(change.getProgress().ready()).isFalse();
    assertThatThrownBy(() -> change.prepare(NO_HOOK)).isInstanceOf(SQLException.class);
    assertThat(change.getProgress().failure()).isNull();
  }

  private static AutovacuumCanceller startCanceller() {
    return new AutovacuumCanceller(
        POSTGRES.getAdminLogin(), POSTGRES.getAgentLogin().user(), () -> true);
  }

  private void configureSlowVacuum() throws SQLException {
    table.executeIn(
        table.getLiveNamespace(),
        """
        ALTER TABLE p0 SET (autovacuum_enabled = false, autovacuum_freeze_max_age = 100000,
          autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)
        """);
  }

  /** Each subtransaction consumes one transaction id. */
  private void startWraparoundVacuum() throws SQLException {
    configureSlowVacuum();
    table.executeIn(
        table.getControlNamespace(),
        """
        CREATE UNLOGGED TABLE consumed_ids ();
        DO 'BEGIN FOR i IN 1..110000 LOOP
          BEGIN INSERT INTO consumed_ids DEFAULT VALUES; EXCEPTION WHEN division_by_zero THEN END;
        END LOOP; END';
        DROP TABLE consumed_ids
        """);
    waitForWraparoundVacuum(table.queryNumber("SELECT 'p0'::regclass::oid"));
  }

  private void waitForWraparoundVacuum(long relationOid) {
    waitUntil(
        () ->
            table.queryNumber(
                    "SELECT count(*) FROM pg_stat_activity JOIN pg_stat_progress_vacuum USING (pid)"
                        + " WHERE query LIKE '%wraparound)' AND relid = "
                        + relationOid)
                > 0);
  }

  /** The copy of p0 has the same settings, so it needs the vacuum too. */
  private void endWraparoundVacuum() throws SQLException {
    try (var _ = startCanceller()) {
      Jdbc.execute(table.openSession(POSTGRES.getAgentLogin()), "VACUUM FREEZE");
    }
  }
}
