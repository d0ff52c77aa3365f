package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
    change.swap(_ -> takeSnapshot(reader), SwapGate.NONE);
    assertThat(countRows(reader)).isEqualTo(ROW_COUNT + 1);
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
