package dev.lockstep.sql.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sql.Analyzer;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.StatementSplitter;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Any input is either routed or rejected with a SqlException. Seed: {@code -Dlockstep.seed}. */
class AnalyzerFuzzTest {
  private static final long SEED = Long.getLong("lockstep.seed", 1);
  private static final int INPUT_COUNT = Integer.getInteger("lockstep.iterations", 50_000);
  private static final String CHARACTERS = "'\"$\\-/*+=<>;:.,()[]& \n\r\0eEuUxb019_é\uFEFF";
  private static final List<String> CORPUS =
      """
      SELECT DISTINCT a.id, now() FROM public.t a LEFT JOIN (p1 JOIN u ON true) j USING (id) WHERE day BETWEEN $1 AND current_date ORDER BY 1 LIMIT 5 FOR UPDATE
      WITH RECURSIVE c (n) AS NOT MATERIALIZED (TABLE t UNION ALL VALUES (1)) CYCLE n SET m USING p SELECT CASE WHEN n IS DISTINCT FROM 1 THEN 2 END FROM c
      EXPLAIN (ANALYZE) UPDATE ONLY t SET (id, day) = ROW (1, CAST ($1 AS date)) FROM u WHERE day = ANY (ARRAY [DATE '2000-01-02' - -1]) RETURNING *
      INSERT INTO t AS x (id, day) OVERRIDING USER VALUE VALUES (1, DEFAULT), (2, '2000-01-02'::timestamp (3) with time zone) ON CONFLICT (id) DO NOTHING
      WITH i AS (INSERT INTO t DEFAULT VALUES RETURNING id) INSERT INTO u SELECT localtime (2) FROM i
      INSERT INTO t SELECT * FROM t WHERE day IN (date_trunc('day', $1 AT TIME ZONE 'UTC') + interval '1' day)
      MERGE INTO p1 USING lockstep.changes ON true WHEN MATCHED THEN DELETE
      DELETE FROM t USING u WHERE (id, day) = (1, NULL) OR day > E'a\\n'
      SELECT c.oid::regclass, pg_get_expr(relpartbound, oid), pg_get_indexdef(3221225728, 0) FROM pg_class c, pg_indexes WHERE relname = 'p1' AND oid IN ('public.p1'::regclass)
      CREATE TABLE IF NOT EXISTS p PARTITION OF t FOR VALUES FROM (MINVALUE) TO ('2000-01-01')
      CREATE UNLOGGED TABLE q (d date) PARTITION BY RANGE (d); ALTER TABLE t ADD c int, DROP d
      CREATE OR REPLACE FUNCTION f() BEGIN ATOMIC SELECT $x$;$x$; END; DROP INDEX IF EXISTS i CASCADE
      COPY t (id) TO STDOUT WITH CSV FORCE QUOTE * NULL AS ''; COPY t FROM STDIN (FORMAT csv, FORCE_NULL (a))
      BEGIN READ ONLY; SET LOCAL TIME ZONE INTERVAL '1' HOUR; SHOW ALL; RELEASE s; TRUNCATE ONLY t
      """
          .lines()
          .toList();

  private final Random random = new Random(SEED);

  @Test
  void tokenizesRandomTextConsistently() {
    for (int iteration = 0; iteration < INPUT_COUNT; iteration++) {
      String sql =
          random
              .ints(random.nextInt(16), 0, CHARACTERS.length())
              .mapToObj(index -> CHARACTERS.substring(index, index + 1))
              .collect(Collectors.joining());
      TokenRange tokens;
      try {
        tokens = TokenRange.tokenize(sql);
      } catch (SqlException rejected) {
        continue;
      }
      TokenRange separated = TokenRange.tokenize(" " + String.join(" /**/ ", splitLexemes(sql)));
      assertThat(separated.hasSameTokens(tokens)).as("seed %d: %s", SEED, sql).isTrue();
    }
  }

  @Test
  void routesOrRejectsMutatedStatements() {
    List<List<String>> corpus = CORPUS.stream().map(AnalyzerFuzzTest::splitLexemes).toList();
    int acceptedCount = 0;
    for (int iteration = 0; iteration < INPUT_COUNT; iteration++) {
      List<String> lexemes = new ArrayList<>(corpus.get(random.nextInt(corpus.size())));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        List<String> target = selectSlice(lexemes);
        target.clear();
        target.addAll(selectSlice(corpus.get(random.nextInt(corpus.size()))));
      }
      acceptedCount += routeScript(String.join(" ", lexemes)) ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(INPUT_COUNT / 50, INPUT_COUNT - 1);
  }

  @Test
  void routesLongOperatorChainsWithoutRecursion() {
    for (String link : List.of("+", "1 + ", "1 OR day = ", "1 UNION SELECT ", "1 AT TIME ZONE ")) {
      assertThat(routeScript("SELECT 1 FROM t WHERE day = " + link.repeat(100_000) + "1")).isTrue();
    }
  }

  private List<String> selectSlice(List<String> lexemes) {
    int start = random.nextInt(lexemes.size() + 1);
    int maxLength = random.nextInt(10) == 0 ? 30 : 3;
    return lexemes.subList(start, Math.min(lexemes.size(), start + random.nextInt(maxLength)));
  }

  private static List<String> splitLexemes(String sql) {
    return Lexer.tokenize(sql).stream()
        .map(token -> sql.substring(token.start(), token.end()))
        .toList();
  }

  private static boolean routeScript(String script) {
    try {
      for (String sql : StatementSplitter.splitStatements(script)) {
        Statement statement = Analyzer.analyzeStatement(sql);
        if (statement instanceof Statement.Query) {
          new RoutingFixture().resolveRoute(sql, Parameter.ofText("2000-01-02"));
        } else {
          RoutingFixture.ROUTER.checkUnmanaged(statement);
        }
      }
      return true;
    } catch (SqlException rejected) {
      return false;
    } catch (RuntimeException | StackOverflowError failure) {
      throw new AssertionError("seed " + SEED + ": " + script, failure);
    }
  }
}
