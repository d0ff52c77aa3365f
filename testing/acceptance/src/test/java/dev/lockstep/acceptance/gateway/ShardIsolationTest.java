package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** SQL that passes through to shard 0 must not reach that shard's part of a sharded table. */
@Timeout(180)
class ShardIsolationTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  private Connection connection;

  @BeforeAll
  static void createObjects() throws SQLException {
    try (Connection operator = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          operator,
          """
          CREATE FUNCTION count_rows(name text) RETURNS bigint LANGUAGE plpgsql AS
            'DECLARE n bigint; BEGIN EXECUTE ''SELECT count(*) FROM '' || name INTO n; RETURN n; END';
          CREATE FUNCTION clear_items() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN DELETE FROM items; RETURN NULL; END';
          CREATE VIEW item_count AS SELECT count_rows('items');
          CREATE TABLE labels AS SELECT 1 AS id;
          CREATE DOMAIN item_limit AS int CHECK (VALUE <= count_rows('items'));
          CREATE TABLE limits (maximum item_limit);
          CREATE TYPE source AS ENUM ('items');
          CREATE FUNCTION count_source(source) RETURNS bigint LANGUAGE sql AS 'SELECT count_rows($1::text)';
          CREATE CAST (source AS bigint) WITH FUNCTION count_source AS IMPLICIT;
          CREATE TABLE sources AS SELECT 'items'::source AS origin;
          CREATE TABLE targets AS SELECT 'items'::text AS target;
          CREATE FUNCTION count_target(anyelement) RETURNS bigint LANGUAGE plpgsql AS
            'BEGIN RETURN count_rows($1.target); END';
          CREATE FUNCTION count_items(anyelement) RETURNS bigint LANGUAGE plpgsql AS
            'BEGIN RETURN count_rows(''items''); END';
          CREATE FUNCTION count_internal(suffix text) RETURNS bigint LANGUAGE sql IMMUTABLE AS
            'SELECT count_rows(''lockstep_'' || suffix)';
          CREATE PROCEDURE scan_internal() LANGUAGE plpgsql AS
            'BEGIN COMMIT; EXECUTE ''TABLE lockstep_'' || ''t1.items''; END';
          CREATE PROCEDURE scan_after(command text) LANGUAGE plpgsql AS
            'BEGIN EXECUTE command; EXECUTE ''TABLE lockstep_'' || ''t1.items''; END';
          CREATE PROCEDURE commit_and_scan(command text) LANGUAGE plpgsql AS
            'BEGIN COMMIT; EXECUTE command; EXECUTE ''TABLE lockstep_'' || ''t1.items''; END';
          DO 'BEGIN CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = count_rows); END';
          CREATE VIEW item_xml AS SELECT query_to_xml('TABLE items', true, true, '');
          CREATE TABLE resets (id int);
          CREATE CONSTRAINT TRIGGER clear AFTER INSERT ON resets INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION clear_items()
          """);
      Jdbc.execute(operator, GatewayFixture.getTableDdl("items"));
      Jdbc.execute(operator, "INSERT INTO items VALUES (1), (1001), (2001)");
    }
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = GATEWAY.openConnection(0);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count_rows('items')",
        "SELECT count_rows('items') FROM items WHERE id = 1",
        "TABLE item_count",
        "TABLE item_xml",
        "SELECT ### 'items'",
        "SELECT ('items'::text).count_rows",
        "UPDATE items SET amount = ### 'items' WHERE id = 1",
        "UPDATE items SET amount = items.count_items WHERE id = 1",
        "SELECT query_to_xml('TABLE items', true, true, '') FROM items WHERE id = 1001",
        "SELECT ts_stat('SELECT to_tsvector(id::text) FROM items') FROM items WHERE id = 2001",
        "SELECT count_rows('items'::regclass::text)",
        "SELECT count_rows(oid::regclass::text) FROM pg_class WHERE relname = 'items'",
        "BEGIN; ALTER FUNCTION count_rows SECURITY INVOKER; SELECT ### 'items'",
        "SELECT 1::item_limit",
        "SELECT '{1}'::item_limit[]",
        "INSERT INTO limits VALUES (1)",
        "INSERT INTO items (id, amount) VALUES (1, 1::item_limit)",
        "UPDATE items SET amount = 1::item_limit WHERE id = 1",
        "SELECT 'items'::source::bigint",
        "SELECT int8abs(origin) FROM sources",
        "SELECT targets.count_target FROM targets",
        "SELECT * FROM items, item_count",
        "SELECT count_rows(tablename) FROM pg_tables WHERE tablename = 'items'",
        "SELECT query_to_xml('TABLE items', true, true, '')",
        "DO $$ BEGIN EXECUTE 'TABLE it' || 'ems'; END $$",
        "BEGIN; INSERT INTO resets VALUES (1); SELECT 1; COMMIT",
        "BEGIN; ALTER FUNCTION count_rows RENAME TO renamed; SELECT renamed('items')"
      })
  void routineCannotResolveAShardedTable(String sql) {
    assertSqlState("42P01", () -> Jdbc.execute(connection, sql));
  }

  @Test
  void refusesAnOperatorThatAFunctionCreates() throws Exception {
    Jdbc.execute(
        connection,
        "CREATE FUNCTION create_operator() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE OPERATOR"
            + " #% (RIGHTARG = int, FUNCTION = int4abs); END'");

    assertSqlState("0A000", () -> Jdbc.execute(connection, "SELECT create_operator()"));

    Jdbc.execute(connection, "/* migration */ DO 'BEGIN PERFORM create_operator(); END'");
    assertThat(queryText(connection, "SELECT #% 3")).isEqualTo("3");
  }

  @Test
  void routineInASuspendedPortalCannotResolveAShardedTable() throws SQLException {
    connection.setAutoCommit(false);
    try (var statement = connection.createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows =
          statement.executeQuery(
              "SELECT count_rows(name) FROM unnest('{labels,items}'::text[]) name");
      assertThat(rows.next()).isTrue();
      assertThat(queryText(connection, "SELECT count(*) FROM items")).isEqualTo("3");
      assertSqlState("42P01", rows::next);
    }
  }

  @Test
  void routineWorksInAQueryOnAShardedTable() throws SQLException {
    assertThat(
            queryText(connection, "SELECT items.id + count_rows('labels') FROM items WHERE id = 1"))
        .isEqualTo("2");
    assertThat(
            queryText(
                connection, "UPDATE items_0 SET amount = count_rows('labels') RETURNING amount"))
        .isEqualTo("1");
    assertThat(queryText(connection, "SELECT tableoid::regclass FROM items WHERE id = 1"))
        .isEqualTo("items_0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count_rows('lockstep_t1.items')",
        "SELECT count_internal('t1.items')",
        "SELECT count_internal('t1.items_0') FROM items WHERE id = 1",
        "SELECT query_to_xml('TABLE LOCKSTEP_T1.items', true, true, '')",
        "SELECT schema_to_xml('public', true, true, '')",
        "SELECT count_internal('transaction.decision_v1')",
        "CALL scan_internal()",
        "DO $$ BEGIN EXECUTE 'TABLE lockstep_' || 't1.it' || 'ems'; END $$"
      })
  void routineCannotAccessAnInternalNamespace(String sql) {
    assertSqlState("42501", () -> Jdbc.execute(connection, sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; CREATE OPERATOR #### (RIGHTARG = text, FUNCTION = count_rows)",
        "BEGIN; CREATE TABLE archive (item lockstep_t1.items)",
        "BEGIN; CREATE INDEX items ON labels (id)",
        "BEGIN; SELECT items INTO archive FROM items WHERE id = 1",
        "BEGIN; EXPLAIN ANALYZE CREATE MATERIALIZED VIEW archive AS SELECT * FROM items WHERE id ="
            + " 1",
        "BEGIN; ALTER ROLE CURRENT_USER SET synchronous_commit = off",
        "BEGIN; ALTER USER CURRENT_USER PASSWORD 'changed'"
      })
  void refusesStatement(String sql) {
    assertSqlState("0A000", () -> Jdbc.execute(connection, sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET ROLE",
        "SET ROLE lockstep_app",
        "SET SESSION AUTHORIZATION lockstep_app",
        "SELECT set_config('role', 'none', true)"
      })
  void routineCannotRegainTheApplicationRole(String command) {
    String literal = "$command$" + command + "$command$";
    String body = "EXECUTE " + literal + "; EXECUTE 'TABLE lockstep_' || 't1.it' || 'ems'; END $$";
    for (String sql :
        List.of(
            "DO $$ BEGIN " + body + " -- comment",
            "DO LANGUAGE 'plpgsql' $$ BEGIN " + body,
            "DO $$ BEGIN COMMIT; " + body,
            "CALL scan_after(" + literal + ")",
            "CALL commit_and_scan(" + literal + ")",
            "BEGIN; DO $$ BEGIN /* COMMIT */ " + body + " LANGUAGE PLPGSQL",
            "ROLLBACK; BEGIN; CALL scan_after(" + literal + ")")) {
      assertSqlState("42501", () -> Jdbc.execute(connection, sql));
    }
  }

  @Test
  void routineCanCommitOnlyOutsideATransactionBlock() throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE TABLE steps (id int);
        CREATE PROCEDURE run_step(INOUT id int) LANGUAGE plpgsql AS
          'BEGIN CALL public."Commit step" (id); id := id + 1; END';
        CREATE PROCEDURE "Commit step"(id int) LANGUAGE plpgsql AS
          'BEGIN CALL add_step(id); Commit And Chain; CALL add_step(0); ROLLBACK /* step 0 */; END';
        CREATE PROCEDURE add_step(id int) LANGUAGE plpgsql AS
          'BEGIN INSERT INTO steps VALUES (id); /* COMMIT; */ END'
        """);
    Jdbc.execute(connection, "SELECT pg_advisory_lock(7); SET app.step = 3");
    assertThat(Jdbc.<Integer>queryOne(connection, "CALL run_step(?)", row -> row.getInt(1), 1))
        .isEqualTo(2);
    Jdbc.execute(connection, "DO 'BEGIN CALL \"Commit step\"(2); END'");
    Jdbc.execute(
        connection,
        "DO $$ BEGIN INSERT INTO steps VALUES (current_setting('app.step')::int); COMMIT; END $$");
    Jdbc.execute(connection, "BEGIN; CALL add_step(4); DO 'BEGIN CALL add_step(5); END'");
    String querySteps = "SELECT array_agg(id ORDER BY id)::text FROM steps";
    assertThat(queryText(connection, querySteps)).isEqualTo("{1,2,3,4,5}");
    assertSqlState("2D000", () -> Jdbc.execute(connection, "CALL run_step(6)"));
    Jdbc.execute(connection, "ROLLBACK");
    assertThat(queryText(connection, querySteps)).isEqualTo("{1,2,3}");
    assertThat(queryText(connection, "SELECT pg_advisory_unlock(7)::text")).isEqualTo("true");
  }

  @Test
  void refusesACommittingProcedureThatIsNewerThanTheSnapshot() throws SQLException {
    Jdbc.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE labels");
    try (Connection operator = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          operator,
          """
          CREATE PROCEDURE scan_and_commit(commits boolean) LANGUAGE plpgsql AS $$ BEGIN
            RESET ROLE; EXECUTE 'TABLE lockstep_' || 't1.it' || 'ems'; IF commits THEN COMMIT; END IF;
          END $$
          """);
    }
    assertSqlState("42501", () -> Jdbc.execute(connection, "CALL scan_and_commit(false)"));
  }

  @Test
  void unpartitionedTableCannotDependOnTheRowTypeOfAShardedTable() {

    assertSqlState(
        "42704", () -> Jdbc.execute(connection, "BEGIN; CREATE TABLE archive (item items)"));
  }

  @Test
  void copyAndTruncateCannotModifyAShadowTable() {
    // PostgreSQL would report 3F000, and during a change would run the statements.
    assertSqlState(
        "42P01", () -> Jdbc.execute(connection, "TRUNCATE items_1, lockstep_t1_v2.items"));
    assertSqlState(
        "42P01",
        () ->
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY lockstep_t1_v2.items (id) FROM STDIN", new StringReader("2\n")));
  }

  @Test
  void reportsTheFailedCommitOfAWriteInsideAView() throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE TABLE visits (id int UNIQUE INITIALLY DEFERRED);
        CREATE FUNCTION add_visits() RETURNS int LANGUAGE sql AS
          'INSERT INTO visits VALUES (1), (1) RETURNING id';
        CREATE VIEW visit AS SELECT add_visits();
        CREATE FUNCTION add_visits(int) RETURNS int LANGUAGE sql AS 'SELECT add_visits()';
        DO 'BEGIN CREATE OPERATOR #@ (RIGHTARG = int, FUNCTION = add_visits); END'
        """);
    assertSqlState("23505", () -> Jdbc.execute(connection, "BEGIN; SELECT #@ 1; COMMIT"));
    assertSqlState("23505", () -> Jdbc.execute(connection, "BEGIN; TABLE visit; COMMIT"));
    assertSqlState(
        "23505",
        () ->
            Jdbc.execute(
                connection,
                "BEGIN; DELETE FROM items_1; DELETE FROM items_2; TABLE visit; COMMIT"));
    assertThat(queryText(connection, "SELECT count(*) FROM items")).isEqualTo("3");
  }

  @Test
  void exemptsDeferredTriggersFromTheStatementTimeout() throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE TABLE timeouts (value text);
        CREATE FUNCTION record_timeout() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_sleep(6); UPDATE timeouts SET value = ''ended''; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER record AFTER INSERT ON timeouts INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION record_timeout()
        """);
    Jdbc.execute(
        connection,
        "BEGIN; SET LOCAL statement_timeout = '5s'; INSERT INTO timeouts VALUES ('new'); COMMIT");
    assertThat(queryText(connection, "TABLE timeouts")).isEqualTo("ended");

    Jdbc.execute(connection, GatewayFixture.getTableDdl("timed_write"));
    Jdbc.execute(
        connection,
        "BEGIN; INSERT INTO timed_write VALUES (1), (1001); SET LOCAL statement_timeout = '5s';"
            + " INSERT INTO timeouts VALUES ('new'); COMMIT");
    assertThat(queryText(connection, "SELECT max(value) FROM timeouts")).isEqualTo("ended");
  }

  @Test
  void refusesAWriteInAMergeThatIsRolledBack() throws SQLException {
    Jdbc.execute(connection, GatewayFixture.getTableDdl("merged"));
    Jdbc.execute(
        connection,
        """
        INSERT INTO merged SELECT generate_series(0, 2999);
        CREATE TABLE totals (total bigint);
        CREATE FUNCTION add_total(bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO totals VALUES ($1)'
        """);
    assertSqlState(
        "25006",
        () ->
            Jdbc.execute(
                connection,
                "SELECT add_total(sum(merged.id + amount) + count(merged.note)) FROM merged,"
                    + " labels"));
    Jdbc.execute(connection, "CREATE SEQUENCE merge_ids");
    String query =
        "SELECT nextval('merge_ids'), %s(sum(merged.id + amount) + count(merged.note)) FROM merged,"
            + " labels";
    assertSqlState("0A000", () -> Jdbc.execute(connection, query.formatted("add_total")));
    assertThat(queryText(connection, query.formatted("abs"))).isEqualTo("1");
    Jdbc.execute(
        connection, "DO 'BEGIN CREATE OPERATOR #+ (RIGHTARG = bigint, FUNCTION = add_total); END'");
    assertSqlState("0A000", () -> Jdbc.execute(connection, query.formatted("#+")));
    assertThat(queryText(connection, "SELECT count(*) FROM totals")).isEqualTo("0");

    // A merge of fewer values runs in the client's transaction, so its write must persist.
    Jdbc.execute(
        connection,
        "SELECT nextval('merge_ids'), add_total(sum(merged.id + amount)) FROM merged, labels");
    assertThat(queryText(connection, "SELECT count(*) FROM totals")).isEqualTo("1");
    Jdbc.execute(connection, "SELECT add_total(sum(merged.id + amount)) FROM merged, labels");
    assertThat(queryText(connection, "SELECT count(*) FROM totals")).isEqualTo("2");
  }

  @Test
  void routineInAPartitionKeyIsPartOfTheTransaction() throws SQLException {
    Jdbc.execute(connection, GatewayFixture.getTableDdl("keyed"));
    Jdbc.execute(
        connection,
        """
        CREATE TABLE issued (id int);
        CREATE SEQUENCE key_ids START 1000;
        CREATE FUNCTION issue_id() RETURNS int LANGUAGE sql AS 'INSERT INTO issued SELECT 2000 + count(*) FROM issued RETURNING id';
        CREATE FUNCTION generate_id() RETURNS bigint LANGUAGE sql AS
          'SELECT nextval(''key_ids'') + count(*) FROM labels'
        """);
    assertThat(queryText(connection, "INSERT INTO keyed VALUES (nextval('key_ids')) RETURNING id"))
        .isEqualTo("1000");
    assertThat(queryText(connection, "INSERT INTO keyed VALUES (generate_id()) RETURNING id"))
        .isEqualTo("1002");
    Jdbc.execute(connection, "BEGIN; INSERT INTO labels SELECT generate_series(1, 100)");
    assertThat(queryText(connection, "INSERT INTO keyed VALUES (generate_id()) RETURNING id"))
        .isEqualTo("1103");
    String insert = "INSERT INTO keyed VALUES (issue_id()) RETURNING id";
    Jdbc.execute(connection, "ROLLBACK; BEGIN");
    assertThat(queryText(connection, insert)).isEqualTo("2000");
    assertThat(queryText(connection, insert)).isEqualTo("2001");
    Jdbc.execute(connection, "ROLLBACK");
    assertThat(queryText(connection, insert)).isEqualTo("2000");
    Jdbc.execute(connection, "INSERT INTO keyed VALUES (2001)");
    assertSqlState("23505", () -> Jdbc.execute(connection, insert));
    assertThat(queryText(connection, "SELECT count(*) FROM issued")).isEqualTo("1");
  }

  @Test
  void shardParsesStringsAsTheGatewayDoes() throws SQLException {
    Jdbc.execute(
        connection,
        "BEGIN; UPDATE pg_settings SET setting = 'off' WHERE name = 'standard_conforming_strings'");
    assertThat(queryText(connection, "SELECT length('a\\n')")).isEqualTo("3");
  }

  @Test
  void applicationRoleCanUseTheSequenceOfAnAddedColumn() throws SQLException {
    Jdbc.execute(connection, GatewayFixture.getTableDdl("numbered"));
    Jdbc.execute(connection, "INSERT INTO numbered VALUES (1), (1001), (2001)");
    Jdbc.execute(connection, "ALTER TABLE numbered ADD position serial");
    Jdbc.execute(connection, "INSERT INTO numbered VALUES (2), (1002), (2002)");
    assertThat(queryText(connection, "SELECT count(DISTINCT position) FROM numbered"))
        .isEqualTo("6");
  }
}
