package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies generated changes and writes through the engine and through plain PostgreSQL. Both must
 * accept or reject each change, and end with the same schema and rows. The system properties
 * lockstep.firstSeed and lockstep.seedCount select other seeds.
 */
class DifferentialDdlTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final int CHANGES_PER_SEED = 8;
  private static final int WRITES_PER_PHASE = 10;
  private static final String SCHEMA =
      """
      CREATE TABLE t (day int, id int, a int, "C c" text, "order" varchar(9), PRIMARY KEY (day, id))
        PARTITION BY RANGE (day);
      CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1) WITH (fillfactor = 10);
      CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2);
      INSERT INTO t SELECT i % 2, i, i, i + 1, i % 50 FROM generate_series(1, 300) i;
      INSERT INTO t SELECT 0, -i FROM generate_series(1, 4000) i;
      DELETE FROM t WHERE id < 0
      """;

  /**
   * A type change rebuilds indexes in the physical order of pg_depend. Which of two indexes on the
   * same columns of a partition then gets which generated name varies between runs of PostgreSQL
   * itself. This script permutes only those names, so the set of names is still compared exactly.
   */
  private static final String SORT_INDEX_NAMES =
      """
      DO $$ BEGIN EXECUTE (
        WITH member AS (
          SELECT oid, relname, rtrim(relname, '0123456789') AS prefix, inhparent::regclass::text AS parent
          FROM pg_class JOIN pg_inherits ON inhrelid = oid
          WHERE relnamespace = current_schema::regnamespace AND relname ~ '_idx[0-9]*$'),
        ranked AS (
          SELECT *, rank() OVER (PARTITION BY prefix ORDER BY parent) AS parent_rank,
            rank() OVER (PARTITION BY prefix ORDER BY relname) AS name_rank FROM member)
        SELECT concat(string_agg(format('ALTER INDEX %I RENAME TO renamed_%s;', source.relname, source.oid), ''),
          string_agg(format('ALTER INDEX renamed_%s RENAME TO %I;', source.oid, target.relname), ''))
        FROM ranked source JOIN ranked target
          ON (target.prefix, target.name_rank) = (source.prefix, source.parent_rank)); END $$
      """;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lockstep.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lockstep.seedCount", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void generatedChangesEqualNativeDdl(long seed) throws Exception {
    runSeed(seed, Strategy.COPY, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void generatedChangesEqualNativeDdlUnderAuto(long seed) throws Exception {
    runSeed(seed, Strategy.AUTO, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void generatedChangesFollowDirectDdlAfterTheVote(long seed) throws Exception {
    runSeed(seed, seed % 2 == 0 ? Strategy.COPY : Strategy.AUTO, true);
  }

  private static void runSeed(long seed, Strategy strategy, boolean adopted) throws Exception {
    DdlGenerator generator = new DdlGenerator(seed);
    try (TableFixture table =
        new TableFixture(POSTGRES, "t", SCHEMA, adopted).setStrategy(strategy)) {
      Connection control = table.openSession(POSTGRES.getAgentLogin());
      Jdbc.execute(control, "SET search_path = " + table.getControlNamespace());
      control.setAutoCommit(false);
      for (int index = 0; index < CHANGES_PER_SEED; index++) {
        String ddl = generateChange(generator, control);
        table.setNormalizationScript(ddl.contains(" TYPE ") ? SORT_INDEX_NAMES : "");
        try {
          runChange(table, control, generator, ddl);
        } catch (AssertionError | SQLException failure) {
          throw new AssertionError(
              "seed %d, change %d: %s%n%s".formatted(seed, index, ddl, failure), failure);
        }
      }
    }
  }

  /** Prefers statements that the control table accepts, so that most changes reach the copy. */
  private static String generateChange(DdlGenerator generator, Connection control)
      throws SQLException {
    StringBuilder ddl = new StringBuilder();
    for (int remaining = generator.pickCount(4); remaining > 0; remaining--) {
      String statement = generator.generateStatement();
      for (int retries = generator.pickCount(12) - 1;
          retries > 0 && findNativeFailure(control, ddl + statement).isPresent();
          retries--) {
        statement = generator.generateStatement();
      }
      ddl.append(statement).append("; ");
    }
    return ddl.toString();
  }

  private static void runChange(
      TableFixture table, Connection control, DdlGenerator generator, String ddl) throws Exception {
    ChangePlan plan;
    try {
      plan = table.planChange(ddl, Map.of());
    } catch (SQLException refusal) {
      assertThat(findNativeFailure(control, "TRUNCATE t; " + ddl))
          .as(refusal.getMessage())
          .contains(refusal.getSQLState());
      return;
    }
    ChangeExecution change = table.beginChange(plan);
    change.startBuild();
    // A row fails the change even if a later write removes it, so every state is a possible cause.
    boolean wasEverInvalid = findNativeFailure(control, ddl).isPresent();
    for (int index = 0; index < 2 * WRITES_PER_PHASE; index++) {
      if (index == WRITES_PER_PHASE) {
        TableFixture.waitForOutcome(change);
      }
      executeWrite(table, generator);
      wasEverInvalid = wasEverInvalid || findNativeFailure(control, ddl).isPresent();
    }
    try {
      change.prepare(TableFixture.NO_HOOK);
    } catch (SQLException rejection) {
      assertThat(wasEverInvalid).as(TableFixture.waitForFailure(change).message()).isTrue();
      table.abortAndCompare(change);
      return;
    }
    for (int index = 0; index < WRITES_PER_PHASE; index++) {
      executeWrite(table, generator);
    }
    if (table.getLayout().sharesNamespace()) {
      executeDirectDdl(table, control, generator, ddl);
      table.retrySwapAndCompare(change);
    } else {
      table.swapAndCompare(change);
    }
  }

  /** Executes some statements after which PostgreSQL still accepts {@code ddl}. */
  private static void executeDirectDdl(
      TableFixture table, Connection control, DdlGenerator generator, String ddl)
      throws SQLException {
    for (int remaining = generator.pickCount(6); remaining > 0; remaining--) {
      String statement = generator.generateStatement();
      if (findNativeFailure(control, statement + "; " + ddl).isEmpty()) {
        table.executeOnBoth(
            statement + (statement.contains(" TYPE ") ? ";" + SORT_INDEX_NAMES : ""));
      }
    }
  }

  private static void executeWrite(TableFixture table, DdlGenerator generator) {
    try {
      table.executeOnBoth(generator.generateWrite());
    } catch (SQLException rejection) {
      assertThat(rejection.getSQLState())
          .as(rejection.getMessage())
          .matches("2[23]...|42703|428C9");
    }
  }

  private static Optional<String> findNativeFailure(Connection control, String ddl)
      throws SQLException {
    try {
      Jdbc.execute(control, ddl);
      return Optional.empty();
    } catch (SQLException failure) {
      return Optional.of(failure.getSQLState());
    } finally {
      control.rollback();
    }
  }
}
