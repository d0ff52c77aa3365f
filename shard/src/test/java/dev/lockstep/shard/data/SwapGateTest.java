package dev.lockstep.shard.data;

import static dev.lockstep.shard.data.DataPathFixture.assertFailure;
import static dev.lockstep.shard.data.DataPathFixture.runConcurrently;
import static dev.lockstep.shard.data.DataPathFixture.startTask;
import static dev.lockstep.wire.link.Access.APPEND;
import static dev.lockstep.wire.link.Access.READ;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkException.Kind;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class SwapGateTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private static final String COUNT = "SELECT count(*) FROM items";

  @Test
  void keepsAnOpenPortalOnTheOldSchemaAndRefusesTheNextStatement() throws Exception {
    try (ShardSession session = SHARD.openSession("BEGIN")) {
      BoundStatement oldStatement = SHARD.bindStatement(READ, "SELECT * FROM items");
      session.openPortal(oldStatement, "cursor", 1).awaitCompletion();

      SHARD.swapTable();

      Response remainder = session.fetchRows("cursor", 0);
      assertThat(DataRows.decodeValues(remainder.readRow())).hasSize(2);
      assertThat(remainder.awaitCompletion()).isEqualTo("SELECT 9");
      assertFailure(Kind.STALE, session.executeStatement(oldStatement));
    }
  }

  @Test
  void neitherAwaitsNorAbortsARunningRead() throws Exception {
    try (ShardSession blocker = SHARD.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1)");
        ShardSession reader = SHARD.openSession()) {
      Future<String> count =
          startTask(
              () ->
                  SHARD.queryValue(
                      reader, READ, "SELECT count(pg_advisory_xact_lock(1)) FROM items"));
      SHARD.awaitValue("SELECT count(*) FROM pg_locks WHERE NOT granted", 1);

      SHARD.swapTable();
      assertThat(SHARD.executeWrite(APPEND, "INSERT INTO items VALUES (11)"))
          .isEqualTo("INSERT 0 1");
      blocker.endTransaction(TransactionAction.ROLLBACK, "").awaitCompletion();

      assertThat(count.get()).isEqualTo("10");
    }
  }

  @Test
  void abortsOnlyTheReadsThatHaveReturnedNoRow() throws Exception {
    try (ShardSession streaming = SHARD.openSession("BEGIN");
        ShardSession aggregating = SHARD.openSession()) {
      streaming
          .openPortal(SHARD.bindStatement(READ, "SELECT * FROM items"), "cursor", 1)
          .awaitCompletion();
      Future<?> aggregate =
          startTask(
              () -> {
                assertFailure(
                    Kind.ABORTED,
                    aggregating.executeStatement(
                        SHARD.bindStatement(READ, "SELECT count(pg_sleep(600)) FROM items")));
                return null;
              });
      SHARD.awaitValue("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1);
      SwapGate gate = SHARD.getSwapGate();
      gate.closeGate();
      gate.abortRestartableReads();
      gate.reopenGate();
      aggregate.get();
      assertThat(streaming.fetchRows("cursor", 0).awaitCompletion()).isEqualTo("SELECT 9");
    }
  }

  @Test
  void preparesAStatementAgainForTheNewSchema() throws Exception {
    try (ShardSession session = SHARD.openSession()) {
      session.pinConnection();
      SHARD.queryValue(session, READ, "SELECT * FROM items");

      SHARD.swapTable();

      Message row =
          session.executeStatement(SHARD.bindStatement(READ, "SELECT * FROM items")).readRow();
      assertThat(DataRows.decodeValues(row)).hasSize(3);
    }
  }

  @Test
  void abortsAnIdleTransactionThatHoldsRowLocks() throws Exception {
    try (ShardSession locker = SHARD.openSession("BEGIN");
        ShardSession writer = SHARD.openSession("BEGIN")) {
      SHARD.queryValue(locker, WRITE, "SELECT 1 FROM items WHERE id = 1 FOR UPDATE");
      SHARD.queryValue(writer, WRITE, "DELETE FROM items WHERE id = 2");

      SHARD.swapTable();

      assertFailure(Kind.ABORTED, locker.executeSql("SELECT 1"));
      assertFailure(Kind.ABORTED, writer.endTransaction(TransactionAction.COMMIT, ""));
      assertThat(SHARD.queryDirectly("SELECT count(*) FROM live.items")).isEqualTo(10);
    }
  }

  @Test
  void abortsOnlyATransactionWhoseSnapshotPredatesTheSwap() throws Exception {
    try (ShardSession repeatable = SHARD.openSession("BEGIN ISOLATION LEVEL REPEATABLE READ");
        ShardSession committed = SHARD.openSession("BEGIN")) {
      SHARD.queryValue(repeatable, READ, "SELECT 1");
      SHARD.queryValue(committed, READ, "SELECT 1");

      SHARD.swapTable();

      assertFailure(Kind.ABORTED, repeatable.executeStatement(SHARD.bindStatement(READ, COUNT)));
      assertThat(SHARD.queryValue(committed, READ, COUNT)).isEqualTo("10");
    }
  }

  @Test
  void losesNoInsertInOneHundredSwaps() throws Exception {
    Future<?> swaps =
        startTask(
            () -> {
              for (int count = 0; count < 100; count++) {
                SHARD.swapTable();
                Thread.sleep(10);
              }
              return null;
            });
    AtomicInteger lastId = new AtomicInteger(10);
    AtomicInteger acknowledgedCount = new AtomicInteger();
    runConcurrently(
        64,
        index -> {
          while (!swaps.isDone()) {
            if (insertRow(lastId.incrementAndGet(), index % 8 == 0)) {
              acknowledgedCount.incrementAndGet();
            }
            LockSupport.parkNanos(2_000_000);
          }
          return null;
        });
    swaps.get();

    assertThat(SHARD.queryDirectly("SELECT count(*) FROM live.items WHERE id > 10"))
        .isPositive()
        .isEqualTo(acknowledgedCount.get());
  }

  private static boolean insertRow(int id, boolean inSession) {
    BoundStatement insert = SHARD.bindStatement(APPEND, "INSERT INTO items VALUES ($1)", id);
    try {
      if (inSession) {
        try (ShardSession session = SHARD.openSession("BEGIN")) {
          session.executeStatement(insert).awaitCompletion();
          session.endTransaction(TransactionAction.COMMIT, "").awaitCompletion();
        }
      } else {
        SHARD.link.executeWrite(insert, 0, Map.of());
      }
      return true;
    } catch (LinkException failure) {
      assertThat(failure.getKind()).isNotEqualTo(Kind.OUTCOME_UNKNOWN);
      return false;
    }
  }
}
