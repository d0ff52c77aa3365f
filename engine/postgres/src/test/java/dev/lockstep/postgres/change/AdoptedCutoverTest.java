package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.SubmittingTransaction;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.external.ExternalDisk;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.table.TableDdl;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cutover of an adopted table, whose clients bypass the gate. */
class AdoptedCutoverTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String DDL = "ALTER TABLE t ALTER n TYPE bigint";
  private static final int ROW_COUNT = 300;

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createAdoptedTable(POSTGRES, ROW_COUNT);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void waitsForAStaleSnapshotThatDoesNotUseTheTable() throws Exception {
    Connection reader = takeSnapshot(table.openClient());
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);

    assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
        .hasMessageContaining("snapshots that predate the copy");

    reader.commit();
    table.swapAndCompare(change);
  }

  @Test
  void drainFollowsDirectPartitionsAndSparesLaterSnapshots() throws Exception {
    table.openTransaction("SELECT pg_current_xact_id(); SET LOCAL jit = off");
    Connection reader = takeSnapshot(table.openClient());
    ChangeExecution change = table.buildChange(DDL);
    table.executeOnBoth("GRANT SELECT ON t TO PUBLIC");
    change.drainSnapshots(NO_HOOK);
    table.executeOnBoth(
        "CREATE TABLE p3 PARTITION OF t FOR VALUES FROM (3) TO (4); INSERT INTO t VALUES (3, 0)");
    change.drainSnapshots(NO_HOOK);
    assertThat(change.requiresDrain()).isTrue();

    reader.commit();
    change.drainSnapshots(NO_HOOK);
    assertThat(change.requiresDrain()).isFalse();
    takeSnapshot(reader);
    change.prepare(NO_HOOK);
    table.swapAndCompare(change);

    assertThat(countRows(reader)).isEqualTo(ROW_COUNT + 1);
  }

  @Test
  void drainTimeoutSurvivesARestartAndNamesTheSessions() throws Exception {
    Connection writer = table.openClient();
    int writerPid = readBackendPid(writer);
    Jdbc.execute(writer, "BEGIN; SELECT pg_current_xact_id(); SET LOCAL jit = off");
    Connection reader = takeSnapshot(table.openClient());
    Jdbc.execute(reader, "SET application_name = report");
    ChangeExecution change = table.buildChange(DDL + ", ADD CHECK (n >= 0)");
    change.drainSnapshots(NO_HOOK);
    String elapseHalfTheTimeout =
        "UPDATE drain_start SET start_time = start_time - interval '30 minutes'";
    table.executeIn(table.getLayout().workNamespace(), elapseHalfTheTimeout);
    change.drainSnapshots(NO_HOOK);
    String rejectedWrite = "UPDATE t SET n = -1";
    assertThatThrownBy(() -> table.executeOnBoth(rejectedWrite))
        .hasFieldOrPropertyWithValue("SQLState", "23514");
    change.close();

    table.executeIn(table.getLayout().workNamespace(), elapseHalfTheTimeout);
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    assertThatThrownBy(() -> resumed.drainSnapshots(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55000");

    assertThat(TableFixture.waitForFailure(resumed).message())
        .contains(
            "within 60 minutes",
            "pid " + writerPid + " (",
            "pid " + readBackendPid(reader) + " (user lockstep_app, application 'report'");
    table.abortAndCompare(resumed);
    table.executeOnBoth(rejectedWrite);
    assertThat(countRows(reader)).isEqualTo(ROW_COUNT);
  }

  @Test
  void snapshotImportedDuringTheSwapMissesNoRow() throws Exception {
    // This transaction gives every snapshot the same xmin. SET releases its own snapshot.
    table.openTransaction("SELECT pg_current_xact_id(); SET LOCAL jit = off");
    AtomicReference<Connection> reader = new AtomicReference<>(takeSnapshot(table.openClient()));
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    TransactionHook transferSnapshot =
        _ -> {
          String snapshotId =
              Jdbc.queryOne(reader.get(), "SELECT pg_export_snapshot()", row -> row.getString(1));
          Connection importer =
              table.openTransaction(
                  "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'"
                      .formatted(snapshotId));
          reader.getAndSet(importer).commit();
        };

    Throwable failure = catchThrowable(() -> change.swap(transferSnapshot, SwapGate.NONE));

    assertThat(countRows(reader.get())).isEqualTo(ROW_COUNT);
    assertThat(failure).hasMessageContaining("snapshots that predate the copy");
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void agentQueriesIgnoreOverloadsInTheTableNamespace(Strategy strategy) throws Exception {
    table.executeOnBoth(
        """
        CREATE FUNCTION format(text, name) RETURNS text LANGUAGE plpgsql
          AS 'BEGIN RAISE division_by_zero; END';
        CREATE FUNCTION format(text, text, name) RETURNS text RETURN format($1, $3);
        CREATE FUNCTION unnest(text[]) RETURNS SETOF text LANGUAGE plpgsql
          AS 'BEGIN RAISE division_by_zero; END'
        """);

    table.commitAndCompare(
        table
            .setStrategy(strategy)
            .beginChange("ALTER TABLE t ADD x int DEFAULT 1; CREATE INDEX ON t (v)"));
  }

  @Test
  void terminatesOnlyStaleSnapshotsThatUseTheTable() throws Exception {
    Connection staleReader = takeSnapshot(table.openClient());
    countRows(staleReader);
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    waitForOlderTransactions();
    Connection currentReader = takeSnapshot(table.openClient());
    change.swap(NO_HOOK, SwapGate.NONE);
    assertThatThrownBy(() -> countRows(staleReader)).isInstanceOf(SQLException.class);
    assertThat(countRows(currentReader)).isEqualTo(ROW_COUNT);
  }

  @Test
  void waitsForTheStaleSnapshotOfASuperuser() throws Exception {
    Connection reader = takeSnapshot(table.openSession(POSTGRES.getAdminLogin()));
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
        .hasMessageContaining("snapshots that predate the copy");
    assertThat(countRows(reader)).isEqualTo(ROW_COUNT);
    reader.commit();
    table.swapAndCompare(change);
  }

  @Test
  void waitsForAStaleSnapshotAfterTheStatisticsRoleIsRevoked() throws Exception {
    Connection reader = takeSnapshot(table.openSession(POSTGRES.getAdminLogin()));
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(admin, "REVOKE pg_monitor FROM lockstep_agent");
    try {
      Throwable failure = catchThrowable(() -> change.swap(NO_HOOK, SwapGate.NONE));

      assertThat(countRows(reader)).isEqualTo(ROW_COUNT);
      assertThat(failure).hasMessageContaining("snapshots that predate the copy");
    } finally {
      Jdbc.execute(admin, "GRANT pg_monitor TO lockstep_agent");
    }
  }

  @Test
  void snapshotTakenDuringTheSwapSeesAPartitionCreatedAfterTheVote() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth(
        "CREATE TABLE p3 PARTITION OF t FOR VALUES FROM (3) TO (4); INSERT INTO t VALUES (3, 0)");
    Connection reader = table.openClient();
    change.swap(
        NO_HOOK,
        new SwapGate() {
          @Override
          public void closeGate() throws SQLException {
            takeSnapshot(reader);
          }

          @Override
          public void reopenGate() {}
        });
    assertThat(countRows(reader)).isEqualTo(ROW_COUNT + 1);
  }

  @Test
  void openTransactionOfADirectClientMissesNoNewPartition() throws Exception {
    Connection reader =
        table.openTransaction("PREPARE row_count AS SELECT count(*) FROM t; EXECUTE row_count");
    Connection agent = table.openSession(POSTGRES.getAgentLogin());
    TransactionHook createPartition =
        connection -> {
          new TableDdl(table.getLiveNamespace(), "t")
              .ensureAdoptedPartition(connection, new Partition(4, "p3", 3, 4, 0), KeyType.INTEGER);
          Jdbc.execute(connection, "INSERT INTO t VALUES (3, 0)");
        };

    Throwable failure = catchThrowable(() -> Jdbc.runInTransaction(agent, createPartition));

    long rowCount = Jdbc.queryOne(reader, "EXECUTE row_count", row -> row.getLong(1));
    assertThat(rowCount).isEqualTo(countRows(agent));
    assertThat(failure).hasFieldOrPropertyWithValue("SQLState", "55P03");
    reader.commit();
    Jdbc.runInTransaction(agent, createPartition);
    assertThat(countRows(reader)).isEqualTo(ROW_COUNT + 1);
  }

  @Test
  void completesACopyWithTheFingerprintsOfTheFirstRelease() throws Exception {
    table.buildChange(DDL).close();
    table.executeIn(
        table.getLayout().workNamespace(),
        """
        UPDATE change SET fingerprint = split_part(fingerprint, '+', 1);
        UPDATE partitions SET fingerprint = split_part(fingerprint, '+', 1)
        """);

    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void refusesALargeCopyOnlyIfTheFreeSpaceIsUnknown() throws Exception {
    ChangePlan plan = table.planChange(DDL, Map.of());
    table.executeOnBoth("CREATE TABLE sparse PARTITION OF t FOR VALUES FROM (3) TO (4)");
    Path heap =
        POSTGRES
            .getServer()
            .getDataDirectory()
            .resolve(table.queryValues("SELECT pg_relation_filepath('sparse')").getFirst());
    try (RandomAccessFile file = new RandomAccessFile(heap.toFile(), "rw")) {
      file.setLength(1L << 30);
    }

    assertThatThrownBy(() -> table.getEngine().estimateChange(0, table.getLayout(), plan))
        .hasMessageContaining("disk_capacity");
    long capacityBytes = 10L << 30;
    table
        .getEnvironment()
        .setFreeDiskBytes(
            new ExternalDisk(POSTGRES.getAgentLogin(), () -> capacityBytes).getFreeBytes());
    // The partition and max_wal_size each take 1 GiB.
    assertThat(table.getEngine().estimateChange(0, table.getLayout(), plan).freeDiskBytes())
        .isBetween(7L << 30, 8L << 30);
  }

  @Test
  void mirrorIgnoresAnOverloadInPublic() throws Exception {
    ChangeExecution change =
        table.buildChange("ALTER TABLE t ALTER v TYPE text USING quote_literal(id)");
    change.prepare(NO_HOOK);
    Jdbc.execute(
        table.openClient(),
        """
        CREATE FUNCTION public.quote_literal(int) RETURNS text RETURN 'overloaded';
        UPDATE t SET n = 1;
        DROP FUNCTION public.quote_literal(int)
        """);
    table.executeIn(table.getControlNamespace(), "UPDATE t SET n = 1");
    table.swapAndCompare(change);
  }

  @Test
  void mirrorUsesFunctionsTypesAndKeyOperatorsInPublic() throws Exception {
    table.executeIn(
        "public",
        "CREATE EXTENSION ltree; CREATE FUNCTION double_value(int) RETURNS int IMMUTABLE RETURN $1"
            + " * 2");
    table.executeOnBoth(
        "ALTER TABLE t ADD path ltree DEFAULT 'a.b', DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day,"
            + " id, path)");
    ChangeExecution change =
        table.buildChange(
            """
            ALTER TABLE t ALTER n TYPE bigint USING double_value(n) + nlevel(path),
              ALTER v TYPE varchar(10), ADD created_on date DEFAULT '2020-01-02';
            ALTER TABLE t RENAME v TO "Value"
            """);
    table.executeOnBoth("UPDATE t SET n = 1");
    change.prepare(NO_HOOK);
    table.executeOnBoth("UPDATE t SET n = id; DELETE FROM t WHERE id = 1");
    table.swapAndCompare(change);
  }

  @Test
  void refusesARoutineThatDependsOnTheSearchPath() throws Exception {
    table.executeIn(
        "public",
        "CREATE FUNCTION check_value(int) RETURNS boolean LANGUAGE sql AS 'SELECT $1 >= 0'");
    String ddl = DDL + ", ADD CHECK (check_value(id))";
    assertThatThrownBy(() -> table.beginChange(ddl))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("public.check_value(integer)");
    table.executeIn("public", "ALTER FUNCTION check_value SET search_path = pg_catalog");
    table.commitAndCompare(table.beginChange(ddl));
  }

  @Test
  void snapshotThatIsImportedThreeTimesDuringAMigrationMissesNoRow() throws Exception {
    table.openTransaction(
        "SELECT pg_current_xact_id(); SET application_name = "
            + SubmittingTransaction.APPLICATION_NAME);
    Connection reader = takeSnapshot(table.openClient());
    ChangeExecution change = table.buildChange(DDL);
    for (int importCount = 0; importCount < 3; importCount++) {
      change.drainSnapshots(NO_HOOK);
      change.drainSnapshots(NO_HOOK);
      String snapshotId =
          Jdbc.queryOne(reader, "SELECT pg_export_snapshot()", row -> row.getString(1));
      Connection importer =
          table.openTransaction(
              "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'"
                  .formatted(snapshotId));
      reader.commit();
      reader = importer;
    }
    change.prepare(NO_HOOK);

    Throwable failure = catchThrowable(() -> change.swap(NO_HOOK, SwapGate.NONE));

    long rowCount = countRows(reader);
    OpenBug.expectFailure(
        "snapshot-imports: a migration's drain follows only two successive imports",
        AssertionError.class,
        () ->
            assertThat(rowCount).as("after a swap with failure %s", failure).isEqualTo(ROW_COUNT));
  }

  private void waitForOlderTransactions() throws SQLException {
    long transactionId = table.queryNumber("SELECT pg_current_xact_id()");
    TableFixture.waitUntil(
        () -> table.queryNumber("SELECT pg_snapshot_xmin(pg_current_snapshot())") > transactionId);
  }

  private static Connection takeSnapshot(Connection client) throws SQLException {
    client.setAutoCommit(false);
    Jdbc.execute(client, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    return client;
  }

  private static int readBackendPid(Connection client) throws SQLException {
    return Jdbc.queryOne(client, "SELECT pg_backend_pid()", row -> row.getInt(1));
  }

  private static int countRows(Connection client) throws SQLException {
    return Jdbc.queryOne(client, "SELECT count(*) FROM t", row -> row.getInt(1));
  }
}
