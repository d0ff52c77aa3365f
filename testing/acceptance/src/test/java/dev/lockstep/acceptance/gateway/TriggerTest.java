package dev.lockstep.acceptance.gateway;

import static dev.lockstep.acceptance.gateway.GatewayFixture.assertSqlState;
import static dev.lockstep.acceptance.gateway.GatewayFixture.queryText;
import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.common.Parallel;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.testkit.CommandOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row-level trigger fires once for each client write, and never for a copied row. */
@Timeout(300)
class TriggerTest {
  @RegisterExtension static final GatewayFixture GATEWAY = new GatewayFixture();

  private static final String INCREMENT = "NEW.amount := NEW.amount + 1";

  @BeforeAll
  static void createFunctions() throws SQLException {
    try (Connection connection = GATEWAY.createTable("base")) {
      Jdbc.execute(connection, "CREATE TABLE audit (id int)");
      Jdbc.execute(
          connection,
          getFunctionDdl("count_write", INCREMENT + "; RAISE DEBUG 'not from audit'")
              + getFunctionDdl("write_audit", "INSERT INTO public.audit VALUES (NEW.id)")
              + getFunctionDdl("run_dynamic_sql", "EXECUTE NEW.note"));
    }
  }

  private static String getFunctionDdl(String name, String body) {
    return "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$;"
        .formatted(name, body);
  }

  private static String getTriggerDdl(String table, String function) {
    return "CREATE TRIGGER counter BEFORE INSERT OR UPDATE OF note ON %s FOR EACH ROW EXECUTE FUNCTION %s();"
        .formatted(table, function);
  }

  private static String runCli(String... arguments) throws Exception {
    CommandOutput output = GATEWAY.getCluster().runCli(arguments);
    assertThat(output.exitCode()).as("%s", output).isZero();
    return output.stdout();
  }

  private static String readAmounts(Connection connection, String table) throws SQLException {
    return queryText(connection, "SELECT string_agg(amount::text, ' ' ORDER BY id) FROM " + table);
  }

  @Test
  void setsAReferencedTableUnloggedInARoutine() throws SQLException {
    try (Connection connection = GATEWAY.openConnection(0)) {
      Jdbc.execute(
          connection,
          "CREATE TABLE bulk_parent (id int PRIMARY KEY); CREATE TABLE bulk_child (id int"
              + " REFERENCES bulk_parent)");
      expectFailure(
          "replication2-5: the child is logged again, so its parent gets 42P16",
          "42P16",
          () ->
              Jdbc.execute(
                  connection,
                  "DO 'BEGIN ALTER TABLE bulk_child SET UNLOGGED; ALTER TABLE bulk_parent SET"
                      + " UNLOGGED; END'"));
    }
  }

  @Test
  void createsAndDropsATriggerInPlace() throws Exception {
    try (Connection connection = GATEWAY.createTable("parcel")) {
      Jdbc.execute(connection, "INSERT INTO parcel VALUES (0)");
      Jdbc.execute(
          connection,
          "BEGIN;"
              + getFunctionDdl("increment", INCREMENT)
              + getTriggerDdl("parcel", "increment")
              + "COMMIT");
      Jdbc.execute(
          connection, "CREATE TABLE parcel_3 PARTITION OF parcel FOR VALUES FROM (3000) TO (4000)");
      Jdbc.execute(connection, "INSERT INTO parcel VALUES (1), (1001), (2001), (3001)");
      assertThat(readAmounts(connection, "parcel")).isEqualTo("0 1 1 1 1");

      Jdbc.execute(connection, "ALTER TABLE parcel RENAME note TO label");
      assertThat(
              queryText(
                  connection,
                  "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid ="
                      + " 'parcel'::regclass"))
          .isEqualTo(
              "CREATE TRIGGER counter BEFORE INSERT OR UPDATE OF label ON public.parcel FOR EACH"
                  + " ROW EXECUTE FUNCTION increment()");
      assertSqlState("2BP01", () -> Jdbc.execute(connection, "ALTER TABLE parcel DROP label"));
      assertSqlState("0A000", () -> Jdbc.execute(connection, "DROP FUNCTION increment CASCADE"));

      Jdbc.execute(connection, "DROP TRIGGER IF EXISTS counter ON parcel");
      Jdbc.execute(connection, "UPDATE parcel SET label = 'x'");
      assertThat(readAmounts(connection, "parcel")).isEqualTo("0 1 1 1 1");
      assertThat(
              queryText(
                  connection,
                  "SELECT array_agg(DISTINCT strategy) FROM lockstep.changes WHERE \"table\" ="
                      + " 'parcel'"))
          .isEqualTo("{IN_PLACE}");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void observesOneTransactionPerWrite(int shardCount) throws Exception {
    String table = "stamped_" + shardCount;
    String insert =
        "INSERT INTO " + table + (shardCount == 1 ? " VALUES (%d)" : " VALUES (%d), (%d)");
    try (Connection connection = GATEWAY.createTable(table)) {
      Jdbc.execute(connection, getFunctionDdl(table + "_function", "NEW.note := txid_current()"));
      Jdbc.execute(connection, getTriggerDdl(table, table + "_function"));
      Jdbc.execute(connection, "ALTER TABLE " + table + " ADD extra int");

      Parallel.invokeAll(
          IntStream.range(0, 16).boxed().toList(),
          clientIndex -> {
            try (Connection client = GATEWAY.openConnection(0)) {
              for (int id = clientIndex; id < 320; id += 16) {
                Jdbc.execute(client, insert.formatted(id, 1000 + id));
              }
            }
            return true;
          });

      assertThat(
              queryText(
                  connection, "SELECT count(DISTINCT note) FROM " + table + " WHERE id < 1000"))
          .isEqualTo("320");
    }
  }

  /** Runs {@code sql}, whose parameter is an id from 0 to 319, on 16 concurrent clients. */
  private static long writeConcurrently(String sql) throws Exception {
    AtomicLong rowCount = new AtomicLong();
    Parallel.forEach(
        IntStream.range(0, 16).boxed().toList(),
        clientIndex -> {
          try (Connection client = GATEWAY.openConnection(0)) {
            for (int id = clientIndex; id < 320; id += 16) {
              rowCount.addAndGet(Jdbc.update(client, sql, id));
            }
          }
        });
    return rowCount.get();
  }

  private static int countTransactions(Connection connection, String table) throws SQLException {
    return Integer.parseInt(
        queryText(
            connection, "SELECT count(DISTINCT xmin::text) FROM " + table + " WHERE id < 999"));
  }

  @Test
  void sharesTransactionsOnlyWhileTheFunctionCannotObserveThem() throws Exception {
    try (Connection connection = GATEWAY.createTable("timed")) {
      String body = "IF NEW.id = 7 THEN RETURN NULL; END IF; NEW.note := now(); " + INCREMENT;
      Jdbc.execute(connection, getFunctionDdl("set_time", body));
      Jdbc.execute(connection, getTriggerDdl("timed", "set_time"));

      assertThat(writeConcurrently("INSERT INTO timed VALUES (?)")).isEqualTo(319);
      assertThat(countTransactions(connection, "timed")).isLessThan(319);
      assertThat(writeConcurrently("UPDATE timed SET note = '' WHERE id = ?")).isEqualTo(319);
      assertThat(countTransactions(connection, "timed")).isLessThan(319);
      assertThat(queryText(connection, "SELECT count(*) FROM timed WHERE amount = 2 AND note > ''"))
          .isEqualTo("319");

      // ON CONFLICT would compare the row that has received the shared time.
      writeConcurrently("INSERT INTO timed VALUES (?) ON CONFLICT (id) DO UPDATE SET amount = 0");
      assertThat(countTransactions(connection, "timed")).isEqualTo(319);

      for (String observer : List.of("txid_current()", "OLD.note < now()::text")) {
        Jdbc.execute(
            connection,
            getFunctionDdl("set_time", "NEW.note := " + observer)
                .replace("CREATE", "CREATE OR REPLACE"));
        writeConcurrently("UPDATE timed SET note = '' WHERE id = ?");
        assertThat(countTransactions(connection, "timed")).as(observer).isEqualTo(319);
      }
    }
  }

  @Test
  void sharesNoTransactionWhileTheFunctionIsReplacedUnderLoad() throws Exception {
    try (Connection connection = GATEWAY.createTable("replaced")) {
      Jdbc.execute(connection, getFunctionDdl("set_note", "NEW.note := NULL"));
      Jdbc.execute(connection, getTriggerDdl("replaced", "set_note"));
      for (int offset = 0; offset < 3000; offset += 1000) {
        String insert = "INSERT INTO replaced VALUES (" + offset + " + ?)";
        FutureTask<Long> writers = new FutureTask<>(() -> writeConcurrently(insert));
        Thread.ofVirtual().start(writers);
        for (int index = 0; !writers.isDone(); index++) {
          String value = index % 2 == 0 ? "NULL" : "txid_current()";
          Jdbc.execute(
              connection,
              getFunctionDdl("set_note", "NEW.note := " + value)
                  .replace("CREATE", "CREATE OR REPLACE"));
          Thread.sleep(index % 2 == 0 ? 150 : 10);
        }
        assertThat(writers.get()).isEqualTo(320);
      }
      assertThat(
              queryText(
                  connection,
                  "SELECT count(note) - count(DISTINCT (id / 1000, note)) FILTER (WHERE note > '')"
                      + " FROM replaced"))
          .isEqualTo("0");
    }
  }

  @Test
  void firesOncePerWriteDuringCopiesAndMoves() throws Exception {
    try (Connection connection = GATEWAY.createTable("copied")) {
      Jdbc.execute(connection, getTriggerDdl("copied", "count_write"));
      Jdbc.execute(connection, "INSERT INTO copied VALUES (1), (1001), (2001)");
      AtomicBoolean stopped = new AtomicBoolean();
      FutureTask<Integer> writer =
          new FutureTask<>(
              () -> {
                int writeCount = 1;
                do {
                  for (int id = 1; id < 3000; id += 1000) {
                    Jdbc.execute(connection, "UPDATE copied SET note = 'x' WHERE id = " + id);
                  }
                  writeCount++;
                } while (!stopped.get());
                return writeCount;
              });
      Thread.ofVirtual().start(writer);
      try {
        runCli("alter", "--relocate=never", "-c", "ALTER TABLE copied ALTER amount TYPE bigint");
        runCli("alter", "--relocate=always", "-c", "ALTER TABLE copied ALTER amount TYPE int");
        GATEWAY.movePartition("copied_1");
      } finally {
        stopped.set(true);
      }
      int expectedCount = writer.get() + 1;
      Jdbc.execute(connection, "UPDATE copied SET note = 'y'");
      assertThat(readAmounts(connection, "copied")).isEqualTo("%1$d %1$d %1$d", expectedCount);
      runCli("verify", "copied");
    }
  }

  @Test
  void firesOnlyAfterItsChangeCommitsAndRetainsItsFunctionUntilThen() throws Exception {
    try (Connection connection = GATEWAY.createTable("pending");
        Connection shard = GATEWAY.getCluster().connectToShard(0)) {
      Jdbc.execute(connection, getFunctionDdl("count_later", INCREMENT));
      runCli(
          "alter",
          "--id=pending",
          "--detach",
          "--postpone",
          "--strategy=copy",
          "-c",
          getTriggerDdl("pending", "count_later"));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  !queryText(
                          shard,
                          "SELECT count(*) FROM pg_trigger WHERE tgfoid ="
                              + " 'public.count_later'::regproc")
                      .equals("0"));
      Jdbc.execute(connection, "INSERT INTO pending VALUES (1), (1001)");
      assertSqlState("0A000", () -> Jdbc.execute(connection, "DROP FUNCTION count_later CASCADE"));
      Jdbc.execute(
          connection,
          "CREATE TABLE pending_3 PARTITION OF pending FOR VALUES FROM (3000) TO (4000)");
      Jdbc.execute(connection, "INSERT INTO pending VALUES (3001)");

      runCli("cutover", "pending");
      runCli("wait", "pending");

      Jdbc.execute(connection, "INSERT INTO pending VALUES (2), (1002), (3002)");
      assertThat(readAmounts(connection, "pending")).isEqualTo("0 1 0 1 0 1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "base, write_audit, exists on shard 0 only",
    "base, run_dynamic_sql, GRANT EXECUTE",
    "base_1, count_write, cannot be changed individually"
  })
  void refusesATriggerThatNotEveryWriteCouldRun(String table, String function, String expectedText)
      throws Exception {
    try (Connection connection = GATEWAY.openConnection(0)) {
      assertThatThrownBy(() -> Jdbc.execute(connection, getTriggerDdl(table, function)))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining(expectedText);
    }
  }
}
