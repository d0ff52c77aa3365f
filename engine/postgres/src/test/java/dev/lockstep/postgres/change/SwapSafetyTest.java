package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vote, a swap and a cleanup keep every row, whatever has happened to the shadow. */
class SwapSafetyTest extends CutoverTestBase {
  @Test
  void partitionThatWasEmptiedAfterItsDetachmentIsAttachedAfterARestart() throws Exception {
    table.executeOnBoth("INSERT INTO t SELECT i % 3, -i, i FROM generate_series(1, 120000) i");
    Connection writer = table.openTransaction("LOCK p2 IN ROW EXCLUSIVE MODE");
    ChangeExecution change = table.startThrottledChange(DDL, 100);
    String shadow = table.getLayout().qualifyShadow("p2");
    waitUntil(
        () ->
            table.queryNumber(
                    "SELECT count(*) FROM pg_inherits WHERE inhrelid = '%s'::regclass"
                        .formatted(shadow))
                == 0);
    change.close();
    writer.close();
    table.executeOnBoth("TRUNCATE p2");
    ChangeExecution resumed = table.reopenChange();
    table.prepareChange(resumed);
    table.executeOnBoth("INSERT INTO t VALUES (2, 1, '1')");
    table.swapAndCompare(resumed);
  }

  /** Release 0.2.0 could store this state. */
  @Test
  void readyPartitionThatIsNotAttachedFailsTheVote() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    table.executeIn(table.getLayout().shadowNamespace(), "ALTER TABLE t DETACH PARTITION p1");
    table.executeIn(
        table.getLayout().workNamespace(), "UPDATE partitions SET shadow_signature = NULL");
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "XX001")
        .hasMessageEndingWith("not attached: p1");
    table.abortAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE p0 DISABLE TRIGGER USER; DELETE FROM p0 WHERE id = 3; ALTER TABLE p0 ENABLE"
            + " TRIGGER USER",
        "DELETE FROM p0 WHERE id = 3; ALTER TABLE %s ALTER n TYPE int USING 7"
      })
  void copyThatIsDamagedAfterTheVoteIsBuiltAgain(String script) throws Exception {
    for (TableFixture fixture :
        new TableFixture[] {
          table, table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300))
        }) {
      ChangeExecution change = fixture.buildChange(DDL);
      change.prepare(NO_HOOK);
      fixture.executeIn(
          fixture.getLiveNamespace(), script.formatted(fixture.getLayout().getShadowTable()));
      fixture.executeIn(fixture.getControlNamespace(), "DELETE FROM p0 WHERE id = 3");
      assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
          .hasMessageContaining("is being copied again");
      change.close();
      fixture.retrySwapAndCompare(fixture.reopenChange());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"(day int, id int)", "PARTITION OF t DEFAULT"})
  void cleanupKeepsATableWhoseRowsWereNotCopied(String definition) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeIn(
        table.getLiveNamespace(),
        "CREATE TABLE uncopied " + definition + "; INSERT INTO uncopied VALUES (9, 1)");
    change.swap(NO_HOOK, SwapGate.NONE);
    String uncopied = table.getLayout().retiredNamespace() + ".uncopied";
    assertThatThrownBy(change::cleanUp)
        .hasFieldOrPropertyWithValue("SQLState", "55000")
        .hasMessageContaining(uncopied);
    assertThat(table.queryNumber("SELECT count(*) FROM " + uncopied)).isEqualTo(1);
    table.executeIn("public", "DELETE FROM " + uncopied);
    table.compareSwappedChange(change);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionWithAnInterruptedDetachmentKeepsItsRows(boolean isPrepared) throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    ChangeExecution change = adopted.beginChange(DDL);
    if (isPrepared) {
      adopted.prepareChange(change);
    }
    Connection reader = adopted.openTransaction("SELECT count(*) FROM t");
    Connection job = adopted.openSession(POSTGRES.getAgentLogin());
    Jdbc.execute(job, "SET lock_timeout = '1s'");
    assertThatThrownBy(() -> Jdbc.execute(job, "ALTER TABLE t DETACH PARTITION p1 CONCURRENTLY"))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");
    reader.close();
    assertThat(adopted.queryNumber("SELECT count(*) FROM pg_inherits WHERE inhdetachpending"))
        .isEqualTo(1);
    if (!isPrepared) {
      adopted.prepareChange(change);
    }
    adopted.retrySwap(change, SwapGate.NONE);
    adopted.cleanUpChange(change);
    assertThat(adopted.queryNumber("SELECT count(*) FROM p1")).isEqualTo(100);
    assertThat(adopted.queryNumber("SELECT count(*) FROM t")).isEqualTo(200);
  }

  @Test
  void sequencesOfAPartitionFollowItsColumns() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    adopted.executeOnBoth(
        """
        CREATE SEQUENCE ids START 1000 OWNED BY p0.id; CREATE SEQUENCE numbers OWNED BY p1.n; CREATE SEQUENCE texts OWNED BY p1.v;
        ALTER TABLE t ALTER id SET DEFAULT nextval('ids'); SELECT nextval('numbers')
        """);
    ChangeExecution change =
        adopted.buildChange(
            "ALTER TABLE t ALTER id TYPE bigint, DROP v; ALTER TABLE t RENAME n TO number");
    change.prepare(NO_HOOK);
    adopted.retrySwapAndCompare(change);
    assertThat(adopted.queryNumber("SELECT nextval('numbers')")).isEqualTo(2);
  }

  @Test
  void statementThatStartedBeforeAnAbortStillFindsTheShadow() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    Connection writer = table.openClient();
    String update = "UPDATE t SET n = n WHERE id = 1 AND pg_advisory_xact_lock(1) IS NOT NULL";
    Jdbc.execute(writer, update);
    Connection blocker = table.openTransaction("SELECT pg_advisory_xact_lock(1)");
    Future<Boolean> write = startBlockedStatement(writer, update);
    change.abort(NO_HOOK);
    assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "55P03");
    blocker.commit();
    write.get();
    table.cleanUpChange(change);
    table.assertEqualToControl();
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void truncateThatWaitsForPrepareDoesNotDeadlockItsReplay() throws Exception {
    AtomicReference<Future<Boolean>> truncation = new AtomicReference<>();
    Connection client = table.openClient();
    table
        .getEnvironment()
        .setStatementListener(
            script -> {
              if (script.contains("lockstep_is_current") && truncation.get() == null) {
                table.executeOnBoth("UPDATE p0 SET n = 1");
                truncation.set(startBlockedStatement(client, "TRUNCATE p0"));
              }
            });
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    assertThatThrownBy(truncation.get()::get)
        .cause()
        .hasFieldOrPropertyWithValue("SQLState", "55006");
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT (v) ON t FROM PUBLIC",
        "REVOKE SELECT (v) ON p1 FROM PUBLIC",
        "GRANT SELECT (n) ON t TO PUBLIC",
        "GRANT SELECT (n) ON p2 TO PUBLIC"
      })
  void openChangeOfAColumnPrivilegeIsNotLostByTheSwap(String statement) throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    adopted.executeOnBoth(
        "GRANT SELECT (v) ON t, p1 TO PUBLIC; ALTER TABLE t ALTER id SET (n_distinct = -1)");
    if (adopted.getServerVersion() >= 18) {
      adopted.executeOnBoth("ALTER TABLE t ADD doubled int GENERATED ALWAYS AS (id * 2) VIRTUAL");
    }
    ChangeExecution change = adopted.buildChange(DDL);
    change.prepare(NO_HOOK);
    Connection migration = adopted.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(migration, "BEGIN; " + adopted.duplicateStatement(statement));
    assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");
    Jdbc.execute(migration, "COMMIT");
    adopted.retrySwapAndCompare(change);
  }

  @Test
  void copyAndLogHaveTheRowSecurityOfTheirPartition() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    adopted.executeOnBoth(
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE p0 ENABLE ROW LEVEL SECURITY");
    ChangeExecution change = adopted.buildChange(DDL);
    change.close();
    adopted.executeOnBoth("UPDATE t SET n = 1 WHERE id = 3");
    Connection reader = adopted.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(reader, "SET ROLE pg_read_all_data");
    TableLayout layout = adopted.getLayout();
    String log = layout.qualifyWork("log_" + adopted.queryNumber("SELECT 'p0'::regclass::oid"));

    for (String name : List.of(layout.getShadowTable(), layout.qualifyShadow("p0"), log)) {
      assertThat(adopted.queryNumber("SELECT count(*) FROM " + name)).as(name).isPositive();
      assertThat(Jdbc.queryList(reader, "TABLE " + name, _ -> true)).as(name).isEmpty();
    }

    ChangeExecution resumed = adopted.reopenChange();
    adopted.prepareChange(resumed);
    adopted.executeOnBoth(
        "ALTER TABLE p0 DISABLE ROW LEVEL SECURITY; ALTER TABLE p1 ENABLE ROW LEVEL SECURITY");
    adopted.swapAndCompare(resumed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyAndLogFollowRowSecurityThatIsEnabledLater(boolean isMirrored) throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    ChangeExecution change = adopted.buildChange(DDL);
    if (isMirrored) {
      change.prepare(NO_HOOK);
    }
    Connection reader = adopted.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(reader, "SET ROLE pg_read_all_data");

    adopted.executeOnBoth(
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE p0 ENABLE ROW LEVEL SECURITY");

    TableLayout layout = adopted.getLayout();
    String log = layout.qualifyWork("log_" + adopted.queryNumber("SELECT 'p0'::regclass::oid"));
    for (String name : List.of(layout.getShadowTable(), layout.qualifyShadow("p0"), log)) {
      waitUntil(
          () ->
              Jdbc.queryOne(
                  reader, "SELECT row_security_active(?::text)", row -> row.getBoolean(1), name));
      assertThat(Jdbc.queryList(reader, "TABLE " + name, _ -> true)).as(name).isEmpty();
    }
    adopted.executeOnBoth(
        "ALTER TABLE t DISABLE ROW LEVEL SECURITY; ALTER TABLE p0 DISABLE ROW LEVEL SECURITY");
    if (!isMirrored) {
      adopted.prepareChange(change);
    }
    adopted.swapAndCompare(change);
  }

  @Test
  void copyIsHiddenAsSoonAsRowSecurityIsEnabled() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    adopted.buildChange(DDL).close();
    Connection reader = adopted.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(reader, "SET ROLE pg_read_all_data");

    adopted.executeOnBoth(
        "ALTER TABLE p0 ENABLE ROW LEVEL SECURITY; UPDATE t SET n = 1 WHERE id = 3");

    TableLayout layout = adopted.getLayout();
    String log = layout.qualifyWork("log_" + adopted.queryNumber("SELECT 'p0'::regclass::oid"));
    for (String name : List.of(layout.getShadowTable(), layout.qualifyShadow("p0"), log)) {
      assertThat(adopted.queryNumber("SELECT count(*) FROM " + name)).as(name).isPositive();
      assertThat(Jdbc.queryList(reader, "TABLE " + name, _ -> true)).as(name).isEmpty();
    }
  }

  @Test
  void retiredTableIsHiddenAndTheNewOneIsNot() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    ChangeExecution change = adopted.buildChange(DDL);
    adopted.prepareChange(change);
    Connection reader = adopted.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(reader, "SET ROLE pg_read_all_data");

    change.swap(NO_HOOK, SwapGate.NONE);

    String retired = adopted.getLayout().retiredNamespace();
    for (String name : List.of("t", "p0")) {
      assertThat(adopted.queryNumber("SELECT count(*) FROM " + retired + "." + name)).isPositive();
      assertThat(Jdbc.queryList(reader, "TABLE " + retired + "." + name, _ -> true)).isEmpty();
      assertThat(
              Jdbc.queryList(reader, "TABLE " + adopted.getLayout().qualifyLive(name), _ -> true))
          .isNotEmpty();
    }
  }

  @Test
  void voteWaitsForALongTransactionThatUsesOnlyTheSerialSequence() throws Exception {
    TableFixture adopted = table.registerResource(TableFixture.createAdoptedTable(POSTGRES, 300));
    adopted.executeOnBoth("ALTER TABLE t ADD number serial; GRANT USAGE ON t_number_seq TO PUBLIC");
    ChangeExecution change = adopted.buildChange(DDL);
    waitUntil(
        () -> {
          change.drainSnapshots(NO_HOOK);
          return !change.requiresDrain();
        });
    Connection client = adopted.openTransaction("SELECT nextval('t_number_seq')");

    waitUntil(
        () -> String.valueOf(change.getProgress().waitingFor()).contains("long transactions"));

    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .hasFieldOrPropertyWithValue("SQLState", "55P03");
    client.commit();
    adopted.executeIn(adopted.getControlNamespace(), "SELECT nextval('t_number_seq')");
    adopted.prepareChange(change);
    adopted.swapAndCompare(change);
  }

  @Test
  void serialColumnWhoseSequenceIsAnotherDefaultIsDroppedOnlyWithCascade() throws Exception {
    table.executeOnBoth(
        "ALTER TABLE t ADD number serial; ALTER TABLE t ALTER n SET DEFAULT"
            + " nextval('t_number_seq')");
    assertThatThrownBy(() -> table.beginChange("ALTER TABLE t DROP number"))
        .hasFieldOrPropertyWithValue("SQLState", "2BP01");
    table.commitAndCompare(table.buildChange("ALTER TABLE t DROP number CASCADE"));
  }

  @Test
  void cleanupTerminatesOverlappingWritersAndNoReader() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.abort(NO_HOOK);
    Connection reader = table.openTransaction("SELECT count(*) FROM t");
    String write = "UPDATE t SET n = n WHERE id < 0";
    Connection writer = table.openTransaction(write);
    for (int generation = 0; generation < 3; generation++) {
      Thread.sleep(2_000);
      assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "55P03");
      Connection successor = table.openTransaction(write);
      writer.commit();
      writer = successor;
    }
    Thread.sleep(600);
    reader.commit();
    change.cleanUp();
    assertThatThrownBy(writer::commit).isInstanceOf(SQLException.class);
    table.cleanUpChange(change);
  }

  private Future<Boolean> startBlockedStatement(Connection session, String sql)
      throws SQLException {
    long pid = Jdbc.queryOne(session, "SELECT pg_backend_pid()", row -> row.getLong(1));
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              Jdbc.execute(session, sql);
              return true;
            });
    Thread.startVirtualThread(task);
    waitUntil(
        () ->
            table.queryNumber("SELECT count(*) FROM pg_locks WHERE NOT granted AND pid = " + pid)
                > 0);
    return task;
  }
}
