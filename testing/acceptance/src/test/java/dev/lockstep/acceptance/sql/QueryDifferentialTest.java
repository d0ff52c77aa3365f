package dev.lockstep.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.Date;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Reads and writes through a gateway have the results of one PostgreSQL. */
class QueryDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  private static final int STATEMENT_COUNT = Integer.getInteger("lockstep.iterations", 400);

  @BeforeAll
  static void loadRows() throws Exception {
    StatementGenerator generator = new StatementGenerator(DifferentialFixture.SEED);
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareScript("schema.sql");
      for (int count = 0; count < 150; count++) {
        session.compareSql(generator.generateInsert());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "queries.sql",
        "writes.sql",
        "evaluation.sql",
        "syntax.sql",
        "frameworks.sql",
        "statement-values.sql"
      })
  void runsScript(String resourceName) throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      session.compareScript(resourceName);
    }
  }

  @ParameterizedTest
  @CsvSource({"preferQueryMode, simple, UTC", "prepareThreshold, -1, America/Los_Angeles"})
  void runsGeneratedStatements(String property, String value, String timeZone) throws Exception {
    StatementGenerator generator =
        new StatementGenerator(DifferentialFixture.SEED + property.hashCode());
    try (DifferentialSession session = FIXTURE.openSession(Map.of(property, value))) {
      session.compareSql("SET TIME ZONE '" + timeZone + "'");
      int acceptedCount = 0;
      for (int count = 0; count < STATEMENT_COUNT; count++) {
        String sql = count % 5 == 0 ? generator.generateWrite() : generator.generateQuery();
        acceptedCount += session.compareSql(sql) ? 1 : 0;
      }
      assertThat(acceptedCount).isGreaterThan(STATEMENT_COUNT * 3 / 4);
    }
  }

  @Test
  void runsStatementsOfTheGrammar() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of())) {
      GrammarFuzzer.createSharedTables(session);
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < Integer.getInteger("lockstep.connections", 4); index++) {
        GrammarFuzzer fuzzer = new GrammarFuzzer(FIXTURE, index);
        results.add(
            executor.submit(
                () -> {
                  fuzzer.compareStatements(STATEMENT_COUNT);
                  return null;
                }));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  @Test
  void splitInsertInfersOneTypeForARepeatedParameter() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of("stringtype", "unspecified"))) {
      session.compareSql("BEGIN");
      assertThat(
              session.compareSql(
                  """
                  INSERT INTO events (id, day, label) VALUES (-7001, '2024-03-01', ?::int), \
                  (-7002, '2024-03-02', $1), (-7003, '2024-03-03', $1) RETURNING label\
                  """,
                  "007"))
          .isTrue();
      session.compareSql("ROLLBACK");
    }
  }

  @Test
  void givesARelativeTimeParameterOneValue() throws Exception {
    try (DifferentialSession session = FIXTURE.openSession(Map.of("stringtype", "unspecified"))) {
      assertThat(session.compareSql("SELECT DISTINCT now() = ?, ?::text FROM events", "now", "now"))
          .isTrue();
    }
  }

  @Test
  void refusesACopyWhoseDefaultDependsOnTheShard() throws Exception {
    try (Connection gateway = FIXTURE.getGateway().openConnection(Map.of())) {
      Jdbc.execute(
          gateway,
          """
          CREATE TABLE audit (k int PRIMARY KEY, xid bigint DEFAULT txid_current()) PARTITION BY RANGE (k);
          CREATE TABLE audit_0 PARTITION OF audit FOR VALUES FROM (0) TO (1);
          CREATE TABLE audit_1 PARTITION OF audit FOR VALUES FROM (1) TO (2)
          """);
      CopyManager copies = gateway.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(
              () -> copies.copyIn("COPY audit (k) FROM STDIN", new StringReader("0\n1\n")))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
      assertThat(copies.copyIn("COPY audit FROM STDIN", new StringReader("0\t5\n1\t5\n")))
          .isEqualTo(2);
    }
  }

  @Test
  void fetchesInBatchesInsideTransaction() throws Exception {
    StatementGenerator generator = new StatementGenerator(DifferentialFixture.SEED);
    try (DifferentialSession session = FIXTURE.openSession(Map.of("defaultRowFetchSize", "17"))) {
      for (int count = 0; count < STATEMENT_COUNT / 4; count++) {
        session.compareOperation(
            "start a transaction",
            connection -> {
              connection.setAutoCommit(false);
              connection.rollback();
              return List.of();
            });
        session.compareSql(generator.generateWrite());
        session.compareSql(generator.generateQuery());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1"})
  void routesByParameters(String prepareThreshold) throws Exception {
    List<Object> keys =
        List.of(
            LocalDate.of(2024, 3, 4),
            Date.valueOf("2024-03-05"),
            Timestamp.valueOf("2024-03-06 10:00:00"),
            LocalDateTime.of(2024, 3, 3, 0, 0, 1),
            OffsetDateTime.parse("2024-03-04T15:00Z"));
    try (DifferentialSession session =
        FIXTURE.openSession(Map.of("prepareThreshold", prepareThreshold))) {
      for (String timeZone : List.of("UTC", "Asia/Tokyo")) {
        session.compareSql("SET TIME ZONE '" + timeZone + "'");
        for (Object key : keys) {
          for (String operator : List.of("=", "<", ">", ">=")) {
            String source = " FROM events WHERE day " + operator + " ?";
            assertThat(session.compareSql("SELECT count(*) + ?" + source, 1, key)).isTrue();
            assertThat(
                    session.compareSql(
                        "SELECT id" + source + " ORDER BY day, id LIMIT ? OFFSET ?", key, 9, 2L))
                .isTrue();
          }
        }
      }
    }
  }
}
