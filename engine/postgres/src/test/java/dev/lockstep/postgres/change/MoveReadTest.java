package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.waitForFailure;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static dev.lockstep.postgres.change.TableFixture.waitUntilReady;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move reads its source in short ranges of blocks, beside writes and from a standby. */
class MoveReadTest {
  /** Only a session that asks for it waits for a standby, which never answers. */
  @RegisterExtension
  static final TemporaryPostgres SOURCE =
      new TemporaryPostgres(
          Map.of("synchronous_standby_names", "absent", "synchronous_commit", "local"));

  @RegisterExtension static final TemporaryPostgres TARGET = new TemporaryPostgres();

  private static final String DDL = "ALTER TABLE t ALTER id TYPE bigint";
  private static final String HASH_SCAN = "string_agg(int8send(";
  private static final String LAST_WRITE = "UPDATE t SET n = 0 WHERE id = 1";

  private static TemporaryPostgres standby;

  private final AtomicBoolean commitStarted = new AtomicBoolean();
  private MoveFixture move;
  private Connection primaryAdmin;
  private Connection standbyAdmin;

  @BeforeAll
  static void startStandby() throws Exception {
    standby = SOURCE.startStandby();
  }

  @AfterAll
  static void stopStandby() throws Exception {
    standby.close();
  }

  /** The partition has about 2,000 blocks, and free space in each. */
  @BeforeEach
  void createTable() throws SQLException {
    move =
        new MoveFixture(
            SOURCE,
            TARGET,
            "day int, id int, n int, v text DEFAULT repeat('x', 500), PRIMARY KEY (day, id)",
            "p",
            "INSERT INTO t SELECT 0, i, i FROM generate_series(1, 30000) i;"
                + "DELETE FROM t WHERE id % 10 = 0");
    move.executeOnSource("VACUUM p0");
    primaryAdmin = move.getTable().openSession(SOURCE.getAdminLogin());
    standbyAdmin = move.getTable().registerResource(standby.getAdminLogin().openConnection());
  }

  @AfterEach
  void dropTable() throws SQLException {
    Jdbc.execute(standbyAdmin, "SELECT pg_wal_replay_resume()");
    move.close();
  }

  /** Before each range is scanned, rows move to other blocks, change their key, come and go. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "DELETE FROM %s WHERE id = 15001",
        "UPDATE %s SET n = 0 WHERE id = 15001",
        "INSERT INTO %s VALUES (0, 15000, 0)"
      })
  void verificationBesideWritesFindsExactlyTheCorruptRows(String corruption) throws Exception {
    move.buildChange(DDL, Strategy.COPY);
    move.reopenTarget();
    TableFixture table = move.getTable();
    table.executeIn(
        table.getLiveNamespace(),
        corruption.replace("%s", move.getIncomingTable())
            + "; UPDATE %1$s_i2.%1$s_i2_checkpoints SET phase = 'CATCHING_UP'"
                .formatted(table.getLiveNamespace()));
    AtomicInteger scanCount = new AtomicInteger();
    move.setSourceListener(
        script -> {
          if (script.contains(HASH_SCAN)) {
            writeRows(scanCount.incrementAndGet());
          }
        });
    move.getTarget().startBuild();

    if (corruption.isEmpty()) {
      waitUntilReady(move.getTarget());
      move.commitAndCompare(LAST_WRITE);
    } else {
      assertThat(waitForFailure(move.getTarget()).message()).contains("verification failed");
    }
    assertThat(scanCount.get()).isGreaterThan(5);
  }

  /**
   * The replay puts rows that have no log entry into blocks that the copy's scan has yet to read.
   */
  @Test
  void verificationSkipsTheRowsThatAreInsertedMeanwhile() throws Exception {
    move.buildChange(DDL, Strategy.COPY);
    move.reopenTarget();
    TableFixture table = move.getTable();
    Connection target = table.openSession(TARGET.getAgentLogin());
    Jdbc.execute(
        target,
        "UPDATE %1$s SET n = n WHERE id %% 2 = 1; UPDATE %2$s_i2.%2$s_i2_checkpoints SET phase = 'CATCHING_UP'"
            .formatted(move.getIncomingTable(), table.getLiveNamespace()));
    Jdbc.execute(target, "VACUUM " + move.getIncomingTable());
    AtomicBoolean inserted = new AtomicBoolean();
    table
        .getEnvironment()
        .setStatementListener(
            script -> {
              if (script.contains(HASH_SCAN)) {
                insertAndAwaitReplay(inserted, target);
              }
            });

    move.getTarget().startBuild();
    waitUntilReady(move.getTarget());

    assertThat(inserted).isTrue();
    move.commitAndCompare(LAST_WRITE);
  }

  private synchronized void insertAndAwaitReplay(AtomicBoolean inserted, Connection target)
      throws SQLException {
    if (!inserted.getAndSet(true)) {
      move.executeWrite("INSERT INTO t SELECT 0, i, i FROM generate_series(30001, 40000) i");
      String query = "SELECT count(*) FROM " + move.getIncomingTable() + " WHERE id > 30000";
      waitUntil(() -> Jdbc.queryOne(target, query, row -> row.getLong(1)) == 10_000);
    }
  }

  private synchronized void writeRows(int number) throws SQLException {
    move.executeWrite(
        """
        UPDATE t SET n = -n, v = repeat('y', 900) WHERE id %% 500 = 100 + %1$d;
        UPDATE t SET id = -id WHERE id %% 500 = 200 + %1$d;
        DELETE FROM t WHERE id %% 500 = 300 + %1$d;
        INSERT INTO t SELECT 0, 100000 * %1$d + 500 * i, 0 FROM generate_series(1, 150) i
        """
            .formatted(number));
  }

  @Test
  void busySourceIsCopiedAndVerifiedFromItsStandby() throws Exception {
    useStandby(_ -> {});
    occupyPrimary();

    move.buildChange(DDL, Strategy.COPY);

    move.commitAndCompare(LAST_WRITE);
  }

  /** Neither the log nor the tail has the row that the standby lacks. */
  @Test
  void standbyThatLacksACommitIsNotRead() throws Exception {
    AtomicInteger admissionCount = new AtomicInteger();
    useStandby(_ -> admissionCount.incrementAndGet());
    move.beginChange(DDL, Strategy.COPY);
    waitForReplay();
    Jdbc.execute(standbyAdmin, "SELECT pg_wal_replay_pause()");
    move.executeWrite("INSERT INTO t VALUES (0, 0, 0)");

    move.getTarget().startBuild();
    waitUntilReady(move.getTarget());

    assertThat(admissionCount.get()).isPositive();
    move.commitAndCompare(LAST_WRITE);
  }

  @Test
  void readThatAStandbyCancelsIsRepeatedOnThePrimary() throws Exception {
    AtomicInteger admissionCount = new AtomicInteger();
    useStandby(
        new StatementListener() {
          @Override
          public void handleScript(String script) {
            admissionCount.incrementAndGet();
          }

          @Override
          public void handleScript(Statement statement, String script) throws SQLException {
            if (script.contains("lockstep bulk read")) {
              handleScript(script);
              statement.execute("SET LOCAL statement_timeout = '2ms'");
            }
          }
        });

    move.buildChange(DDL, Strategy.COPY);

    assertThat(admissionCount.get()).isPositive();
    move.commitAndCompare(LAST_WRITE);
  }

  @Test
  void verificationWaitsForACommitThatOnlyTheStandbyShows() throws Exception {
    String update = "UPDATE %s.t SET n = -1 WHERE id = 15001";
    TableFixture table = move.getTable();
    Connection writer = table.openSession(SOURCE.getAgentLogin());
    Jdbc.execute(writer, "SET synchronous_commit = on");
    FutureTask<Long> commit =
        new FutureTask<>(
            () -> VerbatimSql.executeUpdate(writer, update.formatted(table.getLiveNamespace())));
    useStandby(
        script -> {
          if (script.contains(HASH_SCAN)) {
            showOnStandby(commit);
          }
        });
    occupyPrimary();
    move.beginChange(DDL, Strategy.COPY);
    move.getTarget().startBuild();

    waitUntil(() -> countWaitingCommits() > 0);
    await()
        .during(Duration.ofSeconds(4))
        .until(
            () ->
                !move.getTarget().getProgress().ready()
                    && move.getTarget().getProgress().failure() == null);
    Jdbc.execute(
        primaryAdmin,
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    assertThat(commit.get()).isEqualTo(1);
    table.executeIn("public", update.formatted(table.getControlNamespace()));

    waitUntilReady(move.getTarget());
    move.commitAndCompare(LAST_WRITE);
  }

  private synchronized void showOnStandby(Runnable commit) throws SQLException {
    if (!commitStarted.getAndSet(true)) {
      Thread.ofPlatform().start(commit);
      waitUntil(() -> countWaitingCommits() > 0);
      waitForReplay();
    }
  }

  private long countWaitingCommits() throws SQLException {
    return Jdbc.queryOne(
        primaryAdmin,
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'",
        row -> row.getLong(1));
  }

  private void waitForReplay() throws SQLException {
    String position =
        Jdbc.queryOne(
            primaryAdmin,
            "SELECT pg_logical_emit_message(true, 'test', ''::text)",
            row -> row.getString(1));
    waitUntil(
        () ->
            Jdbc.queryOne(
                standbyAdmin,
                "SELECT pg_last_wal_replay_lsn() >= ?::pg_lsn",
                row -> row.getBoolean(1),
                position));
  }

  /** The target finds the source busy, because its WAL position jumps before each sample. */
  private void useStandby(StatementListener listener) {
    move.setStandby(standby.getAgentLogin(), listener);
    move.setSourceListener(
        script -> {
          if (script.contains("pg_current_wal_insert_lsn")) {
            writeWal();
          }
        });
  }

  private void writeWal() throws SQLException {
    Jdbc.execute(
        primaryAdmin,
        "SELECT pg_logical_emit_message(false, 'test', ''::text), pg_switch_wal() FROM"
            + " generate_series(1, 8)");
  }

  /** Takes the slots of the primary, so that it serves no bulk read. */
  private void occupyPrimary() throws SQLException {
    Jdbc.execute(
        primaryAdmin,
        "SELECT pg_advisory_lock(hashtextextended('lockstep bulk read', slot)) FROM"
            + " generate_series(1, 8) slot");
  }
}
