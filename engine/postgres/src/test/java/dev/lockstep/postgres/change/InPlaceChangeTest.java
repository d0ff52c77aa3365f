package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.plan.TableDependencies;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The in-place strategy under concurrent clients, restarts and partition changes. */
class InPlaceChangeTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String CREATE_INDEX = "CREATE INDEX ON t (v, n)";
  private static final String DDL =
      "ALTER TABLE t ADD priority int NOT NULL DEFAULT 7; " + CREATE_INDEX;

  /** The second statement closes the portal of the first, which releases its snapshot. */
  private static final String READ = "SELECT count(*) FROM t; SET LOCAL work_mem = DEFAULT";

  private static final String SNAPSHOT_READ =
      "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; " + READ;

  private static final String HIDDEN_DDL =
      "ALTER TABLE t ADD priority int NOT NULL DEFAULT 7, ADD CHECK (n >= 0); CREATE INDEX ON t"
          + " (priority, v)";

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createStandardTable(POSTGRES, 3_000).setStrategy(Strategy.IN_PLACE);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void indexesContainConcurrentWrites() throws Exception {
    ConcurrentWriters writers = ConcurrentWriters.startMixedWrites(table, 4_000);
    ChangeExecution change = table.startThrottledChange(DDL, 2_000);
    writers.waitForCommits(200);
    table.prepareChange(change);
    writers.waitForCommits(200);
    writers.close();
    table.swapAndCompare(change);
    Jdbc.execute(
        table.openSession(POSTGRES.getAdminLogin()),
        "CREATE EXTENSION amcheck; SELECT bt_index_check(relid, true) FROM"
            + " pg_partition_tree('t_v_n_idx') WHERE isleaf");
  }

  @Test
  void voteRetainsTheFunctionOfANewTrigger() throws Exception {
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(
        admin,
        "CREATE FUNCTION public.skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL;"
            + " END'");
    ChangeExecution change =
        table.beginChange(
            "CREATE TRIGGER skip BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION"
                + " public.skip_row('a')");
    table.prepareChange(change);

    assertThatThrownBy(() -> Jdbc.execute(admin, "DROP FUNCTION public.skip_row"))
        .hasFieldOrPropertyWithValue("SQLState", "2BP01");
    assertThat(
            table.queryValues(
                "BEGIN;" + TableDependencies.buildScript(List.of(), true) + ";COMMIT"))
        .anyMatch(line -> line.startsWith("function public.skip_row()"));
    replacePartition(change, 0, 3);

    table.swapAndCompare(change);
  }

  @Test
  void undecidedConstraintRejectsNoWrite() throws Exception {
    table.buildChange("ALTER TABLE t ADD CHECK (n >= 0)");

    OpenBug.expectFailure(
        "LE3: a constraint is enforced from its validation, before the vote",
        "23514",
        () -> table.openTransaction("UPDATE t SET n = -1 WHERE id = 3"));
  }

  @Test
  void changeIgnoresAnOverloadOfUnnest() throws Exception {
    // The overload is in public, so it must not outlast this test.
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(admin, "CREATE FUNCTION public.unnest(float8[]) RETURNS float8 RETURN 0");
    try {
      OpenBug.expectFailure(
          "change-overload: the agent's queries resolve functions by the client's search_path",
          "42725",
          () -> {
            ChangeExecution change = table.beginChange("ALTER TABLE t ALTER n SET DEFAULT 7");
            change.startBuild();
            var failure = TableFixture.waitForOutcome(change).failure();
            if (failure != null) {
              throw new SQLException(failure.message(), failure.sqlState());
            }
          });
    } finally {
      Jdbc.execute(admin, "DROP FUNCTION public.unnest(float8[])");
    }
  }

  @Test
  void abortAfterTheVoteLeavesNothing() throws Exception {
    ChangeExecution change = table.beginChange(DDL);
    table.prepareChange(change);
    change.close();
    table.abortAndCompare(table.reopenChange());
  }

  @Test
  void abortAfterARestartDropsHiddenColumnsAndConstraints() throws Exception {
    ChangeExecution change = table.beginChange(HIDDEN_DDL);
    table.prepareChange(change);
    change.close();

    table.abortAndCompare(table.reopenChange());

    assertThat(table.getEngine().getTableMasks().getEntries()).isEmpty();
  }

  @Test
  void hiddenObjectsFollowRestartsAndPartitions() throws Exception {
    ChangeExecution first = table.startThrottledChange(HIDDEN_DDL, 100);
    replacePartition(first, 0, 3);
    first.close();
    ChangeExecution second = table.reopenChange();
    second.startBuild();
    TableFixture.waitUntilReady(second);
    replacePartition(second, 1, 4);
    table.prepareChange(second);
    replacePartition(second, 2, 5);
    second.close();

    table.swapAndCompare(table.reopenChange());
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void nextChangeDoesNotInheritAnAbortedColumn(Strategy strategy) throws Exception {
    ChangeExecution aborted = table.buildChange(HIDDEN_DDL);
    aborted.abort(NO_HOOK);

    ChangePlan plan = table.setStrategy(strategy).planChange("ALTER TABLE t ADD a int", Map.of());
    assertThat(plan.resultingSchema().columns()).hasSize(5);
    if (strategy == Strategy.COPY) {
      assertThatThrownBy(() -> table.beginChange(plan))
          .hasFieldOrPropertyWithValue("SQLState", "55P03");
    } else {
      startBlockedChange("ALTER TABLE t ADD a int", "cleanup of an aborted change").close();
    }
    table.cleanUpChange(aborted);

    table.commitAndCompare(table.beginChange(plan));
  }

  @ParameterizedTest
  @CsvSource({"ALTER v SET NOT NULL, 23502", "ADD CHECK (num_nulls(v) = 0), 23514"})
  void violatedRuleAbortsTheChangeAndRejectsNoWrite(String action, String expectedState)
      throws Exception {
    table.executeOnBoth("INSERT INTO t VALUES (1, -1)");
    ChangeExecution change = table.beginChange("ALTER TABLE t " + action);
    change.startBuild();

    BuildProgress.Failure failure = TableFixture.waitForFailure(change);
    table.executeOnBoth("INSERT INTO t VALUES (0, -2)");

    assertThat(failure.sqlState()).isEqualTo(expectedState);
    assertThat(failure.message()).contains("partition p1", "(1, -1)");
    table.abortAndCompare(change);
  }

  @Test
  void shardWithoutPartitionsAcceptsOneAfterItsVote() throws Exception {
    table.executeOnBoth("DROP TABLE p0, p1, p2");
    ChangeExecution change = table.beginChange(HIDDEN_DDL);
    table.prepareChange(change);

    change.addPartition(
        "p3",
        connection ->
            Jdbc.execute(
                connection,
                table.duplicateStatement(
                    "CREATE TABLE p3 PARTITION OF t FOR VALUES FROM (3) TO (4)")));

    table.swapAndCompare(change);
  }

  @Test
  void hiddenColumnOutlivesTheLastPartition() throws Exception {
    table.executeOnBoth("DROP TABLE p0, p1");
    ChangeExecution change = table.buildChange(HIDDEN_DDL);

    change.dropPartition(
        "p2", connection -> Jdbc.execute(connection, table.duplicateStatement("DROP TABLE p2")));

    table.commitAndCompare(change);
  }

  @Test
  void abortDropsAnUnfinishedIndex() throws Exception {
    Connection reader = table.openTransaction(SNAPSHOT_READ);
    ChangeExecution change = startBlockedChange(DDL, "old snapshot");
    change.abort(NO_HOOK);
    reader.commit();
    table.cleanUpChange(change);
    table.assertEqualToControl();
  }

  @Test
  void restartReplacesInvalidIndexesAndKeepsValidOnes() throws Exception {
    Connection reader = table.openTransaction(SNAPSHOT_READ);
    startBlockedChange(DDL, "old snapshot").close();
    waitUntil(() -> table.queryNumber("SELECT count(*) FROM pg_stat_progress_create_index") == 0);
    reader.commit();
    assertThat(listIndexOids("NOT indisvalid")).isNotEmpty();

    ChangeExecution second = table.reopenChange();
    second.startBuild();
    TableFixture.waitUntilReady(second);
    second.close();
    List<String> indexOids = listIndexOids("indisvalid");

    ChangeExecution third = table.reopenChange();
    table.prepareChange(third);
    third.close();
    table.swapAndCompare(table.reopenChange());
    assertThat(listIndexOids("true")).hasSize(3).isEqualTo(indexOids);
  }

  /** The fixture's host has 4 workers. */
  @Test
  void buildsThatWaitForASnapshotFreeTheirWorkers() throws Exception {
    for (int day = 3; day < 9; day++) {
      table.executeOnBoth(
          """
          CREATE TABLE p%1$d PARTITION OF t FOR VALUES FROM (%1$d) TO (%1$d + 1);
          INSERT INTO t (day, id, n) SELECT %1$d, id, id FROM generate_series(1, 30000) id
          """
              .formatted(day));
    }
    Connection reader = table.openTransaction(SNAPSHOT_READ);
    ChangeExecution change = startBlockedChange(CREATE_INDEX, "old snapshot");

    waitUntil(
        () ->
            table.queryNumber(
                    "SELECT count(*) FROM pg_stat_progress_create_index WHERE phase = 'waiting for"
                        + " old snapshots' AND pg_relation_size(relid) > 1000000")
                == 6);

    reader.commit();
    table.commitAndCompare(change);
  }

  @Test
  void terminatedBuildIsRepeated() throws Exception {
    Connection reader = table.openTransaction(SNAPSHOT_READ);
    ChangeExecution change = startBlockedChange(DDL, "old snapshot");
    assertThat(
            table.queryValues(
                "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_progress_create_index"))
        .containsExactly("t");
    reader.commit();
    table.commitAndCompare(change);
  }

  @Test
  void missingIndexPreventsTheVoteUntilItIsRebuilt() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    String index =
        table.queryValues("SELECT " + listIndexOids("true").getFirst() + "::regclass").getFirst();
    table.executeIn(table.getLiveNamespace(), "DROP INDEX " + index);
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
    table.commitAndCompare(change);
  }

  @Test
  void indexOfAnAbortedChangeIsNotAttached() throws Exception {
    ChangeExecution aborted = table.buildChange("CREATE INDEX ON t (v DESC, n)");
    aborted.abort(NO_HOOK);
    table.commitAndCompare(table.beginChange(CREATE_INDEX));
    table.cleanUpChange(aborted);
  }

  @Test
  void partitionsChangeInEveryPhase() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 100);
    replacePartition(change, 0, 3);
    change.setControls(ChangeControls.DEFAULT);
    TableFixture.waitUntilReady(change);
    replacePartition(change, 1, 4);
    table.prepareChange(change);
    replacePartition(change, 2, 5);
    List<String> indexOids = listIndexOids("indisvalid");
    table.swapAndCompare(change);
    assertThat(listIndexOids("true")).hasSize(3).isEqualTo(indexOids);
  }

  @Test
  void newPartitionRepeatsNoScan() throws Exception {
    // This reader delays the constraint, whose validation would start the second scans.
    Connection reader = table.openTransaction("LOCK p1 IN ACCESS SHARE MODE");
    ChangeExecution change = table.startThrottledChange("ALTER TABLE t ADD CHECK (n >= 0)", 500);
    waitUntil(() -> !listReadyPartitions(change).isEmpty());
    change.setControls(new ChangeControls(true, 500, false));
    List<String> scannedNames = listReadyPartitions(change);

    addPartition(change, 3);
    waitUntil(
        () ->
            change.getProgress().partitions().containsKey("p3")
                || String.valueOf(change.getProgress().waitingFor()).contains("open transactions"));

    assertThat(listReadyPartitions(change)).containsAll(scannedNames);
    reader.commit();
    table.commitAndCompare(change);
  }

  @Test
  void readerThatStartedJustBeforeTheVotePreventsIt() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Connection reader = table.openTransaction(READ);

    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");

    reader.commit();
    table.commitAndCompare(change);
  }

  @Test
  void oversizedIndexEntryFailsTheBuildAndNamesThePartition() throws Exception {
    table.executeOnBoth(
        "UPDATE t SET v = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)"
            + " WHERE id = 1");
    ChangeExecution change = table.beginChange(DDL);
    change.startBuild();
    assertThat(TableFixture.waitForFailure(change).message()).contains("partition p1");
    table.abortAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, DiskGuard.RESERVE_BYTES - 1})
  void fullDiskSuspendsTheBuild(long freeBytes) throws Exception {
    table.getEnvironment().setFreeDiskBytes(freeBytes);
    ChangeExecution change = table.beginChange(DDL);
    change.startBuild();
    TableFixture.waitForDiskShortage(change);
    assertThat(change.getProgress().ready()).isFalse();
    table.getEnvironment().setFreeDiskBytes(Long.MAX_VALUE);
    table.commitAndCompare(change);
  }

  /** The indexed function waits for an advisory lock, which keeps the build running. */
  @Test
  void runningIndexBuildIsCanceledAtTheReserveAndRepeated() throws Exception {
    Connection client = table.openClient();
    Jdbc.execute(
        table.openSession(POSTGRES.getAdminLogin()),
        "CREATE OR REPLACE FUNCTION public.await_lock(value int) RETURNS int IMMUTABLE LANGUAGE"
            + " plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(39); RETURN value; END'");
    ChangeExecution change = table.beginChange("CREATE INDEX ON t (public.await_lock(n))");
    Jdbc.execute(client, "SELECT pg_advisory_lock(39)");
    String countWaiters =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 39 AND NOT granted";
    change.startBuild();
    TableFixture.waitUntil(() -> table.queryNumber(countWaiters) > 0);

    table.getEnvironment().setFreeDiskBytes(DiskGuard.RESERVE_BYTES - 1);
    TableFixture.waitUntil(() -> table.queryNumber(countWaiters) == 0);
    TableFixture.waitForDiskShortage(change);

    Jdbc.execute(client, "SELECT pg_advisory_unlock(39)");
    table.getEnvironment().setFreeDiskBytes(Long.MAX_VALUE);
    table.commitAndCompare(change);
  }

  @Test
  void indexesThatTakeTheReserveFailTheBuild() throws Exception {
    table.executeOnBoth(
        "INSERT INTO t SELECT 0, -id, repeat(md5(id::text), 12) FROM generate_series(1, 60000) id");
    ChangeExecution change = table.beginChange(DDL);
    change.startBuild();
    TableFixture.waitUntilReady(change);
    table.getEnvironment().setFreeDiskBytes(8_192);
    assertThat(TableFixture.waitForFailure(change).sqlState()).isEqualTo(SqlState.DISK_FULL);
    table.abortAndCompare(change);
  }

  @Test
  void newIndexCommitsWhileAReaderIsOpen() throws Exception {
    Connection reader = table.openTransaction(READ);
    ChangeExecution change = table.beginChange(CREATE_INDEX);
    table.prepareChange(change);
    Connection lateReader = table.openTransaction(SNAPSHOT_READ);
    swapWithOpenReaders(change, CREATE_INDEX, reader, lateReader);
  }

  @Test
  void newColumnWaitsForAReaderWithoutBlockingWriters() throws Exception {
    Connection reader = table.openTransaction(READ);
    ChangeExecution change = startBlockedChange(DDL, "long transactions");
    table.executeOnBoth("INSERT INTO t VALUES (0, -1)");
    assertThat(change.getProgress().ready()).isFalse();
    reader.commit();
    table.commitAndCompare(change);
  }

  @Test
  void withdrawnVoteFollowsPartitionsAndIsRepeated() throws Exception {
    ChangeExecution change = table.beginChange(DDL);
    table.prepareChange(change);
    change.withdrawVote(NO_HOOK);
    replacePartition(change, 0, 3);

    table.commitAndCompare(change);
  }

  @Test
  void swapTerminatesReadersThatStartedAfterTheVote() throws Exception {
    ChangeExecution change = table.beginChange(DDL);
    table.prepareChange(change);
    Connection idle = table.openTransaction(READ);
    Connection active = table.openTransaction(READ);
    FutureTask<Boolean> query =
        new FutureTask<>(
            () -> {
              Jdbc.execute(active, "SELECT pg_sleep(600)");
              return true;
            });
    Thread.ofVirtual().start(query);
    waitUntil(
        () ->
            table.queryNumber("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                == 1);
    table.swapAndCompare(change);
    assertThatThrownBy(query::get).cause().hasFieldOrPropertyWithValue("SQLState", "57P01");
    assertThatThrownBy(idle::commit).isInstanceOf(SQLException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, SNAPSHOT_READ})
  void longReaderDelaysTheVoteAndCausesNoCopy(String read) throws Exception {
    String queryFileNode = "SELECT pg_relation_filenode('p0')";
    long fileNode = table.queryNumber(queryFileNode);
    Connection reader = table.openTransaction(read);
    table.setStrategy(Strategy.AUTO);
    ChangeExecution change = startBlockedChange(DDL, "backend pid");

    await()
        .during(Duration.ofSeconds(6))
        .atMost(TableFixture.TIMEOUT)
        .until(() -> !change.getProgress().ready());
    reader.commit();

    table.commitAndCompare(change);
    assertThat(table.queryNumber(queryFileNode)).isEqualTo(fileNode);
  }

  @Test
  void resumesTheCopyThatTheFirstReleaseBeganForAnInPlacePlan() throws Exception {
    ChangePlan plan = table.planChange(DDL, Map.of());
    table.beginChange(plan.withStrategy(Strategy.COPY, "")).close();

    table.commitAndCompare(table.reopenChange(plan));
  }

  private ChangeExecution startBlockedChange(String ddl, String expectedWait) throws Exception {
    ChangeExecution change = table.beginChange(ddl);
    change.startBuild();
    waitUntil(() -> String.valueOf(change.getProgress().waitingFor()).contains(expectedWait));
    return change;
  }

  /** The commit of a reader fails if the swap has terminated it. */
  private void swapWithOpenReaders(ChangeExecution change, String ddl, Connection... readers)
      throws Exception {
    change.swap(NO_HOOK, SwapGate.NONE);
    for (Connection reader : readers) {
      reader.commit();
    }
    table.cleanUpChange(change);
    table.executeIn(table.getControlNamespace(), ddl);
    table.assertEqualToControl();
  }

  private void replacePartition(ChangeExecution change, int droppedDay, int addedDay)
      throws Exception {
    change.dropPartition(
        "p" + droppedDay,
        connection ->
            Jdbc.execute(connection, table.duplicateStatement("DROP TABLE p" + droppedDay)));
    addPartition(change, addedDay);
  }

  private static List<String> listReadyPartitions(ChangeExecution change) {
    return change.getProgress().partitions().entrySet().stream()
        .filter(entry -> entry.getValue().phase() == PartitionPhase.READY)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void addPartition(ChangeExecution change, int addedDay) throws Exception {
    change.addPartition(
        "p" + addedDay,
        connection ->
            Jdbc.execute(
                connection,
                table.duplicateStatement(
                    "CREATE TABLE p%1$d PARTITION OF t FOR VALUES FROM (%1$d) TO (%1$d + 1)"
                        .formatted(addedDay))));
    table.executeOnBoth("INSERT INTO t VALUES (" + addedDay + ", 1, 'new')");
  }

  private List<String> listIndexOids(String condition) throws SQLException {
    return table.queryValues(
        "SELECT indexrelid FROM pg_index JOIN pg_partition_tree('t') ON relid = indrelid WHERE"
            + " isleaf AND NOT indisprimary AND "
            + condition
            + " ORDER BY 1");
  }
}
