package dev.lockstep.sql.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Parameter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RouterTest {
  private final RoutingFixture fixture = new RoutingFixture();

  @Test
  void findsOverloadsOnAShardOfTheWrite() {
    assertThat(
            findShards(
                "UPDATE t SET id = n FROM unnest('{1}'::int[]) n WHERE day IN ('2000-01-03',"
                    + " '2000-01-04')"))
        .containsExactly(2, 3);
    assertThat(fixture.queriedShardIds).containsExactly(2);
  }

  private List<Integer> findShards(String sql, Parameter... parameters) {
    return switch (fixture.resolveRoute(sql, parameters)) {
      case Route.SingleShard route -> List.of(route.statement().shardId());
      case Route.MultiShardWrite route ->
          route.statements().stream().map(ShardStatement::shardId).toList();
      case Route.CrossShard route -> route.getShardIds();
      case Route.InsertSelect route -> route.source().getShardIds();
    };
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          day = '2000-01-02'                                          | [1]
          '2000-01-02' < t.day                                        | [2, 3]
          day = DATE '2000-01-01' + 7 % 4                             | [3]
          day = current_date - 1                                      | [1]
          day > '2000-01-02 12:00'::timestamp                         | [2, 3]
          day < '2000-01-02 12:00'::timestamp                         | [0, 1]
          id BETWEEN 1 AND 2 AND day IN ('2000-01-02', '2000-01-04')  | [1, 3]
          day BETWEEN '2000-01-02' AND '2000-01-03'                   | [1, 2]
          (id, day) = (5, '2000-01-03')                               | [2]
          day = '2000-01-02' OR (day = '2000-01-04' AND id = 1)       | [1, 3]
          day = '2000-01-02' AND id = 1 OR id = 2                     | [0, 1, 2, 3]
          NOT day = '2000-01-02'                                      | [0, 1, 2, 3]
          day = '2000-01-02' IS FALSE                                 | [0, 1, 2, 3]
          day NOT IN ('2000-01-02')                                   | [0, 1, 2, 3]
          day BETWEEN SYMMETRIC '2000-01-03' AND '2000-01-02'         | [0, 1, 2, 3]
          day BETWEEN '2000-01-02' AND '2000-01-03' IS NOT TRUE       | [0, 1, 2, 3]
          CASE WHEN true AND day = '2000-01-02' AND true THEN false ELSE true END | [0, 1, 2, 3]
          day = DATE '2000-01-02' + id::int                           | [0, 1, 2, 3]
          """)
  void prunesByCondition(String condition, String expectedShards) {
    assertThat(findShards("SELECT * FROM public.t WHERE " + condition)).hasToString(expectedShards);
    assertThat(findShards("DELETE FROM t WHERE " + condition)).hasToString(expectedShards);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE t",
        "SELECT (SELECT 1 FROM t) FROM t a WHERE day = '2000-01-02'",
        "SELECT 1 FROM (u JOIN (v CROSS JOIN ONLY (t)) ON true)",
        "SELECT 1 FROM u JOIN v ON a IS DISTINCT FROM b, t",
        "SELECT 1 FROM u, LATERAL f(ARRAY[(SELECT 1 FROM t)]) x",
        "SELECT 1 WHERE 1 IN ((SELECT 1) UNION ALL SELECT 1 FROM t)",
        "SELECT 1 FROM ((SELECT 1 FROM t) ORDER BY 1) x",
        "WITH t AS (SELECT * FROM t) SELECT * FROM t WHERE day = '2000-01-02'",
        "SELECT 1 FROM t a (day) WHERE day = '2000-01-02'",
        "SELECT 1 FROM t, u WHERE u.day = '2000-01-02'",
        "SELECT 1 AS where FROM t",
        "SELECT x.as FROM t x",
        "SELECT id case FROM t UNION ALL SELECT 1 end",
        "SELECT x.is distinct FROM t x(\"is\")",
        "SELECT 1 AS as FROM t"
      })
  void findsUnconstrainedReference(String sql) {
    assertThat(findShards(sql)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void decodesTextAndBinaryParameters() {
    String sql = "UPDATE t SET id = 1 WHERE day = $1";
    assertThat(findShards(sql, Parameter.ofText("2000-01-03 +09"))).containsExactly(2);
    assertThat(findShards(sql, new Parameter(1082, true, new byte[] {0, 0, 0, 3})))
        .containsExactly(3);
  }

  @Test
  void splitsInsertAndRenumbersParameters() {
    Parameter first = Parameter.ofText("10");
    Parameter second = Parameter.ofText("20");
    var route =
        (Route.MultiShardWrite)
            fixture.resolveRoute(
                "INSERT INTO t VALUES ($1, '2000-01-04', NULL), ($2, '2000-01-02', NULL) ON"
                    + " CONFLICT DO NOTHING",
                first,
                second);
    assertThat(route.statements())
        .containsExactly(
            new ShardStatement(
                1,
                "INSERT INTO t VALUES ($1, '2000-01-02', NULL) ON CONFLICT DO NOTHING",
                List.of(second)),
            new ShardStatement(
                3,
                "INSERT INTO t VALUES ($1, '2000-01-04', NULL) ON CONFLICT DO NOTHING",
                List.of(first)));
  }

  @Test
  void givesAllClockDefaultsTheRoutingTime() {
    var route = (Route.SingleShard) fixture.resolveRoute("INSERT INTO t (id) VALUES (1)");
    assertThat(route.statement().shardId()).isEqualTo(2);
    assertThat(route.statement().sql()).endsWith("(1, ($1::timestamptz::date), ($1::timestamptz))");
  }

  @Test
  void insertOutsideKnownPartitionsIsRetryableWithoutAQuorum() {
    String insert = "INSERT INTO t (id, day) VALUES (1, '2000-01-05')";
    assertThatThrownBy(() -> fixture.resolveRoute(insert))
        .hasFieldOrPropertyWithValue("sqlState", "23514");
    fixture.metadataAvailable = false;
    assertThatThrownBy(() -> fixture.resolveRoute(insert))
        .hasFieldOrPropertyWithValue("sqlState", "40001")
        .hasMessageContaining("without a metadata quorum");
  }

  @Test
  void confirmsCatalogOnlyForKeysOutsideKnownPartitions() {
    findShards("SELECT 1 FROM t WHERE day >= '2000-01-01' AND day < '2000-01-05'");
    assertThat(fixture.confirmationCount).isZero();
    fixture.metadataAvailable = false;
    assertThat(findShards("SELECT 1 FROM t WHERE day >= '2000-01-04'"))
        .hasSize(RoutingFixture.SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET day = day + 1 WHERE day = '2000-01-02'",
        "UPDATE t SET (id, day) = (1, '2000-01-03') WHERE day = '2000-01-02'",
        "DELETE FROM t WHERE id IN (SELECT id FROM t)",
        "DELETE FROM p1 USING u",
        "WITH d AS (DELETE FROM t RETURNING 1) SELECT count(*) FROM d",
        "SELECT * INTO u FROM t",
        "MERGE INTO t USING (SELECT 1) s ON true WHEN MATCHED THEN DELETE"
      })
  void refusesWriteThatNeedsRowsOfAnotherShard(String sql) {
    assertThatThrownBy(() -> findShards(sql)).hasFieldOrPropertyWithValue("sqlState", "0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW v AS SELECT * FROM public.t",
        "CREATE TABLE u AS TABLE p1",
        "CREATE TABLE u (a int REFERENCES t)",
        "DO $$ BEGIN EXECUTE 'DELETE FROM T'; END $$"
      })
  void refusesUtilityOnManagedRelation(String sql) {
    assertThatThrownBy(() -> RoutingFixture.ROUTER.checkUnmanaged(Analyzer.analyzeStatement(sql)))
        .hasFieldOrPropertyWithValue("sqlState", "0A000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT FROM pg_constraint WHERE contype = 'f' | []",
        "SELECT FROM pg_constraint WHERE contype IN ('f', 'p') | [1, 2, 3]",
        "SELECT CASE relkind WHEN 'i' THEN 1 END FROM pg_class WHERE relkind = 'r' | [0]",
        "SELECT FROM pg_class WHERE relname OPERATOR(pg_catalog.~) '^(p2)$' | [2]",
        "SELECT FROM pg_class c JOIN pg_inherits ON c.oid = inhparent WHERE inhrelid = 20000 | []",
        "SELECT FROM pg_class c JOIN pg_inherits ON c.oid = inhrelid | [1, 2, 3]",
        "SELECT FROM pg_class c LEFT JOIN pg_inherits ON c.oid = inhparent AND inhrelid = 1 | [1,"
            + " 2, 3]"
      })
  void catalogQueryReadsOnlyTheShardsThatCanMatch(String sql, String expectedShardIds) {
    RoutingFixture context = new RoutingFixture();
    context.resolveRoute(sql);
    assertThat(context.queriedShardIds.stream().sorted().toList()).hasToString(expectedShardIds);
  }

  @Test
  void acceptsColumnNamedLikeManagedTable() {
    assertThatCode(
            () ->
                RoutingFixture.ROUTER.checkUnmanaged(
                    Analyzer.analyzeStatement("CREATE TABLE u (t int)")))
        .doesNotThrowAnyException();
  }
}
