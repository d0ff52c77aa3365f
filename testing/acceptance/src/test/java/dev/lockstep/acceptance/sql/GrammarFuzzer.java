package dev.lockstep.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Compares the statements of {@code statements.grammar} on a table of its own. */
record GrammarFuzzer(DifferentialFixture fixture, int index) {
  private static final List<String> KEY_COLUMNS = List.of("k", "day", "ts", "at");
  private static final int REPORT_INTERVAL = 2_500;
  private static final String COLUMNS =
      """
      k int, day date, ts timestamp, at timestamptz, v int, "is" int, "precision" int,
      hour interval, x numeric(8, 2), f float8, s text, label text COLLATE "und-x-icu",
      "user" text, flag boolean, tags int[], doc jsonb
      """;

  /** Creates the unpartitioned tables that all instances read. */
  static void createSharedTables(DifferentialSession session) {
    executeSql(session, "CREATE TABLE template (" + COLUMNS + ")");
    executeSql(
        session,
        """
        INSERT INTO template SELECT g, day, day + (g % 5) * interval '5 hours',
          (day + (g % 2) * interval '23 hours') AT TIME ZONE 'UTC', nullif(g * 5 % 7, 3), g % 4,
          g / 7, g % 3 * interval '50 min', nullif(g % 6, 2) * 1.25, g % 5 + 0.5,
          (ARRAY['a', 'B', 'é', ''])[g % 5], (ARRAY['b', 'A', 'ä'])[g % 4], (g % 3)::text,
          nullif(g % 3, 2) = 0, CASE WHEN g % 4 > 0 THEN ARRAY[g % 3, 2] END,
          jsonb_build_object('a', g % 4)
        FROM generate_series(0, 29) g, CAST(date '2024-03-01' + g AS date) AS day
        """);
    executeSql(session, "CREATE TABLE links (id int, t int)");
    executeSql(session, "INSERT INTO links VALUES (1, 5), (2, 10), (4, 25), (6, 99), (8, NULL)");
  }

  private static void executeSql(DifferentialSession session, String sql) {
    assertThat(session.compareSql(sql)).as(sql).isTrue();
  }

  void compareStatements(int statementCount) throws IOException, SQLException {
    Grammar grammar = new Grammar("statements.grammar");
    Random random = new Random(DifferentialFixture.SEED * 1_000 + index);
    String table = "fuzzed_" + index;
    try (DifferentialSession session =
        fixture.openSession(Map.of("preferQueryMode", index % 3 == 0 ? "simple" : "extended"))) {
      createTable(session, table);
      executeSql(session, "SET jit = off");
      int acceptedCount = 0;
      for (int count = 1; count <= statementCount; count++) {
        if (count % 100 == 0) {
          executeSql(
              session, "SET TIME ZONE " + (random.nextBoolean() ? "'UTC'" : "'America/New_York'"));
          executeSql(session, "SET transform_null_equals = " + random.nextBoolean());
        }
        acceptedCount +=
            session.compareUnlessRefused(
                    grammar.generateText("statement", random).replace("{table}", table))
                ? 1
                : 0;
        if (count % REPORT_INTERVAL == 0 || count == statementCount) {
          System.out.printf(
              "%s: %d statements, %d results compared, %d refused%n",
              table, count, acceptedCount, session.getRefusalCount());
        }
      }
      assertThat(acceptedCount).isGreaterThan(statementCount * 9 / 10);
    }
  }

  private void createTable(DifferentialSession session, String table) {
    String key = KEY_COLUMNS.get(index % KEY_COLUMNS.size());
    List<String> bounds =
        key.equals("k")
            ? List.of("MINVALUE", "10", "20", "MAXVALUE")
            : List.of("MINVALUE", "'2024-03-11'", "'2024-03-21'", "MAXVALUE");
    executeSql(session, "SET TIME ZONE 'UTC'");
    executeSql(
        session,
        "CREATE TABLE %s (%s, PRIMARY KEY (%s)) PARTITION BY RANGE (%s)"
            .formatted(table, COLUMNS, key, key));
    for (int number = 1; number < bounds.size(); number++) {
      executeSql(
          session,
          "CREATE TABLE %s_%d PARTITION OF %s FOR VALUES FROM (%s) TO (%s)"
              .formatted(table, number, table, bounds.get(number - 1), bounds.get(number)));
    }
    executeSql(session, "INSERT INTO " + table + " SELECT * FROM template");
  }
}
