package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.SessionSettings;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.external.ExternalServer;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AgentSessionSettingsTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  /** Includes the session timeouts of each later PostgreSQL version. */
  private static final String TIMEOUT_FILTER =
      "name LIKE '%\\_timeout' AND context = 'user' AND category LIKE '%Statement Behavior'";

  @BeforeAll
  static void configureDatabase() throws SQLException {
    try (Connection admin = POSTGRES.getAdminLogin().openConnection()) {
      for (String name :
          Jdbc.queryList(
              admin,
              "SELECT name FROM pg_settings WHERE " + TIMEOUT_FILTER,
              row -> row.getString(1))) {
        Jdbc.execute(admin, "ALTER DATABASE lockstep SET " + name + " = '1min'");
      }
      Jdbc.execute(
          admin,
          "ALTER DATABASE lockstep SET enable_tidscan = off; ALTER DATABASE lockstep SET"
              + " exit_on_error = on");
    }
    try (Connection plain = POSTGRES.getAgentLogin().openConnection()) {
      assertThat(listInheritedSettings(plain)).contains("idle_session_timeout", "exit_on_error");
    }
  }

  @Test
  void changeInheritsNoSettingOfTheDatabase() throws Exception {
    try (ChangeConnections connections =
        new ChangeConnections(
            POSTGRES.getAgentLogin(),
            TableLayout.ofManagedTable(1, "t", 2),
            new SessionSettings(Map.of()))) {
      assertThat(connections.callWithConnection(AgentSessionSettingsTest::listInheritedSettings))
          .isEmpty();
    }
  }

  @Test
  void agentOfAnAdoptedServerInheritsNoSettingOfTheDatabase() throws SQLException {
    ExternalServer server =
        new ExternalServer(List.of(POSTGRES.getAgentLogin()), "app", "", 0, Map.of());
    try (Connection connection = server.findPrimary().openConnection()) {
      assertThat(listInheritedSettings(connection)).isEmpty();
    }
  }

  private static List<String> listInheritedSettings(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        "SELECT name FROM pg_settings WHERE source = 'database'",
        row -> row.getString(1));
  }
}
