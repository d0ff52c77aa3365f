package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static dev.lockstep.core.ClientLogin.APPLICATION;
import static dev.lockstep.core.ClientLogin.OPERATOR;
import static dev.lockstep.core.ClientLogin.READER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.core.ClientLogin;
import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The transport and the privileges of each gateway login. */
@Timeout(180)
class LoginTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  @BeforeAll
  static void createObjects() throws SQLException {
    try (Connection operator = GATEWAY.createTable("items")) {
      Jdbc.execute(
          operator,
          """
          INSERT INTO items VALUES (1), (1001), (2001);
          CREATE TABLE labels (id serial, owner text DEFAULT current_user);
          CREATE FUNCTION add_label() RETURNS void LANGUAGE sql AS 'INSERT INTO labels DEFAULT VALUES';
          CREATE PROCEDURE call_add_label() LANGUAGE sql AS 'SELECT add_label()'
          """);
    }
  }

  private static SqlEndpoint getEndpoint(ClientLogin login) {
    return GATEWAY.getCluster().getConnection().getGatewayEndpoints(login).getFirst();
  }

  private static void executeAs(ClientLogin login, String sql) throws SQLException {
    try (Connection connection = getEndpoint(login).openConnection()) {
      Jdbc.execute(connection, sql);
    }
  }

  private static String queryAs(ClientLogin login, String sql) throws SQLException {
    try (Connection connection = getEndpoint(login).openConnection()) {
      return queryText(connection, sql);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE items ADD extra int",
        "CREATE INDEX ON items (note)",
        "DROP TABLE items_0",
        "TRUNCATE items",
        "TRUNCATE labels",
        "DROP TABLE labels",
        "DROP FUNCTION add_label",
        "CREATE TABLE other ()",
        "GRANT ALL ON labels TO PUBLIC",
        "SELECT * FROM lockstep_transaction.decision_v1",
        "CREATE OR REPLACE FUNCTION constant() RETURNS int RETURN 1",
        "DO $$ BEGIN END $$",
        "SET ROLE lockstep_agent",
        "SET session_authorization = 'operator'",
        "SELECT set_config('role', 'operator', true)",
        "SELECT query_to_xml('TABLE labels', true, true, '')"
      })
  void reservesStatementForTheOperator(String sql) {
    assertSqlState("42501", () -> executeAs(APPLICATION, sql));
    assertSqlState("42501", () -> executeAs(READER, sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO items VALUES (2)",
        "INSERT INTO items VALUES (3), (1003)",
        "UPDATE items SET amount = 1 WHERE id = 1001",
        "DELETE FROM items_2 WHERE id = 2002",
        "INSERT INTO labels DEFAULT VALUES",
        "SELECT nextval('labels_id_seq')",
        "SELECT add_label()",
        "CALL call_add_label()"
      })
  void readerCannotWrite(String sql) throws SQLException {
    assertSqlState("42501", () -> executeAs(READER, sql));
    executeAs(APPLICATION, sql);
  }

  @ParameterizedTest
  @EnumSource
  void runsAsTheRoleOfTheLogin(ClientLogin login) throws SQLException {
    try (Connection connection = getEndpoint(login).openConnection()) {
      Jdbc.execute(connection, "DISCARD ALL");
      assertThat(queryText(connection, "SELECT DISTINCT current_user FROM items"))
          .isEqualTo(login.getName());
      assertThat(queryText(connection, "SELECT has_schema_privilege('lockstep', 'USAGE')"))
          .isEqualTo("f");
    }
  }

  @Test
  void batchedWriteRunsAsTheRoleOfTheLogin() throws SQLException {
    executeAs(
        OPERATOR,
        GatewayFixture.getTableDdl("audited")
            .replace("note text", "note text DEFAULT current_user"));
    assertThat(queryAs(OPERATOR, "INSERT INTO audited (id) VALUES (1) RETURNING note"))
        .isEqualTo("operator");
    assertThat(queryAs(APPLICATION, "INSERT INTO audited (id) VALUES (2) RETURNING note"))
        .isEqualTo("application");
  }

  @ParameterizedTest
  @ValueSource(strings = {"session_authorization", "role"})
  void startupOptionCannotSelectAnotherRole(String name) {
    assertSqlState(
        "42501",
        () ->
            getEndpoint(READER)
                .openConnection(Map.of("options", "-c " + name + "=operator"))
                .close());
  }

  @Test
  void policiesAndRevokeApplyToTheApplication() throws SQLException {
    executeAs(
        OPERATOR,
        """
        CREATE TABLE notes AS SELECT unnest('{operator,application}'::text[]) AS owner;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_notes ON notes USING (owner = current_user)
        """);
    assertThat(queryAs(APPLICATION, "SELECT array_agg(owner) FROM notes"))
        .isEqualTo("{application}");
    executeAs(OPERATOR, "REVOKE SELECT ON notes FROM application");
    assertSqlState("42501", () -> executeAs(APPLICATION, "TABLE notes"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lo_from_bytea(0, 'content')",
        "SELECT lo_create(0)",
        "SELECT pg_logical_emit_message(true, 'prefix', 'content')",
        "SELECT lockstep_transaction.record_commit_v1('token')"
      })
  void readerCannotWriteThroughAPredefinedFunction(String sql) {
    assertSqlState("42501", () -> executeAs(READER, sql));
  }

  /** Each case is the body of a routine and a later restriction; @ is a unique table name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "PERFORM FROM @ | ALTER TABLE @ ENABLE ROW LEVEL SECURITY",
        "PERFORM FROM @ | REVOKE SELECT ON @ FROM application",
        "DELETE FROM @ | REVOKE DELETE ON @ FROM application",
        "INSERT INTO @ DEFAULT VALUES | REVOKE ALL ON @_id_seq FROM application",
        "PERFORM @_count() | REVOKE EXECUTE ON FUNCTION @_count FROM application",
        "PERFORM FROM @_view | ALTER TABLE @ ENABLE ROW LEVEL SECURITY"
      })
  void routineExceedsItsCallerOnlyAfterAGrant(String body, String restriction) throws SQLException {
    String table = "t" + Integer.toHexString((body + restriction).hashCode());
    executeAs(
        OPERATOR,
        """
        CREATE TABLE @ (id serial);
        CREATE FUNCTION @_count() RETURNS bigint RETURN (SELECT count(*) FROM @);
        CREATE VIEW @_view AS SELECT @_count();
        CREATE FUNCTION @_run() RETURNS void LANGUAGE plpgsql AS 'BEGIN %s; END'
        """
            .formatted(body)
            .replace("@", table));
    String call = "SELECT " + table + "_run()";
    executeAs(APPLICATION, call);

    executeAs(OPERATOR, restriction.replace("@", table));
    assertSqlState("42501", () -> executeAs(APPLICATION, call));
    executeAs(OPERATOR, call);

    executeAs(OPERATOR, "GRANT EXECUTE ON FUNCTION " + table + "_run TO application");
    executeAs(APPLICATION, call);
  }

  @Test
  void routineFollowsTheCurrentPrivilegesAndDeclaration() throws SQLException {
    String definition =
        "CREATE OR REPLACE FUNCTION read_rates() RETURNS void LANGUAGE plpgsql AS $$ BEGIN %s; END"
            + " $$ SECURITY %s";
    executeAs(
        OPERATOR, "CREATE TABLE rates ();" + definition.formatted("PERFORM FROM rates", "INVOKER"));
    executeAs(
        OPERATOR, "REVOKE ALL ON rates FROM application; GRANT SELECT ON rates TO application");
    executeAs(APPLICATION, "SELECT read_rates()");

    for (String body : List.of("EXECUTE 'TABLE rates'", "TRUNCATE rates")) {
      executeAs(OPERATOR, definition.formatted(body, "INVOKER"));
      assertSqlState("42501", () -> executeAs(APPLICATION, "SELECT read_rates()"));
      executeAs(OPERATOR, definition.formatted(body, "DEFINER"));
      executeAs(APPLICATION, "SELECT read_rates()");
    }
  }

  @Test
  void refusesATriggerThatExceedsTheApplicationWithoutAGrant() throws SQLException {
    executeAs(
        OPERATOR,
        """
        CREATE TABLE orders (); CREATE TABLE audit (); REVOKE ALL ON audit FROM application;
        CREATE FUNCTION audit_order() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO audit DEFAULT VALUES; RETURN NULL; END'
        """);
    String trigger = "CREATE TRIGGER audit AFTER INSERT ON orders EXECUTE FUNCTION audit_order()";
    assertSqlState("42501", () -> executeAs(OPERATOR, trigger));

    executeAs(OPERATOR, "GRANT EXECUTE ON FUNCTION audit_order TO application;" + trigger);
    executeAs(APPLICATION, "INSERT INTO orders DEFAULT VALUES");
    assertThat(queryAs(OPERATOR, "SELECT count(*) FROM audit")).isEqualTo("1");
  }

  @Test
  void extensionRunsTheQueryOfAClientOnlyAfterAGrant() throws SQLException {
    try (Connection agent = GATEWAY.getCluster().connectToShard(0)) {
      Jdbc.execute(agent, "CREATE EXTENSION tablefunc; CREATE EXTENSION pgcrypto");
    }
    String query = "SELECT b FROM crosstab('SELECT 1, 1, 7') result(a int, b int)";
    for (ClientLogin login : List.of(APPLICATION, READER)) {
      assertSqlState("42501", () -> executeAs(login, query));
      assertThat(queryAs(login, "SELECT length(gen_random_bytes(4))")).isEqualTo("4");
    }

    executeAs(OPERATOR, query + "; GRANT EXECUTE ON FUNCTION crosstab(text) TO application");
    assertThat(queryAs(APPLICATION, query)).isEqualTo("7");
    assertSqlState("42501", () -> executeAs(READER, query));
  }

  @Test
  void applicationCannotReadOrCancelAQueryOfTheOperator() throws SQLException {
    try (Connection operator = GATEWAY.openConnection(0)) {
      operator.setAutoCommit(false);
      String condition =
          " FROM pg_stat_activity WHERE pid = "
              + queryText(operator, "SELECT pg_backend_pid() FROM items WHERE id = 1");
      assertThat(queryAs(APPLICATION, "SELECT query" + condition))
          .isEqualTo("<insufficient privilege>");
      assertSqlState(
          "42501", () -> executeAs(APPLICATION, "SELECT pg_cancel_backend(pid)" + condition));
    }
  }

  @Test
  void objectsOfACommittingProcedureBelongToTheOperator() throws SQLException {
    executeAs(
        OPERATOR,
        "CREATE PROCEDURE create_log() LANGUAGE plpgsql AS 'BEGIN CREATE TABLE entries (id serial);"
            + " COMMIT; END'");
    assertSqlState("42501", () -> executeAs(APPLICATION, "CALL create_log()"));
    executeAs(OPERATOR, "CALL create_log()");
    executeAs(APPLICATION, "INSERT INTO entries DEFAULT VALUES");
    executeAs(OPERATOR, "DROP TABLE entries");
    executeAs(OPERATOR, "CREATE OR REPLACE PROCEDURE create_log() LANGUAGE sql AS 'SELECT'");
    executeAs(OPERATOR, "CALL create_log()");
  }

  @Test
  void requiresTlsExceptFromLoopback() throws SQLException {
    SqlEndpoint endpoint = getEndpoint(APPLICATION);
    endpoint.openConnection(Map.of("sslmode", "disable")).close();
    endpoint.openConnection(Map.of("localSocketAddress", "127.0.0.2")).close();
    assertSqlState(
        "28000",
        () ->
            endpoint
                .openConnection(Map.of("sslmode", "disable", "localSocketAddress", "127.0.0.2"))
                .close());
  }
}
