package dev.lockstep.shard.data;

import static dev.lockstep.shard.data.DataPathFixture.runConcurrently;
import static dev.lockstep.wire.link.Access.READ;
import static dev.lockstep.wire.link.Access.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.wire.link.ShardSession;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
class ReadBatchingTest {
  @RegisterExtension static final DataPathFixture SHARD = new DataPathFixture();
  private static final String RETURNED = "REQUIRES_SESSION";

  /** A backend that is slow to start can exceed the statement timeout of a batch. */
  private static String readValue(String expression, Object id) {
    String result = RETURNED;
    for (int attempt = 0; attempt < 5 && result.equals(RETURNED); attempt++) {
      result = SHARD.executeWrite(READ, "SELECT " + expression + " FROM items WHERE id = $1", id);
    }
    return result;
  }

  @Test
  void givesEachClientItsOwnRowFromFewTransactions() throws Exception {
    List<String> results =
        runConcurrently(2000, index -> readValue("id || '/' || now()", 1 + index % 10));

    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index)).startsWith(1 + index % 10 + "/");
    }
    assertThat(results.stream().map(result -> result.replaceFirst(".*/", "")).distinct().count())
        .isLessThan(1000);
    assertThat(readValue("id", 11)).isEqualTo("SELECT 0");
    assertThat(SHARD.getService().getResources().getLatencyMonitor().getBaselineRates()).isEmpty();
  }

  @Test
  void seesEveryAcknowledgedWrite() throws Exception {
    String increment = "UPDATE items SET value = value + 1 WHERE id = 1 RETURNING value";

    assertThat(
            runConcurrently(
                500,
                _ -> {
                  int written = Integer.parseInt(SHARD.executeWrite(WRITE, increment));
                  return Integer.parseInt(readValue("value", 1)) >= written;
                }))
        .containsOnly(true);
  }

  @Test
  void reportsNoErrorToTheNeighborsOfAnInvalidRead() throws Exception {
    List<String> results = runConcurrently(600, index -> readValue("id", index == 300 ? "x" : "1"));

    assertThat(results.get(300)).isEqualTo(RETURNED);
    assertThat(results).containsOnly("1", RETURNED);
  }

  @Test
  void returnsAReadThatIsSlowLargeOrWrites() throws Exception {
    SHARD.executeDirectly("CREATE SEQUENCE live.ids; GRANT USAGE ON SEQUENCE live.ids TO PUBLIC");

    for (String expression : Set.of("pg_sleep(60)", "repeat('x', 2000000)", "nextval('ids')")) {
      assertThat(readValue(expression, 1)).as(expression).isEqualTo(RETURNED);
    }
    assertThat(SHARD.executeWrite(WRITE, "SELECT nextval('ids')")).isEqualTo("1");
  }

  @Test
  void waitsForNoRowLockAndIsReturnedAtATableLock() throws Exception {
    try (Connection holder = SHARD.openAdminConnection()) {
      Jdbc.execute(holder, "BEGIN; UPDATE live.items SET value = 5");
      assertThat(readValue("value", 1)).isEqualTo("0");
      Jdbc.execute(holder, "LOCK live.items");
      assertThat(readValue("value", 1)).isEqualTo(RETURNED);
    }
  }

  @Test
  void leavesNoSettingOnTheConnectionsOfSessions() {
    assertThat(readValue("set_config('work_mem', '77kB', false)", 1)).isEqualTo("77kB");

    try (ShardSession session = SHARD.openSession("BEGIN")) {
      assertThat(
              SHARD.queryValue(
                  session,
                  READ,
                  "SELECT concat_ws(' ', current_setting('work_mem') = '77kB',"
                      + " current_setting('lock_timeout'), current_setting('enable_seqscan'),"
                      + " current_setting('transaction_read_only'))"))
          .isEqualTo("f 0 on off");
    }
  }

  @Test
  void isRefusedDuringASwapAndReturnedDuringAHandoff() throws Exception {
    SHARD.getSwapGate().closeGate();
    try {
      assertThat(readValue("id", 1)).isEqualTo("STALE");
      SHARD.handingOff = true;
      assertThat(readValue("id", 1)).isEqualTo(RETURNED);
    } finally {
      SHARD.handingOff = false;
      SHARD.getSwapGate().reopenGate();
    }
    assertThat(readValue("id", 1)).isEqualTo("1");
  }

  @Test
  void showsNoCommitThatHasNotReplicated() {
    SHARD.replicating = false;
    try {
      SHARD.getService().getResources().getAdmission().recordUnreplicatedCommit();
      assertThat(readValue("id", 1)).isEqualTo("ABORTED");
    } finally {
      SHARD.replicating = true;
    }
    assertThat(readValue("id", 1)).isEqualTo("1");
  }
}
