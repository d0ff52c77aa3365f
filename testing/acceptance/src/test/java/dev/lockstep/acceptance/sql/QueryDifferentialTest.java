package dev.lockstep.acceptance.sql;

import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.Date;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Reads and writes through a gateway have the results of one PostgreSQL. */
class QueryDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  private static final int STATEMENT_COUNT = Integer.getInteger("lockstep.iterations", 400);

  @BeforeAll
  static void loadRows() throws Exception {
    StatementGenerator generator = new StatementGenerator(DifferentialFixture.SEED);
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareScript("schema.sql");
      for (int count = 0; count < 150; count++) {
        session.compareSql(generator.generateInsert());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "queries.sql",
        "writes.sql",
        "evaluation.sql",
        "syntax.sql",
        "frameworks.sql",
        "statement-values.sql"
      })
  void runsScript(String resourceName) throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareScript(resourceName);
    }
  }

  @ParameterizedTest
  @CsvSource({"preferQueryMode, simple, UTC", "prepareThreshold, -1, America/Los_Angeles"})
  void runsGeneratedStatements(String property, String value, String timeZone) throws Exception {
    StatementGenerator generator =
        new StatementGenerator(DifferentialFixture.SEED + property.hashCode());
    try (DifferentialSession session = FIXTURE.openSession(Map.of(property, value))) {
      session.compareSql("SET TIME ZONE '" + timeZone + "'");
      int acceptedCount = 0;
      for (int count = 0; count < STATEMENT_COUNT; count++) {
        String sql = count % 5 == 0 ? generator.generateWrite() : generator.generateQuery();
        acceptedCount += session.compareSql(sql) ? 1 : 0;
      }
      assertThat(acceptedCount).isGreaterThan(STATEMENT_COUNT * 3 / 4);
    }
  }

  @Test
  void runsStatementsOfTheGrammar() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      GrammarFuzzer.createSharedTables(session);
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < Integer.getInteger("lockstep.connections", 4); index++) {
        GrammarFuzzer fuzzer = new GrammarFuzzer(FIXTURE, index);
        results.add(
            executor.submit(
                () -> {
                  fuzzer.compareStatements(STATEMENT_COUNT);
                  return null;
                }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  @Test
  void splitInsertInfersOneTypeForARepeatedParameter() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of("stringtype", "unspecified"))) {
      session.compareSql("BEGIN");
      assertThat(
              session.compareSql(
                  """
                  INSERT INTO events (id, day, label) VALUES (-7001, '2024-03-01', ?::int), \
                  (-7002, '2024-03-02', $1), (-7003, '2024-03-03', $1) RETURNING label\
                  """,
                  "007"))
          .isTrue();
      session.compareSql("ROLLBACK");
    }
  }

  @Test
  void givesARelativeTimeParameterOneValue() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of("stringtype", "unspecified"))) {
      assertThat(session.compareSql("SELECT DISTINCT now() = ?, ?::text FROM events", "now", "now"))
          .isTrue();
    }
  }

  @Test
  void refusesACopyWhoseDefaultDependsOnTheShard() throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection(Map.of())) {
      Jdbc.execute(
          gateway,
          """
          CREATE TABLE audit (k int PRIMARY KEY, xid bigint DEFAULT txid_current()) PARTITION BY RANGE (k);
          CREATE TABLE audit_0 PARTITION OF audit FOR VALUES FROM (0) TO (1);
          CREATE TABLE audit_1 PARTITION OF audit FOR VALUES FROM (1) TO (2)
          """);
      CopyManager copies = gateway.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(
              () -> copies.copyIn("COPY audit (k) FROM STDIN", new StringReader("0\n1\n")))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
      assertThat(copies.copyIn("COPY audit FROM STDIN", new StringReader("0\t5\n1\t5\n")))
          .isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv, DELIMITER ':'", "binary"})
  void givesTheDefaultsOfACopyTheTransactionTime(String format) throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(session, "BEGIN");
      assertThat(
              session.compareOperation(
                  "COPY",
                  connection -> {
                    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
                    ByteArrayOutputStream data = new ByteArrayOutputStream();
                    String options = " (FORMAT " + format + ")";
                    try {
                      copies.copyOut(
                          "COPY (SELECT -77, make_timestamptz(n, 6, 1, 0, 0, 0) FROM"
                              + " generate_series(2019, 2021) n) TO STDOUT"
                              + options,
                          data);
                      copies.copyIn(
                          "COPY readings (id, at) FROM STDIN" + options,
                          new ByteArrayInputStream(data.toByteArray()));
                    } catch (IOException failure) {
                      throw new UncheckedIOException(failure);
                    }
                    return List.of();
                  }))
          .isTrue();
      executeAll(session, "SELECT at, created = now() FROM readings WHERE id = -77", "ROLLBACK");
    }
  }

  @Test
  void givesTheDefaultsOfACopyIntoAPartitionTheTransactionTime() throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection(Map.of())) {
      gateway.setAutoCommit(false);
      gateway
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY readings_2020 (id, at) FROM STDIN", new StringReader("-79\t2020-06-01\n"));
      boolean isEqual =
          Jdbc.queryOne(
              gateway,
              "SELECT created = now() FROM readings_2020 WHERE id = -79",
              row -> row.getBoolean(1));
      gateway.rollback();
      expectFailure(
          "sql-14: the defaults of a COPY into one partition read the clock of its shard",
          AssertionError.class,
          () -> assertThat(isEqual).isTrue());
    }
  }

  @Test
  void distinguishesAnOverloadWithTheTypeOfAnAggregate() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE FUNCTION count(uuid) RETURNS bigint IMMUTABLE RETURN 7",
          "SELECT count(md5('')::uuid) FROM events",
          "DROP FUNCTION count(uuid)");
    }
  }

  @Test
  void mergesWithTheRoutineThatItsTransactionHasReplaced() throws Exception {
    String definition =
        "CREATE OR REPLACE FUNCTION compute_fee(n bigint) RETURNS bigint IMMUTABLE RETURN n * ";
    String median = "percentile_disc(0.5) WITHIN GROUP (ORDER BY id)";
    String feeQuery = "SELECT compute_fee(" + median + ") FROM fees";
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      createTypedTable(session, "fees");
      executeAll(
          session,
          "INSERT INTO fees (id) SELECT generate_series(3, 66000)",
          definition + 1,
          "BEGIN",
          definition + 100,
          "SELECT status, compute_fee(count(*)) FROM fees GROUP BY status",
          feeQuery + " WHERE id < 6000",
          "SELECT " + median + " FROM fees",
          "ROLLBACK",
          feeQuery);
    }
    try (Connection gateway = FIXTURE.getGateway().openConnection(Map.of())) {
      gateway.setAutoCommit(false);
      Jdbc.execute(gateway, definition + 100);
      assertThatThrownBy(() -> Jdbc.execute(gateway, feeQuery))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
      gateway.rollback();
    }
  }

  @Test
  void mergesWithAReplacedOverloadOrFieldNotation() throws Exception {
    String overload =
        "CREATE OR REPLACE FUNCTION round(n float8, digits int) RETURNS float8 IMMUTABLE RETURN n *"
            + " ";
    String function =
        "CREATE OR REPLACE FUNCTION scale_count(n bigint) RETURNS bigint IMMUTABLE RETURN n * ";
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      createTypedTable(session, "tolls");
      executeAll(session, overload + 1, function + 1);
      try {
        executeAll(
            session,
            "BEGIN",
            overload + 100,
            function + 100,
            "SELECT status, round(count(*)::float8, 2) FROM tolls GROUP BY status",
            "SELECT status, (count(*)).scale_count FROM tolls GROUP BY status");
      } finally {
        executeAll(session, "ROLLBACK", "DROP FUNCTION round(float8, int)");
      }
    }
  }

  @Test
  void mergesWithAReplacedRoutineBehindFieldNotation() throws Exception {
    String definition =
        "CREATE OR REPLACE FUNCTION compute_duty(n bigint) RETURNS bigint IMMUTABLE RETURN n * ";
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      createTypedTable(session, "duties");
      executeAll(
          session,
          definition + 1,
          "CREATE FUNCTION total_duty(n bigint) RETURNS bigint IMMUTABLE RETURN compute_duty(n)",
          "BEGIN",
          definition + 100);
      session.assertSameResult("SELECT status, (count(*)).total_duty FROM duties GROUP BY status");
    }
  }

  @Test
  void mergesWithADomainThatItsTransactionHasCreated() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      createTypedTable(session, "parcels");
      executeAll(session, "BEGIN", "CREATE DOMAIN parcel_count AS int");
      session.assertSameResult(
          "SELECT status, count(*)::parcel_count FROM parcels GROUP BY status");
    }
  }

  @Test
  void setsASequenceByATextColumnCalledOid() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE TABLE vouchers (id serial PRIMARY KEY) PARTITION BY RANGE (id)",
          "CREATE TABLE vouchers_0 PARTITION OF vouchers FOR VALUES FROM (0) TO (1000)",
          "SELECT setval(oid, 700) FROM (SELECT 'public.vouchers_id_seq'::text AS oid) t",
          "SELECT setval(oid, 800) FROM pg_class WHERE relname = 'vouchers_id_seq'");
    }
  }

  @Test
  void joinsUserDefinedTypesInTheTransactionOfTheClient() throws Exception {
    String query =
        "SELECT id, status, history, pair, weight FROM tasks JOIN kinds ON weight = id + 1 ORDER BY"
            + " status, id, weight";
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      createTypedTable(session, "tasks");
      executeAll(session, "BEGIN", "INSERT INTO kinds VALUES ('task', 2)", query, "ROLLBACK");
      executeAll(session, "BEGIN ISOLATION LEVEL REPEATABLE READ", query, "ROLLBACK");
    }
  }

  /** Creates {@code table} with an enum, an array and a composite, and a row on each shard. */
  private static void createTypedTable(DifferentialSession session, String table) {
    for (String sql :
        List.of(
            "CREATE TYPE %1$s_status AS ENUM ('open', 'closed')",
            "CREATE TYPE %1$s_pair AS (status %1$s_status, n int)",
            "CREATE TABLE %1$s (id int PRIMARY KEY, status %1$s_status, history %1$s_status[], pair"
                + " %1$s_pair) PARTITION BY RANGE (id)",
            "CREATE TABLE %1$s_0 PARTITION OF %1$s FOR VALUES FROM (0) TO (1)",
            "CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES FROM (1) TO (2)",
            "CREATE TABLE %1$s_2 PARTITION OF %1$s FOR VALUES FROM (2) TO (MAXVALUE)",
            "INSERT INTO %1$s VALUES (0, 'closed', '{open}', '(open,1)'), (1, 'open',"
                + " '{closed,NULL}', '(closed,)'), (2, 'closed', NULL, NULL)")) {
      executeAll(session, sql.formatted(table));
    }
  }

  @Test
  void resolvesARegclassParameterByTheSearchPath() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(session, "SET search_path = pg_catalog");
      for (String name : List.of("events", "events_2", "public.events")) {
        assertThat(session.compareSql("SELECT to_regclass(?) IS NULL", name)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELEC 1", "SELECT 1; SELEC 1", "ALTER TABLE events foo", "ANALYZE"})
  void reportsASyntaxErrorInAFailedTransaction(String sql) throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of("preferQueryMode", "simple"))) {
      executeAll(session, "BEGIN");
      assertThat(session.compareSql("SELECT 1 / 0") || session.compareSql(sql)).isFalse();
    }
  }

  @Test
  void refusesASequenceOfShardZeroOnOtherShards() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE SEQUENCE tickets",
          "DECLARE held CURSOR WITH HOLD FOR SELECT nextval('tickets') FROM kinds",
          "FETCH ALL FROM held");
      session.compareUnlessRefused("UPDATE events SET blob = blob WHERE nextval('tickets') < 0");
      session.compareUnlessRefused(
          "DECLARE other CURSOR WITH HOLD FOR SELECT nextval('public.tickets') FROM events");
      assertThat(session.compareSql("SELECT nextval('missing') FROM events")).isFalse();
    } finally {
      compareStatements("DROP SEQUENCE IF EXISTS tickets");
    }
  }

  @Test
  void refusesAVolatileOverloadOfItsOwnTransactionInASubquery() throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection(Map.of())) {
      gateway.setAutoCommit(false);
      Jdbc.execute(gateway, "CREATE FUNCTION sqrt(uuid) RETURNS float8 VOLATILE RETURN random()");

      assertThatThrownBy(
              () -> Jdbc.execute(gateway, "UPDATE events SET ratio = (SELECT sqrt(md5('')::uuid))"))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("volatile overload");
      gateway.rollback();
    }
  }

  @Test
  void evaluatesAVolatileOverloadOnce() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of());
        Connection gateway = FIXTURE.getGateway().openConnection(Map.of())) {
      executeAll(session, "CREATE FUNCTION cbrt(uuid) RETURNS float8 VOLATILE RETURN random()");
      gateway.setAutoCommit(false);
      for (String sql :
          List.of(
              "UPDATE events SET ratio = (SELECT cbrt(md5('')::uuid))",
              "UPDATE events SET ratio = root FROM cbrt(md5('')::uuid) root")) {
        try {
          assertThatThrownBy(() -> Jdbc.execute(gateway, sql))
              .hasFieldOrPropertyWithValue("SQLState", "0A000")
              .hasMessageContaining("cbrt");
        } finally {
          gateway.rollback();
        }
      }
      executeAll(
          session,
          "BEGIN",
          "UPDATE events SET ratio = (SELECT pg_catalog.cbrt(8) + sqrt(4))",
          "UPDATE events SET ratio = (SELECT cbrt(0 * events.id))",
          "ROLLBACK",
          "ALTER FUNCTION cbrt(uuid) STABLE",
          "BEGIN",
          "UPDATE events SET ratio = (SELECT cbrt(8))",
          "ROLLBACK");
    } finally {
      compareStatements("DROP FUNCTION IF EXISTS cbrt(uuid)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT (at, id) VALUES (source.at, -78)",
        "INSERT (created, at, id) VALUES (DEFAULT, source.at, -78)",
        "INSERT VALUES (source.at, -78)",
        "INSERT OVERRIDING SYSTEM VALUE VALUES (source.at, -78, DEFAULT)"
      })
  void givesTheDefaultsOfAMergeTheTransactionTime(String action) throws Exception {
    String merge =
        "MERGE INTO readings_2020 target USING (SELECT timestamptz '2020-06-01Z') source (at) ON"
            + " target.id = -78 WHEN MATCHED THEN UPDATE SET created = DEFAULT WHEN NOT MATCHED"
            + " THEN "
            + action;
    String query = "SELECT at, created = now() FROM readings WHERE id = -78";
    compareStatements("BEGIN", merge, query, merge, query, "ROLLBACK");
  }

  @Test
  void givesACastOfAColumnTheTransactionTime() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      expectFailure(
          "sql-14: a cast of a text column reads the clock of its shard",
          AssertionError.class,
          () ->
              session.assertSameResult(
                  "SELECT DISTINCT left('no' || 'w' || id, 3)::timestamptz = now() FROM events"));
    }
  }

  @Test
  void listsTheStatisticsOfAllPartitions() throws Exception {
    compareStatements(
        "CREATE TABLE samples (id int PRIMARY KEY, at timestamptz, tags text[]) PARTITION BY RANGE"
            + " (id)",
        "CREATE TABLE samples_0 PARTITION OF samples FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE samples_1 PARTITION OF samples FOR VALUES FROM (10) TO (20)",
        "INSERT INTO samples SELECT n, to_timestamp(n % 3), ARRAY['a \"b', (n % 2)::text] FROM"
            + " generate_series(0, 19) n",
        "ANALYZE samples",
        "SELECT schemaname, tablename, attname, n_distinct FROM pg_stats WHERE tablename ~"
            + " '^samples_'",
        "SELECT s::text FROM pg_stats s WHERE tablename IN ('samples_0', 'samples_1')",
        "SELECT array_length(histogram_bounds, 1), most_common_vals::text FROM pg_stats WHERE"
            + " tablename ~ '^samples_'",
        "SELECT relname, attname FROM pg_stats JOIN pg_class ON relname = tablename WHERE relname ="
            + " 'samples_1'");
  }

  @Test
  void reservesNoConnectionForATransactionLevelLock() throws Exception {
    compareStatements(
        "CREATE FUNCTION claim_job(id int) RETURNS boolean RETURN pg_try_advisory_xact_lock(id)",
        "CREATE FUNCTION keep_job(id int) RETURNS boolean RETURN pg_try_advisory_lock(id)");
    List<Connection> clients = new ArrayList<>();
    try (Connection holder = FIXTURE.getGateway().openConnection(Map.of())) {
      Jdbc.execute(holder, "SELECT claim_job(7001), keep_job(7002)");
      // That exceeds the connections of shard 0.
      while (clients.size() < 170) {
        clients.add(FIXTURE.getGateway().openConnection(Map.of()));
        boolean isClaimed =
            Jdbc.queryOne(
                clients.getLast(),
                "SELECT claim_job(7001) AND NOT claim_job(7002)",
                row -> row.getBoolean(1));
        assertThat(isClaimed).isTrue();
      }
    } finally {
      for (Connection client : clients) {
        client.close();
      }
      compareStatements("DROP FUNCTION claim_job, keep_job");
    }
  }

  @Test
  void findsTheSequenceOfAShardedTableWhenCreatingOne() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE TABLE receipts (day int, id serial, PRIMARY KEY (day, id)) PARTITION BY RANGE"
              + " (day)",
          "CREATE TABLE receipts_0 PARTITION OF receipts FOR VALUES FROM (0) TO (1)",
          "CREATE SEQUENCE IF NOT EXISTS receipts_id_seq",
          "CREATE UNLOGGED SEQUENCE IF NOT EXISTS public.receipts_id_seq",
          "SELECT setval('receipts_id_seq', 100)",
          "INSERT INTO receipts VALUES (0) RETURNING id > 100");
      assertThat(session.compareSql("CREATE SEQUENCE receipts_id_seq")).isFalse();
      executeAll(
          session,
          "BEGIN",
          "DROP TABLE receipts",
          "CREATE SEQUENCE receipts_id_seq",
          "COMMIT",
          "DROP SEQUENCE receipts_id_seq");
    }
  }

  @Test
  void followsTheSettingOfAView() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE FUNCTION set_viewer() RETURNS text RETURN set_config('app.viewer', 'a', true)",
          "CREATE VIEW viewer AS SELECT set_viewer()",
          "BEGIN",
          "TABLE viewer");
      expectFailure(
          "sql-3: a setting that a view's routine assigns holds on shard 0 only",
          AssertionError.class,
          () ->
              session.assertSameResult(
                  "SELECT count(*) FROM events WHERE current_setting('app.viewer', true) = 'a'"));
    }
  }

  @Test
  void mergesAValueThatViolatesItsDomain() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE DOMAIN level AS int",
          "CREATE FUNCTION is_low(level) RETURNS boolean IMMUTABLE RETURN $1 < 5",
          "CREATE FUNCTION get_limit() RETURNS int RETURN 9",
          "ALTER DOMAIN level ADD CHECK (VALUE < get_limit())",
          "CREATE TABLE tanks (id int PRIMARY KEY, level level) PARTITION BY RANGE (id)",
          "CREATE TABLE tanks_0 PARTITION OF tanks FOR VALUES FROM (0) TO (1)",
          "CREATE TABLE tanks_1 PARTITION OF tanks FOR VALUES FROM (1) TO (2)",
          "INSERT INTO tanks VALUES (0, 7), (1, 7)",
          "CREATE OR REPLACE FUNCTION get_limit() RETURNS int RETURN 1");
      expectFailure(
          "gateway3-2: a merge checks a stored value against its domain again, with 23514",
          "23514",
          () -> session.assertSameResult("SELECT is_low(level), count(*) OVER () FROM tanks"));
    }
  }

  @Test
  void sortsByATypeOfItsTransaction() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE TYPE phase AS ENUM ('a')",
          "BEGIN",
          "DROP TYPE phase",
          "CREATE TYPE phase AS ENUM ('z')");
      session.assertSameResult("SELECT 'z'::phase, id FROM events ORDER BY 1, 2");
    }
  }

  @Test
  void dropsATriggerAndItsFunction() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(
          session,
          "CREATE TABLE stamps (id int PRIMARY KEY) PARTITION BY RANGE (id)",
          "CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
          "CREATE TRIGGER stamp BEFORE INSERT ON stamps FOR EACH ROW EXECUTE FUNCTION stamp()",
          "BEGIN",
          "DROP TRIGGER stamp ON stamps");
      // A refusal with 0A000 would also be correct.
      expectFailure(
          "clients3-2: the function of a trigger whose DROP waits for COMMIT gets 2BP01",
          "2BP01",
          () -> session.assertSameResult("DROP FUNCTION stamp"));
    }
  }

  private static void compareStatements(String... statements) throws SQLException {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      executeAll(session, statements);
    }
  }

  private static void executeAll(DifferentialSession session, String... statements) {
    for (String sql : statements) {
      assertThat(session.compareSql(sql)).as(sql).isTrue();
    }
  }

  @Test
  void fetchesInBatchesInsideTransaction() throws Exception {
    StatementGenerator generator = new StatementGenerator(DifferentialFixture.SEED);
    try (DifferentialSession session = FIXTURE.openSession(Map.of("defaultRowFetchSize", "17"))) {
      for (int count = 0; count < STATEMENT_COUNT / 4; count++) {
        session.compareOperation(
            "start a transaction",
            connection -> {
              connection.setAutoCommit(false);
              connection.rollback();
              return List.of();
            });
        session.compareSql(generator.generateWrite());
        session.compareSql(generator.generateQuery());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1"})
  void routesByParameters(String prepareThreshold) throws Exception {
    List<Object> keys =
        List.of(
            LocalDate.of(2024, 3, 4),
            Date.valueOf("2024-03-05"),
            Timestamp.valueOf("2024-03-06 10:00:00"),
            LocalDateTime.of(2024, 3, 3, 0, 0, 1),
            OffsetDateTime.parse("2024-03-04T15:00Z"));
    try (DifferentialSession session =
        FIXTURE.openSession(Map.of("prepareThreshold", prepareThreshold))) {
      for (String timeZone : List.of("UTC", "Asia/Tokyo")) {
        session.compareSql("SET TIME ZONE '" + timeZone + "'");
        for (Object key : keys) {
          for (String operator : List.of("=", "<", ">", ">=")) {
            String source = " FROM events WHERE day " + operator + " ?";
            assertThat(session.compareSql("SELECT count(*) + ?" + source, 1, key)).isTrue();
            assertThat(
                    session.compareSql(
                        "SELECT id" + source + " ORDER BY day, id LIMIT ? OFFSET ?", key, 9, 2L))
                .isTrue();
          }
        }
      }
    }
  }
}
