package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy stores the values that PostgreSQL would, or it fails without an effect. */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
class ComputedValueTest {
  @RegisterExtension static final TemporaryPostgres SOURCE = new TemporaryPostgres();
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String DEFINE_OFFSET =
      """
      CREATE OR REPLACE FUNCTION public.get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql
        SET search_path = public AS 'BEGIN RETURN %d; END'
      """;

  private static final String FUNCTIONS =
      """
      CREATE OR REPLACE FUNCTION public.add_offset(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        SET search_path = public AS 'BEGIN RETURN $1 + get_offset(); END';
      CREATE OR REPLACE FUNCTION public.find_id(int) RETURNS int STABLE LANGUAGE sql RETURN $1;
      CREATE OR REPLACE FUNCTION public.get_time() RETURNS timestamptz STABLE LANGUAGE sql RETURN now()
      """;

  private static final String ADD_GENERATED =
      "ALTER TABLE t ADD total int GENERATED ALWAYS AS (public.add_offset(id)) STORED";

  @BeforeEach
  void createFunctions() throws SQLException {
    defineOffset(1000);
  }

  private static void defineOffset(int offset) throws SQLException {
    for (TemporaryPostgres server : new TemporaryPostgres[] {SOURCE, POSTGRES}) {
      try (Connection connection = server.getAgentLogin().openConnection()) {
        Jdbc.execute(connection, DEFINE_OFFSET.formatted(offset) + ";" + FUNCTIONS);
      }
    }
  }

  private static TableFixture createTable(boolean adopted) throws SQLException {
    return adopted
        ? TableFixture.createAdoptedTable(POSTGRES, 30)
        : TableFixture.createStandardTable(POSTGRES, 30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD number serial, ADD PRIMARY KEY (day, number);"
            + " ALTER TABLE t ALTER id DROP NOT NULL; ALTER TABLE t ALTER id TYPE int USING"
            + " nullif(id, 3)",
        "ALTER TABLE t ALTER id TYPE int USING find_id(id)",
        "ALTER TABLE t ALTER v TYPE timestamptz USING get_time()",
      })
  void irreproducibleConversionIsRefused(String ddl) throws Exception {
    try (TableFixture table = createTable(false)) {
      assertThatThrownBy(() -> table.planChange(ddl, Map.of()))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedFunctionFailsTheChange(boolean adopted) throws Exception {
    String ddl = "ALTER TABLE t ALTER id TYPE bigint USING add_offset(id)";
    try (TableFixture table = createTable(adopted)) {
      ChangeExecution change = table.buildChange(ddl);
      defineOffset(2000);
      table.executeOnBoth("DELETE FROM t WHERE id < 10");

      assertThat(TableFixture.waitForFailure(change).toString()).contains("get_offset(), which");
      table.abortAndCompare(change);

      ChangeExecution repetition = table.beginChange(ddl);
      table.prepareChange(repetition);
      table.executeOnBoth(
          "SET quote_all_identifiers = on; DELETE FROM t WHERE id = 10; RESET"
              + " quote_all_identifiers");
      defineOffset(3000);
      assertThatThrownBy(() -> table.executeIn(table.getLiveNamespace(), "DELETE FROM t"))
          .hasMessageContaining("was replaced");
      defineOffset(2000);
      table.retrySwapAndCompare(repetition);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedGeneratedValueIsNeverModified(boolean adopted) throws Exception {
    try (TableFixture table = createTable(adopted)) {
      table.executeOnBoth(ADD_GENERATED);
      defineOffset(2000);
      ChangeExecution change = table.beginChange("ALTER TABLE t ALTER n TYPE bigint");
      change.startBuild();

      assertThat(TableFixture.waitForFailure(change).toString())
          .contains("a copy would modify generated column \"total\"")
          .doesNotContain("boolean");
      table.abortAndCompare(change);

      change =
          table.beginChange(
              "ALTER TABLE t ALTER n TYPE bigint; ALTER TABLE t ALTER total DROP EXPRESSION");
      table.prepareChange(change);
      table.retrySwapAndCompare(change);
    }
  }

  @Test
  void moveNeverModifiesAStoredGeneratedValue() throws Exception {
    String script = ADD_GENERATED + "; INSERT INTO t VALUES (0, 1)";
    try (MoveFixture move =
        new MoveFixture(SOURCE, POSTGRES, "day int, id int, PRIMARY KEY (day, id)", "p", script)) {
      defineOffset(2000);
      move.beginChange("", Strategy.COPY);
      move.getTarget().startBuild();

      assertThat(TableFixture.waitForFailure(move.getTarget()).toString())
          .contains("generated column \"total\"");
    }
  }

  @Test
  void moveKeepsTheRepresentationOfAnUpdatedKey() throws Exception {
    String columns = "day int, id numeric, PRIMARY KEY (day, id)";
    try (MoveFixture move =
        new MoveFixture(SOURCE, POSTGRES, columns, "p", "INSERT INTO t VALUES (0, 1.0)")) {
      move.buildChange("", Strategy.COPY);
      move.commitAndCompare("UPDATE t SET id = 1.000");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void arrayConstructorIsAssignedAsAWhole(boolean adopted) throws Exception {
    try (TableFixture table = createTable(adopted)) {
      ChangeExecution change =
          table.beginChange("ALTER TABLE t ALTER v TYPE int[] USING ARRAY[n::float8, 2.5]");
      table.prepareChange(change);
      table.retrySwapAndCompare(change);
    }
  }

  @Test
  void fieldOfARowConstructorIsNotTruncated() throws Exception {
    String ddl = "ALTER TABLE t ALTER v TYPE labeled USING (ROW(v, '7'), NULL)";
    try (TableFixture table = createTable(false)) {
      table.executeIn(
          "public",
          "CREATE TYPE code AS (digit varchar(1), n int); CREATE TYPE labeled AS (c code, l text)");
      ChangeExecution change = table.beginChange(ddl);
      change.startBuild();

      assertThat(TableFixture.waitForFailure(change).sqlState()).isEqualTo("22001");
      table.abortAndCompare(change);

      table.executeOnBoth("DELETE FROM t WHERE id > 9");
      table.commitAndCompare(table.beginChange(ddl));
    }
  }
}
