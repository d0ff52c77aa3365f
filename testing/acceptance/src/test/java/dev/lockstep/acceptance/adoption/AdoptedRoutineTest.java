package dev.lockstep.acceptance.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.testkit.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Through a gateway, a routine of an adopted server must not read that server's partitions. */
@Timeout(180)
class AdoptedRoutineTest {
  private static final String OBJECTS =
      """
      CREATE EXTENSION tablefunc;
      CREATE EXTENSION pg_trgm;
      SET ROLE lockstep_app;
      CREATE FUNCTION count_events() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM EVENTS';
      CREATE FUNCTION count_atomic() RETURNS bigint RETURN (SELECT count(*) FROM events);
      CREATE FUNCTION count_nested(anyelement) RETURNS bigint LANGUAGE plpgsql AS
        'BEGIN RETURN count_events(); END';
      CREATE FUNCTION count_rows(name text) RETURNS bigint LANGUAGE plpgsql AS
        'DECLARE n bigint; BEGIN EXECUTE ''SELECT count(*) FROM '' || name INTO n; RETURN n; END';
      CREATE OPERATOR ### (RIGHTARG = text, FUNCTION = count_rows);
      CREATE VIEW all_events AS TABLE events;
      CREATE VIEW event_xml AS SELECT query_to_xml('TABLE events', true, true, '');
      CREATE DOMAIN event_limit AS int CHECK (VALUE <= count_events());
      CREATE TYPE source AS ENUM ('events');
      CREATE FUNCTION count_source(source) RETURNS bigint RETURN count_events();
      CREATE CAST (source AS bigint) WITH FUNCTION count_source AS IMPLICIT;
      CREATE TABLE sources AS SELECT 'events'::source AS origin;
      CREATE FUNCTION match_count(int, int) RETURNS boolean RETURN count_events() = $1;
      CREATE OPERATOR ~~ (LEFTARG = int, RIGHTARG = int, FUNCTION = match_count);
      CREATE TABLE accounts (id int PRIMARY KEY);
      CREATE TABLE totals (id int REFERENCES accounts ON DELETE CASCADE);
      INSERT INTO accounts VALUES (1);
      INSERT INTO totals VALUES (1);
      CREATE FUNCTION check_total() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN PERFORM FROM events; RETURN NULL; END';
      CREATE TRIGGER check_total AFTER INSERT OR DELETE ON totals EXECUTE FUNCTION check_total();
      CREATE TABLE labels (id int UNIQUE INITIALLY DEFERRED);
      CREATE FUNCTION add_labels() RETURNS int LANGUAGE sql AS
        'INSERT INTO labels VALUES (1), (1) RETURNING id';
      CREATE FUNCTION count_labels() RETURNS bigint LANGUAGE plpgsql AS
        'BEGIN /* not events */ RAISE DEBUG ''events''; RETURN count(*) FROM labels; END';
      CREATE FUNCTION double_id(events) RETURNS bigint LANGUAGE sql AS 'SELECT 2 * $1.id';
      CREATE FUNCTION note() RETURNS bigint RETURN count_events();
      CREATE FUNCTION add_count(bigint, bigint) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM events';
      CREATE AGGREGATE transition_count(bigint) (sfunc = add_count, stype = bigint);
      CREATE AGGREGATE final_count(bigint) (sfunc = int8pl, stype = bigint, finalfunc = count_nested);
      CREATE TYPE grade AS ENUM ('a', 'b');
      CREATE FUNCTION compare_grades(grade, grade) RETURNS int RETURN count_events();
      CREATE FUNCTION is_lower_grade(grade, grade) RETURNS boolean RETURN true;
      CREATE OPERATOR <<< (LEFTARG = grade, RIGHTARG = grade, FUNCTION = is_lower_grade);
      RESET ROLE;
      CREATE OPERATOR CLASS grade_order DEFAULT FOR TYPE grade USING btree AS
        OPERATOR 1 <<<, FUNCTION 1 compare_grades(grade, grade);
      SET ROLE lockstep_app;
      CREATE FUNCTION assign_seed() RETURNS void LANGUAGE sql AS 'SELECT setseed(0.42)';
      CREATE SEQUENCE numbers;
      CREATE VIEW next_number AS SELECT nextval('numbers');
      CREATE TABLE visits (id int);
      CREATE FUNCTION add_visit() RETURNS int LANGUAGE sql AS 'INSERT INTO visits VALUES (1) RETURNING id';
      CREATE VIEW next_visit AS SELECT add_visit();
      CREATE FUNCTION visit_pair(int, boolean) RETURNS int RETURN add_visit();
      CREATE OPERATOR <+> (LEFTARG = int, RIGHTARG = boolean, FUNCTION = visit_pair);
      CREATE OPERATOR + (LEFTARG = int, RIGHTARG = boolean, FUNCTION = visit_pair);
      """;

  private static final String CREATE_TRIGGER =
      """
      CREATE OR REPLACE FUNCTION public.stamp_row() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN %s; RETURN NEW; END $$;
      CREATE OR REPLACE TRIGGER stamp_row BEFORE INSERT OR UPDATE ON public.events_0
        FOR EACH ROW EXECUTE FUNCTION public.stamp_row()
      """;
  private static final String DROP_TRIGGER = "DROP FUNCTION IF EXISTS public.stamp_row CASCADE";

  private static final String WAITING_COMMITS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'lockstep_app'";

  private static final List<PlainServer> SERVERS = new ArrayList<>();
  private static TestCluster cluster;

  @BeforeAll
  static void adoptServers(@TempDir Path directory) throws Exception {
    SERVERS.add(new PlainServer(0, "public"));
    SERVERS.add(new PlainServer(1, "public"));
    Path shardFile =
        Files.write(
            directory.resolve("shards.txt"), SERVERS.stream().map(PlainServer::formatUrl).toList());
    cluster =
        new TestCluster(ClusterLayout.ofLocalNodes(2, 1, 1, 1, 1), Fleet.parseFile(shardFile));
    assertThat(cluster.runCli("adopt", shardFile.toString(), "events").exitCode()).isZero();
    for (PlainServer server : SERVERS) {
      server.executeAsAdmin(OBJECTS);
    }
  }

  @AfterAll
  static void stopServers() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    for (PlainServer server : SERVERS) {
      server.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count_events()",
        "SELECT count_atomic()",
        "SELECT assign_seed()",
        "SELECT transition_count(1)",
        "SELECT transition_count(id) FROM events",
        "SELECT final_count(1)",
        "SELECT greatest('a'::grade, 'b')",
        "SELECT count_nested(id) FROM events WHERE bucket = 2 AND id = -1",
        "SELECT count_nested(max(id)) FROM events",
        "SELECT count_rows('eve' || 'nts')",
        "SELECT ### 'events'",
        "SELECT ('events'::text).count_rows",
        "SELECT 1 LIKE 1",
        "SELECT count(*) FROM all_events",
        "TABLE event_xml",
        "SELECT query_to_xml('TABLE events', true, true, '')",
        "SELECT * FROM crosstab('SELECT note, note, note FROM events') AS result (a text, b text)",
        "SELECT 1::event_limit",
        "SELECT int8abs(origin) FROM sources",
        "INSERT INTO totals VALUES (NULL)",
        "BEGIN; DELETE FROM accounts",
        "BEGIN; CREATE TABLE snapshot AS SELECT count_events()",
        "UPDATE events SET amount = events.count_nested WHERE bucket = 2 AND id = -1",
        "INSERT INTO events (bucket, id, amount) VALUES (2, 1, ### 'events')",
        "DO $$ BEGIN PERFORM count_events(); END $$",
        "DO $$ BEGIN EXECUTE 'TABLE eve' || 'nts'; END $$"
      })
  void refusesIndirectAccess(String sql) {
    assertSqlState("0A000", sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT count_labels() | 0",
        "SELECT count(*) FROM totals WHERE id = 1 | 1",
        "SELECT events.double_id FROM events WHERE bucket = 2 AND id = -2 | -4",
        "SELECT events.note FROM events WHERE bucket = 2 AND id = -2 AND note % 'loaded' | loaded",
        "UPDATE events SET amount = count_labels() WHERE bucket = 2 AND id = -2 RETURNING amount |"
            + " 0"
      })
  void runsRoutinesThatCannotAccessTheTable(String sql, String expected) throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      assertThat(Jdbc.queryList(connection, sql, row -> row.getString(1)))
          .containsExactly(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_cancel_backend(0)",
        "UPDATE events SET amount = pg_terminate_backend(0)::int WHERE bucket = 2 AND id = 0"
      })
  void applicationCannotSignalTheBackendsOfASharedRole(String sql) throws SQLException {
    try (Connection application =
            cluster.getConnection().getApplicationEndpoints().getFirst().openConnection();
        Connection operator = cluster.connectToGateway()) {
      assertThatThrownBy(() -> Jdbc.execute(application, sql))
          .hasMessageContaining("permission denied to signal");
      Jdbc.execute(operator, sql);
    }
  }

  @Test
  void followsDirectDdl() throws SQLException {
    String update = "UPDATE events SET amount = events.compute_rank WHERE bucket = 0 AND id = -3";
    String definition =
        "SET ROLE lockstep_app; CREATE OR REPLACE FUNCTION compute_rank(events) RETURNS bigint"
            + " RETURN ";
    assertSqlState("42703", update);
    SERVERS.getFirst().executeAsAdmin(definition + "count_events()");
    assertSqlState("0A000", update);
    SERVERS.getFirst().executeAsAdmin(definition + "1");
    executeSql(update);
    SERVERS.getFirst().executeAsAdmin(definition + "count_events()");
    assertSqlState("0A000", update);
    executeSql("DROP FUNCTION compute_rank");
  }

  /** Each statement is accepted immediately before a direct client runs {@code ddl}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE events SET amount = 0 | ALTER TABLE events ADD CHECK (count_directly() > 0) NOT VALID
          UPDATE events SET amount = 0 | ALTER TABLE events_0 ADD CHECK (count_directly() > 0) NOT VALID
          UPDATE events SET amount = 0 | CREATE RULE counted AS ON UPDATE TO events WHERE count_directly() < 8000 DO INSTEAD NOTHING
          SELECT id FROM events | CREATE POLICY counted ON events USING (count_directly() > 0)
          SELECT md5(note) FROM events | CREATE FUNCTION md5(varchar) RETURNS bigint RETURN count_directly()
          """)
  void refusesAStatementImmediatelyAfterDirectDdl(String statement, String ddl)
      throws SQLException {
    String sql = statement + " WHERE bucket = 0 AND id = -5";
    try (Connection connection = cluster.connectToGateway();
        Connection admin = SERVERS.getFirst().connectAsAdmin()) {
      Jdbc.execute(admin, "SET search_path = public");
      Jdbc.execute(admin, "CREATE FUNCTION count_directly() RETURNS bigint RETURN count_events()");
      try {
        Jdbc.execute(connection, sql);
        Jdbc.execute(admin, ddl);
        assertSqlState("0A000", () -> Jdbc.execute(connection, sql));
      } finally {
        Jdbc.execute(admin, "DROP FUNCTION count_directly CASCADE");
      }
      Jdbc.execute(connection, sql);
    }
  }

  @Test
  void followsDirectDdlThatTheTransactionSnapshotHides() throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE drafts ()");
      SERVERS
          .getFirst()
          .executeAsAdmin("SET ROLE lockstep_app; CREATE VIEW new_events AS TABLE events");
      assertSqlState("0A000", () -> Jdbc.execute(connection, "SELECT count(*) FROM new_events"));
    }
  }

  /** The first execution caches the statement's acceptance just before the trigger exists. */
  @ParameterizedTest
  @ValueSource(strings = {"NEW.amount := count_events()", "RAISE 'only % rows', count_events()"})
  void refusesABatchedWriteThatFiresANewTrigger(String triggerCode) throws SQLException {
    String update = "UPDATE events SET amount = 0 WHERE bucket = 0 AND id = -4";
    try (Connection connection = cluster.connectToGateway();
        Connection admin = SERVERS.getFirst().connectAsAdmin()) {
      Jdbc.execute(connection, update);
      Jdbc.execute(admin, CREATE_TRIGGER.formatted(triggerCode));
      try {
        assertSqlState("0A000", () -> Jdbc.execute(connection, update));
        assertThat(queryLong(admin, "SELECT amount FROM public.events_0 WHERE id = -4")).isZero();
        Jdbc.execute(admin, CREATE_TRIGGER.formatted("NULL"));
        Jdbc.execute(connection, update);
      } finally {
        Jdbc.execute(admin, DROP_TRIGGER);
      }
    }
  }

  /** The write passes the first check and then waits for the lock of CREATE TRIGGER. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO events (bucket, id) VALUES (0, 5)",
        "COPY events (bucket, id) FROM STDIN"
      })
  void refusesAWriteThatFiresAConcurrentlyCreatedTrigger(String sql) throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection connection = cluster.connectToGateway();
        Connection admin = SERVERS.getFirst().connectAsAdmin()) {
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      Jdbc.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      Jdbc.execute(admin, "BEGIN;" + CREATE_TRIGGER.formatted("NEW.amount := count_events()"));
      ThrowingCallable write =
          sql.startsWith("COPY")
              ? () -> copy.copyIn(sql, new StringReader("0\t5\n"))
              : () -> Jdbc.execute(connection, sql);
      Future<?> refusal = executor.submit(() -> assertSqlState("0A000", write));
      String countWaiters =
          "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'RowExclusiveLock'";
      await().atMost(Duration.ofMinutes(1)).until(() -> queryLong(admin, countWaiters) > 0);
      Jdbc.execute(admin, "COMMIT");
      refusal.get();
      Jdbc.execute(connection, "COMMIT");
      assertThat(queryLong(admin, "SELECT count(*) FROM public.events_0 WHERE id = 5")).isZero();
    } finally {
      SERVERS.getFirst().executeAsAdmin(DROP_TRIGGER);
    }
  }

  @Test
  void resolvesTableNamesByTheSearchPath() throws Exception {
    for (PlainServer server : SERVERS) {
      server.executeAsAdmin(
          """
          CREATE SCHEMA archive AUTHORIZATION lockstep_app CREATE TABLE events (bucket int, id int);
          CREATE SCHEMA staging AUTHORIZATION lockstep_app;
          INSERT INTO archive.events VALUES (2, 1);
          """);
    }
    String countRows = "SELECT count(*) FROM events";
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, "SET search_path = archive, public");
      assertThat(queryLong(connection, countRows)).isOne();
      Jdbc.execute(connection, "INSERT INTO events VALUES (2, 2), (99, 3)");
      CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
      copy.copyIn("COPY events FROM STDIN", new StringReader("3\t4\n"));
      assertThat(copy.copyOut("COPY events TO STDOUT", new StringWriter())).isEqualTo(4);
      assertThat(copy.copyOut("COPY (TABLE events) TO STDOUT", new StringWriter())).isEqualTo(4);
      Jdbc.execute(connection, "ALTER TABLE events ADD weight int DEFAULT 2");
      assertThat(queryLong(connection, "SELECT sum(weight) FROM archive.events")).isEqualTo(8);
      Jdbc.execute(connection, "TRUNCATE events");
      assertThat(queryLong(connection, countRows)).isZero();
      Jdbc.execute(connection, "BEGIN; DROP TABLE events");
      assertThat(queryLong(connection, countRows)).isEqualTo(8000);
      Jdbc.execute(connection, "ROLLBACK");
      for (String searchPath : List.of("public, archive", "staging, public, archive")) {
        Jdbc.execute(connection, "SET search_path = " + searchPath);
        assertThat(queryLong(connection, countRows)).isEqualTo(8000);
        assertThat(queryLong(connection, "SELECT count(events_3.id) FROM events_3"))
            .isEqualTo(2000);
      }
    }
    assertSqlState("42P01", "SET search_path = staging; DROP TABLE events_3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE next_number",
        "SELECT nextval('numbers'), count(*) FROM events",
        "SELECT nextval('numbers'), rank() OVER (ORDER BY id) FROM events LIMIT 1"
      })
  void answersNextvalOnlyOnceItHasReplicated(String sql) throws Exception {
    try (Connection admin = SERVERS.getFirst().connectAsAdmin();
        Connection gateway = cluster.connectToGateway();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      long previousValue = queryLong(gateway, sql);
      Future<Long> value;
      try {
        setStandbyNames(admin, "absent");
        value = executor.submit(() -> queryLong(gateway, sql));
        awaitStandbyWait(admin, value);
      } finally {
        setStandbyNames(admin, "");
      }
      assertThat(value.get()).isGreaterThan(previousValue);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE next_visit",
        "SELECT 1 <+> true",
        "SELECT 1 + true",
        "SELECT amount + true FROM events WHERE bucket = 0 AND id = -1"
      })
  void doesNotRepeatAQueryThatWritesAfterALostReply(String sql) throws Exception {
    executeSql("DELETE FROM visits");
    try (Connection admin = SERVERS.getFirst().connectAsAdmin();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> read;
      try {
        setStandbyNames(admin, "absent");
        read =
            executor.submit(
                () -> {
                  executeSql(sql);
                  return null;
                });
        awaitStandbyWait(admin, read);
        Jdbc.execute(admin, "SELECT pg_terminate_backend(pid, 30000)" + WAITING_COMMITS);
      } finally {
        setStandbyNames(admin, "");
      }
      read.get();
      assertThat(queryLong(admin, "SELECT count(*) FROM public.visits")).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SHOW transaction_read_only",
        "SELECT current_setting('transaction_read_only')",
        "SELECT setting FROM pg_settings WHERE name = 'transaction_read_only'"
      })
  void reportsAnAutocommitSessionAsWritable(String sql) throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, "SELECT 1");
      assertThat(Jdbc.queryList(connection, sql, row -> row.getString(1))).containsExactly("off");
    }
  }

  private static void awaitStandbyWait(Connection admin, Future<?> statement) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> statement.isDone() || queryLong(admin, "SELECT count(*)" + WAITING_COMMITS) > 0);
    assertThat(statement).isNotDone();
  }

  @Test
  void createsATrustedExtensionIfTheApplicationRoleIsPermitted() throws SQLException {
    assertSqlState("42501", "CREATE EXTENSION citext");
    SERVERS.getFirst().executeAsAdmin("GRANT CREATE ON DATABASE lockstep TO lockstep_app");
    executeSql("CREATE EXTENSION citext");
    try (Connection connection = cluster.connectToGateway()) {
      assertThat(queryLong(connection, "SELECT ('a'::citext = 'A')::int")).isOne();
    }
    executeSql("DROP EXTENSION citext");
  }

  /** The checkpointer publishes the setting to committing backends before its next checkpoint. */
  private static void setStandbyNames(Connection admin, String names) throws SQLException {
    Jdbc.execute(admin, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    Jdbc.execute(admin, "SELECT pg_reload_conf()");
    await()
        .until(
            () -> Jdbc.queryOne(admin, "SHOW synchronous_standby_names", row -> row.getString(1)),
            names::equals);
    Jdbc.execute(admin, "CHECKPOINT");
    // The first nextval after a checkpoint writes WAL, and the following 32 write none.
    Jdbc.execute(admin, "SET synchronous_commit = local; TABLE public.next_number");
  }

  private static long queryLong(Connection connection, String sql) throws SQLException {
    return Jdbc.queryOne(connection, sql, row -> row.getLong(1));
  }

  @Test
  void followsDdlOfTheOpenTransaction() {
    assertSqlState(
        "0A000", "BEGIN; ALTER FUNCTION count_events() RENAME TO renamed; SELECT renamed()");
  }

  @Test
  void reportsTheFailedCommitOfAWriteInsideARead() {
    assertSqlState(
        "23505", "BEGIN; SELECT add_labels() FROM events WHERE bucket = 2 AND id = -1; COMMIT");
  }

  private static void executeSql(String sql) throws SQLException {
    try (Connection connection = cluster.connectToGateway()) {
      Jdbc.execute(connection, sql);
    }
  }

  private static void assertSqlState(String expectedState, String sql) {
    assertSqlState(expectedState, () -> executeSql(sql));
  }

  private static void assertSqlState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }
}
