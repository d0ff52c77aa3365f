package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.waitForFailure;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static dev.lockstep.postgres.change.TableFixture.waitUntilReady;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.build.BuildCheckpoint;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.build.copy.BinaryCopy;
import dev.lockstep.postgres.change.build.copy.CopyStream;
import dev.lockstep.postgres.change.checkpoint.PartitionTables;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The streamed copy of a large partition, and the cases in which chunks replace it. */
class FrozenCopyTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final int ROW_COUNT = 40_000;
  private static final String DDL = "ALTER TABLE t ALTER n TYPE bigint USING n + delay_row(id)";

  private TableFixture table;
  private Connection lockHolder;

  /** From row 10,000 on, the conversion is slow while lockHolder has its advisory lock. */
  @BeforeAll
  static void createFunction() throws SQLException {
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(
          connection,
          """
          CREATE FUNCTION public.delay_row(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
          BEGIN
            IF id >= 10000 AND id % 100 = 0 THEN
              PERFORM pg_sleep(0.05) WHERE NOT pg_try_advisory_xact_lock_shared(2);
            END IF;
            RETURN 0;
          END $$
          """);
    }
  }

  @BeforeEach
  void createTable() throws SQLException {
    table =
        new TableFixture(
            POSTGRES,
            "t",
            """
            CREATE TABLE t (day int, id int, v text, n int DEFAULT 0, padding char(500) DEFAULT 'é',
              document jsonb DEFAULT '{"a": [1.50, null]}', amounts numeric[] DEFAULT '[0:2]={1.10,NaN,NULL}',
              PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (3);
            INSERT INTO t SELECT i %% 3, i, i FROM generate_series(1, %d) i
            """
                .formatted(ROW_COUNT));
    lockHolder = table.openSession(POSTGRES.getAgentLogin());
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD prefix text GENERATED ALWAYS AS (left(v, 2)) STORED; CREATE INDEX ON t"
            + " (prefix)",
        "ALTER TABLE t ALTER n TYPE real, ALTER v TYPE numeric(9, 2) USING v::int / 7.0",
        "ALTER TABLE t DROP n, ADD \"a?%\" bigint DEFAULT 7, ADD typname varchar(3), ALTER id TYPE"
            + " bigint"
      })
  void freezesEveryRow(String ddl) throws Exception {
    table.executeOnBoth("DELETE FROM t WHERE id <= 3000 OR id BETWEEN 20001 AND 23000");
    Connection snapshot = openSnapshot();
    ChangeExecution change = table.buildChange(ddl);
    assertThat(countFrozenRows(snapshot)).isEqualTo(ROW_COUNT - 6000);
    table.commitAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"aclitem DEFAULT '=r/lockstep_agent'", "char(5000) DEFAULT ''"})
  void usesChunksForUnsupportedValues(String columnDefinition) throws Exception {
    Connection snapshot = openSnapshot();
    ChangeExecution change = table.buildChange("ALTER TABLE t ADD extra " + columnDefinition);
    assertThat(countFrozenRows(snapshot)).isZero();
    table.commitChange(change);
    assertThat(table.queryNumber("SELECT count(extra) FROM t")).isEqualTo(ROW_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER v TYPE int USING v::int, 22P02",
    "ALTER n SET NOT NULL, 23502",
    "ALTER v TYPE varchar(5), 22001"
  })
  void namesARejectedRow(String action, String expectedState) throws Exception {
    table.executeOnBoth("UPDATE t SET v = 'invalid', n = NULL WHERE id = 30000");
    ChangeExecution change = table.beginChange("ALTER TABLE t " + action);
    change.startBuild();
    BuildProgress.Failure failure = waitForFailure(change);
    assertThat(failure.sqlState()).isEqualTo(expectedState);
    assertThat(failure.message()).contains("row (day, id)=(0, 30000)");
    table.abortAndCompare(change);
  }

  @Test
  void keepsWritesDuringTheStream() throws Exception {
    Connection snapshot = openSnapshot();
    ChangeExecution change = startSlowStream();
    table.executeOnBoth(
        """
        UPDATE t SET n = 1 WHERE id % 1000 = 1; DELETE FROM t WHERE id % 1000 = 2;
        UPDATE t SET id = -id WHERE id % 1000 = 3; INSERT INTO t VALUES (0, 0)
        """);
    Connection staleWriter =
        table.openTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    lockHolder.close();
    table.prepareChange(change);
    assertThat(countFrozenRows(snapshot)).isGreaterThanOrEqualTo(ROW_COUNT - 120);
    Jdbc.execute(staleWriter, table.duplicateStatement("DELETE FROM t WHERE id = 39999"));
    staleWriter.commit();
    table.swapAndCompare(change);
  }

  @Test
  void refusesAStaleWriterOfAReplayedRow() throws Exception {
    ChangeExecution change = startSlowStream();
    table.executeOnBoth("UPDATE t SET n = 1 WHERE id = 1");
    Connection staleWriter =
        table.openTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    lockHolder.close();
    table.prepareChange(change);
    assertThatThrownBy(() -> Jdbc.execute(staleWriter, "DELETE FROM t WHERE id = 1"))
        .hasFieldOrPropertyWithValue("SQLState", "40001");
    staleWriter.close();
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 100"})
  void commitsItsBlocksAfterAPauseOrRateLimit(boolean paused, long maxRowsPerSecond)
      throws Exception {
    Connection snapshot = openSnapshot();
    ChangeExecution change = startSlowStream();
    change.setControls(new ChangeControls(paused, maxRowsPerSecond, false));
    waitUntil(() -> !isStreaming());
    change.close();
    finishPartialStream(table.reopenChange(), snapshot);
  }

  @Test
  void commitsItsBlocksWhenUpdatesBecomeFrequent() throws Exception {
    Connection snapshot = openSnapshot();
    Jdbc.execute(lockHolder, "CREATE TEMP TABLE counters AS SELECT generate_series(1, 1000) n");
    ChangeExecution change = startSlowStream();
    waitUntil(
        () -> {
          Jdbc.execute(lockHolder, "UPDATE counters SET n = n + 1");
          return !isStreaming();
        });
    finishPartialStream(change, snapshot);
  }

  @Test
  void usesChunksAfterARestart() throws Exception {
    Connection snapshot = openSnapshot();
    startSlowStream().close();
    lockHolder.close();
    ChangeExecution change = table.reopenChange();
    table.prepareChange(change);
    assertThat(countFrozenRows(snapshot)).isZero();
    table.swapAndCompare(change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COPY FROM", "COPY TO"})
  void survivesATerminatedBackend(String command) throws Exception {
    ChangeExecution change = startSlowStream();
    String query =
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_progress_copy WHERE command = '%s'"
            .formatted(command);
    waitUntil(() -> table.queryNumber(query) > 0);
    lockHolder.close();
    table.commitAndCompare(change);
  }

  /** The new versions fill blocks that are not copied yet. Their removal takes several batches. */
  @Test
  void removesRowsThatTheStreamCopiedTwice() throws Exception {
    table.executeOnBoth("DELETE FROM t WHERE id > 35000 AND id < 39900");
    Jdbc.execute(lockHolder, "VACUUM " + table.getLayout().qualifyLive("p0"));
    ChangeExecution change = startSlowStream();
    waitUntil(() -> TableFixture.countCopiedRows(change) > 5000);
    table.executeOnBoth("UPDATE t SET n = 1 WHERE id <= 3000");
    lockHolder.close();
    table.commitAndCompare(change);
  }

  /** With no time left, each stream copies one chunk. Only the first can freeze its rows. */
  @Test
  void commitsAtItsDeadlineAndContinuesFromTheCheckpoint() throws Exception {
    table.beginChange(DDL);
    String live = table.getLayout().qualifyLive("p0");
    String copy = table.getLayout().qualifyShadow("p0");
    long blockCount = PartitionTables.readBlockCount(lockHolder, live);
    long chunkBlockCount = Math.ceilDiv(blockCount, 3);
    ChangeConnections connections =
        table.registerResource(
            new ChangeConnections(
                table.getEnvironment(), table.getLayout(), new SessionSettings(Map.of())));
    Throttle throttle = new Throttle(table.getEnvironment(), connections);
    CopyStream.Source source =
        new CopyStream.Source() {
          @Override
          public CopyStream.Relay openRelay(BinaryCopy target) {
            String rows = "SELECT day, id FROM " + live + " WHERE ";
            return new CopyStream.Relay(
                1,
                chunkBlockCount,
                chunk ->
                    BinaryCopy.exportBatches(
                        lockHolder,
                        rows + chunk.buildCondition(),
                        64 << 10,
                        (file, _) -> target.importRows(file)));
          }

          @Override
          public long findEndBlock() {
            return blockCount;
          }

          @Override
          public boolean permitsStream(Duration idleTime) {
            return true;
          }
        };
    Connection snapshot = openSnapshot();
    AtomicLong rowCount = new AtomicLong();
    List<BuildCheckpoint> checkpoints = new ArrayList<>(List.of(BuildCheckpoint.INITIAL));

    while (checkpoints.getLast().phase() != PartitionPhase.INDEXING) {
      CopyStream stream = new CopyStream(source, connections, throttle, rowCount, Duration.ZERO);
      checkpoints.add(
          connections.callInTransaction(
              ChangeConnections.Durability.LOCAL,
              target ->
                  stream.copyBlocks(
                      target, copy, List.of("day", "id"), checkpoints.getLast(), blockCount)));
    }

    assertThat(checkpoints)
        .extracting(BuildCheckpoint::startBlock)
        .containsExactly(0L, chunkBlockCount, 2 * chunkBlockCount, blockCount);
    assertThat(table.queryNumber("SELECT count(*) FROM " + copy)).isEqualTo(ROW_COUNT);
    assertThat(countFrozenRows(snapshot)).isStrictlyBetween(0, ROW_COUNT / 2);
  }

  @Test
  void abortsDuringTheStream() throws Exception {
    table.abortAndCompare(startSlowStream());
  }

  private ChangeExecution startSlowStream() throws Exception {
    ChangeExecution change = table.beginChange(DDL);
    Jdbc.execute(lockHolder, "SELECT pg_advisory_lock(2)");
    change.startBuild();
    waitUntil(() -> TableFixture.countCopiedRows(change) > 0);
    assertThat(isStreaming()).isTrue();
    return change;
  }

  private boolean isStreaming() throws SQLException {
    return table.queryNumber(
            "SELECT count(*) FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND relation = '%s'::regclass"
                .formatted(table.getLayout().qualifyShadow("p0")))
        > 0;
  }

  private void finishPartialStream(ChangeExecution change, Connection snapshot) throws Exception {
    lockHolder.close();
    change.startBuild();
    waitUntilReady(change);
    assertThat(countFrozenRows(snapshot)).isStrictlyBetween(0, ROW_COUNT);
    table.commitAndCompare(change);
  }

  private Connection openSnapshot() throws SQLException {
    Connection snapshot = table.openSession(POSTGRES.getAgentLogin());
    Jdbc.execute(snapshot, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    return snapshot;
  }

  /** A {@code snapshot} that predates the change sees only the frozen rows. Closes it. */
  private int countFrozenRows(Connection snapshot) throws SQLException {
    try (snapshot) {
      return Jdbc.queryOne(
          snapshot,
          "SELECT count(*) FROM " + table.getLayout().qualifyShadow("p0"),
          row -> row.getInt(1));
    }
  }
}
