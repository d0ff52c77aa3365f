package dev.lockstep.postgres.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutineGrantsTest {
  private TemporaryPostgres postgres;
  private Connection operator;

  @BeforeEach
  void startServer() throws Exception {
    postgres = new TemporaryPostgres().start();
    ClientRoles.installRoles(postgres.getAdminLogin());
    operator = postgres.getAdminLogin().openConnection();
    execute(
        "SET SESSION AUTHORIZATION operator",
        "SET ROLE " + RoutineRole.NAME,
        "CREATE TABLE salaries (amount int)",
        "REVOKE ALL ON salaries FROM application");
  }

  @AfterEach
  void stopServer() throws Exception {
    operator.close();
    postgres.close();
  }

  @Test
  void grantsOnAPrivilegedRoutineHavePostgresResult() throws SQLException {
    record Case(boolean isCallable, List<String> commands) {
      Case(boolean isCallable, String... commands) {
        this(isCallable, List.of(commands));
      }
    }
    List<Case> cases =
        List.of(
            new Case(false),
            new Case(false, "REVOKE ALL %s FROM PUBLIC"),
            new Case(true, "GRANT EXECUTE %s TO reader,\"application\" -- from public"),
            new Case(false, "GRANT EXECUTE %s TO reader /* not to application */"),
            new Case(true, "GRANT ALL PRIVILEGES %s TO PUBLIC"),
            new Case(false, "GRANT EXECUTE %s TO PUBLIC", "REVOKE EXECUTE %s FROM PUBLIC"),
            new Case(true, "GRANT EXECUTE %s TO application", "REVOKE ALL %s FROM PUBLIC"),
            new Case(true, "REVOKE ALL %s FROM PUBLIC", "GRANT EXECUTE %s TO application"));
    for (Case testCase : cases) {
      for (boolean isPrivilegedFirst : List.of(true, false)) {
        String replacement =
            "CREATE OR REPLACE FUNCTION read(int) RETURNS int LANGUAGE sql"
                + " AS 'SELECT amount FROM salaries'";
        execute(
            "CREATE FUNCTION read() RETURNS int LANGUAGE sql AS 'SELECT amount FROM salaries'",
            isPrivilegedFirst ? replacement : "CREATE FUNCTION read(int) RETURNS int RETURN 1");
        for (String command : testCase.commands()) {
          execute(command.formatted("ON FUNCTION read(int)"));
        }
        execute(replacement);

        assertThat(List.of(isCallable("read(int)"), isCallable("read()")))
            .as("%s, privileged first: %s", testCase.commands(), isPrivilegedFirst)
            .containsExactly(testCase.isCallable(), false);
        execute("DROP FUNCTION read(), read(int)");
      }
    }
  }

  @Test
  void revokedDefaultGrantDoesNotReturn() throws SQLException {
    execute(
        "CREATE FUNCTION read() RETURNS int LANGUAGE sql AS 'SELECT amount FROM salaries'",
        "CREATE FUNCTION read(int) RETURNS int LANGUAGE sql AS 'SELECT amount FROM salaries'",
        "REVOKE ALL ON FUNCTION read() FROM PUBLIC",
        "GRANT SELECT ON salaries TO application");

    assertThat(List.of(isCallable("read(int)"), isCallable("read()"))).containsExactly(true, false);
  }

  @Test
  void revokeFromPublicDoesNotExemptATriggerFunction() throws SQLException {
    execute(
        "CREATE TABLE notes (amount int)",
        "CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "CREATE TRIGGER fill BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION fill()",
        "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC");

    assertThatThrownBy(
            () ->
                execute(
                    "CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql"
                        + " AS 'BEGIN NEW.amount := (TABLE salaries); RETURN NEW; END'"))
        .hasMessageContaining("would run with privileges");
  }

  @Test
  void revokedDefaultPrivilegeAppliesToLaterRoutines() throws SQLException {
    execute(
        "CREATE FUNCTION earlier() RETURNS int SECURITY DEFINER RETURN 1",
        "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
        "CREATE FUNCTION later() RETURNS int SECURITY DEFINER RETURN 1");

    assertThat(List.of(isCallable("earlier()"), isCallable("later()")))
        .containsExactly(true, false);
  }

  @Test
  void revokeFromPublicKeepsADefaultPrivilegeThatNamesApplication() throws SQLException {
    execute(
        "CREATE FUNCTION earlier() RETURNS int RETURN 1",
        "ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO application",
        "CREATE FUNCTION named() RETURNS int RETURN 1",
        "CREATE FUNCTION read() RETURNS int LANGUAGE sql AS 'SELECT amount FROM salaries'",
        "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
        "CREATE FUNCTION later() RETURNS int RETURN 1",
        "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC");

    assertThat(
            List.of(
                isCallable("earlier()"),
                isCallable("named()"),
                isCallable("read()"),
                isCallable("later()")))
        .containsExactly(false, true, false, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsWhetherTheDefaultPrivilegeNamesApplication(boolean isNamed) throws SQLException {
    String grant = "ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO application";
    if (isNamed) {
      execute(grant);
    }
    List<String> statements = ClientPrivileges.readStatements(operator);
    execute(
        isNamed ? "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM application" : grant);
    execute(statements.toArray(String[]::new));
    execute(
        "CREATE FUNCTION later() RETURNS int SECURITY DEFINER RETURN 1",
        "REVOKE ALL ON FUNCTION later() FROM PUBLIC");

    assertThat(isCallable("later()")).isEqualTo(isNamed);
  }

  @Test
  void upgradeKeepsFlagsAndTriggersAndDoesNotWaitForAPreparedTransaction() throws SQLException {
    execute(
        "CREATE FUNCTION read() RETURNS int LANGUAGE sql AS 'SELECT amount FROM salaries'",
        "GRANT EXECUTE ON FUNCTION read() TO application");
    try (Connection admin = postgres.getAdminLogin().openConnection()) {
      // Restores the object names of release 0.2.0.
      Jdbc.execute(
          admin,
          """
          SET session_replication_role = replica;
          SET ROLE lockstep_routine;
          CREATE FUNCTION public.estimate() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN PERFORM FROM pg_stats; RETURN NEW; END';
          CREATE TRIGGER estimate BEFORE INSERT ON public.salaries FOR EACH ROW EXECUTE FUNCTION public.estimate();
          RESET ROLE;
          ALTER VIEW lockstep_isolation.privileged_object_v2 RENAME TO privileged_object;
          DROP ROLE lockstep_named_default;
          DROP FUNCTION lockstep_isolation.record_routine_tuples, lockstep_isolation.parse_grantees CASCADE
          """);
      Jdbc.execute(
          admin, "BEGIN; TABLE lockstep_isolation.privileged_object; PREPARE TRANSACTION 'open'");

      ClientRoles.installRoles(postgres.getAdminLogin());
      Jdbc.execute(admin, "COMMIT PREPARED 'open'");
    }

    execute(
        "CREATE FUNCTION other() RETURNS int RETURN 1", "REVOKE ALL ON ROUTINE other FROM PUBLIC");
    assertThat(List.of(isCallable("read()"), isCallable("other()"))).containsExactly(true, false);
  }

  private void execute(String... statements) throws SQLException {
    for (String statement : statements) {
      Jdbc.execute(operator, statement);
    }
  }

  private boolean isCallable(String signature) throws SQLException {
    return Jdbc.queryOne(
        operator,
        "SELECT has_function_privilege('application', ?, 'EXECUTE')",
        row -> row.getBoolean(1),
        signature);
  }
}
