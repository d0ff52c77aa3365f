package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL that direct clients run on an adopted table between the vote and the swap. */
class DirectDdlTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String DDL = "ALTER TABLE t ALTER n TYPE bigint";
  private static final int ROW_COUNT = 300;
  private static final String CREATE_PARTITION =
      """
      CREATE TABLE p3 PARTITION OF t (UNIQUE (n), CHECK (n < 9)) FOR VALUES FROM (3) TO (4);
      CREATE INDEX local_index ON p3 (v, n);
      INSERT INTO t VALUES (3, 0, 'a', 1);
      ALTER TABLE p3 ADD CONSTRAINT unchecked CHECK (n > 1) NOT VALID, ALTER n SET DEFAULT 2
      """;

  /** Makes the partition large enough for a concurrent index build. */
  private static final String FILL_PARTITION =
      "INSERT INTO t SELECT 3, i, repeat('x', 1000), NULL FROM generate_series(1, 5000) i";

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createAdoptedTable(POSTGRES, ROW_COUNT);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE UNIQUE INDEX ON t (day, v); CREATE INDEX local_index ON p1 (n) WHERE n > 0",
        "REVOKE DELETE ON t FROM lockstep_app; GRANT SELECT (v) ON p0 TO PUBLIC",
        "ALTER TABLE t DETACH PARTITION p1",
        "COMMENT ON COLUMN t.v IS 'it''s'; ALTER TABLE t ALTER v SET STORAGE EXTERNAL",
        "ALTER TABLE t ADD UNIQUE (v, day), ADD CHECK (n >= 0), ADD CHECK (id > 9) NOT VALID",
        "ALTER TABLE t ALTER v SET DEFAULT 'x', ALTER n DROP DEFAULT, ALTER v SET STATISTICS 7",
        "ALTER TABLE p0 SET (fillfactor = 50), CLUSTER ON p0_pkey, REPLICA IDENTITY FULL",
        "DROP INDEX by_v; ALTER TABLE t DROP CONSTRAINT positive; ALTER INDEX t_pkey RENAME TO k",
        CREATE_PARTITION,
        CREATE_PARTITION + ";" + FILL_PARTITION
      })
  void keepsTheCopyAfterDdlThatChangesNoRow(String directDdl) throws Exception {
    table.executeOnBoth(
        "CREATE INDEX by_v ON t (v); ALTER TABLE t ADD CONSTRAINT positive CHECK (id >= 0)");
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    long copyOid =
        table.queryNumber("SELECT '" + table.getLayout().qualifyShadow("p0") + "'::regclass::oid");
    table.executeOnBoth(directDdl);

    table.swapAndCompare(change);

    assertThat(table.queryNumber("SELECT 'p0'::regclass::oid")).isEqualTo(copyOid);
  }

  @Test
  void appliesTheChangeToTheLocalObjectsOfANewPartition() throws Exception {
    ChangeExecution change =
        table.buildChange(
            "CREATE INDEX ON t (n, id); ALTER TABLE t RENAME n TO m; ALTER TABLE t DROP v");
    change.prepare(NO_HOOK);
    table.executeOnBoth(CREATE_PARTITION);

    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE p1",
        "CREATE INDEX same_columns ON t (n)",
        CREATE_PARTITION + ";" + FILL_PARTITION,
        "CREATE INDEX local_index ON p1 (n)",
        "ALTER TABLE t RENAME n TO m; ALTER TABLE t ADD n int",
        "CREATE INDEX requires_a_rebuild ON t (v)",
        "CREATE VIEW ids AS SELECT id FROM t",
        CREATE_PARTITION
      })
  void inPlaceChangeFollowsDirectDdl(String directDdl) throws Exception {
    String ddl = "CREATE INDEX ON t (n); ALTER TABLE t ALTER v TYPE varchar";
    ChangeExecution change = table.setStrategy(Strategy.IN_PLACE).buildChange(ddl);
    change.prepare(NO_HOOK);
    table.executeOnBoth(directDdl);

    table.retrySwapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE INDEX requires_a_copy ON t (v)", CREATE_PARTITION})
  void hiddenColumnFollowsDirectDdl(String directDdl) throws Exception {
    String ddl = "ALTER TABLE t ADD a int DEFAULT 3, ALTER v TYPE varchar; CREATE INDEX ON t (a)";
    ChangeExecution change =
        table.beginChange(
            table
                .setStrategy(Strategy.IN_PLACE)
                .planChange(ddl, Map.of(ChangePlan.GATEWAY_CLIENTS_ONLY, "on")));
    table.prepareChange(change);
    table.executeOnBoth(directDdl);

    table.retrySwapAndCompare(change);
  }

  /** The client upgrades its own lock, which must not deadlock with the swap. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON t TO PUBLIC",
        "ALTER TABLE t ALTER n SET STATISTICS 7",
        "ALTER TABLE t ALTER n SET DEFAULT 7",
        "ALTER TABLE t ADD CHECK (id > -7)",
        "CREATE INDEX direct ON t (n, v)",
        "ALTER TABLE p0 CLUSTER ON p0_pkey",
        "ALTER TABLE p0 SET (fillfactor = 70)",
        "DROP TABLE p2"
      })
  void keepsDdlThatCommitsWhileTheSwapWaitsForItsLock(String directDdl) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeIn(table.getControlNamespace(), directDdl);
    Connection client = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(client, "BEGIN; LOCK TABLE t IN ACCESS SHARE MODE");
    change.drainSnapshots(NO_HOOK);
    FutureTask<Boolean> committed =
        new FutureTask<>(
            () -> {
              Jdbc.execute(
                  client,
                  """
                  DO $$ BEGIN
                    WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 't'::regclass AND NOT granted) LOOP
                      PERFORM pg_sleep(0.002);
                    END LOOP;
                  END $$; %s; COMMIT
                  """
                      .formatted(directDdl));
              return true;
            });
    Thread.startVirtualThread(committed);

    // The DDL invalidates one attempt, or none if it commits between two attempts.
    Throwable conflict = catchThrowable(() -> table.retrySwap(change, SwapGate.NONE));
    if (conflict != null) {
      assertThat(conflict).hasFieldOrPropertyWithValue("SQLState", "40001");
      table.retrySwap(change, SwapGate.NONE);
    }
    table.compareSwappedChange(change);
    committed.get();
  }

  @Test
  void keepsAGrantThatCommitsBeforeTheSwapRequestsItsLock() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    SwapGate grantingGate =
        new SwapGate() {
          @Override
          public void closeGate() throws SQLException {
            table.executeOnBoth("GRANT SELECT ON t TO PUBLIC");
          }

          @Override
          public void reopenGate() {}
        };

    assertThatThrownBy(() -> table.retrySwap(change, grantingGate))
        .hasFieldOrPropertyWithValue("SQLState", "40001");

    table.swapAndCompare(change);
  }

  @Test
  void mirrorsWritesAfterADeferrableConstraintIsRenamed() throws Exception {
    table.executeOnBoth("ALTER TABLE p0 ADD CONSTRAINT first_name UNIQUE (v) DEFERRABLE");
    ChangeExecution change = table.buildChange("ALTER TABLE t ALTER n TYPE bigint");
    change.prepare(NO_HOOK);
    table.executeOnBoth("ALTER TABLE p0 RENAME CONSTRAINT first_name TO second_name");
    change.drainSnapshots(NO_HOOK);
    table.executeOnBoth("UPDATE t SET v = 9 - id WHERE id IN (3, 6)");

    table.swapAndCompare(change);
  }

  @Test
  void carriesViewsTriggersAndStatisticsToTheNewTable() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth(
        """
        CREATE VIEW ids WITH (security_barrier) AS SELECT id FROM t WHERE id > 0 WITH CHECK OPTION;
        CREATE VIEW nested AS TABLE ids;
        CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW
          EXECUTE FUNCTION suppress_redundant_updates_trigger();
        CREATE STATISTICS correlation ON id, v FROM p1
        """);

    table.swapAndCompare(change);

    assertThat(table.queryNumber("SELECT count(*) FROM nested")).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD note text; UPDATE t SET note = id",
        "ALTER TABLE t ALTER v TYPE text USING v || 'x'",
        "ALTER TABLE p0 DISABLE TRIGGER USER; UPDATE t SET n = 1; ALTER TABLE p0 ENABLE TRIGGER"
            + " USER",
        CREATE_PARTITION + "; ALTER TABLE t RENAME v TO w"
      })
  void preservesDirectDdlAfterTheVote(String directDdl) throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth(directDdl);
    table.retrySwapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyAcceptsARowThatOnlyADroppedCheckRejects(boolean isReady) throws Exception {
    String addition = "ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0)";
    table.executeOnBoth(addition);
    ChangeExecution change = isReady ? table.buildChange(DDL) : table.beginChange(DDL);

    table.executeOnBoth("ALTER TABLE t DROP CONSTRAINT positive; INSERT INTO t VALUES (0, -1)");
    change.startBuild();

    String query =
        "SELECT count(*) FROM " + table.getLayout().qualifyShadow("p0") + " WHERE id < 0";
    TableFixture.waitUntil(
        () -> table.queryNumber(query) > 0 || change.getProgress().failure() != null);
    TableFixture.waitUntilReady(change);
    table.executeOnBoth("DELETE FROM t WHERE id < 0; " + addition);
    TableFixture.waitUntil(() -> table.queryNumber(query) == 0);
    change.drainSnapshots(NO_HOOK);
    change.prepare(NO_HOOK);
    table.retrySwapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "p0"})
  void copyAcceptsARowThatOnlyADroppedUniqueIndexRejects(String relation) throws Exception {
    table.executeOnBoth("CREATE UNIQUE INDEX unique_value ON " + relation + " (day, v)");
    ChangeExecution change = table.buildChange(DDL);

    table.executeOnBoth("DROP INDEX unique_value; INSERT INTO t VALUES (0, -1, '3')");

    String query =
        "SELECT count(*) FROM " + table.getLayout().qualifyShadow("p0") + " WHERE id < 0";
    TableFixture.waitUntil(
        () -> table.queryNumber(query) > 0 || change.getProgress().failure() != null);
    TableFixture.waitUntilReady(change);
    change.drainSnapshots(NO_HOOK);
    change.prepare(NO_HOOK);
    table.retrySwapAndCompare(change);
  }

  @Test
  void partitionBuildOmitsAUniqueIndexThatWasDroppedAfterItsStart() throws Exception {
    table.executeOnBoth(
        "INSERT INTO t SELECT 0, -i, -i FROM generate_series(1, 60000) i;"
            + " CREATE UNIQUE INDEX unique_value ON t (day, v)");
    // The writer delays the capture, so the bulk copy reads the duplicate.
    Connection writer = table.openTransaction("LOCK p0 IN ROW EXCLUSIVE MODE");
    ChangeExecution change = table.startThrottledChange(DDL, 100);
    String query =
        "SELECT count(*) FROM pg_inherits WHERE inhrelid = '%s'::regclass"
            .formatted(table.getLayout().qualifyShadow("p0"));
    TableFixture.waitUntil(() -> table.queryNumber(query) == 0);
    change.close();

    writer.close();
    table.executeOnBoth("DROP INDEX unique_value; UPDATE t SET v = '3' WHERE id = -1");
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();

    var failure = TableFixture.waitForOutcome(resumed).failure();
    OpenBug.expectFailure(
        "adoption-12: the index build of a partition uses the definitions of its start",
        "23505",
        () -> {
          if (failure != null) {
            throw new SQLException(failure.message(), failure.sqlState());
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void swapKeepsNoIndexEntriesOfAReplacedFunction(boolean isPrepared) throws Exception {
    String name = "public.get_code_" + isPrepared;
    String function =
        "CREATE OR REPLACE FUNCTION %s(int) RETURNS int LANGUAGE plpgsql IMMUTABLE SET search_path"
            + " = public AS 'BEGIN RETURN $1 + %d; END'";
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(admin, function.formatted(name, 0));
    table.executeOnBoth("CREATE INDEX ON t (" + name + "(id))");
    ChangeExecution change = table.buildChange(DDL);
    if (isPrepared) {
      change.prepare(NO_HOOK);
    }

    Jdbc.execute(admin, function.formatted(name, 10_000));
    Jdbc.execute(admin, "REINDEX TABLE " + table.getLayout().qualifyLive("p0"));

    if (isPrepared) {
      table.retrySwapAndCompare(change);
      Jdbc.execute(admin, "SET enable_seqscan = off");
      String query =
          "SELECT id FROM %s WHERE %s(id) = 10003"
              .formatted(table.getLayout().qualifyLive("p0"), name);
      assertThat(Jdbc.queryList(admin, query, row -> row.getInt(1))).containsExactly(3);
    } else {
      assertThatThrownBy(() -> change.prepare(NO_HOOK))
          .hasMessageContaining("rebuilt these indexes");
      assertThat(change.getProgress().failure()).isNotNull();
      table.abortAndCompare(change);
    }
  }

  @Test
  void rebuiltIndexOfADetachedPartitionDoesNotFailTheCopy() throws Exception {
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(
        admin,
        "CREATE FUNCTION public.get_archive_code(int) RETURNS int LANGUAGE plpgsql IMMUTABLE"
            + " SET search_path = public AS 'BEGIN RETURN $1; END'");
    table.executeOnBoth("CREATE INDEX ON t (public.get_archive_code(id))");
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);

    table.executeOnBoth("ALTER TABLE t DETACH PARTITION p1");
    table.executeOnBoth("REINDEX TABLE p1");

    table.swapAndCompare(change);
  }

  @Test
  void followsAnOptionOfAPartitionsFunctionIndex() throws Exception {
    Jdbc.execute(
        table.openSession(POSTGRES.getAdminLogin()),
        "CREATE FUNCTION public.get_region(int) RETURNS int LANGUAGE plpgsql IMMUTABLE"
            + " SET search_path = public AS 'BEGIN RETURN $1; END'");
    table.executeOnBoth("CREATE INDEX ON t (public.get_region(id))");
    ChangeExecution change = table.buildChange(DDL);

    table.executeOnBoth("ALTER INDEX p0_get_region_idx SET (fillfactor = 70)");

    change.drainSnapshots(NO_HOOK);
    change.prepare(NO_HOOK);
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER INDEX p0_pkey SET (fillfactor = 70)",
        "ALTER INDEX p0_v_idx RESET (fillfactor); ALTER INDEX p1_v_idx SET (fillfactor = 60)",
        "ALTER INDEX p0_v_idx SET (deduplicate_items = off, fillfactor = 50)"
      })
  void followsTheOptionsOfAnAttachedIndex(String directDdl) throws Exception {
    table.executeOnBoth("CREATE INDEX ON t (v) WITH (fillfactor = 80)");
    ChangeExecution change = table.buildChange(DDL);

    table.executeOnBoth(directDdl);

    change.drainSnapshots(NO_HOOK);
    change.prepare(NO_HOOK);
    table.swapAndCompare(change);
  }

  @Test
  void followsAnAttachedIndexThatTakesTheNameOfOneWithOtherOptions() throws Exception {
    table.executeOnBoth("CREATE INDEX ON t (v); CREATE INDEX ON t (v, id) WITH (fillfactor = 70)");
    ChangeExecution change = table.buildChange(DDL);

    table.executeOnBoth(
        "ALTER INDEX p0_v_idx RENAME TO p0_v_old; ALTER INDEX p0_v_id_idx RENAME TO p0_v_idx");

    change.drainSnapshots(NO_HOOK);
    change.prepare(NO_HOOK);
    table.swapAndCompare(change);
  }

  @Test
  void renamedKeyColumnFailsTheCopyBeforeItsVote() throws Exception {
    ChangeExecution change = table.buildChange(DDL);

    table.executeOnBoth("ALTER TABLE t RENAME id TO event_id");

    assertThat(TableFixture.waitForFailure(change).sqlState()).isEqualTo("0A000");
    change.abort(NO_HOOK);
    table.executeOnBoth("UPDATE t SET n = 1");
    table.abortAndCompare(change);
  }

  @Test
  void secondCopySurvivesARestartAndFurtherDdl() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth("ALTER TABLE t RENAME n TO renamed");
    assertThatThrownBy(() -> table.retrySwapAndCompare(change))
        .hasFieldOrPropertyWithValue("SQLState", "42703");
    change.close();
    table.executeOnBoth("ALTER TABLE t RENAME renamed TO n");
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    assertThatThrownBy(() -> resumed.swap(NO_HOOK, SwapGate.NONE))
        .hasMessageContaining("copied again");
    table.executeOnBoth("ALTER TABLE t ADD note text; UPDATE t SET note = id");
    table.retrySwapAndCompare(resumed);
  }

  @Test
  void waitsForAViewThatPostgresWouldRefuseToAlter() throws Exception {
    ChangeExecution change = table.buildChange(DDL);
    change.prepare(NO_HOOK);
    table.executeOnBoth("CREATE VIEW ids AS SELECT id, n FROM t");
    assertThatThrownBy(() -> change.swap(NO_HOOK, SwapGate.NONE))
        .hasMessageContaining("view " + table.getLiveNamespace() + ".ids");
    table.executeOnBoth("DROP VIEW ids");
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CREATE_PARTITION + ";" + FILL_PARTITION,
        "DROP TABLE p0, p2",
        "ALTER TABLE t DETACH PARTITION p0",
        "ALTER TABLE p0 RENAME TO renamed",
        "DROP TABLE p0; CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (-5) TO (1); INSERT INTO t"
            + " VALUES (-5, 1)"
      })
  void followsPartitionDdlDuringTheCopy(String directDdl) throws Exception {
    ChangeExecution change = table.startThrottledChange(DDL, 20);
    table.executeOnBoth(directDdl);
    change.setControls(ChangeControls.DEFAULT);
    await()
        .atMost(TableFixture.TIMEOUT)
        .pollInSameThread()
        .failFast(() -> assertThat(change.getProgress().failure()).isNull())
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              TableFixture.waitUntilReady(change);
              change.drainSnapshots(NO_HOOK);
            });
    change.prepare(NO_HOOK);
    table.retrySwapAndCompare(change);
  }
}
