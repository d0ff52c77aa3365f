package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.TimeZone;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangePlanningTest {
  private static final String QUERY_MAX_WAL_BYTES =
      "SELECT pg_size_bytes(current_setting('max_wal_size'))";

  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private TableFixture table;

  @BeforeEach
  void createTable() throws SQLException {
    table = TableFixture.createStandardTable(POSTGRES, 3000);
  }

  @AfterEach
  void closeTable() {
    table.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          42601 | syntax error       | ALTER TABLE t ADD
          42601 | syntax error       | ALTER TABLE t ALTER v SET DEFAULT 1,
          42601 | unterminated       | ALTER TABLE t ADD x text DEFAULT 'a
          42601 | syntax error       | CREATE INDEX i
          42703 | does not exist     | ALTER TABLE t DROP absent
          42704 | does not exist     | DROP INDEX public.absent
          42804 | cannot be cast     | ALTER TABLE t ALTER v TYPE int
          42P16 | partition key      | ALTER TABLE t ALTER day TYPE bigint
          22001 | too long           | ALTER TABLE t ADD x varchar(1) DEFAULT 'ab'
          0A000 | partition key      | ALTER TABLE t RENAME day TO date
          0A000 | partitioning       | CREATE UNIQUE INDEX ON t (v)
          0A000 | foreign keys       | ALTER TABLE t ADD FOREIGN KEY (day, n) REFERENCES t
          0A000 | keep a primary key | ALTER TABLE t DROP id
          0A000 | identifies a row   | ALTER TABLE t ALTER id TYPE uuid USING gen_random_uuid()
          0A000 | copy of a row      | ALTER TABLE t ALTER v TYPE text USING ctid::text
          0A000 | replaces           | ALTER TABLE t ADD x regclass DEFAULT 't'::regclass
          0A000 | identity sequence  | ALTER TABLE t ALTER id RESTART WITH 1
          0A000 | ONLY               | ALTER TABLE ONLY t ALTER n SET DEFAULT 1
          0A000 | between shards     | ALTER TABLE t ADD x timestamptz DEFAULT 'now'
          0A000 | between shards     | ALTER TABLE t ADD x date CHECK (x < 'Tomorrow 10:00')
          0A000 | not supported      | ALTER TABLE t RENAME TO u
          0A000 | not supported      | ALTER TABLE t DETACH PARTITION p0
          0A000 | not supported      | ALTER TABLE t ADD x int, ENABLE ROW LEVEL SECURITY
          0A000 | one table          | ALTER TABLE t ADD x int; CREATE INDEX ON p0 (v)
          0A000 | one table          | ALTER TABLE other.t ADD x int
          0A000 | COMMIT             | ALTER TABLE t ADD x int; COMMIT
          0A000 | but has 0          | /* nothing */ ;
          """)
  void invalidOrUnsafeDdlIsRefusedAndLeavesNothing(String sqlState, String message, String ddl)
      throws Exception {
    assertThatThrownBy(() -> table.planChange(ddl, Map.of()))
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("SQLState", sqlState);
    assertThat(
            table.queryValues(
                "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'lockstep_plan%'"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          view summary       | CREATE VIEW public.summary AS SELECT count(*) FROM t
          view recent        | CREATE MATERIALIZED VIEW recent AS TABLE p2
          constraint link    | CREATE TABLE child (day int, id int, CONSTRAINT link FOREIGN KEY (day, id) REFERENCES t)
          trigger skip       | CREATE TRIGGER skip BEFORE UPDATE ON p1 FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
          row-level security | ALTER TABLE t ENABLE ROW LEVEL SECURITY
          column copies      | CREATE TABLE archive (copies t[])
          statistics object  | CREATE STATISTICS correlation ON id, n FROM t
          subpartitioned     | CREATE TABLE p3 PARTITION OF t DEFAULT PARTITION BY HASH (id)
          """)
  void objectThatASwapWouldLoseIsRefused(String description, String ddl) throws Exception {
    table.executeIn(table.getLiveNamespace(), ddl);
    assertThatThrownBy(() -> table.planChange("ALTER TABLE t ADD x int", Map.of()))
        .hasMessageContaining(description)
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX neighbor ON t (v)",
        "ALTER TABLE t ADD CONSTRAINT neighbor_pkey UNIQUE (day, v)",
        "ALTER INDEX t_pkey RENAME TO neighbor_id_seq",
        "CREATE INDEX neighbor ON t (v); ALTER INDEX neighbor RENAME TO unused",
        "CREATE INDEX p1_pkey ON t (v)"
      })
  void nameOfAnotherRelationIsRefused(String ddl) throws Exception {
    table.executeIn("public", "CREATE TABLE IF NOT EXISTS neighbor (id serial PRIMARY KEY)");

    assertThatThrownBy(
            () ->
                table
                    .getEngine()
                    .estimateChange(0, table.getLayout(), table.planChange(ddl, Map.of())))
        .hasFieldOrPropertyWithValue("SQLState", "42P07");
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void generatedNamesAndIfNotExistsRespectOtherRelations(Strategy strategy) throws Exception {
    table.executeIn(
        "public", "CREATE TABLE IF NOT EXISTS t_n_idx (); CREATE TABLE IF NOT EXISTS t_n_idx1 ()");

    table.commitChange(
        table
            .setStrategy(strategy)
            .beginChange("CREATE INDEX IF NOT EXISTS t_n_idx ON t (v); CREATE INDEX ON t (n)"));

    assertThat(
            table.queryValues(
                "SELECT relname FROM pg_class WHERE relnamespace = current_schema::regnamespace AND"
                    + " relname ^@ 't_'"))
        .containsExactlyInAnyOrder("t_pkey", "t_n_idx2");
  }

  @Test
  void estimateCountsRowsOnceThatWereAnalyzedBeforeTheirReport() throws Exception {
    Connection writer = table.openSession(POSTGRES.getAgentLogin());
    // A backend reports its statistics only when it is idle.
    Jdbc.execute(
        writer,
        "DO 'BEGIN INSERT INTO p0 SELECT 0, -i, i FROM generate_series(1, 30000) i; COMMIT; ANALYZE"
            + " t; END'");
    Jdbc.execute(writer, "SELECT pg_stat_force_next_flush()");
    assertThat(table.queryNumber("SELECT pg_stat_get_live_tuples('p0'::regclass)"))
        .isGreaterThan(60_000);
    ChangePlan plan = table.planChange("CREATE INDEX ON t (v)", Map.of());
    assertThat(table.getEngine().estimateChange(0, table.getLayout(), plan).rowCount())
        .isEqualTo(33_000);
  }

  @Test
  void planDescribesTheResultingSchema() throws Exception {
    TableSchema schema =
        table
            .planChange(
                "ALTER TABLE public.t DROP n, ADD x bigint NOT NULL DEFAULT 5; CREATE INDEX ON"
                    + " public.t (x)",
                Map.of())
            .resultingSchema();
    assertThat(schema.columns())
        .extracting(TableSchema.Column::name)
        .containsExactly("day", "id", "v", "x");
    assertThat(schema.columns().getLast())
        .isEqualTo(new TableSchema.Column("x", "bigint", true, "5", false));
    assertThat(schema.indexes())
        .extracting(TableSchema.Index::name)
        .containsExactly("t_pkey", "t_x_idx");
  }

  @Test
  void timeZoneDefaultsToUtcInAnyJvmTimeZone() throws Exception {
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    try {
      assertThat(
              table
                  .planChange("ALTER TABLE t ADD x timestamptz DEFAULT '2030-01-01'", Map.of())
                  .constants())
          .containsValue("'2030-01-01 00:00:00+00'");
    } finally {
      TimeZone.setDefault(original);
    }
  }

  /** Plans two groups of servers as ChangePreflight.previewConvergence does. */
  @Test
  void groupsOfAConvergenceShareTheTimeOfAStableFunction() throws Exception {
    Jdbc.execute(
        table.openSession(POSTGRES.getAdminLogin()),
        "CREATE FUNCTION public.get_start_time() RETURNS timestamptz STABLE RETURN now()");
    String ddl = "ALTER TABLE t ADD updated timestamptz DEFAULT public.get_start_time()";
    Map<String, String> literals = new HashMap<>();
    var _ = table.planChange(ddl, ChangePlan.getTimeSettings(literals)).shareLiterals(literals);

    Map<String, String> constants =
        table
            .planChange(
                ddl + ", ADD created timestamptz DEFAULT public.get_start_time()",
                ChangePlan.getTimeSettings(literals))
            .shareLiterals(literals)
            .constants();

    String createdKey = ChangePlan.DEFAULT_PREFIX + "0:created";
    String updatedKey = ChangePlan.DEFAULT_PREFIX + "0:updated";
    assertThat(constants).containsKeys(createdKey, updatedKey);
    OpenBug.expectFailure(
        "operator2-10: a STABLE function reads another now() in each group of a convergence",
        AssertionError.class,
        () -> assertThat(constants.get(createdKey)).isEqualTo(constants.get(updatedKey)));
  }

  /** CREATE TABLE refuses this dependency, which no other shard can receive. */
  @Test
  void dependencyOnATextSearchConfigurationIsRefused() throws Exception {
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    Jdbc.execute(admin, "CREATE TEXT SEARCH CONFIGURATION public.keywords (COPY = english)");
    String ddl = "CREATE INDEX ON t USING gin (to_tsvector('public.keywords', v))";

    Throwable refusal = catchThrowable(() -> table.planChange(ddl, Map.of()));

    OpenBug.expectFailure(
        "gaps7-4: a change of a single shard accepts a dependency that fails add-shards",
        AssertionError.class,
        () -> assertThat(refusal).isNotNull());
  }

  @Test
  void relativeTimeWordsAreAcceptedAsText() throws Exception {
    assertThat(
            table
                .planChange(
                    "ALTER TABLE t ADD x text DEFAULT 'today', ADD y date DEFAULT"
                        + " 'now'::text::date",
                    Map.of())
                .constants())
        .containsValue("'today'");
  }

  @Test
  void dateStyleSelectsTheFieldOrderAndMustHaveIsoOutput() throws Exception {
    String ddl = "ALTER TABLE t ADD x date DEFAULT '01/02/2030'";
    assertThat(
            table
                .planChange(ddl, Map.of("DateStyle", "ISO, DMY", "statement_timeout", "1"))
                .constants())
        .containsValue("'2030-02-01'");
    assertThatThrownBy(() -> table.planChange(ddl, Map.of("DateStyle", "German")))
        .hasMessageContaining("DateStyle");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COPY     | ALTER TABLE t ADD u uuid DEFAULT gen_random_uuid(), ADD UNIQUE (day, u), ADD g text GENERATED ALWAYS AS (md5(v)) STORED
          COPY     | ALTER TABLE t DROP v, DROP n
          IN_PLACE | CREATE INDEX ON t (v, id, n)
          IN_PLACE | ALTER TABLE t ADD UNIQUE (v, id, day)
          """)
  void estimateIsCloseToTheWrittenSize(Strategy strategy, String ddl) throws Exception {
    try (TableFixture large = TableFixture.createStandardTable(POSTGRES, 200_000)) {
      ChangePlan plan = large.setStrategy(strategy).planChange(ddl, Map.of());
      ShardEstimate estimate = large.getEngine().estimateChange(0, large.getLayout(), plan);
      large.commitChange(large.beginChange(plan));
      long writtenBytes =
          large.queryNumber("SELECT sum(pg_total_relation_size(relid)) FROM pg_partition_tree('t')")
              - (strategy == Strategy.COPY ? 0 : estimate.tableBytes());
      assertThat(estimate.extraBytes()).isCloseTo(writtenBytes, Percentage.withPercentage(10));
      assertThat(estimate.transientBytes()).isGreaterThan(writtenBytes);
      assertThat(estimate.reserveBytes()).isEqualTo(DiskGuard.RESERVE_BYTES);
    }
  }

  @Test
  void estimateOmitsWalSegmentsThatAreAlreadyAllocated() throws Exception {
    ChangePlan plan = table.planChange("ALTER TABLE t ALTER n TYPE bigint", Map.of());
    Connection admin = table.openSession(POSTGRES.getAdminLogin());
    ShardEstimate withGrowingWal = table.getEngine().estimateChange(0, table.getLayout(), plan);
    Jdbc.execute(admin, "SELECT pg_switch_wal(); CREATE TEMPORARY TABLE second_segment ()");
    long limitBytes =
        table.queryNumber("SELECT 2 * pg_size_bytes(current_setting('wal_segment_size'))");
    long originalLimitBytes = table.queryNumber(QUERY_MAX_WAL_BYTES);
    setMaxWalSize(admin, limitBytes);
    try {
      ShardEstimate withFullWal = table.getEngine().estimateChange(0, table.getLayout(), plan);
      assertThat(withGrowingWal.transientBytes() - withFullWal.transientBytes())
          .isGreaterThan(withFullWal.extraBytes());
    } finally {
      setMaxWalSize(admin, originalLimitBytes);
    }
  }

  private void setMaxWalSize(Connection admin, long byteCount) throws SQLException {
    Jdbc.execute(admin, "ALTER SYSTEM SET max_wal_size = '%dB'".formatted(byteCount));
    Jdbc.execute(admin, "SELECT pg_reload_conf()");
    TableFixture.waitUntil(() -> table.queryNumber(QUERY_MAX_WAL_BYTES) == byteCount);
  }

  @Test
  void estimateReportsSizesAndOldWriteTransactions() throws Exception {
    table.executeIn(table.getLiveNamespace(), "ANALYZE t");
    ChangePlan plan = table.planChange("CREATE INDEX ON t (v)", Map.of());
    table.openTransaction("DELETE FROM p0 WHERE id = 3");
    TableFixture.waitUntil(
        () -> !table.getEngine().estimateChange(0, table.getLayout(), plan).blockers().isEmpty());
    ShardEstimate estimate = table.getEngine().estimateChange(0, table.getLayout(), plan);
    assertThat(estimate.rowCount()).isEqualTo(3000);
    assertThat(estimate.extraBytes()).isGreaterThan(estimate.tableBytes());
    assertThat(estimate.blockers()).singleElement().asString().contains("RowExclusiveLock on p0");
  }
}
