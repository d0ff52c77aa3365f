package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that an operator sends to a verified copy. */
class ShadowGuardTest extends CutoverTestBase {
  private static final List<String> WRITES =
      List.of(
          "DELETE FROM t WHERE id = 1",
          "UPDATE p1 SET n = 1000",
          "INSERT INTO empty VALUES (3, 1)",
          "INSERT INTO added VALUES (4, 1)",
          "TRUNCATE p2",
          "SET LOCAL session_replication_role = replica; DELETE FROM p0");

  @Test
  void writesAreRefusedUntilTheSwap() throws Exception {
    table.executeOnBoth("CREATE TABLE empty PARTITION OF t FOR VALUES FROM (3) TO (4)");
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, i FROM generate_series(1, 40000) i");
    ChangeExecution change = table.buildChange(DDL);
    String create = "CREATE TABLE added PARTITION OF t FOR VALUES FROM (4) TO (5)";
    change.addPartition(
        "added", connection -> Jdbc.execute(connection, table.duplicateStatement(create)));
    assertWritesRefused();
    change.prepare(NO_HOOK);
    assertWritesRefused();
    change.swap(NO_HOOK, SwapGate.NONE);
    table.executeOnBoth(String.join(";", WRITES));
    table.compareSwappedChange(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE p1 DISABLE TRIGGER ALL; DELETE FROM p1; ALTER TABLE p1 ENABLE ALWAYS TRIGGER"
            + " %s",
        "DROP TRIGGER %s ON t; DELETE FROM t",
        "ALTER TABLE t ALTER n TYPE int USING n + 1",
        "ALTER TABLE t DROP n, ADD n int DEFAULT 1",
        "ALTER TABLE t DETACH PARTITION p1"
      })
  void ddlThatBypassesTheGuardFailsTheChange(String ddl) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    Jdbc.execute(
        openShadowSession(POSTGRES.getAdminLogin()),
        ddl.formatted(table.getLayout().getTemporaryName("guard")));
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "XX001");
    assertThat(change.getProgress().failure().message()).contains("altered the verified copies");
    table.abortAndCompare(change);
  }

  private void assertWritesRefused() throws SQLException {
    for (ConnectionSource login : List.of(POSTGRES.getAgentLogin(), POSTGRES.getAdminLogin())) {
      Connection session = openShadowSession(login);
      for (String write : WRITES) {
        assertThatThrownBy(() -> Jdbc.execute(session, write), write)
            .hasFieldOrPropertyWithValue("SQLState", "55006");
      }
    }
  }

  private Connection openShadowSession(ConnectionSource login) throws SQLException {
    Connection session = table.openSession(login);
    Jdbc.execute(session, "SET search_path = " + table.getLayout().shadowNamespace());
    return session;
  }
}
