package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The positions of serial and identity sequences across a swap. */
class CutoverSequenceTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @ParameterizedTest
  @ValueSource(strings = {"serial", "int GENERATED ALWAYS AS IDENTITY"})
  void sequenceContinuesAboveEveryIssuedValue(String type) throws Exception {
    try (TableFixture numbered =
        new TableFixture(
            POSTGRES,
            "t",
            """
            CREATE TABLE t (day int, id %s, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1)
            """
                .formatted(type))) {
      ChangeExecution change = numbered.buildChange("ALTER TABLE t ALTER id TYPE bigint");
      change.prepare(NO_HOOK);
      numbered.executeOnBoth(
          "INSERT INTO t SELECT 0 FROM generate_series(1, 50); DELETE FROM t WHERE id > 5");
      // This open transaction locks only the sequence.
      numbered.openTransaction("SELECT nextval('t_id_seq')");
      numbered.swapAndCompare(change);
      assertThat(
              Jdbc.queryList(
                  numbered.openClient(),
                  "INSERT INTO t VALUES (0) RETURNING id",
                  row -> row.getLong(1)))
          .containsExactly(52L);
    }
  }

  @Test
  void swapSucceedsAfterAnIdentitySequenceHasExceededItsNewType() throws Exception {
    try (TableFixture numbered = createIdentityTable()) {
      ChangeExecution change = numbered.buildChange("ALTER TABLE t ALTER id TYPE smallint");
      change.prepare(NO_HOOK);
      numbered.queryNumber("SELECT setval('t_id_seq', 40000)");
      change.swap(NO_HOOK, SwapGate.NONE);
      assertThatThrownBy(() -> Jdbc.execute(numbered.openClient(), "INSERT INTO t VALUES (0)"))
          .hasMessageContaining("reached maximum value");
    }
  }

  @Test
  void refusesATypeThatAnIdentitySequenceHasExceeded() throws Exception {
    try (TableFixture numbered = createIdentityTable()) {
      numbered.queryNumber("SELECT setval('t_id_seq', 40000)");
      assertThatThrownBy(() -> numbered.beginChange("ALTER TABLE t ALTER id TYPE smallint"))
          .hasMessageContaining("40000 is out of bounds");
    }
  }

  private static TableFixture createIdentityTable() throws SQLException {
    return new TableFixture(
        POSTGRES,
        "t",
        """
        CREATE TABLE t (day int, id int GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (day, id))
          PARTITION BY RANGE (day);
        CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1)
        """);
  }
}
