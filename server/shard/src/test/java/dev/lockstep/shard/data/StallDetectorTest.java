package dev.lockstep.shard.data;

import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static dev.lockstep.shard.data.DataPathFixture.runConcurrently;
import static dev.lockstep.shard.data.DataPathFixture.startTask;
import static dev.lockstep.wire.link.Access.READ;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.wire.link.ShardSession;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.Future;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** In each test, no batch ends for longer than the stall limit. */
@Timeout(180)
class StallDetectorTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();

  /** The time for which a gateway holds a statement. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(30);

  @Test
  void requestsNoFailoverWhileAWriteWaitsAtAClosedGate() throws Exception {
    SwapGate gate = SHARD.getSwapGate();
    SHARD.handingOff = true;
    gate.closeGate();
    Future<String> write =
        startTask(() -> SHARD.executeWrite(WRITE, "UPDATE items SET value = 1 WHERE id = 1"));

    // The backend of this session does not run meanwhile either.
    try (ShardSession session = SHARD.openSession()) {
      session
          .executeSql("SELECT pg_sleep(%d)".formatted(StallDetector.MAX_STALLED_CHECK_COUNT + 3))
          .awaitCompletion();
    }

    assertThat(write).isNotDone();
    SHARD.handingOff = false;
    gate.reopenGate();
    assertThat(write.get()).isEqualTo("UPDATE 1");
    assertThat(SHARD.failoverRequested).isFalse();
  }

  @Test
  void requestsAFailoverIfTheBackendOfABatchHangs() throws Exception {
    String sql = "UPDATE items SET value = 1 WHERE id = 1 RETURNING pg_backend_pid()";
    int pid = Integer.parseInt(SHARD.executeWrite(WRITE, sql));
    sendSignal("STOP", pid);
    try {
      Future<String> write = startTask(() -> SHARD.executeWrite(WRITE, sql));

      await().atMost(FAILOVER_TIMEOUT).until(() -> SHARD.failoverRequested);

      assertThat(write).isNotDone();
    } finally {
      sendSignal("CONT", pid);
    }
  }

  @Test
  void requestsAFailoverIfTheBackendOfATransactionHangs() throws Exception {
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      int pid = Integer.parseInt(SHARD.queryValue(session, READ, "SELECT pg_backend_pid()"));
      assertFailoverAfterPause(pid);
    }
  }

  @Test
  void requestsAFailoverIfABackendHangsWhileAGateIsClosed() throws Exception {
    SwapGate gate = SHARD.getSwapGate();
    gate.closeGate();
    try (Connection swap = SHARD.openAdminConnection()) {
      assertFailoverAfterPause(
          Jdbc.queryOne(swap, "SELECT pg_backend_pid()", row -> row.getInt(1)));
    } finally {
      gate.reopenGate();
    }
  }

  @Test
  void endsASleepingBackendThatIgnoresItsStatementTimeout() throws Exception {
    String backends =
        " FROM pg_stat_activity WHERE query LIKE 'DO %pg_sleep%' AND state = 'active'";
    try (ShardSession session = SHARD.openSession("BEGIN", "SET LOCAL statement_timeout = '1s'")) {
      session.executeSql(
          "DO 'BEGIN LOOP BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN NULL;"
              + " END; END LOOP; END'");
      session.flush();
      SHARD.awaitValue(
          "SELECT count(*)" + backends + " AND query_start < now() - '2 s'::interval", 1);
      try {
        expectFailure(
            "known-12: no failover follows a backend that loops or sleeps",
            ConditionTimeoutException.class,
            () ->
                await()
                    .atMost(Duration.ofSeconds(StallDetector.MAX_STALLED_CHECK_COUNT + 2))
                    .until(
                        () ->
                            SHARD.failoverRequested
                                || SHARD.queryDirectly("SELECT count(*)" + backends) == 0));
      } finally {
        SHARD.executeAsAdmin("SELECT pg_terminate_backend(pid, 60000)" + backends);
      }
    }
  }

  private static void assertFailoverAfterPause(int pid) throws Exception {
    assertThat(SHARD.failoverRequested).isFalse();
    sendSignal("STOP", pid);
    try {
      await().atMost(FAILOVER_TIMEOUT).until(() -> SHARD.failoverRequested);
    } finally {
      sendSignal("CONT", pid);
    }
  }

  private static void sendSignal(String signalName, int pid) throws Exception {
    String command = "kill -s %s %d".formatted(signalName, pid);
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** The writes have one row hash, so those that wait for the first batch form the second. */
  @Test
  void requestsNoFailoverDuringABatchOfSlowStatements() throws Exception {
    String sql = "UPDATE items SET value = value + 1 FROM pg_sleep(0.3) WHERE id = 1";

    assertThat(runConcurrently(64, _ -> SHARD.executeWrite(WRITE, sql)))
        .isSubsetOf("UPDATE 1", "REQUIRES_SESSION");

    assertThat(SHARD.failoverRequested).isFalse();
  }
}
