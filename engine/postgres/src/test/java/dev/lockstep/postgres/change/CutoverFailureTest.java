package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that fail, are repeated or arrive out of order. */
class CutoverFailureTest extends CutoverTestBase {

  @Test
  void replayContinuesAfterAPrepareThatFailedAtItsCommit() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    assertThatThrownBy(() -> change.prepare(CutoverFailureTest::failAtCommit))
        .hasFieldOrPropertyWithValue("SQLState", "23505");
    table.executeOnBoth("UPDATE t SET n = 7");
    waitUntil(
        () -> table.queryNumber("SELECT min(n) FROM " + table.getLayout().getShadowTable()) == 7);
    table.commitAndCompare(change);
  }

  @Test
  void failedSwapKeepsBothTablesAndReopensTheGate() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    ConcurrentWriters writers = ConcurrentWriters.startMixedWrites(table, 300);
    change.prepare(NO_HOOK);
    List<String> gateEvents = new ArrayList<>();
    SwapGate gate =
        new SwapGate() {
          @Override
          public void closeGate() {
            gateEvents.add("close");
          }

          @Override
          public void reopenGate() {
            gateEvents.add("reopen");
          }
        };
    writers.waitForCommits(50);
    writers.close();
    table.executeIn("public", "CREATE SCHEMA " + table.getLayout().retiredNamespace());
    assertThatThrownBy(() -> change.swap(NO_HOOK, gate))
        .hasFieldOrPropertyWithValue("SQLState", "42P06");
    table.executeIn("public", "DROP SCHEMA " + table.getLayout().retiredNamespace());
    assertThatThrownBy(() -> change.swap(CutoverFailureTest::failAtCommit, gate))
        .hasFieldOrPropertyWithValue("SQLState", "23505");
    assertThat(gateEvents).containsExactly("close", "reopen", "close", "reopen");
    assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "55000");
    table.executeOnBoth("UPDATE t SET n = n + 1");
    table.swapAndCompare(change);
  }

  @Test
  void swapWhoseReplyWasLostIsNeitherRepeatedNorAborted() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    change.swap(NO_HOOK, SwapGate.NONE);
    ChangeExecution reopened = table.reopenChange();
    assertThatThrownBy(() -> reopened.swap(NO_HOOK, SwapGate.NONE))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
    assertThatThrownBy(() -> reopened.abort(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
    table.cleanUpChange(reopened);
    assertThat(table.queryNumber("SELECT sum(v) FROM t")).isEqualTo(300 * 301 / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW late AS TABLE t",
        "GRANT SELECT ON p1 TO PUBLIC",
        "CREATE INDEX ON p2 (n)",
        "ALTER TABLE t ADD late int",
        "CREATE TABLE p3 PARTITION OF t DEFAULT"
      })
  void ddlOutsideTheChangeFailsPrepare(String ddl) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    table.executeOnBoth(ddl);
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
    assertThat(change.getProgress().failure()).isNotNull();
    table.abortAndCompare(change);
  }

  @Test
  void withdrawnVoteIsRepeatedAfterARestart() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    change.withdrawVote(NO_HOOK);
    change.close();
    table.executeOnBoth("UPDATE t SET n = 7");

    table.commitAndCompare(table.reopenChange());
  }

  @Test
  void repeatedVoteDetectsACopyThatWasRewrittenAfterTheWithdrawal() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    change.withdrawVote(NO_HOOK);
    table.executeIn(table.getLayout().shadowNamespace(), "ALTER TABLE t ALTER n TYPE int USING 7");

    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "XX001");
    table.abortAndCompare(change);
  }

  @Test
  void swapRequiresPrepare() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
  }

  @Test
  void abortThatItsHookRejectsDoesNotStopTheBuild() throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 100);
    assertThatThrownBy(
            () ->
                change.abort(
                    _ -> {
                      throw new SQLException("fenced");
                    }))
        .hasMessage("fenced");
    table.commitAndCompare(change);
  }

  @Test
  void abortedChangeCannotBeRevivedByItsBuild() throws Exception {
    table.beginChange(DDL).abort(NO_HOOK);
    ChangeExecution late = table.reopenChange();
    late.startBuild();
    waitUntil(() -> !late.getProgress().partitions().isEmpty());
    assertThatThrownBy(() -> late.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
    table.abortAndCompare(late);
  }

  private static void failAtCommit(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE TABLE public.duplicates (id int UNIQUE INITIALLY DEFERRED); INSERT INTO duplicates"
            + " VALUES (1), (1)");
  }
}
