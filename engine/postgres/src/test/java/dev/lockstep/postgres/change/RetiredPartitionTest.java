package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cleanup drops large retired partitions one by one, and keeps those that a view reads. */
class RetiredPartitionTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @Test
  void resumesAfterADependentViewAndAFailedDrop() throws Exception {
    try (TableFixture table =
        new TableFixture(
            POSTGRES,
            "t",
            """
            CREATE TABLE t (day int, id int, padding char(1500) DEFAULT '', PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);
            CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2);
            INSERT INTO t SELECT i % 2, i FROM generate_series(1, 24000) i
            """)) {
      ChangeExecution change = table.beginChange("ALTER TABLE t ALTER id TYPE bigint");
      table.prepareChange(change);
      change.swap(NO_HOOK, SwapGate.NONE);
      String retired = table.getLayout().retiredNamespace();
      String queryRowCount = "SELECT count(*) FROM " + retired + ".t";

      table.executeIn(retired, "CREATE VIEW dependent AS TABLE t");
      assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "2BP01");
      assertThat(table.queryNumber(queryRowCount)).isEqualTo(24_000);
      table.executeIn(retired, "DROP VIEW dependent");

      Connection admin = table.openSession(POSTGRES.getAdminLogin());
      Jdbc.execute(
          admin,
          """
          CREATE FUNCTION public.refuse_drop() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            ASSERT NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND object_name = 'p1');
          END $$;
          CREATE EVENT TRIGGER refuse_drop ON sql_drop EXECUTE FUNCTION public.refuse_drop()
          """);
      assertThatThrownBy(change::cleanUp).hasFieldOrPropertyWithValue("SQLState", "P0004");
      assertThat(table.queryNumber(queryRowCount)).isEqualTo(12_000);
      Jdbc.execute(admin, "DROP EVENT TRIGGER refuse_drop");

      table.compareSwappedChange(change);
    }
  }
}
