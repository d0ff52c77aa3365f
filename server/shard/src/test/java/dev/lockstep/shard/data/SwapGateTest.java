package dev.lockstep.shard.data;

import static dev.lockstep.shard.data.DataPathFixture.assertFailure;
import static dev.lockstep.shard.data.DataPathFixture.runConcurrently;
import static dev.lockstep.shard.data.DataPathFixture.startTask;
import static dev.lockstep.wire.link.Access.APPEND;
import static dev.lockstep.wire.link.Access.READ;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.LinkException.Kind;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.TransactionAction;
import java.sql.Connection;
import java.util.List;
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

  /**
   * PostgreSQL marks a search path as valid even if an invalidation arrived while it was resolved.
   * The direct connection shows that defect; the agent's connection is exposed to the same race.
   */
  @Test
  void repairsABackendThatResolvedItsSearchPathDuringTheSwap() throws Exception {
    String queryPath = "SELECT current_schemas(false)::text";
    // LOCK processes the invalidation of late. The backend then finds live in its cache, and waits
    // for pg_namespace to look up late.
    String resolvePath =
        """
        DO 'BEGIN PERFORM pg_catalog.pg_advisory_xact_lock_shared(1);
          LOCK pg_ts_parser IN ACCESS SHARE MODE; PERFORM current_schemas(false); END'
        """;
    try (ShardSession session = SHARD.openSession(Map.of("search_path", "public, late"));
        Connection direct = SHARD.openAdminConnection();
        Connection blocker = SHARD.openAdminConnection()) {
      session.pinConnection();
      SHARD.queryValue(session, READ, COUNT);
      Jdbc.execute(direct, "SET search_path = public, live, late");
      Jdbc.execute(blocker, "SELECT pg_advisory_lock(1)");
      List<Future<String>> statements =
          List.of(
              startTask(() -> session.executeSql(resolvePath).awaitCompletion()),
              startTask(
                  () -> {
                    Jdbc.execute(direct, resolvePath);
                    return "DO";
                  }));
      waitForLockWaits(blocker, "advisory", statements.size());
      SHARD.executeDirectly("CREATE SCHEMA late");
      SHARD.swapTable(
          swap -> {
            // The blocker resolves its own path first, so that it does not wait for pg_namespace.
            Jdbc.execute(blocker, queryPath);
            Jdbc.execute(swap, "LOCK pg_namespace");
            Jdbc.execute(blocker, "SELECT pg_advisory_unlock(1)");
            waitForLockWaits(swap, "relation", statements.size());
          });
      for (Future<String> statement : statements) {
        statement.get();
      }
      assumeThat(Jdbc.<String>queryOne(direct, queryPath, row -> row.getString(1)))
          .as("this PostgreSQL release has the defect")
          .contains("retired_");

      SHARD.executeDirectly("INSERT INTO live.items VALUES (11)");
      assertThat(SHARD.queryValue(session, READ, COUNT)).isEqualTo("11");
    }
  }

  private static void waitForLockWaits(Connection connection, String lockType, int expectedCount) {
    String sql = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = ?";
    await()
        .forever()
        .until(
            () -> Jdbc.queryOne(connection, sql, row -> row.getLong(1), lockType) >= expectedCount);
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
        SHARD.link.executeInBatch(insert, RowHint.NONE, false, Map.of());
      }
      return true;
    } catch (LinkException failure) {
      assertThat(failure.getKind()).isNotEqualTo(Kind.OUTCOME_UNKNOWN);
      return false;
    }
  }
}
