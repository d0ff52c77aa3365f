package dev.lockstep.shard.data;

import static dev.lockstep.shard.data.DataPathFixture.assertFailure;
import static dev.lockstep.shard.data.DataPathFixture.runConcurrently;
import static dev.lockstep.wire.link.Access.APPEND;
import static dev.lockstep.wire.link.Access.READ;
import static dev.lockstep.wire.link.Access.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.external.Attachment;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.GlobalTransactionId;
import dev.lockstep.wire.link.LinkException.Kind;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.SessionLinkBudget;
import dev.lockstep.wire.link.ShardLink;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class SessionLinkTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private static final String WAITING_COMMITS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @Test
  void leavesNoSessionStateOnAPooledConnection() throws Exception {
    String state =
        "SELECT concat_ws(' ', pg_backend_pid(), current_setting('timezone'),"
            + " current_setting('work_mem'), to_regclass('scratch'), (SELECT count(*) FROM pg_locks"
            + " WHERE locktype = 'advisory'))";
    String initialState;
    try (ShardSession session = SHARD.openSession()) {
      initialState = SHARD.queryValue(session, READ, state);
    }
    try (ShardSession session = SHARD.openSession(Map.of("timezone", "Asia/Tokyo"))) {
      assertThat(SHARD.queryValue(session, READ, state)).contains("Asia/Tokyo");
      session
          .executeSql(
              "DO 'BEGIN SET work_mem = 999; CREATE TEMP TABLE scratch (); PERFORM"
                  + " pg_advisory_lock(1); END'")
          .awaitCompletion();
    }
    try (ShardSession session = SHARD.openSession()) {
      assertThat(SHARD.queryValue(session, READ, state)).isEqualTo(initialState);
    }
  }

  /** Each client has two PostgreSQL sessions, as on two shards, so PostgreSQL sees no cycle. */
  @Test
  void cancelsOneClientOfADeadlockBetweenSessions() throws Exception {
    List<ShardSession> holders =
        List.of(SHARD.openSession(1, Map.of()), SHARD.openSession(2, Map.of()));
    for (int index = 0; index < 2; index++) {
      holders.get(index).executeSql("BEGIN");
      SHARD.queryValue(
          holders.get(index), WRITE, "UPDATE items SET value = 1 WHERE id % 2 = " + index);
    }

    // Client 3 has the highest id, but only waits for the cycle.
    List<String> results =
        runConcurrently(
            3,
            index -> {
              try (ShardSession waiter = SHARD.openSession(1 + index, Map.of())) {
                return SHARD.queryValue(
                    waiter, WRITE, "UPDATE items SET value = 2 WHERE id = " + (1 + index));
              } catch (PostgresException error) {
                return error.getSqlState();
              } finally {
                if (index < 2) {
                  holders.get(index).close();
                }
              }
            });

    assertThat(results).containsExactly("UPDATE 1", "40P01", "UPDATE 1");
  }

  @Test
  void streamsALargeRowAndTruncatesALargeError() {
    try (ShardSession session = SHARD.openSession()) {
      assertThat(SHARD.queryValue(session, READ, "SELECT repeat('abc', 1000000)"))
          .isEqualTo("abc".repeat(1_000_000));
      assertThatThrownBy(session.executeSql("SELECT repeat('€', 1000000)::int")::awaitCompletion)
          .isInstanceOfSatisfying(
              PostgresException.class,
              error ->
                  assertThat(error.getMessage())
                      .startsWith("invalid input")
                      .hasSizeLessThan(200_000));
      assertThat(SHARD.queryValue(session, READ, "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void doesNotAutocommitAWriteThatFollowsAFailedBegin() throws Exception {
    try (ShardSession session = SHARD.openSession()) {
      // The syntax error stands for a cancel request that reaches BEGIN.
      Response begin = session.executeSql("BEGIN ISOLATION LEVEL invalid");
      Response write = session.executeStatement(SHARD.bindStatement(WRITE, "DELETE FROM items"));
      assertThatThrownBy(begin::awaitCompletion);
      assertFailure(Kind.ABORTED, write);
    }
    assertThat(SHARD.queryDirectly("SELECT count(*) FROM live.items")).isEqualTo(10);
  }

  @Test
  void answersEachPipelinedWriteAndSkipsThoseAfterAnError() {
    try (ShardSession session = SHARD.openSession("BEGIN", "SAVEPOINT before_writes")) {
      String sql = "UPDATE items SET value = 1 / ($1 - 3) WHERE id <= $1";
      List<Response> responses =
          IntStream.rangeClosed(1, 5)
              .mapToObj(id -> session.executeStatement(SHARD.bindStatement(WRITE, sql, id)))
              .toList();
      assertThat(responses.get(0).awaitCompletion()).isEqualTo("UPDATE 1");
      assertThat(responses.get(1).awaitCompletion()).isEqualTo("UPDATE 2");
      assertThatThrownBy(responses.get(2)::awaitCompletion).hasMessage("division by zero");
      assertThatThrownBy(responses.get(3)::awaitCompletion).hasMessageContaining("is aborted");
      assertThatThrownBy(responses.get(4)::awaitCompletion).hasMessageContaining("is aborted");
      session.executeSql("ROLLBACK TO before_writes");
      assertThat(SHARD.queryValue(session, READ, "SELECT sum(value) FROM items")).isEqualTo("0");
    }
  }

  @Test
  void reportsARollbackForABackendThatWasTerminatedBeforeTheCommit() throws Exception {
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      String pid = SHARD.queryValue(session, WRITE, "DELETE FROM items RETURNING pg_backend_pid()");
      SHARD.executeAsAdmin("SELECT pg_terminate_backend(" + pid + ", 60000)");
      assertFailure(Kind.ABORTED, session.endTransaction(TransactionAction.COMMIT, ""));
    }
  }

  /** Waits until the agent knows that writes of the table run no user-defined code. */
  private static void awaitPlainCommits() throws SQLException {
    SHARD.executeDirectly("ALTER SCHEMA live RENAME TO lockstep_t1");
    SHARD.tables = List.of(new StoredTable(1, "items", 1, null));
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              try (ShardSession session = SHARD.openSession("BEGIN")) {
                SHARD.queryValue(session, WRITE, "UPDATE items SET value = 0");
                session.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
                // Only a plain commit prepares this statement.
                assertThat(
                        session
                            .executeSql(
                                "SELECT FROM pg_prepared_statements WHERE statement = 'DISCARD"
                                    + " SEQUENCES'")
                            .awaitCompletion())
                    .isNotEqualTo("SELECT 0");
              }
            });
  }

  @AfterEach
  void clearTables() throws SQLException {
    SHARD.executeDirectly("DROP SCHEMA IF EXISTS lockstep_t1 CASCADE");
    SHARD.tables = List.of();
  }

  @Test
  void reportsARollbackForABackendThatWasTerminatedBeforeAPlainCommit() throws Exception {
    awaitPlainCommits();
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      String pid = SHARD.queryValue(session, WRITE, "DELETE FROM items RETURNING pg_backend_pid()");
      SHARD.executeAsAdmin("SELECT pg_terminate_backend(" + pid + ", 60000)");
      assertFailure(Kind.ABORTED, session.endTransaction(TransactionAction.COMMIT, ""));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void acknowledgesAPlainCommitOnlyOnceItHasReplicated(String synchronousCommit) throws Exception {
    awaitPlainCommits();
    try (ShardSession writer = SHARD.openSession(Map.of("synchronous_commit", synchronousCommit))) {
      writer.executeSql("BEGIN");
      SHARD.queryValue(writer, WRITE, "DELETE FROM items");
      SHARD.setReplicating(false);
      Response commit = writer.endTransaction(TransactionAction.COMMIT, "");
      SHARD.awaitValue("SELECT count(pg_cancel_backend(pid))" + WAITING_COMMITS, 1);
      assertFailure(Kind.OUTCOME_UNKNOWN, commit);
    } finally {
      SHARD.setReplicating(true);
    }
  }

  @Test
  void leavesNoSequenceValueAfterAPlainCommit() throws Exception {
    SHARD.executeDirectly("ALTER TABLE live.items ADD number serial");
    awaitPlainCommits();
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      String pid =
          SHARD.queryValue(
              session, APPEND, "INSERT INTO items VALUES (11) RETURNING pg_backend_pid()");
      session.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
      assertThat(SHARD.queryValue(session, READ, "SELECT pg_backend_pid()")).isEqualTo(pid);
      assertThatThrownBy(session.executeSql("SELECT lastval()")::awaitCompletion)
          .hasMessageContaining("not yet defined");
    }
  }

  @Test
  void refusesASessionBeyondTheBudgetUntilALinkOfAnotherShardIsIdle() {
    SessionLinkBudget budgetOfOneLink = new SessionLinkBudget(64 << 10);
    try (ShardLink first = SHARD.createLink(budgetOfOneLink);
        ShardLink second = SHARD.createLink(budgetOfOneLink)) {
      try (ShardSession _ = DataPathFixture.openSession(first, 1, Map.of())) {
        assertThatThrownBy(() -> DataPathFixture.openSession(second, 2, Map.of()))
            .hasMessage("all 1 shard sessions of the gateway are in use");
      }
      try (ShardSession session = DataPathFixture.openSession(second, 2, Map.of())) {
        assertThat(SHARD.queryValue(session, READ, "SELECT 1")).isEqualTo("1");
      }
    }
  }

  @Test
  void describesAStatementWhileTheLinksAndConnectionsOfAllSessionsAreHeld() {
    List<ShardSession> sessions = new ArrayList<>();
    try {
      for (int index = 0; index < 150; index++) {
        sessions.add(index < 132 ? SHARD.openSession("BEGIN") : SHARD.openSession());
      }
      sessions.add(SHARD.link.openDescribeSession(DataPathFixture.createOwner(1, Map.of())));
      Response response =
          sessions
              .getLast()
              .describeStatement(SHARD.bindStatement(READ, "SELECT $1::int FROM items").template());
      response.awaitCompletion();
      assertThat(response.getParameterTypes()).containsExactly(23);
    } finally {
      sessions.forEach(ShardSession::close);
    }
  }

  @Test
  void reportsARetryableFailureAtTheLimitOfPreparedTransactions() throws Exception {
    long limit = SHARD.queryDirectly("SHOW max_prepared_transactions");
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      for (int index = 0; index < limit; index++) {
        SHARD.executeDirectly("BEGIN; PREPARE TRANSACTION 'other " + index + "'");
      }
      String globalId = GlobalTransactionId.fromToken(0, "token").toString();
      assertFailure(Kind.ABORTED, session.endTransaction(TransactionAction.PREPARE, globalId));
    } finally {
      for (int index = 0; index < limit; index++) {
        SHARD.executeDirectly("ROLLBACK PREPARED 'other " + index + "'");
      }
    }
  }

  @Test
  void discardsTheDataAfterACopyHasFailed() throws Exception {
    try (ShardSession session = SHARD.openSession()) {
      Response copy =
          session.startCopy(SHARD.bindStatement(APPEND, "COPY items FROM STDIN").template());
      for (int count = 0; count < 20; count++) {
        session.sendCopyData("x\t1\n".repeat(100_000).getBytes(UTF_8));
      }
      session.endCopy();

      assertThatThrownBy(copy::awaitCompletion).hasMessageContaining("invalid input syntax");
      assertThat(SHARD.queryValue(session, READ, "SELECT count(*) FROM items")).isEqualTo("10");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"notice", "error"})
  void neverAcknowledgesOrShowsAnUnreplicatedCommit(String messageLevel) throws Exception {
    try (ShardSession writer = SHARD.openSession(Map.of("client_min_messages", messageLevel));
        ShardSession reader = SHARD.openSession()) {
      writer.executeSql("BEGIN");
      SHARD.queryValue(writer, WRITE, "DELETE FROM items");
      SHARD.setReplicating(false);
      Response commit = writer.endTransaction(TransactionAction.COMMIT, "");
      SHARD.awaitValue("SELECT count(*)" + WAITING_COMMITS, 1);

      writer.cancelStatement();
      assertThat(SHARD.queryValue(reader, READ, "SELECT count(*) FROM items")).isEqualTo("10");

      assertThat(SHARD.queryDirectly("SELECT count(pg_cancel_backend(pid))" + WAITING_COMMITS))
          .isOne();
      assertFailure(Kind.OUTCOME_UNKNOWN, commit);
      assertFailure(
          Kind.ABORTED, reader.executeStatement(SHARD.bindStatement(READ, "TABLE items")));
    } finally {
      SHARD.setReplicating(true);
    }
    try (ShardSession reader = SHARD.openSession()) {
      assertThat(SHARD.queryValue(reader, READ, "SELECT count(*) FROM items")).isEqualTo("0");
    }
  }

  /** One WAL record covers 32 values, so the second nextval writes none. */
  @Test
  void commitsASequenceValueOnlyOnceItHasReplicated() throws Exception {
    SHARD.executeAsAdmin("CREATE SEQUENCE public.ids; GRANT ALL ON public.ids TO PUBLIC");
    try (ShardSession _ = SHARD.openSession("BEGIN", "SELECT nextval('ids')");
        ShardSession session = SHARD.openSession("BEGIN", "SELECT nextval('ids')");
        ShardSession reader = SHARD.openSession("BEGIN", "SELECT 1")) {
      SHARD.setReplicating(false);
      reader.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
      Response commit = session.endTransaction(TransactionAction.COMMIT, "");
      SHARD.awaitValue("SELECT count(*)" + WAITING_COMMITS, 1);
      SHARD.setReplicating(true);
      commit.awaitCompletion();
    } finally {
      SHARD.setReplicating(true);
    }
  }

  @Test
  void heartbeatOfAnAdoptedServerFailsIfItsWaitIsCancelled() throws Exception {
    try (Connection connection = SHARD.openAdminConnection()) {
      new Attachment("cluster", 0).install(connection);
      SHARD.setReplicating(false);
      Future<Boolean> heartbeat =
          DataPathFixture.startTask(
              () -> {
                Attachment.writeHeartbeat(connection);
                return true;
              });
      SHARD.awaitValue("SELECT count(pg_cancel_backend(pid))" + WAITING_COMMITS, 1);
      assertThatThrownBy(heartbeat::get).hasMessageContaining("without replication");
    } finally {
      SHARD.setReplicating(true);
    }
  }
}
