package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.model.InvalidRow;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL fires one set of statement triggers for all UPDATEs of a table in one statement. */
class RetainedRowMovementTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH other AS (UPDATE t SET day = 1 WHERE id = 1) UPDATE t SET n = 1 WHERE id = 2",
        "WITH other AS (UPDATE t SET n = 1 WHERE id = 2) UPDATE t SET day = 1 WHERE id = 1"
      })
  void rejectsOnlyTheMovedRowOfAStatementWithTwoUpdates(String statement) throws Exception {
    try (RetentionFixture fixture =
        new RetentionFixture(
            List.of(POSTGRES),
            "day int, id int, n int, v int, PRIMARY KEY (day, id)",
            "INSERT INTO t SELECT 0, i, 0, i FROM generate_series(1, 3) i")) {
      fixture.commitChange("ALTER TABLE t DROP v");
      fixture.executeWrite(statement + "; DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (1, 3)");
      fixture.startReplay();
      await()
          .atMost(TableFixture.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(fixture.getChange(0).getProgress().listInvalidRows())
                      .singleElement()
                      .extracting(InvalidRow::formatText, STRING)
                      .contains("(day, id)=(1, 1)", "an UPDATE moved the row"));

      fixture.executeWrite("DELETE FROM t WHERE id = 1");
      fixture.revertAndCompare();
    }
  }
}
