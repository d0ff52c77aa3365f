package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangePlan;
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
import org.junit.jupiter.params.provider.CsvSource;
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
      CREATE OR REPLACE FUNCTION public.get_time() RETURNS timestamptz STABLE LANGUAGE sql RETURN now();
      CREATE OR REPLACE FUNCTION public.read_time() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN now(); END'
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
        "ALTER TABLE t ALTER v TYPE timestamptz USING read_time()",
        "ALTER TABLE t ADD created timestamptz DEFAULT read_time()",
      })
  void irreproducibleConversionIsRefused(String ddl) throws Exception {
    try (TableFixture table = createTable(false)) {
      assertThatThrownBy(() -> table.planChange(ddl, Map.of()))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void volatileDefaultHasOneTransactionTime(boolean adopted) throws Exception {
    try (TableFixture table = createTable(adopted)) {
      ChangeExecution change =
          table.buildChange(
              "ALTER TABLE t ADD created timestamptz DEFAULT now() + random() * interval '0'");
      table.executeOnBoth("UPDATE t SET n = 1 WHERE id < 10");
      table.prepareChange(change);
      table.retrySwap(change, SwapGate.NONE);
      assertThat(table.queryValues("SELECT DISTINCT created FROM t")).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          extra_float_digits | 0   | ALTER n DROP DEFAULT | ADD r float8 DEFAULT '0.30000000000000004'
          extra_float_digits | 0   | ADD r real CHECK (r <= '16777215') | ALTER n TYPE bigint
          array_nulls        | off | ALTER n DROP DEFAULT | ADD tags text[] DEFAULT ARRAY['a', NULL]
          array_nulls        | off | ADD tags text[] CHECK (tags <> '{a,NULL}') | ALTER n TYPE bigint
          """)
  void settingThatWouldAlterAConstantIsRefused(
      String setting, String value, String setupAction, String action) throws Exception {
    try (TableFixture table = createTable(false)) {
      table.executeOnBoth("ALTER TABLE t " + setupAction);
      assertThatThrownBy(
              () ->
                  table
                      .getEngine()
                      .estimateChange(
                          0,
                          table.getLayout(),
                          table.planChange("ALTER TABLE t " + action, Map.of(setting, value))))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining("run SET " + setting);
      table.commitAndCompare(table.beginChange("ALTER TABLE t " + action));
    }
  }

  @Test
  void floatsAreConvertedWithTheOutputPrecisionOfTheSession() throws Exception {
    try (TableFixture table = createTable(false)) {
      ChangePlan plan =
          table.planChange(
              "ALTER TABLE t ALTER v TYPE text USING 0.1::float8 + 0.2 + n, ADD w text DEFAULT"
                  + " 0.1::float8 + 0.2",
              Map.of("extra_float_digits", "0"));
      table.getEngine().estimateChange(0, table.getLayout(), plan);
      table.commitChange(table.beginChange(plan));
      assertThat(table.queryValues("SELECT DISTINCT v || ' ' || w FROM t"))
          .containsExactly("0.3 0.3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER n TYPE bigint USING n ### 1",
        "ALTER n TYPE bigint USING apply_operator(n)",
        "ALTER n TYPE wrapper",
        "ADD total int DEFAULT add_offset((random() * 0)::int)"
      })
  void replacedFunctionThatNoConversionNamesFailsTheChange(String action) throws Exception {
    try (TableFixture table = createTable(false)) {
      table.executeIn(
          "public",
          """
          DROP TYPE IF EXISTS wrapper CASCADE; DROP OPERATOR IF EXISTS ### (int, int);
          CREATE TYPE wrapper AS (value int);
          CREATE FUNCTION wrap(int) RETURNS wrapper IMMUTABLE LANGUAGE sql AS 'SELECT ROW(add_offset($1))::wrapper';
          CREATE CAST (int AS wrapper) WITH FUNCTION wrap AS ASSIGNMENT;
          CREATE OR REPLACE FUNCTION add_both(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT add_offset($1 + $2)';
          CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = add_both);
          CREATE OR REPLACE FUNCTION apply_operator(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 ### 1'
          """);
      ChangeExecution change =
          table.buildChange("ALTER TABLE t ALTER n DROP DEFAULT; ALTER TABLE t " + action);
      defineOffset(2000);
      table.executeOnBoth("UPDATE t SET v = 'updated' WHERE id < 10");
      assertThat(TableFixture.waitForFailure(change).toString()).contains("get_offset(), which");
      table.abortAndCompare(change);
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

  @Test
  void writeSucceedsAfterAFunctionIsReplacedBetweenVoteAndSwap() throws Exception {
    try (TableFixture table = createTable(false)) {
      table.prepareChange(
          table.beginChange("ALTER TABLE t ALTER id TYPE bigint USING add_offset(id)"));
      defineOffset(3000);

      OpenBug.expectFailure(
          "windows-3: the mirror refuses writes while a conversion's function is replaced",
          "22P02",
          () -> table.executeIn(table.getLiveNamespace(), "DELETE FROM t"));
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
