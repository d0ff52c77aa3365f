package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.definition.DeparsedSql;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions whose deparsed text PostgreSQL parses into another tree. */
class DeparsedDefinitionTest {
  @RegisterExtension static final TemporaryPostgres SOURCE = new TemporaryPostgres();
  @RegisterExtension static final TemporaryPostgres TARGET = new TemporaryPostgres();

  private static final String COLUMNS =
      "day int, id int, n int, status varchar(20), PRIMARY KEY (day, id)";

  /** The rows exceed the size of a single-transaction copy. */
  private static final String DEFINITIONS =
      """
      INSERT INTO t SELECT 0, i, 1, 'new' FROM generate_series(1, 30000) i;
      ALTER TABLE t ADD CHECK (status IN ('new', 'done')), ADD CHECK (n BETWEEN 1 AND 5 AND n <> 3),
        ADD CONSTRAINT unvalidated CHECK (status NOT IN ('a', 'b')) NOT VALID;
      CREATE INDEX by_status ON t (n) WHERE status IN ('new', 'done')
      """;

  private static final String ADDITIONS =
      """
      ALTER TABLE t ADD CONSTRAINT added CHECK (status NOT IN ('x', 'y'));
      CREATE INDEX added_index ON t (status) WHERE n BETWEEN 1 AND 2 AND status IN ('new', 'x')
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status IN ('a', 'it''s (', '], AND') OR status NOT IN ('b', 'c')",
        "n BETWEEN 1 AND 5 AND n <> 3 AND id BETWEEN 1 AND 2",
        "n BETWEEN SYMMETRIC 1 AND id OR n = 3",
        "n IN (id, day) OR (n, id) <> (1, 2) OR n = 1",
        "(n, id) = (1, 2) AND status IN ('a', 'b') AND (n = 1 AND id = 2)",
        "(n, id) IS DISTINCT FROM (1, 2) OR n = 1",
        "n::numeric = ANY (ARRAY[1, id + 1, -2])",
        "array_to_string(ARRAY[status, 'a'], ',') <> '' AND status = ANY (ARRAY[status, 'a'])",
        "status::char(3) IN ('a', 'b') AND CASE WHEN status IN ('a', 'b') THEN true END",
      })
  void textsMatchThoseOfPostgres(String condition) throws SQLException {
    try (TableFixture table = new TableFixture(TARGET, "t", "CREATE TABLE t (" + COLUMNS + ")")) {
      String original = addConstraint(table, "original", "CHECK (" + condition + ")");
      String reparsed = addConstraint(table, "reparsed", original);

      assertThat(reparsed).isNotEqualTo(original);
      assertThat(DeparsedSql.normalizeText(original)).isEqualTo(reparsed);
      assertThat(DeparsedSql.normalizeText(reparsed)).isEqualTo(reparsed);
      assertThat(addConstraint(table, "preserved", DeparsedSql.preserveTree(original)))
          .isEqualTo(original);
    }
  }

  private static String addConstraint(TableFixture table, String name, String definition)
      throws SQLException {
    return table
        .queryValues(
            """
            ALTER TABLE t ADD CONSTRAINT %1$s %2$s;
            SELECT pg_get_constraintdef(oid) FROM pg_constraint
            WHERE conrelid = 't'::regclass AND conname = '%1$s'
            """
                .formatted(name, definition))
        .getFirst();
  }

  @Test
  void arraysWithATypeModifierCanBeCopied() throws Exception {
    try (TableFixture table = TableFixture.createStandardTable(TARGET, 30)) {
      table.executeOnBoth(
          """
          ALTER TABLE t ADD a varchar(9) DEFAULT 'a', ADD b varchar(9) DEFAULT 'b';
          ALTER TABLE t ADD pair text[] GENERATED ALWAYS AS (ARRAY[a, a]) STORED,
            ADD CHECK (v <> ALL (ARRAY[a, a])), ADD CHECK (a IN ('a'::varchar(3), 'b'::varchar(3)))
          """);
      table.commitChange(
          table.beginChange(
              "ALTER TABLE t ALTER b DROP DEFAULT, ALTER b TYPE text[] USING ARRAY[b]"));
      assertThat(table.queryValues("SELECT DISTINCT b || pair FROM t")).containsExactly("{b,a,a}");
    }
  }

  @Test
  void prettyTextIsNormalized() {
    assertThat(DeparsedSql.normalizeText("a::text = ANY (ARRAY['x'::character varying]::text[])"))
        .isEqualTo("a::text = ANY (ARRAY['x'::character varying::text])");
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void changePreservesDefinitions(Strategy strategy) throws Exception {
    String script =
        """
        CREATE TABLE t (%s) PARTITION BY RANGE (day);
        CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);
        """
            .formatted(COLUMNS);
    try (TableFixture table = new TableFixture(TARGET, "t", script + DEFINITIONS)) {
      table.commitAndCompare(table.setStrategy(strategy).beginChange(ADDITIONS));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, COPY", "true, COPY", "true, IN_PLACE"})
  void movePreservesDefinitions(boolean hasDdl, Strategy strategy) throws Exception {
    try (MoveFixture move = new MoveFixture(SOURCE, TARGET, COLUMNS, "p", DEFINITIONS)) {
      move.buildChange(hasDdl ? ADDITIONS : "", strategy);
      move.commitAndCompare("UPDATE t SET status = 'done' WHERE id = 1");
    }
  }
}
