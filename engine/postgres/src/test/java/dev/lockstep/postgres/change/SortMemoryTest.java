package dev.lockstep.postgres.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SortMemoryTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @Test
  void memoryLimitsTheWorkerCount() {
    assertThat(SortMemory.limitWorkerCount(32, 768L << 20)).isEqualTo(2);
    assertThat(SortMemory.limitWorkerCount(32, 3L << 30)).isEqualTo(8);
    assertThat(SortMemory.limitWorkerCount(8, 8L << 30)).isEqualTo(8);
  }

  @Test
  void dependsOnTheHeapSizeOnlyForASerialBtreeBuild() throws Exception {
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(
          connection,
          "CREATE UNLOGGED TABLE public.\"on using\" (id int, v char(1000)) WITH (fillfactor ="
              + " 10)");
      String script =
          "CREATE INDEX \"on\" ON public.\"on using\" USING btree (id) WHERE v > 'using'";
      assertThat(SortMemory.computeMebibytes(connection, script, 1)).isEqualTo(4);

      // One row for each block gives 78 MiB.
      Jdbc.execute(connection, "INSERT INTO \"on using\" SELECT generate_series(1, 10000), ''");
      assertThat(SortMemory.computeMebibytes(connection, script, 1)).isEqualTo(5);
      assertThat(SortMemory.computeMebibytes(connection, script, 2)).isEqualTo(128);
      String withHashIndex = script + ";\n" + script.replace("btree", "hash");
      assertThat(SortMemory.computeMebibytes(connection, withHashIndex, 1)).isEqualTo(64);

      Jdbc.execute(connection, "SET temp_file_limit = '1MB'");
      assertThat(SortMemory.computeMebibytes(connection, script, 1)).isEqualTo(64);
    }
  }
}
