package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitForFailure;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static dev.lockstep.postgres.change.TableFixture.waitUntilReady;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inserts into a busy partition, which fire no row trigger. */
class UnloggedInsertTest {
  @RegisterExtension
  static final TemporaryPostgres POSTGRES =
      new TemporaryPostgres(
          Map.of(
              "max_prepared_transactions",
              "1",
              "autovacuum",
              "off",
              "wal_writer_delay",
              "10s",
              "wal_writer_flush_after",
              "1GB"));

  private static final String DDL =
      "ALTER TABLE t ALTER id TYPE bigint, ALTER v TYPE int USING v::int; CREATE UNIQUE INDEX ON t"
          + " (day, v)";

  private final AtomicInteger nextId = new AtomicInteger(1_000);
  private TableFixture table;
  private ChangeExecution change;
  private long partitionOid;

  @BeforeEach
  void buildChange() throws Exception {
    table = TableFixture.createStandardTable(POSTGRES, 300);
    partitionOid = table.queryNumber("SELECT 'p0'::regclass::oid");
    change = table.buildChange(DDL);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT",
        "UPDATE t SET n = 1 WHERE id % 2 = 0; DELETE FROM t WHERE id % 3 = 0",
        "DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (0, 3, '-3')",
        "UPDATE t SET v = -3 WHERE id = 3; INSERT INTO t VALUES (0, -3, '3')",
        "CLUSTER p0 USING p0_pkey"
      })
  void unloggedRowsSurviveARestart(String statement) throws Exception {
    stopWithOpenTail();
    long entryCount = countLogEntries();
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, -i FROM generate_series(10, 20000) i");
    assertThat(countLogEntries()).isEqualTo(entryCount);
    table.executeOnBoth(statement + "; ALTER TABLE p0 SET WITHOUT CLUSTER");
    table.commitAndCompare(table.reopenChange());
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "COMMIT PREPARED 'late'", "terminated by Prepare"})
  void longWriterNeitherLosesItsRowNorDelaysOtherRows(String ending) throws Exception {
    stopWithOpenTail();
    Connection writer = table.openClient();
    Jdbc.execute(
        writer,
        "BEGIN; SAVEPOINT inner_work; "
            + table.duplicateStatement("INSERT INTO t VALUES (0, -1, '-1')")
            + (ending.contains("PREPARED") ? "; PREPARE TRANSACTION 'late'" : ""));
    table.executeOnBoth(buildInsert(8_000));
    change = table.reopenChange();
    change.startBuild();
    waitUntil(
        () ->
            table.queryNumber("SELECT count(*) FROM " + table.getLayout().getShadowTable())
                == table.queryNumber("SELECT count(*) FROM t"));
    if (ending.startsWith("COMMIT")) {
      Jdbc.execute(writer, ending);
    }
    table.commitAndCompare(change);
  }

  @Test
  void batchThatACrashLosesIsCopiedAgain() throws Exception {
    table.abortAndCompare(change);
    table.executeIn(
        "public",
        """
        CREATE FUNCTION wait_for_lock(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE
        AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(n); RETURN n; END'
        """);
    change = table.buildChange("ALTER TABLE t ALTER n TYPE int USING wait_for_lock(n)");
    stopWithOpenTail();
    table.executeOnBoth("INSERT INTO t SELECT 0, -i, i, 1 FROM generate_series(1, 4000) i");
    Connection batchBlocker = table.openTransaction("SELECT pg_advisory_xact_lock(1)");
    change = table.reopenChange();
    change.startBuild();
    waitUntilBlocked("advisory");
    // The crash interrupts the poll between two rounds, and loses only the batch.
    Connection pollBlocker = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(pollBlocker, "CHECKPOINT");
    Jdbc.execute(
        pollBlocker, "BEGIN; LOCK " + table.getLayout().qualifyWork("log_" + partitionOid));
    batchBlocker.close();
    waitUntilBlocked("relation");
    table.crashServer();
    waitUntil(() -> readWatermark() == null);
    table.commitAndCompare(change);
  }

  @Test
  void mirrorKeepsGeneratedValuesOfAPartitionCreatedAfterDropColumn() throws Exception {
    table.abortAndCompare(change);
    table.executeOnBoth(
        """
        ALTER TABLE t DROP n, ADD total int GENERATED ALWAYS AS (id * 2) STORED;
        DROP TABLE p0; CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1)
        """);
    change = table.buildChange("ALTER TABLE t ALTER total DROP EXPRESSION");
    table.executeOnBoth(buildInsert(1_000));
    table.prepareChange(change);
    table.executeOnBoth(buildInsert(10));
    table.swapAndCompare(change);
  }

  @Test
  void rejectedUnloggedRowIsNamed() throws Exception {
    stopWithOpenTail();
    table.executeOnBoth("INSERT INTO t VALUES (0, -1, '3')");
    change = table.reopenChange();
    change.startBuild();
    assertThat(waitForFailure(change).message()).contains("partition p0", "(day, id)=(0, -1)");
    assertThat(waitForFailure(change).sqlState()).isEqualTo("23505");
    table.abortAndCompare(change);
  }

  @Test
  void twoAgentsThatReplayConcurrentlyLoseAndReviveNoRow() throws Exception {
    ConcurrentWriters writers =
        new ConcurrentWriters(
            table,
            3,
            random -> {
              int id = nextId.get() - random.nextInt(4_000);
              String write =
                  random.nextBoolean() ? "DELETE FROM %s.p0" : "UPDATE %s.p0 SET n = n + 1";
              // One statement has one snapshot, so it finds the row in both tables or in neither.
              return "SET LOCAL synchronous_commit = off; SELECT pg_advisory_xact_lock(%1$d), pg_sleep(0.005); WITH control AS (%2$s WHERE day = 0 AND id = %1$d) %3$s WHERE day = 0 AND id = %1$d;"
                      .formatted(
                          id,
                          write.formatted(table.getControlNamespace()),
                          write.formatted(table.getLiveNamespace()))
                  + table.duplicateStatement(buildInsert(30));
            },
            _ -> false);
    writers.waitForCommits(500);
    ChangeExecution successor = table.reopenChange();
    successor.startBuild();
    writers.waitForCommits(800);
    assertThat(change.getProgress().failure()).isNull();
    change.close();
    table.prepareChange(successor);
    writers.waitForCommits(200);
    writers.close();
    table.swapAndCompare(successor);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET day = 0 WHERE id = 1",
        "MERGE INTO t USING (VALUES (1), (-9)) s(id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET"
            + " day = 0 WHEN NOT MATCHED THEN INSERT VALUES (0, s.id, s.id)",
        "WITH added AS (INSERT INTO t VALUES (0, -9, '-9') RETURNING 1) UPDATE t SET day = 0 WHERE"
            + " id IN (TABLE added)"
      })
  void preparedPartitionMirrorsEveryKindOfInsert(String rowMove) throws Exception {
    prepareBusyPartition();
    for (String write :
        List.of(
            "INSERT INTO t VALUES (0, -1, '-1'), (1, -2, '-2')",
            "INSERT INTO p0 VALUES (0, -3, '-3')",
            "INSERT INTO t VALUES (0, 3, '-4'), (0, -4, '3') ON CONFLICT (day, id) DO UPDATE SET v"
                + " = excluded.v",
            "SET LOCAL session_replication_role = replica; INSERT INTO t VALUES (0, -5, '-5')",
            rowMove,
            "INSERT INTO t VALUES (0, -6, '-6')")) {
      table.executeOnBoth(write);
      assertThatThrownBy(
              () -> Jdbc.execute(table.openClient(), "INSERT INTO t VALUES (0, -7, '6')"))
          .hasFieldOrPropertyWithValue("SQLState", "23505");
    }
    table.swapAndCompare(change);
  }

  private ConcurrentWriters startFrequentUpdates() throws SQLException {
    ConcurrentWriters writer =
        new ConcurrentWriters(
            table,
            1,
            _ ->
                "SELECT pg_sleep(0.02);"
                    + table.duplicateStatement(
                        "UPDATE t SET n = n + 1 WHERE day = 0 AND id < 1200;" + buildInsert(20)),
            _ -> false);
    writer.waitForCommits(30);
    return writer;
  }

  @Test
  void partitionThatExceedsMemoryIsBuiltInBulkBesideFrequentUpdates() throws Exception {
    change.abort(NO_HOOK);
    table.cleanUpChange(change);
    table.executeOnBoth(buildInsert(500_000));
    AtomicInteger rangeCount = new AtomicInteger();
    table
        .getEnvironment()
        .setStatementListener(
            new StatementListener() {
              @Override
              public void handleScript(String script) {
                if (script.contains("string_agg(int8send(")) {
                  rangeCount.incrementAndGet();
                }
              }

              @Override
              public void handleScript(Statement statement, String script) throws SQLException {
                if (script.contains("client_connection_check_interval")) {
                  statement.execute("SET effective_cache_size = '8MB'");
                }
                handleScript(script);
              }
            });
    ConcurrentWriters writer = startFrequentUpdates();

    change = table.beginChange(DDL);
    change.startBuild();
    waitUntilReady(change);

    assertThat(
            table.queryValues(
                "SELECT build_mode FROM %s WHERE name = 'p0'"
                    .formatted(table.getLayout().qualifyWork("partitions"))))
        .containsExactly("BULK");
    assertThat(rangeCount.get()).isGreaterThan(10);
    writer.close();
    table.prepareChange(change);
    table.swapAndCompare(change);
  }

  @Test
  void largePartitionWithFrequentUpdatesIsCopiedIntoItsIndexesAndResumes() throws Exception {
    change.abort(NO_HOOK);
    table.cleanUpChange(change);
    table.executeOnBoth(buildInsert(500_000));
    ConcurrentWriters writer = startFrequentUpdates();
    change = table.beginChange(DDL);
    change.startBuild();
    String shadow = table.getLayout().qualifyShadow("p0");
    waitUntil(() -> table.queryNumber("SELECT count(*) FROM " + shadow) > 100_000);
    change.close();
    assertThat(
            table.queryNumber(
                "SELECT count(*) FROM pg_index WHERE indrelid = '" + shadow + "'::regclass"))
        .isEqualTo(2);
    assertThat(table.queryNumber("SELECT count(*) FROM " + table.getLayout().qualifyWork("chunks")))
        .isZero();

    String addToOneRow =
        "SET LOCAL application_name = "
            + table.getLayout().workNamespace()
            + "; UPDATE "
            + shadow
            + " SET n = n + (%d) WHERE day = 0 AND id = 60000";
    table.executeIn("public", addToOneRow.formatted(1));
    change = table.reopenChange();
    change.startBuild();
    assertThat(waitForFailure(change).message()).contains("verification failed", "unchanged rows");
    change.close();
    table.executeIn("public", addToOneRow.formatted(-1));

    change = table.reopenChange();
    table.prepareChange(change);
    writer.close();
    table.swapAndCompare(change);
  }

  @Test
  void rangeVerificationIgnoresTheOutputPrecisionOfAFloatKey() throws Exception {
    table.abortAndCompare(change);
    table.executeOnBoth(
        "ALTER TABLE t ADD score float8 DEFAULT 0.1::float8 + 0.2, DROP CONSTRAINT t_pkey, ADD"
            + " PRIMARY KEY (day, score, id);"
            + buildInsert(500_000));
    ConcurrentWriters writer =
        new ConcurrentWriters(
            table,
            1,
            _ ->
                "SET LOCAL synchronous_commit = off; SELECT pg_sleep(0.01);"
                    + table.duplicateStatement("UPDATE t SET n = n + 1 WHERE day > 0"),
            _ -> false);
    writer.waitForCommits(100);
    change = table.beginChange(table.planChange(DDL, Map.of("extra_float_digits", "0")));
    // On a loaded machine the writer's rate alone may not select the verification by ranges.
    table.selectIncrementalBuild();
    table.prepareChange(change);
    writer.close();
    table.swapAndCompare(change);
  }

  @Test
  void prepareAcquiresAReplayFenceThatAnotherAgentHasTaken() throws Exception {
    table.abortAndCompare(change);
    LockWaitWriter lockWaitWriter = new LockWaitWriter(table);
    change = table.buildChange(DDL);
    table.executeOnBoth("UPDATE p0 SET n = 1");
    waitUntil(() -> countLogEntries() == 0);
    Connection predecessor = table.openSession(POSTGRES.getAgentLogin());
    AtomicBoolean fenceTaken = new AtomicBoolean();
    lockWaitWriter.setWrites(
        () -> {
          if (!fenceTaken.getAndSet(true)) {
            takeReplayFence(predecessor);
          }
          return "UPDATE t SET n = n + 1 WHERE id = 3";
        });
    change.prepare(NO_HOOK);
    assertThat(fenceTaken).isTrue();
    table.swapAndCompare(change);
  }

  private void takeReplayFence(Connection connection) {
    try {
      Jdbc.execute(
          connection,
          "UPDATE %s SET token = gen_random_uuid()"
              .formatted(table.getLayout().qualifyWork("tails")));
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }

  @Test
  void preparedPartitionCanBeDropped() throws Exception {
    prepareBusyPartition();
    change.dropPartition(
        "p0", connection -> Jdbc.execute(connection, table.duplicateStatement("DROP TABLE p0")));
    table.executeOnBoth("INSERT INTO t VALUES (1, -1, '-1')");
    table.swapAndCompare(change);
  }

  @Test
  void abortEndsTheMirrorOfABusyPartition() throws Exception {
    prepareBusyPartition();
    change.abort(NO_HOOK);
    table.executeOnBoth("INSERT INTO t VALUES (0, -1, 'valid in the old schema')");
    table.abortAndCompare(change);
  }

  private void prepareBusyPartition() throws Exception {
    table.executeOnBoth(buildInsert(1_000));
    table.prepareChange(change);
    assertThat(readWatermark()).isNull();
  }

  private void stopWithOpenTail() throws Exception {
    waitUntil(
        () -> {
          if (countLogEntries() == 0) {
            table.executeOnBoth(buildInsert(1_000));
          }
          return readWatermark() != null;
        });
    change.close();
    // These rows fill the last block below the watermark.
    table.executeOnBoth(buildInsert(300));
  }

  private void waitUntilBlocked(String lockType) {
    waitUntil(
        () ->
            table
                .queryValues("SELECT locktype FROM pg_locks WHERE NOT granted")
                .contains(lockType));
  }

  private String buildInsert(int rowCount) {
    int firstId = nextId.getAndAdd(rowCount);
    return "INSERT INTO t SELECT 0, i, i FROM generate_series(%d, %d) i"
        .formatted(firstId, firstId + rowCount - 1);
  }

  private String readWatermark() throws SQLException {
    return table
        .queryValues(
            "SELECT pg_sequence_last_value('%s')"
                .formatted(table.getLayout().qualifyWork("watermark_" + partitionOid)))
        .getFirst();
  }

  private long countLogEntries() throws SQLException {
    return table.queryNumber(
        "SELECT count(*) FROM " + table.getLayout().qualifyWork("log_" + partitionOid));
  }
}
