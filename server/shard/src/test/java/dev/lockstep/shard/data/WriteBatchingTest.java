package dev.lockstep.shard.data;

import static dev.lockstep.shard.data.DataPathFixture.runConcurrently;
import static dev.lockstep.wire.link.Access.APPEND;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.ShardSession;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class WriteBatchingTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private static final String INSERT = "INSERT INTO items (id, value) VALUES ($1, $2)";
  private static final String INCREMENT =
      "UPDATE items SET value = value + 1 WHERE id = $1 RETURNING value";
  private static final String INSERTED = "INSERT 0 1";

  @Test
  void commitsConcurrentInsertsInFewTransactions() throws Exception {
    assertThat(
            runConcurrently(2000, index -> SHARD.executeWrite(APPEND, INSERT, 100 + index, index)))
        .containsOnly(INSERTED);

    assertThat(SHARD.queryDirectly("SELECT count(*) FROM live.items WHERE id = value + 100"))
        .isEqualTo(2000);
    assertThat(SHARD.queryDirectly("SELECT count(DISTINCT xmin::text) FROM live.items"))
        .isLessThan(1000);
  }

  @Test
  void warmUpOpensConnectionsAndLeavesNoClientWrite() throws Exception {
    assertThat(SHARD.getService().startWarmUp("live.items").get()).isTrue();

    SHARD.awaitValue("SELECT count(*) FROM pg_class WHERE relname = 'lockstep_warm_up'", 0);
    SHARD.awaitValue(
        "SELECT count(*) FROM pg_stat_activity WHERE usename = 'application' AND state = 'idle'",
        24);
    assertThat(SHARD.queryDirectly("SELECT count(*) + sum(value) FROM live.items")).isEqualTo(10);
    assertThat(SHARD.getService().getResources().getLatencyMonitor().getBaselineRates()).isEmpty();
  }

  @Test
  void restoresSynchronousCommitAfterAConstraintHasChangedIt() throws Exception {
    SHARD.executeDirectly(
        "ALTER TABLE live.items ADD CHECK (CASE WHEN id = 100 THEN set_config('synchronous_commit',"
            + " 'off', false) = 'off' END)");
    String sql = INSERT + " RETURNING pg_backend_pid() || current_setting('synchronous_commit')";

    String firstResult = SHARD.executeWrite(APPEND, sql, 100, 1);

    assertThat(firstResult).endsWith("off");
    String pid = firstResult.replace("off", "");
    // The pool can select another backend while the first batch ends.
    String laterResult =
        IntStream.range(101, 1000)
            .mapToObj(id -> SHARD.executeWrite(APPEND, sql, id, 1))
            .filter(result -> result.matches(pid + "o.*"))
            .findFirst()
            .orElseThrow();
    assertThat(laterResult).isEqualTo(pid + "on");
  }

  @Test
  void givesEachClientItsOwnError() throws Exception {
    List<String> results =
        runConcurrently(
            600,
            index ->
                SHARD.executeWrite(
                    APPEND,
                    INSERT,
                    index % 20 == 7 ? 1 : 100 + index,
                    index % 20 == 13 ? "x" : "1"));

    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index))
          .isEqualTo(Map.of(7, "23505", 13, "22P02").getOrDefault(index % 20, INSERTED));
    }
    assertThat(SHARD.queryDirectly("SELECT sum(value) FROM live.items")).isEqualTo(540);
  }

  @Test
  void acknowledgesOnlyTheStoredOneOfConflictingInserts() throws Exception {
    List<String> results =
        runConcurrently(200, index -> SHARD.executeWrite(APPEND, INSERT, 100 + index / 4, index));

    assertThat(results).isSubsetOf(INSERTED, "23505", "REQUIRES_SESSION");
    assertThat(SHARD.queryDirectly("SELECT sum(value) FROM live.items"))
        .isPositive()
        .isEqualTo(
            IntStream.range(0, 200).filter(index -> results.get(index).equals(INSERTED)).sum());
  }

  @Test
  void serializesUpdatesOfOneRow() throws Exception {
    assertThat(runConcurrently(1000, _ -> SHARD.executeWrite(WRITE, INCREMENT, 1)))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 1000).mapToObj(Integer::toString).toList());
  }

  @Test
  void commitsOtherWritesWhileARowIsLocked() throws Exception {
    try (ShardSession holder = SHARD.openSession("BEGIN")) {
      SHARD.queryValue(holder, WRITE, "SELECT 1 FROM items WHERE id = 1 FOR UPDATE");

      List<String> results =
          runConcurrently(200, index -> SHARD.executeWrite(WRITE, INCREMENT, 1 + index % 10));

      assertThat(results).filteredOn("REQUIRES_SESSION"::equals).hasSize(20);
      assertThat(SHARD.queryDirectly("SELECT sum(value) FROM live.items WHERE id > 1"))
          .isEqualTo(180);
    }
  }

  @Test
  void separatesInsertsFromUpdatesAfterARowLockTimeout() throws Exception {
    try (ShardSession holder = SHARD.openSession("BEGIN")) {
      SHARD.queryValue(holder, WRITE, "SELECT 1 FROM items WHERE id = 1 FOR UPDATE");
      assertThat(SHARD.executeWrite(WRITE, INCREMENT, 1)).isEqualTo("REQUIRES_SESSION");
    }

    SHARD.executeDirectly("INSERT INTO live.items SELECT generate_series(-400, 0)");

    runConcurrently(
        400,
        index ->
            index % 2 == 0
                ? SHARD.executeWrite(WRITE, INCREMENT, -index)
                : SHARD.executeWrite(APPEND, INSERT, 100 + index, 0));

    assertThat(SHARD.queryDirectly("SELECT count(*) FROM live.items")).isEqualTo(611);
    assertThat(
            SHARD.queryDirectly(
                "SELECT count(*) FROM live.items a, live.items b WHERE a.id <= 10 AND b.id > 10 AND"
                    + " a.xmin = b.xmin"))
        .isZero();
  }

  @Test
  void refusesAWriteAtAClosedGateWithoutWaitingForTheSwap() throws Exception {
    SHARD.getSwapGate().closeGate();
    try {
      assertThat(SHARD.executeWrite(APPEND, INSERT, 11, 0)).isEqualTo("STALE");
    } finally {
      SHARD.getSwapGate().reopenGate();
    }
    assertThat(SHARD.executeWrite(APPEND, INSERT, 11, 0)).isEqualTo(INSERTED);
  }

  @Test
  void holdsAWriteWhileTheGateIsClosedForAHandoff() throws Exception {
    SHARD.handoffChecks.drainPermits();
    SHARD.handingOff = true;
    SHARD.getSwapGate().closeGate();
    var write = DataPathFixture.startTask(() -> SHARD.executeWrite(APPEND, INSERT, 11, 0));
    try {
      SHARD.handoffChecks.acquire();
      assertThat(SHARD.queryDirectly("SELECT count(*) FROM live.items")).isEqualTo(10);
      SHARD.getSwapGate().reopenGate();
      assertThat(write.get()).isEqualTo(INSERTED);
    } finally {
      SHARD.handingOff = false;
    }
  }

  @Test
  void repeatsAnUpdateInABatchAfterOneTimeoutOnALockOtherThanItsRow() throws Exception {
    SHARD.executeDirectly(
        "CREATE SEQUENCE live.attempts; GRANT USAGE ON SEQUENCE live.attempts TO PUBLIC");
    try (Connection holder = SHARD.openAdminConnection()) {
      Jdbc.execute(holder, "SELECT pg_advisory_lock(7)");
      String update =
          """
          UPDATE items SET value = CASE WHEN nextval('attempts') = 1
            THEN length(pg_advisory_xact_lock(7)::text) ELSE 5 END
          WHERE id = $1 RETURNING value
          """;

      assertThat(SHARD.executeWrite(WRITE, update, 1)).isEqualTo("5");
    }
  }

  @Test
  void doesNotLetALaterWriteSatisfyADeferredConstraint() throws Exception {
    SHARD.executeDirectly(
        "DELETE FROM live.items; ALTER TABLE live.items ADD FOREIGN KEY (value) REFERENCES"
            + " live.items DEFERRABLE INITIALLY DEFERRED");

    // Rows 2n and 2n + 1 reference each other, so neither can be inserted first.
    assertThat(runConcurrently(100, index -> SHARD.executeWrite(WRITE, INSERT, index, index ^ 1)))
        .containsOnly("23503");
  }

  @Test
  void reportsTheRowCountOfEachInsertThatATriggerFilters() throws Exception {
    SHARD.executeDirectly(
        """
        CREATE FUNCTION live.skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_odd BEFORE INSERT ON live.items FOR EACH ROW WHEN (new.id % 2 = 1)
          EXECUTE FUNCTION live.skip_row()
        """);

    assertThat(runConcurrently(300, index -> SHARD.executeWrite(APPEND, INSERT, 100 + index, 1)))
        .isEqualTo(
            IntStream.range(0, 300).mapToObj(index -> "INSERT 0 " + (1 - index % 2)).toList());
  }

  @Test
  void runsEachWriteUnderItsClientsSettings() throws Exception {
    String sql = "INSERT INTO items VALUES ($1, current_setting('app.tenant')::int)";
    runConcurrently(
        300,
        index ->
            SHARD.link.executeInBatch(
                SHARD.bindStatement(APPEND, sql, 300 + index),
                RowHint.NONE,
                false,
                Map.of("app.tenant", "" + index % 3)));

    assertThat(
            SHARD.queryDirectly(
                "SELECT count(*) FROM live.items WHERE id >= 300 AND value = id % 3"))
        .isEqualTo(300);
  }

  @Test
  void commitsEachWriteOnceIfABatchExceedsItsLimitsOfSentAndReturnedBytes() throws Exception {
    String sql = INCREMENT + ", length($2), repeat('x', 30000)";

    // The writes wait for one row, so they accumulate to full batches.
    assertThat(runConcurrently(3000, _ -> SHARD.executeWrite(WRITE, sql, 1, "y".repeat(400))))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 3000).mapToObj(Integer::toString).toList());
  }

  @Test
  void rollsBackAWriteThatIsTooSlowOrReturnsTooMuch() throws Exception {
    assertThat(SHARD.executeWrite(WRITE, INCREMENT + ", repeat('x', 2000000)", 1))
        .isEqualTo("REQUIRES_SESSION");
    assertThat(SHARD.executeWrite(WRITE, INCREMENT + ", pg_sleep(60)", 1))
        .isEqualTo("REQUIRES_SESSION");
    assertThat(SHARD.executeWrite(WRITE, INCREMENT, 1)).isEqualTo("1");
  }
}
