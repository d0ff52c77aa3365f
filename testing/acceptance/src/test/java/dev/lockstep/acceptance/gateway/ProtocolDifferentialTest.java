package dev.lockstep.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.FrontendType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same messages to a gateway and to one PostgreSQL, and compares every reply. */
class ProtocolDifferentialTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @FunctionalInterface
  private interface Scenario {
    void run(ProtocolClient client) throws IOException;
  }

  private static void assertSameReplies(Scenario scenario) throws Exception {
    List<String> expected =
        runScenario(
            POSTGRES.getApplicationLogin().openConnection(ProtocolClient.DRIVER_PROPERTIES),
            scenario);
    List<String> actual =
        runScenario(
            GATEWAY.getEndpoint(0).openConnection(ProtocolClient.DRIVER_PROPERTIES), scenario);
    assertThat(toStream(actual)).hasSameContentAs(toStream(expected));
  }

  private static InputStream toStream(List<String> lines) {
    return new ByteArrayInputStream(
        String.join(" | ", lines).replace("| >", "\n>").getBytes(UTF_8));
  }

  private static List<String> runScenario(Connection connection, Scenario scenario)
      throws Exception {
    try (ProtocolClient client = new ProtocolClient(connection)) {
      Jdbc.execute(connection, "DROP TABLE IF EXISTS t");
      Jdbc.execute(connection, "DROP TABLE IF EXISTS plain");
      Jdbc.execute(connection, GatewayFixture.getTableDdl("t"));
      Jdbc.execute(
          connection,
          "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c'), (1001, 'd'), (1002, NULL), (2001,"
              + " '')");
      scenario.run(client);
      return client.runQueries("SELECT * FROM t ORDER BY id").getTranscript();
    }
  }

  @Test
  void runsSimpleQueries() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                ;
                -- comment
                SELECT 1; SELECT 'é' AS text;
                SELECT * FROM missing
                SELECT missing FROM t WHERE id = 1
                INSERT INTO t VALUES (10, 'x') RETURNING *
                INSERT INTO public.t VALUES (10, 'duplicate')
                INSERT INTO t VALUES (5000, 'no partition')
                INSERT INTO t VALUES (NULL, 'no key')
                INSERT INTO t VALUES (10, 'y') ON CONFLICT (id) DO UPDATE SET note = excluded.note
                INSERT INTO t VALUES (11), (1011), (12), (2011) RETURNING id
                INSERT INTO t VALUES (13), (1013), (2011)
                INSERT INTO t VALUES (14); INSERT INTO t VALUES (1014); SELECT 1 / 0
                INSERT INTO t VALUES (15); COMMIT; INSERT INTO t VALUES (1015); SELECT 1 / 0
                INSERT INTO t SELECT generate_series(990, 1000), 'series'
                INSERT INTO t SELECT 1 WHERE false RETURNING id
                UPDATE t SET amount = amount + 1
                UPDATE t SET amount = 1 / (id - 2001)
                DELETE FROM t WHERE note = 'series'
                DO $$ BEGIN RAISE NOTICE 'hello'; END $$
                TRUNCATE t_1
                BEGIN; TRUNCATE t; SELECT count(*) FROM t; ROLLBACK
                """));
  }

  @Test
  void runsPointReads() throws Exception {
    assertSameReplies(
        client -> {
          client.runQueries(
              """
              SELECT * FROM t WHERE id = 1002
              SELECT note FROM t WHERE id = 4
              SELECT note FROM t WHERE id = 1 AND amount = 'x'
              UPDATE t SET note = repeat('x', 40000) WHERE id = 2001
              SELECT note FROM t WHERE id = 2001
              SET timezone = 'Asia/Tokyo'
              SELECT '2027-01-01 00:00+00'::timestamptz FROM t WHERE id = 1001
              """);
          client.sendParse("read", "SELECT id, note FROM t WHERE id = $1").runSync();
          for (int rowLimit = 0; rowLimit <= 2; rowLimit++) {
            client.sendBind("", "read", Formats.TEXT, "1001").sendExecute("", rowLimit).runSync();
          }
          client.sendBind("", "read", Formats.TEXT, "2").sendExecute("", 1).sendExecute("", 1);
          client.runSync();
        });
  }

  @Test
  void runsTransactionsAndSavepoints() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                COMMIT
                ROLLBACK
                SAVEPOINT s
                COMMIT AND CHAIN
                START TRANSACTION
                BEGIN
                INSERT INTO t VALUES (20)
                SAVEPOINT s
                INSERT INTO t VALUES (1020)
                SAVEPOINT u
                INSERT INTO t VALUES (21), (2001)
                SELECT 1
                ROLLBACK TO missing
                ROLLBACK TO u
                SELECT count(*) FROM t
                ROLLBACK TO s
                RELEASE s
                INSERT INTO t VALUES (2020)
                COMMIT AND CHAIN
                INSERT INTO t VALUES (22)
                SELECT 1 / 0
                COMMIT
                BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY
                SHOW transaction_isolation
                DELETE FROM t
                END
                BEGIN; CREATE TABLE plain (id int UNIQUE DEFERRABLE INITIALLY DEFERRED); COMMIT
                BEGIN; INSERT INTO plain VALUES (1), (1); INSERT INTO t VALUES (23), (1023), (2023)
                COMMIT
                INSERT INTO plain VALUES (1), (1)
                VACUUM plain
                CREATE INDEX CONCURRENTLY ON plain (id)
                """));
  }

  @Test
  void commitsWritesThatPrecedeSetTransactionReadOnly() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                BEGIN; INSERT INTO t VALUES (40), (1040); SET TRANSACTION READ ONLY
                SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY
                SELECT current_setting('transaction_read_only') FROM t WHERE id = 2001
                SAVEPOINT s; INSERT INTO t VALUES (41)
                ROLLBACK TO s
                COMMIT AND CHAIN
                INSERT INTO t VALUES (42)
                ROLLBACK
                BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1043), (2043); SET TRANSACTION READ ONLY; COMMIT
                BEGIN; INSERT INTO t VALUES (44), (1044); SAVEPOINT s; SET TRANSACTION READ ONLY
                ROLLBACK TO s; INSERT INTO t VALUES (2044); SET TRANSACTION READ ONLY; RELEASE s; COMMIT
                INSERT INTO t VALUES (45), (2045); SET TRANSACTION READ ONLY
                INSERT INTO t VALUES (46); SET TRANSACTION READ ONLY
                CREATE TABLE plain (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)
                BEGIN; INSERT INTO plain VALUES (1), (1); INSERT INTO t VALUES (1047); SET TRANSACTION READ ONLY
                COMMIT
                """));
  }

  @Test
  void runsNoPartOfAScriptThatHasASyntaxError() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                INSERT INTO t VALUES (16); COMMIT; SELECT FROM FROM
                ALTER TABLE t ADD extra int; SELEC 1
                """));
  }

  @Test
  void appliesTransactionDefaultsFromTheNextTransactionOn() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                SET default_transaction_isolation = 'repeatable read'
                BEGIN; SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY, ISOLATION LEVEL READ COMMITTED
                INSERT INTO t VALUES (1017) RETURNING current_setting('transaction_isolation')
                COMMIT
                INSERT INTO t VALUES (1018)
                """));
  }

  @Test
  void tracksSettings() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                SET TIME ZONE 'asia/tokyo'
                SELECT timestamptz '2027-01-01 00:00+00' FROM t WHERE id = 1001
                SET timezone = 'nowhere'
                SET missing = 1
                RESET missing
                SET log_statement = 'all'
                BEGIN; SET LOCAL gin_pending_list_limit = 5120; SET app.tenant = 'o''brien'; SHOW gin_pending_list_limit
                SAVEPOINT s; SET app.tenant = 'other'; SHOW app.tenant; ROLLBACK TO s; SHOW app.tenant
                COMMIT
                SHOW gin_pending_list_limit
                SELECT current_setting('app.tenant') FROM t WHERE id = 2001
                BEGIN; SET application_name = 'temporary'
                ROLLBACK
                SELECT set_config('IntervalStyle', 'iso_8601', false)
                SELECT interval '1 day' FROM t WHERE id = 1001
                RESET IntervalStyle
                SHOW search_path
                SET search_path = pg_catalog
                SELECT * FROM t WHERE id = 1
                SELECT * FROM public.t WHERE id = 1
                RESET ALL
                SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
                INSERT INTO t VALUES (30)
                DISCARD ALL
                SET statement_timeout = '2s'
                DO $$ BEGIN PERFORM pg_sleep(60); END $$
                RESET statement_timeout
                """));
  }

  @Test
  void managesStatementsAndPortals() throws Exception {
    assertSameReplies(
        client -> {
          client
              .sendParse("s", "SELECT id, note FROM t WHERE id = $1")
              .sendDescribe('S', "s")
              .runSync();
          client
              .sendBind("", "s", Formats.BINARY, "1001")
              .sendExecute("", 0)
              .sendExecute("", 0)
              .runSync();
          client.sendBind("p", "s", Formats.BINARY, "1").sendDescribe('P', "p").runSync();
          client.sendExecute("p", 0).runSync();
          client.sendParse("s", "SELECT 1").runSync();
          client.sendBind("", "s", Formats.TEXT).sendExecute("", 0).runSync();
          client
              .sendClose('S', "s")
              .sendClose('S', "s")
              .sendBind("", "s", Formats.TEXT, "1")
              .runSync();
          client.sendParse("bad", "SELECT * FROM missing").runSync();
          client.sendParse("", "SELECT 1; SELECT 2").runSync();
          client.sendStatement("").runSync();
          client
              .sendStatement("SHOW search_path")
              .sendStatement("SHOW gin_pending_list_limit")
              .runSync();
          client.sendStatement("SET gin_pending_list_limit = '5MB'").runSync();
          client.sendParse("w", "INSERT INTO t VALUES ($1, $2)").sendDescribe('S', "w").runSync();
          client.sendBind("", "w", Formats.TEXT, "40", "x").sendExecute("", 1).runSync();
          client
              .sendBind("", "w", Formats.TEXT, "41", "x")
              .sendExecute("", 0)
              .sendExecute("", 0)
              .runSync();
          client.runQueries("DEALLOCATE w\nDEALLOCATE w\nDEALLOCATE ALL");
        });
  }

  @Test
  void parsesConstantsUnderTheSettingsOfEachExecution() throws Exception {
    assertSameReplies(
        client -> {
          for (String setting :
              List.of("timezone = 'UTC'", "timezone = 'Asia/Tokyo'", "DateStyle = 'ISO, DMY'")) {
            String value = "extract(epoch FROM timestamptz '01/02/2024 12:00')";
            client.runQueries("SET " + setting);
            client.sendStatement("SELECT " + value + " FROM t WHERE id = $1", "1").runSync();
            client
                .sendStatement(
                    "UPDATE t SET note = " + value + " WHERE id = $1 RETURNING note", "1001")
                .runSync();
          }
        });
  }

  @Test
  void readsTheClockForEachExecutionOfARelativeTimeConstant() throws Exception {
    assertSameReplies(
        client -> {
          for (String id : List.of("1090", "1091", "1092")) {
            client.sendStatement("INSERT INTO t VALUES ($1, timestamptz 'now')", id).runSync();
          }
          client.runQueries(
              """
              SELECT count(DISTINCT note) FROM t WHERE id BETWEEN 1090 AND 1092
              DELETE FROM t WHERE id BETWEEN 1090 AND 1092
              """);
        });
  }

  @Test
  void omitsWarningsBelowClientMinMessages() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                SET client_min_messages = error
                SHOW client_min_messages
                DO $$ BEGIN RAISE WARNING 'omitted'; RAISE INFO 'sent'; END $$
                COMMIT
                RESET client_min_messages
                SHOW client_min_messages
                DO $$ BEGIN RAISE WARNING 'sent'; END $$
                """));
  }

  /** PostgreSQL 18 changed the end-of-data marker, and 17 added ON_ERROR. */
  @Test
  void endsCopyInputWhereTheServerVersionDoes() throws Exception {
    assertSameReplies(
        client -> {
          client.runCopy("COPY t (id) FROM STDIN CSV", "90\n\\.\n1090\n");
          client.runCopy("COPY t (id, note) FROM STDIN", "91\ta\\.\n1091\tb\n92\tc\n");
          client.runCopy("COPY t (id, note) FROM STDIN", "93\ta\\\\.\n1093\tb\n");
          client.runCopy("COPY t (id) FROM STDIN", "94\\.\n1094\n");
          client.runCopy("COPY t (id) FROM STDIN (ON_ERROR ignore)", "95\nx\n1095\n");
          byte[] emptyFile = HexFormat.of().parseHex("5047434f50590aff0d0a000000000000000000ffff");
          client
              .sendQuery("COPY t FROM STDIN BINARY")
              .sendCopyData(emptyFile)
              .sendCopyData(emptyFile)
              .sendMessage(FrontendType.COPY_DONE, "")
              .readUntil(BackendType.READY_FOR_QUERY);
        });
  }

  @Test
  void interleavesPortalsWithRowLimits() throws Exception {
    assertSameReplies(
        client -> {
          client.sendParse("one", "SELECT id FROM t WHERE id BETWEEN 0 AND 999 ORDER BY id");
          client.sendParse("all", "SELECT id FROM t ORDER BY id DESC");
          client.sendBind("", "one", Formats.TEXT).sendExecute("", 2).runSync();
          client.sendBind("", "all", Formats.TEXT).sendExecute("", 2).runSync();
          client
              .runQueries("BEGIN")
              .sendBind("p", "one", Formats.TEXT)
              .sendBind("q", "all", Formats.BINARY);
          client.sendExecute("p", 2).sendExecute("q", 2).sendDescribe('P', "q").runSync();
          client.runQueries("UPDATE t SET amount = 7");
          client.sendExecute("q", 4).sendExecute("p", 2).sendExecute("q", 1).runSync();
          client
              .sendBind("r", "all", Formats.TEXT)
              .sendExecute("r", 1)
              .sendClose('P', "r")
              .runSync();
          client.runQueries("COMMIT");
        });
  }

  /** asyncpg's Cursor.forward() sends MOVE with the name of a portal. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t ORDER BY id",
        "SELECT id FROM t WHERE id BETWEEN 0 AND 999 ORDER BY id",
        "SELECT id FROM t WHERE id BETWEEN 0 AND 999 ORDER BY id FOR UPDATE",
        "SELECT generate_series(1, 9)"
      })
  void movesInAPortal(String query) throws Exception {
    assertSameReplies(
        client -> {
          client.runQueries("BEGIN").sendParse("s", query);
          client.sendBind("p", "s", Formats.BINARY).sendBind("q", "s", Formats.TEXT).runSync();
          client.runQueries("MOVE FORWARD 1 p").sendExecute("p", 1).runSync();
          client.runQueries("MOVE FORWARD 2 p").sendExecute("p", 1).runSync();
          client.runQueries("MOVE FORWARD 1000 p\nMOVE p").sendExecute("p", 1).runSync();
          client.runQueries("MOVE ALL q\nSELECT 1 / 0\nMOVE q\nROLLBACK");
        });
  }

  @Test
  void commitsAPipelineAtomically() throws Exception {
    assertSameReplies(
        client -> {
          for (List<String> ids :
              List.of(
                  List.of("50", "1050", "51", "1051", "52"),
                  List.of("60", "1060", "61", "1050", "62", "2060"))) {
            ids.forEach(id -> client.sendStatement("INSERT INTO t VALUES ($1)", id));
            client.sendStatement("SELECT count(*) FROM t").runSync();
          }
          client
              .sendStatement("DELETE FROM t WHERE id = 1")
              .sendStatement("DELETE FROM t WHERE id = 2");
          client
              .sendMessage(FrontendType.FLUSH, "")
              .readUntil(BackendType.COMMAND_COMPLETE)
              .readUntil(BackendType.COMMAND_COMPLETE);
          client.sendStatement("INSERT INTO t VALUES (3)").sendQuery("SELECT 'skipped'").runSync();
        });
  }

  @Test
  void copiesIn() throws Exception {
    assertSameReplies(
        client -> {
          client.runCopy(
              "COPY t FROM STDIN", "70\ta\\tb\t1\n\\061070\t\\N\t2\n2070\tline\\\nbreak\t3");
          client.runCopy(
              "COPY t (note, id) FROM STDIN (FORMAT csv, HEADER)",
              "note,id\r\n\"a,\"\"b\r\nc\",\"71\"\r\né,1071\r\n");
          client.runCopy(
              "COPY t (note, id) FROM STDIN CSV DELIMITER ';' ESCAPE '\\'",
              "\"a\\\";\\\\\";72\n;1072\n");
          client.runCopy("COPY t (id) FROM STDIN", "73\n1073\n\\.\n");
          client.runCopy("COPY t (id) FROM STDIN", "");
          client.runCopy("COPY t (id) FROM STDIN", "74\n1074\n2001\n");
          client.runCopy("COPY t (id) FROM STDIN", "74\n1074\n5000\n");
          client.runCopy("COPY t (id) FROM STDIN", "74\n1074\nx\n2074\n");
          client.runCopy("COPY t (note, id) FROM STDIN", "a\t74\nb\n");
          client.runCopy("COPY t (missing) FROM STDIN", "1\n");
          client.runCopy("COPY t_1 (id) FROM STDIN", "1075\n");
          client
              .sendQuery("COPY t (id) FROM STDIN")
              .sendMessage(FrontendType.COPY_DATA, "76\n1076\n");
          client
              .sendMessage(FrontendType.COPY_FAIL, "reason\0")
              .readUntil(BackendType.READY_FOR_QUERY);
          client
              .sendStatement("COPY t (id) FROM STDIN")
              .sendMessage(FrontendType.SYNC, "")
              .readUntil(BackendType.COPY_IN_RESPONSE);
          client
              .sendMessage(FrontendType.COPY_DATA, "77\n1077\n")
              .sendMessage(FrontendType.COPY_DONE, "")
              .runSync();
          client
              .runQueries("CREATE TABLE plain (id int)")
              .runCopy("COPY plain FROM STDIN", "1\n2\n")
              .runQueries("COPY plain TO STDOUT");
        });
  }

  @Test
  void copiesOut() throws Exception {
    assertSameReplies(
        client ->
            client.runQueries(
                """
                INSERT INTO t VALUES (80, E'tab\\t"quote", \\\\ \\r\\n\\b'), (1080, '\\.')
                COPY (SELECT * FROM t ORDER BY id) TO STDOUT
                COPY (SELECT * FROM t ORDER BY id) TO STDOUT (DELIMITER ',', NULL 'none', HEADER)
                COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (id))
                COPY (SELECT note FROM t ORDER BY id) TO STDOUT CSV ESCAPE '\\'
                COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT binary)
                COPY (SELECT * FROM t WHERE false) TO STDOUT (FORMAT binary)
                COPY (DELETE FROM t WHERE id = 1 RETURNING id) TO STDOUT
                COPY t_1 TO STDOUT
                COPY t_1 TO STDOUT (FORMAT unknown)
                """));
  }
}
