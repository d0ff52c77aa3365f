package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Retention;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change is not retained if its inverse DDL would drop a partition's own object. */
class PartitionObjectCheckTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE INDEX ON t (v)                                | index "local_index"
          ALTER TABLE t ADD UNIQUE (day, v)                    | index "local_key"
          ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0) | constraint "positive"
          """)
  void refusesAChangeThatAttachesAnObject(String ddl, String description) {
    assertThatThrownBy(() -> previewRetainedChange(ddl))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("attaches " + description + " of partition \"p1\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON t (n)",
        "ALTER TABLE t ADD x int DEFAULT 1; CREATE INDEX ON t (x)",
        "ALTER TABLE t ADD CONSTRAINT other CHECK (id > 0)",
        "ALTER TABLE t RENAME v TO w"
      })
  void retainsAnyOtherChangeByInverseDdl(String ddl) throws Exception {
    ChangePlan plan = previewRetainedChange(ddl);
    assertThat(plan.retention()).isNotNull();
    assertThat(plan.retainsTables()).isFalse();
  }

  private static ChangePlan previewRetainedChange(String ddl) throws Exception {
    try (TableFixture table = TableFixture.createAdoptedTable(POSTGRES, 3)) {
      table.executeOnBoth(
          """
          CREATE INDEX local_index ON p1 (v);
          ALTER TABLE p1 ADD CONSTRAINT local_key UNIQUE (day, v), ADD CONSTRAINT positive CHECK (id > 0)
          """);
      ChangeEngine engine = new ChangeEngine(table.getEnvironment());
      ChangePlan plan =
          engine.planChange(
              table.getLayout(), List.of(ddl), Map.of(Retention.SETTING, "1h"), Strategy.AUTO);
      engine.estimateChange(0, table.getLayout(), plan);
      return plan;
    }
  }
}
