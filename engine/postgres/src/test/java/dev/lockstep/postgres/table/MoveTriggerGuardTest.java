package dev.lockstep.postgres.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveTriggerGuardTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String TRIGGER = " TRIGGER lockstep_t1_w2_direct_writes";

  /** The second installation replaces a guard of another release. */
  @BeforeAll
  static void createMovingTable() throws SQLException {
    ClientRoles.installRoles(POSTGRES.getAdminLogin());
    try (Connection change = openChangeConnection()) {
      Jdbc.execute(
          change,
          """
          CREATE OR REPLACE FUNCTION lockstep_isolation.guard_move_triggers() RETURNS event_trigger
            LANGUAGE plpgsql AS 'BEGIN END';
          CREATE SCHEMA lockstep_t1_w2; CREATE TABLE moving (id int);
          CREATE FUNCTION lockstep_t1_w2.capture_direct_writes() RETURNS trigger
            LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          CREATE %1$s AFTER INSERT ON moving EXECUTE FUNCTION lockstep_t1_w2.capture_direct_writes();
          ALTER TABLE moving ENABLE ALWAYS %1$s
          """
              .formatted(TRIGGER));
    }
    ClientRoles.installRoles(POSTGRES.getAdminLogin());
  }

  /** A call of age() before the transaction has an id fixes an earlier reference for later ones. */
  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT 1", "SELECT age('3'::xid)", "CREATE TABLE own (); SAVEPOINT nested"})
  void clientCannotDisableATrigger(String earlierStatement) throws SQLException {
    try (Connection client = POSTGRES.getAdminLogin().openConnection();
        Connection change = openChangeConnection()) {
      Jdbc.execute(client, "BEGIN; " + earlierStatement);
      Jdbc.execute(change, "ALTER TABLE moving ENABLE ALWAYS" + TRIGGER);
      assertThatThrownBy(() -> Jdbc.execute(client, "ALTER TABLE moving DISABLE" + TRIGGER))
          .hasMessageContaining("cannot disable or drop the triggers");
      Jdbc.execute(client, "ROLLBACK");
    }
  }

  /** The swap of a retained change disables its own triggers while other tables change. */
  @Test
  void triggerThatALaterTransactionDisabledRefusesNoOtherDdl() throws SQLException {
    try (Connection client = POSTGRES.getAdminLogin().openConnection();
        Connection change = openChangeConnection()) {
      Jdbc.execute(client, "BEGIN; CREATE TABLE other (id int)");
      Jdbc.execute(change, "ALTER TABLE moving DISABLE" + TRIGGER);
      try {
        Jdbc.execute(client, "ALTER TABLE other ADD note text");
        assertThat(Jdbc.queryList(client, "SELECT note FROM other", row -> row.getString(1)))
            .isEmpty();
      } finally {
        Jdbc.execute(change, "ALTER TABLE moving ENABLE ALWAYS" + TRIGGER);
      }
    }
  }

  private static Connection openChangeConnection() throws SQLException {
    Connection connection = POSTGRES.getAdminLogin().openConnection();
    Jdbc.execute(connection, "SET application_name = 'lockstep_t1_w2'");
    return connection;
  }
}
