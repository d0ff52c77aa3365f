package dev.lockstep.postgres.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.plan.ReservedNames;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutineRoleTest {
  @Test
  void isolatesExistingFunctionsAndThoseOfExtensions() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection agent = postgres.getAgentLogin().openConnection();
        Connection client = openClientConnection(postgres)) {
      TableDdl.ofManagedTable(1, "items")
          .createTable(
              agent,
              "CREATE TABLE items (id int PRIMARY KEY) PARTITION BY RANGE (id)",
              new SequenceStride(0, 1),
              ReservedNames.NONE);
      Jdbc.execute(
          client,
          """
          CREATE TABLE labels (id serial);
          CREATE FUNCTION execute_sql(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
          CREATE PROCEDURE reset_role() LANGUAGE plpgsql AS 'BEGIN RESET ROLE; END';
          CREATE PROCEDURE add_label() LANGUAGE plpgsql AS 'BEGIN INSERT INTO labels DEFAULT VALUES; COMMIT; END';
          SELECT execute_sql('TABLE lockstep_t1.items')
          """);

      ClientRoles.installRoles(postgres.getAdminLogin());
      ClientRoles.installRoles(postgres.getAdminLogin());
      Jdbc.execute(client, "SET SESSION AUTHORIZATION operator");

      Jdbc.execute(
          client,
          "SELECT execute_sql('INSERT INTO labels DEFAULT VALUES; ALTER TABLE labels ADD name"
              + " text')");
      assertAccessDenied(client, "SELECT execute_sql('TABLE lockstep_t1.items')");
      assertThatThrownBy(() -> Jdbc.execute(client, "CALL reset_role()"))
          .hasMessageContaining("cannot set parameter \"role\"");
      try (Connection routine =
          postgres.getApplicationLogin().withUser(RoutineRole.COMMITTING_LOGIN).openConnection()) {
        Jdbc.execute(routine, "CALL add_label()");
      }
      try (Connection admin = postgres.getAdminLogin().openConnection()) {
        String check = "SELECT bt_index_check('pg_class_oid_index')";
        Jdbc.execute(admin, "CREATE EXTENSION amcheck;" + check);
        assertThatThrownBy(() -> Jdbc.execute(client, check))
            .hasMessageContaining("permission denied for function");
        Jdbc.execute(
            admin,
"""
CREATE SCHEMA tools;
CREATE FUNCTION tools.count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM lockstep_t1.items';
SELECT tools.count_items();
GRANT USAGE ON SCHEMA tools TO PUBLIC
""");
        assertAccessDenied(client, "SELECT tools.count_items()");
      }
      Jdbc.execute(agent, "CREATE EXTENSION tablefunc");
      for (String sql :
          List.of(
              "SELECT * FROM crosstab('SELECT id, id, id FROM %s') AS result (a int, b int)",
              "SELECT table_to_xml('%s', true, true, '')")) {
        Jdbc.execute(client, sql.formatted("labels"));
        assertAccessDenied(client, sql.formatted("lockstep_t1.items"));
      }
      Jdbc.execute(client, "DROP OWNED BY " + RoutineRole.NAME + " CASCADE");
      assertAccessDenied(
          client,
          "DO 'BEGIN PERFORM FROM lockstep_t1.items; END' LANGUAGE " + RoutineRole.BLOCK_LANGUAGE);
    }
  }

  @Test
  void revokeAppliesToTheFunctionsOfASuperuser() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection admin = postgres.getAdminLogin().openConnection();
        Connection client = openClientConnection(postgres)) {
      Jdbc.execute(admin, "CREATE FUNCTION public.get_old_value() RETURNS int RETURN 1");
      ClientRoles.installRoles(postgres.getAdminLogin());
      Jdbc.execute(client, "SET SESSION AUTHORIZATION operator");
      Jdbc.execute(admin, "CREATE FUNCTION public.get_new_value() RETURNS int RETURN 1");

      for (String function : List.of("public.get_old_value()", "public.get_new_value()")) {
        Jdbc.execute(client, "SELECT " + function);
        Jdbc.execute(admin, "REVOKE EXECUTE ON FUNCTION " + function + " FROM PUBLIC");
        for (String sql :
            List.of(
                "SELECT %s",
                "SELECT query_to_xml('SELECT %s', true, true, '')",
                "GRANT EXECUTE ON FUNCTION %s TO PUBLIC")) {
          assertThatThrownBy(() -> Jdbc.execute(client, sql.formatted(function)))
              .hasMessageContaining("permission denied for function");
        }
        Jdbc.execute(admin, "GRANT EXECUTE ON FUNCTION " + function + " TO " + RoutineRole.NAME);
        Jdbc.execute(client, "SELECT " + function);
      }
    }
  }

  @Test
  void migratesShardedTablesOnceNoChangeIsInProgress() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection admin = postgres.getAdminLogin().openConnection()) {
      Jdbc.execute(
          admin,
          """
          SET ROLE lockstep_agent;
          CREATE SCHEMA lockstep CREATE TABLE change_state (marked boolean);
          INSERT INTO lockstep.change_state VALUES (true);
          CREATE SCHEMA lockstep_t1 CREATE TABLE items (id serial);
          GRANT USAGE ON SCHEMA lockstep_t1 TO lockstep_app;
          GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON lockstep_t1.items TO lockstep_app
          """);
      ClientRoles.installRoles(postgres.getAdminLogin());
      assertThat(ClientRoles.migrateShardedTables(postgres.getAdminLogin())).isFalse();
      Jdbc.execute(
          admin,
          "DELETE FROM lockstep.change_state; SET ROLE application; DELETE FROM lockstep_t1.items");

      assertThat(ClientRoles.migrateShardedTables(postgres.getAdminLogin())).isTrue();
      assertThatThrownBy(() -> Jdbc.execute(admin, "TRUNCATE lockstep_t1.items"))
          .hasMessageContaining("permission denied");
      Jdbc.execute(
          admin, "SET ROLE reader; TABLE lockstep_t1.items; TABLE lockstep_t1.items_id_seq");
      Jdbc.execute(admin, "SET ROLE operator; TRUNCATE lockstep_t1.items");
    }
  }

  @Test
  void upgradeKeepsRevokedPrivilegesAndVisibleRows() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection client = openClientConnection(postgres)) {
      selectRoutineRole(postgres, client);
      Jdbc.execute(
          client,
          """
          CREATE TABLE ledger (id serial, note text);
          REVOKE UPDATE, DELETE ON ledger FROM CURRENT_USER; GRANT UPDATE (note) ON ledger TO CURRENT_USER;
          CREATE TABLE secrets (); REVOKE SELECT ON secrets FROM CURRENT_USER;
          CREATE TABLE exempt (owner text DEFAULT current_user);
          INSERT INTO exempt VALUES ('lockstep_app'), ('CURRENT_USER'), ('other');
          CREATE TABLE forced (LIKE exempt INCLUDING ALL); INSERT INTO forced TABLE exempt;
          ALTER TABLE exempt ENABLE ROW LEVEL SECURITY;
          CREATE POLICY own_rows ON exempt AS RESTRICTIVE USING (owner = current_user);
          ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
          CREATE POLICY own_rows ON forced TO CURRENT_USER USING (owner IN (current_user, 'CURRENT_USER'))
          """);

      ClientRoles.installRoles(postgres.getAdminLogin());

      Jdbc.execute(
          client,
          """
          RESET ROLE; SET SESSION AUTHORIZATION application; UPDATE ledger SET note = '';
          INSERT INTO ledger DEFAULT VALUES; INSERT INTO forced DEFAULT VALUES
          """);
      for (String sql :
          List.of("DELETE FROM ledger", "UPDATE ledger SET id = 1", "TABLE secrets")) {
        assertThatThrownBy(() -> Jdbc.execute(client, sql))
            .hasMessageContaining("permission denied");
      }
      Jdbc.execute(client, "SELECT setval('ledger_id_seq', 500)");
      for (String table : List.of("exempt", "forced")) {
        assertThat(Jdbc.queryList(client, "TABLE " + table, row -> row.getString(1)))
            .hasSize(3)
            .contains("lockstep_app", "CURRENT_USER");
      }
    }
  }

  @Test
  void preparedTransactionPostponesOnlyTheMigrationOfPolicies() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection client = openClientConnection(postgres)) {
      selectRoutineRole(postgres, client);
      Jdbc.execute(
          client, "CREATE TABLE rates AS SELECT 1; ALTER TABLE rates ENABLE ROW LEVEL SECURITY");
      Jdbc.execute(client, "BEGIN; INSERT INTO rates VALUES (2); PREPARE TRANSACTION 'open'");

      ClientRoles.installRoles(postgres.getAdminLogin());
      Jdbc.execute(client, "COMMIT PREPARED 'open'");
      ClientRoles.migratePolicies(postgres.getAdminLogin());

      Jdbc.execute(client, "RESET ROLE; SET SESSION AUTHORIZATION application");
      assertThat(Jdbc.queryList(client, "TABLE rates", row -> row.getInt(1))).containsExactly(1, 2);
    }
  }

  /** A change runs both statements for each partition. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void captureDdlDoesNotScanTheRoutines(boolean upgrades) throws Exception {
    int routineCount = 300;
    String createFunction = "CREATE FUNCTION lockstep_t1_w2.f%d() RETURNS int RETURN 1;";
    String grant = "GRANT SELECT ON lockstep_t1_w2.watermark TO PUBLIC;";
    String countReads =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_sys_tables WHERE relname ="
            + " 'pg_proc'";
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection admin = postgres.getAdminLogin().openConnection();
        Connection agent = postgres.getAgentLogin().openConnection()) {
      ClientRoles.installRoles(postgres.getAdminLogin());
      if (upgrades) {
        for (String name : List.of("isolate_routines", "record_routine_tuples")) {
          Jdbc.execute(
              admin,
              """
              CREATE OR REPLACE FUNCTION lockstep_isolation.%s() RETURNS event_trigger
              LANGUAGE plpgsql AS 'BEGIN PERFORM max(prosrc) FROM pg_proc; END'
              """
                  .formatted(name));
        }
        ClientRoles.installRoles(postgres.getAdminLogin());
      }
      Jdbc.execute(
          agent, "BEGIN; CREATE SCHEMA lockstep_t1_w2; CREATE SEQUENCE lockstep_t1_w2.watermark");
      for (int index = 0; index < routineCount; index++) {
        Jdbc.execute(agent, createFunction.formatted(index));
      }
      long previousCount = Jdbc.queryOne(agent, countReads, row -> row.getLong(1));

      Jdbc.execute(agent, grant + createFunction.formatted(routineCount));

      long readCount = Jdbc.queryOne(agent, countReads, row -> row.getLong(1)) - previousCount;
      assertThat(readCount).isLessThan(routineCount);
    }
  }

  /** The planner folds the IMMUTABLE function, so its result changes only with a new plan. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void captureDdlKeepsCachedPlans(boolean upgrades) throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection admin = postgres.getAdminLogin().openConnection();
        Connection agent = postgres.getAgentLogin().openConnection()) {
      ClientRoles.installRoles(postgres.getAdminLogin());
      if (upgrades) {
        for (String name : List.of("flag_routines", "isolate_routines")) {
          Jdbc.execute(
              admin,
              """
              CREATE OR REPLACE FUNCTION lockstep_isolation.%s() RETURNS event_trigger LANGUAGE plpgsql
              SECURITY DEFINER SET session_replication_role = replica AS 'BEGIN END'
              """
                  .formatted(name));
        }
        ClientRoles.installRoles(postgres.getAdminLogin());
      }
      Jdbc.execute(
          agent,
          """
          CREATE SCHEMA lockstep_t1_w2; CREATE SEQUENCE lockstep_t1_w2.watermark;
          CREATE FUNCTION lockstep_t1_w2.read_setting() RETURNS text LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN RETURN current_setting('test.value'); END $$;
          PREPARE folded AS SELECT lockstep_t1_w2.read_setting()
          """);
      Jdbc.execute(agent, "SET test.value = 'first plan'; EXECUTE folded");

      Jdbc.execute(
          agent,
          """
          SET test.value = 'second plan'; GRANT SELECT ON lockstep_t1_w2.watermark TO PUBLIC;
          CREATE FUNCTION lockstep_t1_w2.capture() RETURNS int RETURN 1
          """);

      assertThat(Jdbc.queryList(agent, "EXECUTE folded", row -> row.getString(1)))
          .containsExactly("first plan");
    }
  }

  /** With the value replica, the client's later statements would fire no trigger. */
  @Test
  void routineDdlRestoresTheReplicationRole() throws Exception {
    try (TemporaryPostgres postgres = new TemporaryPostgres().start();
        Connection client = postgres.getAdminLogin().openConnection()) {
      ClientRoles.installRoles(postgres.getAdminLogin());
      Jdbc.execute(client, "SET SESSION AUTHORIZATION operator; BEGIN");

      Jdbc.execute(
          client,
          "CREATE FUNCTION public.get_one() RETURNS int RETURN 1; GRANT EXECUTE ON FUNCTION"
              + " public.get_one TO application");

      assertThat(
              Jdbc.queryList(
                  client,
                  "SELECT concat_ws(' ', prosecdef, current_setting('session_replication_role'))"
                      + " FROM pg_proc WHERE proname = 'get_one'",
                  row -> row.getString(1)))
          .containsExactly("t origin");
    }
  }

  /** Creates and selects the role under which release 0.1.0 runs the DDL of clients. */
  private static void selectRoutineRole(TemporaryPostgres postgres, Connection client)
      throws SQLException {
    try (Connection admin = postgres.getAdminLogin().openConnection()) {
      RoutineRole.createRole(admin);
      Jdbc.execute(admin, "GRANT CREATE ON SCHEMA public TO " + RoutineRole.NAME);
    }
    Jdbc.execute(client, "SET ROLE " + RoutineRole.NAME);
  }

  /** Returns a session of the role that all clients of release 0.1.0 share. */
  private static Connection openClientConnection(TemporaryPostgres postgres) throws SQLException {
    return postgres
        .getAdminLogin()
        .withConnectScript("SET SESSION AUTHORIZATION lockstep_app")
        .openConnection();
  }

  private static void assertAccessDenied(Connection connection, String sql) {
    assertThatThrownBy(() -> Jdbc.execute(connection, sql))
        .hasMessageContaining("permission denied for schema lockstep_t1");
  }
}
