package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Prepare, swap, abort and cleanup against the locks and snapshots of other sessions. */
class CutoverLockTest extends CutoverTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"t", "p1"})
  void writeThatCommitsDuringTheLockWaitIsReplayed(String relation) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Connection writer =
        table.openTransaction(
            table.duplicateStatement("DELETE FROM " + relation + " WHERE id = 1"));
    // The commit is sent with the wait, so that it happens within the short lock timeout.
    Future<Boolean> commit =
        startTask(
            () -> {
              Jdbc.execute(writer, buildCommitDuringLockWait(relation, Duration.ZERO));
              return true;
            });
    change.prepare(connection -> Jdbc.execute(connection, "SELECT count(*) FROM pg_class"));
    commit.get();
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t WHERE id = 1", "UPDATE t SET n = 1 WHERE id = 1"})
  void writerWhoseSnapshotPredatesTheCopyGetsASerializationFailure(String write) throws Exception {
    Connection writer =
        table.openTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    assertThatThrownBy(() -> Jdbc.execute(writer, write))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    writer.rollback();
    table.swapAndCompare(change);
  }

  @Test
  void openPortalFinishesOnTheOldSchemaAndDelaysOnlyTheCleanup() throws Exception {
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER v TYPE int USING 0");
    Connection reader = table.openTransaction("DECLARE pinned CURSOR FOR SELECT v FROM t");
    change.prepare(NO_HOOK);
    change.swap(NO_HOOK, SwapGate.NONE);
    assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "55P03");
    assertThat(Jdbc.queryList(reader, "FETCH ALL pinned", row -> row.getString(1)))
        .hasSize(300)
        .doesNotContain("0");
    assertThat(table.queryValues("SELECT DISTINCT v FROM t")).containsExactly("0");
    reader.commit();
    table.cleanUpChange(change);
  }

  /** The shard's part of a running cross-shard query can have ended, with its snapshot. */
  @Test
  void cleanupTerminatesNoReaderWithoutASnapshot() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.abort(NO_HOOK);
    // SET closes the portal, which releases the snapshot.
    String read = "SELECT count(*) FROM t; SET LOCAL jit = off";
    Connection reader = table.openTransaction(read);
    for (int generation = 0; generation < 4; generation++) {
      Thread.sleep(2_000);
      assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "55P03");
      Connection successor = table.openTransaction(read);
      reader.commit();
      reader = successor;
    }
    reader.commit();
    table.cleanUpChange(change);
  }

  @Test
  void cleanupEndsBesideOverlappingReaders() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.abort(NO_HOOK);
    Connection reader = table.openTransaction("SELECT count(*) FROM t");
    for (int generation = 0; generation < 3; generation++) {
      Thread.sleep(2_000);
      SQLException failure = catchThrowableOfType(SQLException.class, change::cleanUp);
      assertThat(failure == null ? null : failure.getSQLState()).isIn(null, "55P03");
      Connection successor = table.openTransaction("SELECT count(*) FROM t");
      reader.close();
      reader = successor;
    }
    Thread.sleep(2_000);
    // The fourth attempt would terminate writers.
    OpenBug.expectFailure(
        "known-13: overlapping long readers delay the cleanup without limit",
        "55P03",
        change::cleanUp);
  }

  @Test
  void prepareTerminatesNoWriteTransactionYoungerThan500Milliseconds() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    ThreadLocal<Long> startNanos = new ThreadLocal<>();
    ConcurrentWriters writers =
        new ConcurrentWriters(
            table,
            8,
            random -> {
              startNanos.set(System.nanoTime());
              return "DELETE FROM t WHERE id = 0; SELECT pg_sleep("
                  + random.nextDouble(0.1, 0.2)
                  + ")";
            },
            _ -> System.nanoTime() - startNanos.get() >= Duration.ofMillis(500).toNanos());
    writers.waitForCommits(16);
    change.prepare(NO_HOOK);
    writers.close();
    table.swapAndCompare(change);
  }

  @Test
  void swapTerminatesNoWriteTransactionYoungerThan500Milliseconds() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    Connection writer = table.openClient();
    CountDownLatch hasWritten = new CountDownLatch(1);
    Future<Boolean> terminatedEarly =
        startTask(
            () -> {
              long startNanos = System.nanoTime();
              try {
                Jdbc.execute(writer, "BEGIN; DELETE FROM t WHERE id = 0");
                hasWritten.countDown();
                Jdbc.execute(writer, buildCommitDuringLockWait("t", Duration.ofMillis(200)));
                return false;
              } catch (SQLException _) {
                return System.nanoTime() - startNanos < Duration.ofMillis(500).toNanos();
              }
            });
    hasWritten.await();
    change.swap(NO_HOOK, SwapGate.NONE);
    assertThat(terminatedEarly.get()).isFalse();
    table.cleanUpChange(change);
  }

  @Test
  void idleBlockersOfPrepareAndSwapAreTerminated() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Connection writer = table.openTransaction("DELETE FROM t WHERE id = 2");
    Connection rowLocker = table.openTransaction("SELECT FROM t WHERE id = 1 FOR UPDATE");
    change.prepare(NO_HOOK);
    assertThatThrownBy(writer::commit).isInstanceOf(SQLException.class);
    Jdbc.execute(rowLocker, "SELECT 1");
    table.swapAndCompare(change);
    assertThatThrownBy(rowLocker::commit).isInstanceOf(SQLException.class);
  }

  @Test
  void stepsNeitherWaitForAStandbyNorMissACommitThatDoes() throws Exception {
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Connection writer = table.openClient();
    ChangeExecution change = table.beginChange(DDL);
    Future<Boolean> write;
    try (var _ = requireAbsentStandby(admin)) {
      write =
          startTask(
              () -> {
                Jdbc.execute(writer, table.duplicateStatement("INSERT INTO t VALUES (1, -1, '1')"));
                return true;
              });
      waitUntil(() -> countStandbyWaits() == 2);
      change.startBuild();
      waitUntil(
          () ->
              String.valueOf(change.getProgress().waitingFor())
                  .contains("open write transactions"));
    }
    write.get();
    TableFixture.waitUntilReady(change);
    try (var _ = requireAbsentStandby(admin)) {
      change.prepare(NO_HOOK);
      change.swap(NO_HOOK, SwapGate.NONE);
    }
    table.cleanUpChange(change);
    table.executeIn(table.getControlNamespace(), DDL);
    table.assertEqualToControl();
  }

  @Test
  void abortStopsTheMirrorAlthoughAReaderBlocksDropTrigger() throws Exception {
    ChangeExecution aborted = table.buildChange(DDL);
    aborted.prepare(NO_HOOK);
    Connection reader = table.openTransaction("SELECT count(*) FROM t");
    aborted.abort(NO_HOOK);
    assertThatThrownBy(aborted::cleanUp).hasFieldOrPropertyWithValue("SQLState", "55P03");
    table.executeOnBoth("INSERT INTO t VALUES (0, -1, 'valid in the old schema')");

    ChangeExecution next = table.beginChange("ALTER TABLE t ADD x int");
    table.prepareChange(next);
    reader.close();
    await().ignoreExceptions().untilAsserted(aborted::cleanUp);
    table.swapAndCompare(next);
  }

  @Test
  void changeCommitsUnderOverlappingLongTransactions() throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    List<Future<Boolean>> clients = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String offset = "SELECT pg_sleep(%d * 0.5)".formatted(index);
      clients.add(startTask(() -> repeatLongTransactions(offset, stopped)));
    }
    ConcurrentWriters writers =
        new ConcurrentWriters(
            table,
            1,
            _ -> "SET lock_timeout = '1s'; DELETE FROM t WHERE day = 0 AND id = 0",
            _ -> false);
    waitUntil(
        () ->
            table.queryNumber("SELECT count(*) FROM pg_locks WHERE relation = 'p0'::regclass")
                >= 3);
    ChangeExecution change = table.beginChange(DDL);
    try {
      table.prepareChange(change);
      change.swap(NO_HOOK, SwapGate.NONE);
    } finally {
      stopped.set(true);
    }
    writers.close();
    for (Future<Boolean> client : clients) {
      client.get();
    }
    table.compareSwappedChange(change);
  }

  private boolean repeatLongTransactions(String offset, AtomicBoolean stopped) {
    String write = "DELETE FROM t WHERE day = 0 AND id = 0;";
    while (!stopped.get()) {
      try (Connection client = table.openClient()) {
        Jdbc.execute(client, write + offset);
        while (!stopped.get()) {
          Jdbc.execute(client, write + "SELECT pg_sleep(1.5)");
        }
      } catch (SQLException failure) {
        assertThat(failure.getSQLState()).isEqualTo("57P01");
      }
    }
    return true;
  }

  @Test
  void captureDisplacesASlowAutovacuum() throws Exception {
    Map<String, String> settings = Map.of("autovacuum_naptime", "1s");
    try (TemporaryPostgres server = new TemporaryPostgres(settings).start();
        TableFixture vacuumed = TableFixture.createStandardTable(server, 0)) {
      vacuumed.executeOnBoth(
          """
          ALTER TABLE p0 SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
          INSERT INTO t SELECT 0, i, i FROM generate_series(1, 200000) i
          """);
      waitUntil(
          () ->
              vacuumed.queryNumber(
                      "SELECT count(*) FROM pg_locks WHERE relation = 'p0'::regclass AND mode ="
                          + " 'ShareUpdateExclusiveLock'")
                  > 0);
      vacuumed.commitAndCompare(vacuumed.beginChange(DDL));
    }
  }

  private static SwapGate createAdvisoryLockGate(Connection connection) {
    return new SwapGate() {
      @Override
      public void closeGate() throws SQLException {
        Jdbc.execute(connection, "SELECT pg_advisory_lock(0)");
      }

      @Override
      public void reopenGate() {
        try {
          Jdbc.execute(connection, "SELECT pg_advisory_unlock(0)");
        } catch (SQLException failure) {
          throw new IllegalStateException(failure);
        }
      }
    };
  }

  /**
   * Behind a gate no insert fails. Without one, an insert that resolved the retired table gets
   * 40001.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noInsertReachesOnlyARetiredTable(boolean gated) throws Exception {
    // Like the agent, an admitted writer processes invalidations and sets its search path again.
    String admission =
        "SELECT pg_advisory_xact_lock_shared(0); LOCK pg_ts_template IN ACCESS SHARE MODE;"
            + "SET search_path = public, "
            + table.getLiveNamespace()
            + ";";
    SwapGate gate = gated ? createAdvisoryLockGate(table.openClient()) : SwapGate.NONE;
    AtomicInteger nextId = new AtomicInteger();
    ThreadLocal<Boolean> prepared = ThreadLocal.withInitial(() -> false);
    ConcurrentWriters writers =
        new ConcurrentWriters(
            table,
            64,
            random -> {
              LockSupport.parkNanos(Duration.ofMillis(random.nextInt(400)).toNanos());
              String prepare =
                  prepared.get()
                      ? ""
                      : "PREPARE put AS INSERT INTO t (day, id) VALUES ($1 % 3, -$1);";
              prepared.set(true);
              int id = nextId.incrementAndGet();
              return (gated ? "BEGIN;" + admission : "")
                  + prepare
                  + (random.nextBoolean()
                      ? "EXECUTE put(" + id + ")"
                      : "INSERT INTO p0 (day, id) VALUES (0, -" + id + ")")
                  + (gated ? "; COMMIT" : "");
            },
            state -> !gated && "40001".equals(state));
    for (int swap = 0; swap < 100; swap++) {
      table.commitChange(table.beginChange("ALTER TABLE t ALTER n SET DEFAULT " + swap), gate);
    }
    writers.close();
    assertThat(table.queryNumber("SELECT count(*) FROM t WHERE id < 0"))
        .isPositive()
        .isEqualTo(writers.getCommitCount());
  }

  @Test
  void vacuumOfTheShadowAcrossTheSwapCorruptsNothing() throws Exception {
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, i FROM generate_series(1, 100000) i");
    ChangeExecution change = table.buildChange("CREATE INDEX ON t (v)");
    change.prepare(NO_HOOK);
    ConcurrentWriters writers = ConcurrentWriters.startMixedWrites(table, 300);
    Connection vacuum = table.openSession(POSTGRES.getAgentLogin());
    Jdbc.execute(vacuum, "SET vacuum_cost_delay = 100; SET vacuum_cost_limit = 1");
    Future<Boolean> slowVacuum =
        startTask(
            () -> {
              // The copy is frozen, so a plain VACUUM skips its pages and can end before the swap.
              Jdbc.execute(
                  vacuum,
                  "VACUUM (DISABLE_PAGE_SKIPPING) " + table.getLayout().qualifyShadow("p0"));
              return true;
            });
    waitUntil(
        () ->
            table.queryNumber(
                    "SELECT count(*) FROM pg_stat_progress_vacuum WHERE pid = "
                        + vacuum.unwrap(PGConnection.class).getBackendPID())
                == 1);
    change.swap(NO_HOOK, SwapGate.NONE);
    writers.waitForCommits(200);
    assertThat(slowVacuum).isNotDone();
    vacuum.unwrap(PGConnection.class).cancelQuery();
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(admin, "VACUUM t");
    writers.close();
    Jdbc.execute(
        admin,
        "CREATE EXTENSION amcheck; SELECT bt_index_check(indexrelid, true) FROM pg_index WHERE"
            + " indrelid = 'p0'::regclass");
    table.cleanUpChange(change);
    table.executeIn(table.getControlNamespace(), "CREATE INDEX ON t (v)");
    table.assertEqualToControl();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void maintenanceLockOnShadowAndLogBlocksNeitherStepsNorClients(boolean reportsAge)
      throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Connection maintenance =
        table.openSession(reportsAge ? POSTGRES.getAgentLogin() : POSTGRES.getAdminLogin());
    // The cleanup requests no lock behind a transaction that is known to be older than 500 ms.
    if (!reportsAge) {
      Jdbc.execute(maintenance, "SET track_activities = off");
    }
    maintenance.setAutoCommit(false);
    Jdbc.execute(
        maintenance,
        "LOCK TABLE %s, %s IN SHARE UPDATE EXCLUSIVE MODE"
            .formatted(
                table.getLayout().getShadowTable(),
                table
                    .getLayout()
                    .qualifyWork("log_" + table.queryNumber("SELECT 'p0'::regclass::oid"))));
    table.executeOnBoth("UPDATE t SET n = 1");
    change.prepare(NO_HOOK);
    change.swap(NO_HOOK, SwapGate.NONE);
    Thread.sleep(LockPolicy.LONG_TRANSACTION_AGE);
    Future<Boolean> cleanup =
        startTask(
            () -> {
              change.cleanUp();
              return true;
            });
    waitUntil(
        () ->
            (reportsAge && cleanup.isDone())
                || table.queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
    Jdbc.execute(table.openClient(), "SET lock_timeout = '1ms'; UPDATE t SET n = n + 1");
    assertThatThrownBy(cleanup::get).cause().hasFieldOrPropertyWithValue("SQLState", "55P03");
    maintenance.commit();
    table.cleanUpChange(change);
    assertThat(table.queryNumber("SELECT sum(n) FROM t")).isEqualTo(600);
  }

  /** Each writer delays the lock by 20 ms, which is below the timeout; their sum is above it. */
  @Test
  void lockTimeoutCoversAllPartitionsOfAnAttempt() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    List<Future<Boolean>> commits = new ArrayList<>();
    for (String partition : List.of("p0", "p1", "p2")) {
      Connection writer = table.openTransaction("LOCK " + partition + " IN ROW EXCLUSIVE MODE");
      commits.add(
          startTask(
              () -> {
                Jdbc.execute(writer, buildCommitDuringLockWait(partition, Duration.ofMillis(20)));
                return true;
              }));
    }
    AtomicInteger attemptCount = new AtomicInteger();
    change.prepare(_ -> attemptCount.incrementAndGet());
    assertThat(attemptCount).hasValueGreaterThan(1);
    waitUntil(() -> commits.stream().allMatch(Future::isDone));
    table.swapAndCompare(change);
  }

  @Test
  void eachLockAttemptIsANewTransaction() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Connection writer =
        table.openTransaction(table.duplicateStatement("DELETE FROM t WHERE id = 1"));
    List<Long> transactionIds = new ArrayList<>();
    change.prepare(
        connection -> {
          transactionIds.add(
              Jdbc.queryOne(connection, "SELECT txid_current()", row -> row.getLong(1)));
          if (transactionIds.size() == 2) {
            writer.commit();
          }
        });
    assertThat(transactionIds).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    table.swapAndCompare(change);
  }

  /** Returns SQL that commits {@code delay} after a lock request for {@code relation} blocks. */
  static String buildCommitDuringLockWait(String relation, Duration delay) {
    return """
    DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = ''%s''::regclass)
      LOOP PERFORM pg_sleep(0.001); END LOOP; PERFORM pg_sleep(%d / 1000.0); END'; COMMIT
    """
        .formatted(relation, delay.toMillis());
  }

  private static Future<Boolean> startTask(Callable<Boolean> body) {
    FutureTask<Boolean> task = new FutureTask<>(body);
    Thread.ofVirtual().start(task);
    return task;
  }

  /** Makes commits wait for a standby that does not exist. One probe commit is left waiting. */
  private AutoCloseable requireAbsentStandby(Connection admin) throws SQLException {
    setStandbyNames(admin, "absent");
    Connection probe = table.openSession(POSTGRES.getAgentLogin());
    AtomicBoolean effective = new AtomicBoolean();
    Future<Boolean> probing =
        startTask(
            () -> {
              while (!effective.get()) {
                Jdbc.execute(probe, "CREATE TABLE public.probe (); DROP TABLE public.probe");
              }
              return true;
            });
    waitUntil(() -> countStandbyWaits() == 1);
    effective.set(true);
    return () -> {
      setStandbyNames(admin, "");
      probing.get();
    };
  }

  private long countStandbyWaits() throws SQLException {
    return table.queryNumber("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
  }

  private static void setStandbyNames(Connection admin, String names) throws SQLException {
    Jdbc.execute(admin, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    Jdbc.execute(admin, "SELECT pg_reload_conf()");
  }
}
