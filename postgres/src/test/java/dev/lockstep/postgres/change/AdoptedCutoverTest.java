package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void terminatesOnlySnapshotsThatPredateTheVote() throws Exception {
    Connection staleReader = takeSnapshot(table.openClient());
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
        .hasMessageContaining("snapshots that predate the vote");
    assertThat(countRows(reader)).isEqualTo(ROW_COUNT);
    reader.commit();
    table.swapAndCompare(change);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD note text; UPDATE t SET note = id",
        "CREATE UNIQUE INDEX ON t (day, v)",
        "REVOKE DELETE ON t FROM lockstep_app",
        "ALTER TABLE t DETACH PARTITION p1"
      })
  void preservesDirectDdlAfterTheVote(String directDdl) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth(directDdl);
    retrySwapAndCompare(change);
  }

  @Test
  void secondCopySurvivesARestartAndFurtherDdl() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth("ALTER TABLE t RENAME n TO renamed");
    assertThatThrownBy(() -> retrySwap(change)).hasFieldOrPropertyWithValue("SQLState", "42703");
    change.close();
    table.executeOnBoth("ALTER TABLE t RENAME renamed TO n");
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    assertThatThrownBy(() -> resumed.swap(NO_HOOK, SwapGate.NONE))
        .hasMessageContaining("copied again");
    table.executeOnBoth("ALTER TABLE t ADD note text; UPDATE t SET note = id");
    retrySwapAndCompare(resumed);
  }

  @Test
  void refusesToLeaveAViewOnTheRetiredTable() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth("CREATE VIEW ids AS SELECT id FROM t");
    assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE)).hasMessageContaining("view ids");
    table.executeOnBoth("DROP VIEW ids");
    table.swapAndCompare(change);
  }

  private void retrySwapAndCompare(ChangeExecution change) throws Exception {
    retrySwap(change);
    table.cleanUpChange(change);
    table.executeIn(table.getControlNamespace(), DDL);
    table.assertEqualToControl();
  }

  private static void retrySwap(ChangeExecution change) {
    await()
        .atMost(TableFixture.TIMEOUT)
        .pollInSameThread()
        .ignoreExceptionsMatching(
            failure ->
                failure instanceof SQLException cause
                    && SqlFailures.getState(cause).startsWith("55"))
        .untilAsserted(() -> change.swap(NO_HOOK, SwapGate.NONE));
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

  private static int countRows(Connection client) throws SQLException {
    return Jdbc.queryOne(client, "SELECT count(*) FROM t", row -> row.getInt(1));
  }
}
