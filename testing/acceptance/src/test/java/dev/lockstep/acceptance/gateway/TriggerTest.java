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
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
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
