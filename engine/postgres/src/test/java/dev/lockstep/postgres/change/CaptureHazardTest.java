package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitForFailure;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static dev.lockstep.postgres.change.TableFixture.waitUntilReady;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The known ways in which capture, copy and replay lose or corrupt rows. */
class CaptureHazardTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final int ROW_COUNT = 9_000;
  private static final String DDL =
      "ALTER TABLE t ALTER id TYPE bigint, ALTER v TYPE int USING v::int; CREATE INDEX ON t (v)";
  private static final String KEY_CONVERSION_DDL = "ALTER TABLE t ALTER id TYPE text";
  private static final String UNIQUE_DDL = "CREATE UNIQUE INDEX ON t (day, v)";

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createStandardTable(POSTGRES, ROW_COUNT);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void conversionIgnoresTheWritersTimeZone() throws Exception {
    table.executeOnBoth("ALTER TABLE t ADD at timestamp DEFAULT '2030-01-01 12:00'");
    ChangeExecution change =
        table.beginChange(
            table.planChange(
                "ALTER TABLE t ALTER at TYPE timestamptz", Map.of("TimeZone", "America/New_York")));
    change.startBuild();
    waitUntilReady(change);
    Connection client = table.openClient();
    Jdbc.execute(client, "SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES (0, -1)");
    change.prepare(NO_HOOK);
    Jdbc.execute(client, "INSERT INTO t VALUES (0, -2)");
    change.swap(NO_HOOK, SwapGate.NONE);
    assertThat(table.queryNumber("SELECT count(*) FROM t WHERE at = '2030-01-01 17:00+00'"))
        .isEqualTo(ROW_COUNT + 2);
  }

  @Test
  void deferrableConstraintIsNotCheckedWithinAMirroredStatement() throws Exception {
    table.executeOnBoth(
        "ALTER TABLE t ADD UNIQUE (day, v) DEFERRABLE; ALTER TABLE p0 ADD UNIQUE (v) DEFERRABLE");
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER n TYPE bigint");
    change.prepare(NO_HOOK);
    table.executeOnBoth("UPDATE t SET v = 9 - id WHERE id IN (3, 6)");
    assertThatThrownBy(() -> Jdbc.execute(table.openClient(), "UPDATE t SET v = 1 WHERE id = 4"))
        .hasFieldOrPropertyWithValue("SQLState", "23505");
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {DDL, "ALTER TABLE t ALTER id TYPE numeric"})
  void mirrorKeepsTheWriteOfANestedStatement(String ddl) throws Exception {
    ChangeExecution change = table.buildChange(ddl);
    change.prepare(NO_HOOK);
    int id = 0;
    for (String outerWrite :
        List.of(
            "UPDATE t SET n = 1 WHERE id = %d",
            "UPDATE t SET id = -id WHERE id = %d",
            "UPDATE t SET day = (day + 1) %% 3 WHERE id = %d",
            "INSERT INTO t VALUES (0, -%d)")) {
      for (String nestedWrite :
          List.of(
              "UPDATE t SET n = 2 WHERE id = $1",
              "UPDATE t SET id = id + 100000 WHERE id = $1",
              "DELETE FROM t WHERE id = $1",
              "SELECT FROM t WHERE id = $1 FOR UPDATE")) {
        table.executeOnBoth(buildNestedWrite(outerWrite.formatted(++id), nestedWrite));
      }
    }
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DDL,
        "ALTER TABLE t ALTER id TYPE numeric, ADD UNIQUE (day, v)",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, id) DEFERRABLE",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, id, n)"
      })
  void nestedStatementInsertsAKeyThatTheOuterOneHasFreed(String ddl) throws Exception {
    ChangeExecution change = table.buildChange(ddl);
    change.prepare(NO_HOOK);
    String insert = "INSERT INTO t VALUES (abs($1) % 3, abs($1), $1 + 100000)";
    String delete = "; DELETE FROM t WHERE id = abs($1)";
    int id = 0;
    for (String isolation : List.of("READ COMMITTED", "REPEATABLE READ")) {
      for (String outerWrite : List.of("DELETE FROM t", "UPDATE t SET id = -id")) {
        for (String nestedWrite :
            List.of(
                insert,
                insert + "; UPDATE t SET n = 2 WHERE id = abs($1)",
                insert + delete,
                insert + delete + ";" + insert)) {
          id += 3;
          String write =
              buildNestedWrite(
                  outerWrite + " WHERE id IN (%d, %1$d + 1)".formatted(id), nestedWrite);
          // The last statement is lost if the mirror expects a further delete of that key.
          table.executeIn(
              "public",
              "COMMIT; BEGIN ISOLATION LEVEL %s; %s; COMMIT"
                  .formatted(
                      isolation,
                      table.duplicateStatement(write + "; DELETE FROM t WHERE id = " + id)));
        }
      }
    }
    table.swapAndCompare(change);
  }

  @Test
  void repeatableReadInsertsAFreedKeyAfterARolledBackUpdate() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    int id = 0;
    for (String isolation : List.of("REPEATABLE READ", "SERIALIZABLE")) {
      id += 3;
      table.openTransaction("UPDATE t SET n = 1 WHERE id = " + id).rollback();
      String write =
          buildNestedWrite("DELETE FROM t WHERE id = " + id, "INSERT INTO t VALUES (0, $1, $1)");

      table
          .openTransaction(
              "SET TRANSACTION ISOLATION LEVEL %s; %s"
                  .formatted(isolation, table.duplicateStatement(write)))
          .commit();
    }
    table.swapAndCompare(change);
  }

  @Test
  void oldSnapshotInsertsAKeyThatAnotherTransactionHasFreed() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    Connection writer =
        table.openTransaction(
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "
                + table.duplicateStatement("DELETE FROM t WHERE id = 6"));
    table.executeOnBoth("DELETE FROM t WHERE id = 3");
    Jdbc.execute(writer, table.duplicateStatement("INSERT INTO t VALUES (0, 3, '33')"));
    writer.commit();
    table.swapAndCompare(change);
  }

  @Test
  void nestedStatementCannotOverwriteARowWithTheSameNewKey() throws Exception {
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER id TYPE int USING abs(id)");
    change.prepare(NO_HOOK);
    String write =
        buildNestedWrite("INSERT INTO t VALUES (0, -3)", "UPDATE t SET n = 2 WHERE id = $1");
    assertThatThrownBy(() -> table.executeOnBoth(write))
        .hasFieldOrPropertyWithValue("SQLState", "55006");
    table.swapAndCompare(change);
  }

  /** Runs {@code nestedWrite} for each id that {@code outerWrite} writes, before its triggers. */
  private static String buildNestedWrite(String outerWrite, String nestedWrite) {
    return """
    CREATE OR REPLACE FUNCTION pg_temp.run_write(id int) RETURNS void LANGUAGE plpgsql
      AS 'BEGIN EXECUTE ''%s'' USING id; END';
    WITH written AS (%s RETURNING id) SELECT pg_temp.run_write(id) FROM written
    """
        .formatted(nestedWrite, outerWrite);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE p0 DISABLE TRIGGER USER; DELETE FROM p0; ALTER TABLE p0 ENABLE TRIGGER USER",
        "ALTER TABLE p0 DISABLE TRIGGER %1$s; DELETE FROM p0; ALTER TABLE p0 ENABLE ALWAYS TRIGGER"
            + " %1$s",
        "DROP TRIGGER %s ON p0; DELETE FROM p0"
      })
  void modifiedCaptureTriggerFailsTheChange(String script) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    table.executeIn(
        table.getLiveNamespace(), script.formatted(table.getLayout().getTemporaryName("rows")));
    table.executeIn(table.getControlNamespace(), "DELETE FROM p0");
    assertThatThrownBy(() -> change.prepare(NO_HOOK)).isInstanceOf(SQLException.class);
    assertThat(change.getProgress().failure().message()).contains("outside Lockstep", "p0");
    table.abortAndCompare(change);
  }

  @Test
  void keyWithoutAHashFunctionIsReplayedInParallel() throws Exception {
    table.executeOnBoth("ALTER TABLE t ALTER id TYPE money");
    table.buildChange("ALTER TABLE t ALTER n TYPE bigint").close();
    table.executeOnBoth("UPDATE t SET n = 1");
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    waitUntilReady(resumed);
    table.executeOnBoth("UPDATE t SET n = 2");
    table.commitAndCompare(resumed);
  }

  @Test
  void uniqueValuesThatMoveBetweenRowsDoNotAbortAParallelReplay() throws Exception {
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, -i FROM generate_series(1, 25000) i");
    table.buildChange(UNIQUE_DDL).close();
    table.executeOnBoth(
        "UPDATE t SET n = 1 WHERE id < 0; UPDATE t SET v = -25001 - id WHERE id < 0");
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    waitUntilReplayed("p0");
    table.executeOnBoth("UPDATE t SET n = 2 WHERE id < 0; UPDATE t SET v = id WHERE id < 0");
    table.commitAndCompare(resumed);
  }

  @Test
  void entryThatCommitsAfterALaterOneIsReplayed() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Connection early =
        table.openTransaction(table.duplicateStatement("DELETE FROM t WHERE id = 3"));
    table.executeOnBoth("UPDATE t SET n = 5 WHERE id = 6");
    waitUntilReplayed("p0");
    early.commit();
    table.commitAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {DDL, KEY_CONVERSION_DDL})
  void hotUpdatesAndUpsertsInEveryPhaseArePreserved(String ddl) throws Exception {
    ConcurrentWriters writers = ConcurrentWriters.startMixedWrites(table, ROW_COUNT + 1000);
    ChangeExecution change = table.startThrottledChange(ddl, 3000);
    writers.waitForCommits(1500);
    waitUntilReady(change);
    writers.waitForCommits(500);
    change.prepare(NO_HOOK);
    writers.waitForCommits(500);
    writers.close();
    table.swapAndCompare(change);
  }

  @Test
  void insertThatIsOpenWhenTheChangeStartsSurvives() throws Exception {
    Connection writer =
        table.openTransaction(table.duplicateStatement("INSERT INTO t VALUES (1, 1000000, '1')"));
    ChangeExecution change = table.beginChange(DDL);
    change.startBuild();
    waitUntil(
        () ->
            String.valueOf(change.getProgress().waitingFor()).contains("open write transactions"));
    assertThat(change.getProgress().ready()).isFalse();
    table.executeOnBoth("INSERT INTO t VALUES (1, 1000001, '2')");
    writer.commit();
    table.commitAndCompare(change);
  }

  @Test
  void duplicateBeforePrepareFailsTheChange() throws Exception {
    ChangeExecution change = table.buildChange(UNIQUE_DDL);
    table.executeOnBoth("INSERT INTO t VALUES (0, -1, '3')");
    assertThatThrownBy(() -> change.prepare(NO_HOOK)).isInstanceOf(SQLException.class);
    assertThat(waitForFailure(change).sqlState()).isEqualTo("23505");
    assertThat(waitForFailure(change).message()).contains("partition p0", "(day, id)=(0, -1)");
    table.abortAndCompare(change);
  }

  @Test
  void duplicateAfterPrepareIsRefused() throws Exception {
    ChangeExecution change = table.buildChange(UNIQUE_DDL);
    change.prepare(NO_HOOK);
    assertThatThrownBy(() -> table.executeOnBoth("INSERT INTO t VALUES (0, -1, '3')"))
        .hasFieldOrPropertyWithValue("SQLState", "23505");
    table.swapAndCompare(change);
  }

  @Test
  void keyConversionThatMergesTwoRowsFailsTheChange() throws Exception {
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER id TYPE int USING abs(id)");
    table.executeOnBoth("INSERT INTO t VALUES (0, -3, '1'); UPDATE t SET n = 1 WHERE id = -3");
    assertThat(waitForFailure(change).sqlState()).isEqualTo("23505");
    table.abortAndCompare(change);
  }

  @Test
  void logStaysSmallWhileALongQueryBlocksVacuum() throws Exception {
    // A key conversion logs every insert.
    ChangeExecution change = table.buildChange(KEY_CONVERSION_DDL);
    Connection reader =
        table.openTransaction(
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
    for (int round = 0; round < 30; round++) {
      table.executeOnBoth(
          "INSERT INTO t SELECT 0, -i - 5000 * %d, i FROM generate_series(1, 5000) i"
              .formatted(round));
      waitUntilReplayed("p0");
    }
    // 150,000 entries occupy 6 MiB.
    assertThat(
            table.queryNumber(
                "SELECT sum(pg_relation_size(oid)) FROM pg_class WHERE relnamespace = '%s'::regnamespace"
                    .formatted(table.getLayout().workNamespace())))
        .isLessThan(2 << 20);
    reader.close();
    table.commitAndCompare(change);
  }

  @Test
  void largeBacklogWithdrawsReadinessUntilItShrinks() throws Exception {
    table.executeIn(
        "public",
        """
        CREATE FUNCTION wait_for_lock(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(18, n); RETURN n; END'
        """);
    ChangeExecution change =
        table.buildChange("ALTER TABLE t ALTER n TYPE int USING wait_for_lock(n)");
    Connection replayBlocker = table.openTransaction("SELECT pg_advisory_xact_lock(18, 1)");
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, i, 1 FROM generate_series(1, 51000) i");
    waitUntil(() -> !change.getProgress().ready());
    assertThat(change.getProgress().waitingFor()).contains("backlog of 51000");
    replayBlocker.close();
    table.commitAndCompare(change);
  }

  @Test
  void shrinkingDiskSuspendsTheChangeAndNotTheWriters() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 500);
    table.getEnvironment().setFreeDiskBytes(DiskGuard.RESERVE_BYTES - 1);
    assertThat(TableFixture.waitForDiskShortage(change)).contains("the primary: 511 MiB are free");
    table.executeOnBoth("INSERT INTO t VALUES (0, -1, '1')");
    table.getEnvironment().setFreeDiskBytes(Long.MAX_VALUE);
    table.commitAndCompare(change);
  }

  @Test
  void smallCopySurvivesADiskThatOtherFilesFill() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 500);
    table.getEnvironment().setFreeDiskBytes(0);
    TableFixture.waitForDiskShortage(change);
    // A change checks the reserve at least once a second.
    Thread.sleep(2_000);
    table.getEnvironment().setFreeDiskBytes(Long.MAX_VALUE);
    table.commitAndCompare(change);
  }

  @Test
  void copyThatTakesTheReserveFailsTheChangeAndNotTheWriters() throws Exception {
    table.executeOnBoth("UPDATE t SET v = lpad(v, 1900, '0')");
    table.executeOnBoth("INSERT INTO t SELECT day, id + " + ROW_COUNT + " + 1, v FROM t");
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER n TYPE bigint");
    table.getEnvironment().setFreeDiskBytes(8_192);
    assertThat(waitForFailure(change).sqlState()).isEqualTo("53100");
    table.executeOnBoth("INSERT INTO t VALUES (0, -1, '1')");
    table.abortAndCompare(change);
  }

  @Test
  void copyThatCannotFitWaitsBeforeItsFirstRow() throws Exception {
    table
        .getEnvironment()
        .setFreeDiskBytes(DiskGuard.RESERVE_BYTES + DiskGuard.MIN_MARGIN_BYTES + 100_000);
    ChangeExecution change = table.beginChange(DDL);
    change.startBuild();
    TableFixture.waitForDiskShortage(change);
    assertThat(table.queryNumber("SELECT count(*) FROM " + table.getLayout().getShadowTable()))
        .isZero();
    table.getEnvironment().setFreeDiskBytes(Long.MAX_VALUE);
    table.commitAndCompare(change);
  }

  @Test
  void terminatedBackendsNeverYieldAPartialCopy() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 4000);
    ConcurrentWriters writers = ConcurrentWriters.startMixedWrites(table, ROW_COUNT);
    long terminatedCount = 0;
    while (terminatedCount < 150 && !change.getProgress().ready()) {
      writers.waitForCommits(100);
      terminatedCount +=
          table.queryNumber(
              "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = '%s'"
                  .formatted(table.getLayout().workNamespace()));
      assertThat(change.getProgress().failure()).isNull();
    }
    assertThat(terminatedCount).isPositive();
    writers.close();
    change.close();
    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void resumeCopiesExactlyTheChunksThatDidNotCommit() throws Exception {
    table.executeIn(
        "public",
        "CREATE FUNCTION wait_at_first_row(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN"
            + " IF id = 3 THEN PERFORM pg_advisory_xact_lock_shared(-28); END IF; RETURN id; END'");
    Connection blocker = table.openTransaction("SELECT pg_advisory_xact_lock(-28)");
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, i FROM generate_series(1, 100000) i");
    ChangeExecution change =
        table.beginChange("ALTER TABLE t ALTER n TYPE int USING wait_at_first_row(id)");
    change.startBuild();
    String lastRowVersion =
        "SELECT xmin || ' ' || ctid FROM "
            + table.getLayout().qualifyShadow("p0")
            + " WHERE id = -100000";
    waitUntil(() -> !table.queryValues(lastRowVersion).isEmpty());
    List<String> copiedVersion = table.queryValues(lastRowVersion);
    change.close();
    blocker.close();
    assertThat(
            table.queryValues(
                "SELECT id FROM " + table.getLayout().qualifyShadow("p0") + " WHERE id = 3"))
        .isEmpty();

    ChangeExecution resumed = table.reopenChange();
    table.prepareChange(resumed);
    assertThat(table.queryValues(lastRowVersion)).isEqualTo(copiedVersion);
    table.swapAndCompare(resumed);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void copyOfAnEarlierFormatResumes(int version) throws Exception {
    table.startThrottledChange(DDL, 500).close();
    table.executeIn(
        table.getLayout().workNamespace(),
        "ALTER TABLE partitions DROP start_block, DROP incarnation%s; UPDATE change SET format_version = %d"
            .formatted(version == 2 ? ", DROP build_mode" : "", version));
    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void restartsAtArbitraryPointsLoseNothing() throws Exception {
    table.executeOnBoth("INSERT INTO t SELECT i % 3, -i, i FROM generate_series(1, 90000) i");
    ConcurrentWriters writers = ConcurrentWriters.startMixedWrites(table, ROW_COUNT);
    table.beginChange(DDL).close();
    boolean ready = false;
    for (int commitCount = 5; !ready; commitCount += 5) {
      try (ChangeExecution change = table.reopenChange()) {
        change.startBuild();
        writers.waitForCommits(commitCount);
        assertThat(change.getProgress().failure()).isNull();
        ready = change.getProgress().ready();
      }
    }
    table.prepareChange(table.reopenChange());
    writers.close();
    table.swapAndCompare(table.reopenChange());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0     | 22P02 | ALTER TABLE t ALTER v TYPE int USING v::int
          60000 | 22P02 | ALTER TABLE t ALTER v TYPE int USING v::int
          60000 | 22P02 | CREATE INDEX ON t ((v::int))
          60000 | 23505 | CREATE UNIQUE INDEX ON t (day, (id % 1000000))
          0     | 22001 | ALTER TABLE t ALTER v TYPE varchar(6)
          0     | 22001 | ALTER TABLE t ALTER v TYPE char(6)[] USING ARRAY[v]
          0     | 23502 | ALTER TABLE t ALTER n SET NOT NULL
          60000 | 23514 | ALTER TABLE t ADD CHECK (length(v) < 7)
          """)
  void rejectedRowIsNamedAndALaterChangeSucceeds(int extraRowCount, String sqlState, String ddl)
      throws Exception {
    table.executeOnBoth(
        "INSERT INTO t SELECT 2, -i, i FROM generate_series(1, %d) i; INSERT INTO t VALUES (2, 1000002, 'invalid', NULL)"
            .formatted(extraRowCount));
    ChangeExecution change = table.beginChange(ddl);
    change.startBuild();
    assertThat(waitForFailure(change).message()).contains("partition p2", "(day, id)=(2, 1000002)");
    assertThat(waitForFailure(change).sqlState()).isEqualTo(sqlState);
    table.abortAndCompare(change);
    table.commitAndCompare(table.beginChange("ALTER TABLE t ADD x int"));
  }

  @Test
  void unreplayedWritesSurviveWalRecovery() throws Exception {
    try (TemporaryPostgres server = new TemporaryPostgres().start();
        TableFixture recovered = TableFixture.createStandardTable(server, 3000)) {
      recovered.buildChange(DDL).close();
      recovered.executeOnBoth("UPDATE t SET n = 1 WHERE id <= 1000");
      server.crashAndRestart();
      ChangeExecution change = recovered.reopenChange();
      recovered.prepareChange(change);
      change.swap(NO_HOOK, SwapGate.NONE);
      long updatedCount =
          Jdbc.queryOne(
              recovered.openClient(), "SELECT sum(n) FROM t WHERE v > 0", row -> row.getLong(1));
      assertThat(updatedCount).isEqualTo(1000);
    }
  }

  @Test
  void truncateIsRefusedAndReplicaRoleWritesAreCaptured() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    assertThatThrownBy(() -> table.executeOnBoth("TRUNCATE p1"))
        .hasFieldOrPropertyWithValue("SQLState", "55006");
    table.executeOnBoth(
        "SET LOCAL session_replication_role = replica; DELETE FROM t WHERE id < 10");
    change.prepare(NO_HOOK);
    assertThatThrownBy(() -> table.executeOnBoth("TRUNCATE t"))
        .hasFieldOrPropertyWithValue("SQLState", "55006");
    table.executeOnBoth(
        "SET LOCAL session_replication_role = replica; DELETE FROM t WHERE id < 20");
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"begun", "copying", "ready", "prepared"})
  void partitionsAreCreatedAndDroppedInEveryPhase(String phase) throws Exception {
    ChangeExecution change =
        switch (phase) {
          case "begun" -> table.beginChange(DDL);
          case "copying" -> table.startThrottledChange(DDL, 1000);
          default -> table.buildChange(DDL);
        };
    if (phase.equals("prepared")) {
      change.prepare(NO_HOOK);
    }
    change.dropPartition(
        "p0", connection -> Jdbc.execute(connection, table.duplicateStatement("DROP TABLE p0")));
    for (int day : List.of(0, 3)) {
      String create =
          "CREATE TABLE p%1$d PARTITION OF t FOR VALUES FROM (%1$d) TO (%1$d + 1); GRANT SELECT ON p%1$d TO lockstep_app"
              .formatted(day);
      change.addPartition(
          "p" + day, connection -> Jdbc.execute(connection, table.duplicateStatement(create)));
    }
    table.executeOnBoth(
        "INSERT INTO t VALUES (3, 1, '1'), (3, 2, '2'), (0, 3, '3'); DELETE FROM t WHERE id = 2");
    if (!phase.equals("prepared")) {
      table.prepareChange(change);
    }
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {DDL, KEY_CONVERSION_DDL})
  void replayIgnoresARowThatReusedALoggedLocation(String ddl) throws Exception {
    table.buildChange(ddl).close();
    for (int id = -1; id > -20; id--) {
      table.executeOnBoth(
          "DELETE FROM t WHERE id < 0; INSERT INTO t VALUES (0, %d, '1')".formatted(id % 3 - 1));
      Jdbc.execute(table.openSession(POSTGRES.getAgentLogin()), "VACUUM (INDEX_CLEANUP ON) p0");
    }
    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void rowThatReusesItsOwnLocationUnderAnotherNewKeyIsCopiedOnce() throws Exception {
    table.executeOnBoth("DELETE FROM t WHERE id > 90");
    table.buildChange("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, n, id)").close();
    Connection maintenance = table.openSession(POSTGRES.getAgentLogin());
    // The 300 entries of some rows span two batches.
    for (int round = 0; round < 150; round++) {
      table.executeOnBoth("UPDATE p0 SET n = n + 1");
      Jdbc.execute(maintenance, "VACUUM (INDEX_CLEANUP ON) p0");
    }
    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void exchangedValuesOfADeferredConstraintDoNotFailTheVerification() throws Exception {
    table.executeOnBoth("ALTER TABLE t ADD UNIQUE (day, v) DEFERRABLE INITIALLY DEFERRED");
    ConcurrentWriters writer =
        new ConcurrentWriters(
            table,
            1,
            random ->
                "SET LOCAL synchronous_commit = off;"
                    + table.duplicateStatement(
                        "UPDATE t SET v = 2 * %1$d + 3 - v::int WHERE day = %1$d %% 3 AND id IN (%1$d, %1$d + 3)"
                            .formatted(6 * random.nextInt(1, 1000) + random.nextInt(3))),
            _ -> false);
    ChangeExecution change = table.startThrottledChange("ALTER TABLE t ADD note text", 1000);
    table.prepareChange(change);
    writer.close();
    table.swapAndCompare(change);
  }

  @Test
  void vacuumFullThatMovesLoggedRowsLosesNothing() throws Exception {
    table.buildChange(DDL).close();
    table.executeOnBoth("UPDATE t SET n = 1");
    Jdbc.execute(table.openSession(POSTGRES.getAgentLogin()), "VACUUM FULL p0");
    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void vacuumFullThatMovesLoggedRowsFailsAKeyConversion() throws Exception {
    table.buildChange(KEY_CONVERSION_DDL).close();
    table.executeOnBoth("UPDATE t SET n = 1");
    Jdbc.execute(table.openSession(POSTGRES.getAgentLogin()), "VACUUM FULL p0");
    ChangeExecution change = table.reopenChange();
    change.startBuild();
    assertThat(waitForFailure(change).message()).contains("partition p0", "VACUUM FULL");
    table.abortAndCompare(change);
  }

  @Test
  void verificationDetectsACorruptedCopy() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 500);
    change.setControls(new ChangeControls(true, 500, false));
    String shadow = table.getLayout().qualifyShadow("p0");
    assertThat(
            table.queryValues(
                "UPDATE %1$s SET n = 1 WHERE id = (SELECT min(id) FROM %1$s) RETURNING id"
                    .formatted(shadow)))
        .hasSize(1);
    change.setControls(ChangeControls.DEFAULT);
    assertThat(waitForFailure(change).message()).contains("partition p0", "verification failed");
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
    table.abortAndCompare(change);
  }

  @Test
  void verificationDetectsValuesExchangedBetweenRows() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 500);
    String shadow = table.getLayout().qualifyShadow("p0");
    waitUntil(() -> table.queryNumber("SELECT count(*) FROM " + shadow + " WHERE id <= 6") == 2);
    change.setControls(new ChangeControls(true, 500, false));
    table.queryValues("UPDATE " + shadow + " SET v = 9 - id WHERE id <= 6 RETURNING id");
    change.setControls(ChangeControls.DEFAULT);
    assertThat(TableFixture.waitForOutcome(change).failure())
        .asString()
        .contains("verification failed");
  }

  private void waitUntilReplayed(String partition) throws SQLException {
    String log =
        table
            .getLayout()
            .qualifyWork("log_" + table.queryNumber("SELECT '" + partition + "'::regclass::oid"));
    waitUntil(() -> table.queryNumber("SELECT count(*) FROM " + log) == 0);
  }
}
