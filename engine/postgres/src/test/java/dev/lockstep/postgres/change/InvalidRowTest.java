package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DataCheckProgress;
import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.core.model.ObjectDifference;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dry run's findings, and changes that wait for the correction of invalid rows. */
class InvalidRowTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String CONVERSION = "ALTER TABLE t ALTER v TYPE int USING v::int";
  private static final String CORRECTION = "UPDATE t SET v = id WHERE id IN (30, 900)";
  private static final String LONG_VALUE =
      "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)";
  private static final List<String> INVALID_KEYS =
      List.of("(day, id)=(0, 30)", "(day, id)=(0, 900)");

  @AutoClose private TableFixture table;

  @Test
  void differenceTellsARenameFromADropAndAnAddition() throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 0);
    table.executeOnBoth(
        "ALTER TABLE t ADD price numeric, ADD note text; CREATE INDEX by_n ON t (n)");
    ChangePlan plan =
        table.planChange(
            """
            ALTER TABLE t RENAME v TO w;
            ALTER TABLE t DROP n, ADD n int, ALTER id TYPE bigint, ALTER price TYPE int,
              ALTER note TYPE text USING '', ADD CONSTRAINT positive CHECK (id > 0)
            """,
            Map.of());

    assertThat(table.getEngine().listDifferences(table.getLayout(), plan))
        .containsExactly(
            new ObjectDifference("column", "id integer NOT NULL", "id bigint NOT NULL", null),
            new ObjectDifference("column", "v text", "w text", null),
            new ObjectDifference(
                "column", "n integer DEFAULT 0", null, "every value of the column"),
            new ObjectDifference(
                "column",
                "price numeric",
                "price integer",
                "any precision that the new type lacks"),
            new ObjectDifference(
                "column", "note text", "note text", "the old values, which USING replaces"),
            new ObjectDifference("index", "by_n USING btree (n)", null, null),
            new ObjectDifference("column", null, "n integer", null),
            new ObjectDifference("constraint", null, "positive CHECK ((id > 0))", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE t ALTER v TYPE int USING v::int                     | 'x'   | 22P02
          ALTER TABLE t ALTER v TYPE varchar(4), ADD s serial             | 12345 | 22001
          ALTER TABLE t ALTER v SET NOT NULL                              | NULL  | 23502
          ALTER TABLE t ADD CHECK (v <> '?'), ADD CHECK (n < 0) NOT VALID | '?'   | 23514
          ALTER TABLE t ADD g int GENERATED ALWAYS AS (1 / v::int) STORED | 0     | 22012
          ALTER TABLE t ADD UNIQUE (day, v) DEFERRABLE                    | 3     | 23505
          CREATE UNIQUE INDEX ON t (day, abs(v::int)) WHERE id <> 6       | -3    | 23505
          CREATE INDEX ON t (day, (v::int))                               | 'x'   | 22P02
          CREATE INDEX ON t (day, v)                                      | LONG  | 54000
          CREATE UNIQUE INDEX ON t (day, id) INCLUDE (v)                  | LONG  | 54000
          ALTER TABLE t ALTER v SET NOT NULL; ALTER TABLE t DROP v        | NULL  | 23
          """)
  void dataCheckListsTheRowsThatPostgresRejects(String ddl, String value, String sqlState)
      throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 1_000);
    assertThat(checkData(ddl)).isEqualTo(new DataCheckProgress(true, 1_000, List.of()));
    table.executeOnBoth(
        "UPDATE t SET v = " + value.replace("LONG", LONG_VALUE) + " WHERE id IN (30, 900)");

    List<InvalidRow> rows = checkData(ddl).invalidRows();

    assertThat(rows).extracting(InvalidRow::key).isEqualTo(INVALID_KEYS);
    assertThat(rows).allSatisfy(row -> assertThat(row.sqlState()).startsWith(sqlState));
    assertThatThrownBy(() -> table.executeIn(table.getControlNamespace(), ddl))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).startsWith(sqlState));
  }

  @Test
  void dataCheckOfAnAdoptedTableStopsAtItsLimit() throws Exception {
    table = TableFixture.createAdoptedTable(POSTGRES, 3_000);

    DataCheckProgress result = checkData("ALTER TABLE t ADD CHECK (n < 0), ADD s serial");

    assertThat(result.invalidRows()).hasSize(InvalidRow.MAX_LISTED_COUNT);
    assertThat(result.invalidRows().getFirst().message()).contains("\"p0\"", "t_n_check");
    assertThat(result.checkedRows()).isLessThan(3_000);
    table.assertEqualToControl();
  }

  @Test
  void dataCheckAdvancesNoSequence() throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 10);
    table.executeIn(table.getControlNamespace(), "CREATE SEQUENCE numbers");
    String ddl =
        "ALTER TABLE t ADD s int DEFAULT nextval('%s.numbers')"
            .formatted(table.getControlNamespace());

    assertThatThrownBy(() -> checkData(ddl)).hasMessageContaining("read-only transaction");
  }

  @Test
  void dataCheckObeysTheRateLimit() throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 600);
    long startNanos = System.nanoTime();

    assertThat(checkData(CONVERSION, new ChangeControls(false, 300, false)).checkedRows())
        .isEqualTo(600);

    assertThat((System.nanoTime() - startNanos) / 1e9).isGreaterThan(1.9);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0     | ALTER TABLE t ALTER v TYPE int USING v::int                     | 1.5 | false
          40000 | ALTER TABLE t ALTER v TYPE int USING v::int                     | 1.5 | false
          40000 | ALTER TABLE t ALTER v TYPE int USING v::int                     | 1.5 | true
          40000 | CREATE UNIQUE INDEX ON t (day, v)                               | 3   | false
          40000 | CREATE UNIQUE INDEX ON t (day, v)                               | 3   | true
          40000 | CREATE INDEX ON t ((v::int))                                    | 1.5 | false
          40000 | ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, v)  | 3   | false
          """)
  void changeWaitsUntilItsRowsAreCorrected(
      int extraRowCount, String ddl, String value, boolean incremental) throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 1_000);
    table.executeOnBoth(
        "INSERT INTO t SELECT 0, -i, -i FROM generate_series(1, " + extraRowCount + ") i");
    table.executeOnBoth(
        "CREATE INDEX ON t (n); UPDATE t SET v = " + value + " WHERE id IN (30, 900)");
    ChangeExecution change = beginWaitingChange(ddl);
    if (incremental) {
      table.selectIncrementalBuild();
    }
    change.startBuild();

    waitForInvalidKeys(change, INVALID_KEYS);
    for (String name : List.of("p1", "p2")) {
      waitUntil(() -> change.getProgress().partitions().get(name).phase() == PartitionPhase.READY);
    }
    assertCannotVote(change);
    table.executeOnBoth(
        "DELETE FROM t WHERE id = 30; INSERT INTO t SELECT i % 3, i, i FROM generate_series(2000,"
            + " 5000) i");
    waitForInvalidKeys(change, INVALID_KEYS.subList(1, 2));
    table.executeOnBoth(CORRECTION);

    table.commitAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invalidWriteSuspendsAFinishedCopyAcrossARestart(boolean duringVote) throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 1_000);
    ChangeExecution change = beginWaitingChange(CONVERSION);
    change.startBuild();
    TableFixture.waitUntilReady(change);
    String copyVersion = "SELECT xmin FROM " + table.getLayout().getShadowTable() + " WHERE id = 3";
    long originalVersion = table.queryNumber(copyVersion);

    String write = "UPDATE t SET v = 'x' WHERE id IN (30, 900)";
    if (duringVote) {
      Connection writer = table.openTransaction(table.duplicateStatement(write));
      FutureTask<Boolean> commit =
          new FutureTask<>(
              () -> {
                Jdbc.execute(writer, CutoverLockTest.buildCommitDuringLockWait("t", Duration.ZERO));
                return true;
              });
      Thread.startVirtualThread(commit);
      waitUntil(
          () -> {
            assertThatThrownBy(() -> change.prepare(NO_HOOK)).isInstanceOf(SQLException.class);
            return commit.isDone();
          });
      commit.get();
    } else {
      table.executeOnBoth(write);
    }
    waitForInvalidKeys(change, INVALID_KEYS);
    assertCannotVote(change);
    change.close();
    ChangeExecution resumed = table.reopenChange();
    resumed.startBuild();
    waitForInvalidKeys(resumed, INVALID_KEYS);
    assertCannotVote(resumed);
    table.executeOnBoth(CORRECTION);
    table.prepareChange(resumed);

    assertThat(table.queryNumber(copyVersion)).isEqualTo(originalVersion);
    table.swapAndCompare(resumed);
  }

  @ParameterizedTest
  @CsvSource({"smallint, false", "smallint, true", "varchar(5), true"})
  void changeResumesAfterTheCorrectionOfInconvertibleKeys(String type, boolean afterCopy)
      throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 1_000);
    table.executeOnBoth(
        "INSERT INTO t SELECT 0, -i, repeat('x', 200) FROM generate_series(1, 9000) i");
    ChangeExecution change = beginWaitingChange("ALTER TABLE t ALTER id TYPE " + type);
    if (afterCopy) {
      change.startBuild();
      TableFixture.waitUntilReady(change);
    }
    table.executeOnBoth(
        "INSERT INTO t VALUES (0, 100001), (0, 100002); DELETE FROM t WHERE id = 3");
    change.startBuild();
    waitForInvalidKeys(change, List.of("(day, id)=(0, 100001)", "(day, id)=(0, 100002)"));

    table.executeOnBoth(
        "DELETE FROM t WHERE id = 100001; UPDATE t SET id = 3000 WHERE id = 100002");

    table.commitAndCompare(change);
  }

  @Test
  void waitingChangeCanAbort() throws Exception {
    table = TableFixture.createAdoptedTable(POSTGRES, 1_000);
    table.executeOnBoth("UPDATE t SET v = 'x' WHERE id IN (30, 900)");
    ChangeExecution change = beginWaitingChange(CONVERSION);
    change.startBuild();
    waitForInvalidKeys(change, INVALID_KEYS);

    table.abortAndCompare(change);
  }

  private ChangeExecution beginWaitingChange(String ddl) throws Exception {
    return table.beginChange(table.planChange(ddl, Map.of()).withWaitOnInvalidRow(true));
  }

  private static void waitForInvalidKeys(ChangeExecution change, List<String> expectedKeys) {
    waitUntil(
        () -> {
          BuildProgress progress = change.getProgress();
          assertThat(progress.failure()).isNull();
          return progress.listInvalidRows().stream()
              .map(InvalidRow::key)
              .toList()
              .equals(expectedKeys);
        });
  }

  private static void assertCannotVote(ChangeExecution change) {
    assertThatThrownBy(() -> change.prepare(NO_HOOK))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).isIn("40001", "55000", "55P03"));
    assertThat(change.getProgress().ready()).isFalse();
    assertThat(change.getProgress().failure()).isNull();
  }

  private DataCheckProgress checkData(String ddl) throws Exception {
    return checkData(ddl, ChangeControls.DEFAULT);
  }

  private DataCheckProgress checkData(String ddl, ChangeControls controls) throws Exception {
    String checkId = UUID.randomUUID().toString();
    ChangePlan plan = table.planChange(ddl, Map.of());
    Callable<DataCheckProgress> poll =
        () ->
            table.getEngine().getDataChecks().pollCheck(checkId, table.getLayout(), plan, controls);
    waitUntil(() -> poll.call().finished());
    return poll.call();
  }
}
