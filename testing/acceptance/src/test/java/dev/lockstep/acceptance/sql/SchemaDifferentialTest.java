package dev.lockstep.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Generated DDL leaves the rows, catalog and errors that it does on one PostgreSQL. */
class SchemaDifferentialTest {
  @RegisterExtension static final DifferentialFixture FIXTURE = new DifferentialFixture();

  private static final int CHANGE_COUNT = Integer.getInteger("lockstep.iterations", 30);

  @Test
  void appliesGeneratedChanges() throws Exception {
    StatementGenerator generator = new StatementGenerator(DifferentialFixture.SEED);
    try (DifferentialSession session = FIXTURE.openSession(Map.of("prepareThreshold", "0"))) {
      session.compareScript("schema.sql");
      int committedCount = 0;
      for (int change = 0; change < CHANGE_COUNT; change++) {
        for (int write = 0; write < 4; write++) {
          session.compareSql(generator.generateInsert());
          session.compareSql(generator.generateWrite());
        }
        committedCount += session.compareSql(generator.generateSchemaChange()) ? 1 : 0;
        session.compareSql(generator.generateQuery());
        session.compareScript("table-state.sql");
      }
      assertThat(committedCount).isBetween(CHANGE_COUNT / 4, CHANGE_COUNT - 1);
    }
  }
}
