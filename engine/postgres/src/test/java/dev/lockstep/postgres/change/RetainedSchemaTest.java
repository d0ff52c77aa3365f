package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A revert restores the table's whole definition, or the submission refuses the retention. */
class RetainedSchemaTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static RetentionFixture createFixture(String columns, String script) throws SQLException {
    return new RetentionFixture(List.of(POSTGRES), columns, script);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE t ALTER v TYPE int USING v * 100 | USING v * 100 is not a plain cast",
        "ALTER TABLE t ALTER v TYPE int USING v::int * 100 | is not a plain cast",
        "ALTER TABLE t ALTER v TYPE bool USING v::int::bool AND true | is not a plain cast",
        "ALTER TABLE t ALTER v TYPE int USING CAST(id AS int) | is not a plain cast",
        "ALTER TABLE t ALTER at TYPE time | cannot cast type time without time zone",
        "ALTER TABLE t ALTER id TYPE real | primary key",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (day, id, v) | primary key",
        "ALTER TABLE t ALTER twice DROP EXPRESSION | column \"twice\" becomes writable",
        "ALTER SEQUENCE t_id_seq AS bigint | both schemas use the same sequences"
      })
  void refusesAChangeWhoseWritesCannotBeApplied(String ddl, String reason) throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            "day int, id serial, v numeric, at timestamp, twice int GENERATED ALWAYS AS (day * 2)"
                + " STORED, PRIMARY KEY (day, id)",
            "")) {
      assertThatThrownBy(() -> fixture.planChange(ddl))
          .hasFieldOrPropertyWithValue("SQLState", "0A000")
          .hasMessageContaining(reason);
    }
  }

  @Test
  void castsNewValuesBack() throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            """
            day int, id int, position text, kind varchar(3), "a%'?" timestamptz, document json, tags int[],
            twice int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (day, id)
            """,
            """
            INSERT INTO t SELECT 0, i, '007', 'abc', '2027-01-02 03:04Z', '{"b": 1,  "a": 2}', '{1,2}'
            FROM generate_series(1, 3) i
            """)) {
      fixture.commitChange(
          """
          ALTER TABLE t ALTER position TYPE int USING CAST(position AS bigint)::int, ALTER kind TYPE text,
            ALTER "a%'?" TYPE date, ALTER document TYPE jsonb USING document::jsonb, ALTER tags TYPE numeric(5, 1)[];
          ALTER TABLE t RENAME kind TO state; ALTER TABLE t RENAME id TO kind
          """);
      String values =
          "position = 8, \"a%'?\" = '2027-05-06', document = '{\"c\": 3}', tags = '{4}'";
      fixture.executeWrite(
          "UPDATE t SET state = 'x', "
              + values
              + " WHERE kind = 1; UPDATE t SET kind = 9 WHERE kind = 2",
          "UPDATE t SET kind = 'x', " + values + " WHERE id = 1; UPDATE t SET id = 9 WHERE id = 2");
      fixture.startReplay();

      fixture.execute(0, "INSERT INTO t (day, kind, state) VALUES (1, 1, 'long')");
      TableFixture.waitUntil(() -> !fixture.getChange(0).getProgress().listInvalidRows().isEmpty());
      assertThat(fixture.getChange(0).getProgress().listInvalidRows().getFirst().formatText())
          .contains("partition p1: row (day, kind)=(1, 1): value too long");
      fixture.execute(0, "DELETE FROM p1");
      fixture.revertAndCompare();
    }
  }

  @Test
  void restoresEnumsAndDomains() throws Exception {
    try (Connection connection = POSTGRES.getAgentLogin().openConnection()) {
      Jdbc.execute(
          connection,
          """
          CREATE TYPE public.old_color AS ENUM ('red', 'blue'); CREATE TYPE public.new_color AS ENUM ('blue', 'red', 'green');
          CREATE DOMAIN public.required AS int NOT NULL DEFAULT 4
          """);
    }
    try (RetentionFixture fixture =
        createFixture(
            "day int, id required, color old_color, kept required, dropped required, PRIMARY KEY"
                + " (day, id)",
            "INSERT INTO t VALUES (0, 1, 'red', 1, 1), (0, 2, 'red', 2, 2), (0, 3, 'red', 3, 3)")) {
      fixture.commitChange(
          "ALTER TABLE t ALTER color TYPE new_color USING color::text::new_color, DROP dropped");
      fixture.executeWrite(
          "UPDATE t SET color = 'blue' WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t"
              + " (day, id) VALUES (1, 1)");
      fixture.revertAndCompare();
    }
  }

  @Test
  void continuesTheSequences() throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            """
            day int, id int GENERATED ALWAYS AS IDENTITY (CYCLE), kept serial, dropped serial, v numeric,
            PRIMARY KEY (day, id)
            """,
            "INSERT INTO t (day, v) VALUES (0, 1.5), (1, 2.5)")) {
      fixture.commitChange(
          "ALTER TABLE t ALTER id TYPE bigint, ALTER v TYPE int, DROP dropped, ADD added serial");
      fixture.executeWrite("INSERT INTO t (day, v) VALUES (0, 3); UPDATE t SET kept = -kept");
      fixture.revertAndCompare();

      fixture.executeWrite("INSERT INTO t (day, v) VALUES (1, 4.5)");
      fixture.getTable().assertEqualToControl();
    }
  }

  @Test
  void firesAClientTriggerOnlyForClientWrites() throws Exception {
    try (Connection connection = POSTGRES.getAgentLogin().openConnection()) {
      Jdbc.execute(
          connection,
          """
          CREATE FUNCTION public.count_write() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.write_count := floor(NEW.write_count) + 1; RETURN NEW; END'
          """);
    }
    try (RetentionFixture fixture =
        createFixture(
            "day int, id int, write_count numeric DEFAULT 0, v int, PRIMARY KEY (day, id)",
            """
            INSERT INTO t VALUES (0, 1, 0.25), (0, 2, 0.25);
            CREATE TRIGGER count_write BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION count_write()
            """)) {
      fixture.commitChange("ALTER TABLE t ALTER write_count TYPE int");
      fixture.executeWrite("UPDATE t SET v = 1 WHERE id = 1; INSERT INTO t VALUES (1, 1)");
      fixture.revertAndCompare();

      fixture.executeWrite("UPDATE t SET v = 2");
      fixture.getTable().assertEqualToControl();
    }
  }

  @Test
  void rejectsARowFromAnotherPartitionUntilItIsInsertedAgain() throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            "day int, id int, v int, PRIMARY KEY (day, id)",
            "INSERT INTO t SELECT 0, i, i FROM generate_series(1, 4) i")) {
      fixture.commitChange("ALTER TABLE t DROP v");
      // Only the last of these statements moves a row.
      fixture.executeWrite(
          """
          UPDATE t SET day = 0; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (1, 2);
          INSERT INTO t VALUES (0, 3), (1, 3) ON CONFLICT (day, id) DO UPDATE SET day = excluded.day;
          UPDATE t SET day = 1 WHERE id = 1
          """);
      fixture.startReplay();
      waitForMovedRow(fixture, "(day, id)=(1, 1)", "delete it and insert it again");

      fixture.executeWrite("UPDATE t SET id = 9 WHERE id = 1");
      waitForMovedRow(fixture, "(day, id)=(1, 9)", "delete it and insert it again");

      fixture.executeWrite("DELETE FROM t WHERE id = 9; INSERT INTO t VALUES (1, 9)");
      fixture.revertAndCompare();
    }
  }

  @Test
  void rejectsARowThatATriggerMovesUntilItsConvertedColumnsAreAssigned() throws Exception {
    try (Connection connection = POSTGRES.getAgentLogin().openConnection()) {
      Jdbc.execute(
          connection,
          "CREATE FUNCTION public.set_day() RETURNS trigger LANGUAGE plpgsql AS"
              + " 'BEGIN NEW.day := 1; RETURN NEW; END'");
    }
    try (RetentionFixture fixture =
        createFixture(
            "day int, id int, v numeric, w numeric, PRIMARY KEY (day, id)",
            """
            INSERT INTO t VALUES (0, 1, 1.25, 2.25), (0, 2, 1.25, 2.25);
            CREATE TRIGGER set_day BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION set_day()
            """)) {
      fixture.commitChange("ALTER TABLE t ALTER v TYPE int, ALTER w TYPE int");
      fixture.executeWrite("UPDATE t SET id = 3 WHERE id = 1; UPDATE t SET v = 5 WHERE id = 3");
      fixture.startReplay();
      waitForMovedRow(fixture, "(day, id)=(1, 3)", "assign each of its converted columns");

      fixture.executeWrite("UPDATE t SET w = 2 WHERE id = 3");
      fixture.revertAndCompare();
    }
  }

  @Test
  void failsTheHandoffIfARowMovesAfterTheVote() throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            "day int, id int, v int, PRIMARY KEY (day, id)", "INSERT INTO t VALUES (0, 1, 1)")) {
      fixture.commitChange("ALTER TABLE t DROP v");
      fixture.prepareRevert();
      fixture.execute(0, "UPDATE t SET day = 1");

      assertThatThrownBy(fixture::handOffAllShards)
          .hasMessageContaining("(day, id)=(1, 1): an UPDATE moved the row");
    }
  }

  private static void waitForMovedRow(RetentionFixture fixture, String key, String remedy) {
    await()
        .atMost(TableFixture.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fixture.getChange(0).getProgress().listInvalidRows())
                    .singleElement()
                    .extracting(InvalidRow::formatText, STRING)
                    .contains(key, "an UPDATE moved the row from another partition", remedy));
  }

  @Test
  void refusesDirectWritesToTheRetainedTables() throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            "day int, id int, v int, PRIMARY KEY (day, id)", "INSERT INTO t VALUES (0, 1, 1)")) {
      fixture.commitChange("ALTER TABLE t DROP v");
      for (String name : List.of("t", "p0")) {
        assertThatThrownBy(
                () ->
                    fixture.execute(
                        0, "DELETE FROM " + fixture.getRetainedNamespace() + "." + name))
            .hasMessageContaining("it is retained for a revert");
      }
      fixture.revertAndCompare();
    }
  }

  @Test
  void leavesNothingIfTheRetainedChangeAborts() throws Exception {
    try (RetentionFixture fixture =
        createFixture(
            "day int, id int, v int, PRIMARY KEY (day, id)", "INSERT INTO t VALUES (0, 1, 1)")) {
      fixture.prepareChange("ALTER TABLE t DROP v");
      fixture.abortAndCleanUp();
      fixture.getTable().assertEqualToControl();
    }
  }
}
