package dev.lockstep.shard.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PartitionMeterTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private final PartitionMeter meter = new PartitionMeter(POSTGRES.getAdminLogin());

  @BeforeAll
  static void createPartition() throws SQLException {
    executeAndFlushCounters(
        """
        CREATE SCHEMA IF NOT EXISTS lockstep; CREATE SCHEMA lockstep_t1;
        CREATE TABLE lockstep.managed_table AS SELECT 1 AS table_id, NULL AS adopted_namespace;
        CREATE TABLE lockstep.managed_partition AS SELECT 1 AS table_id, 1 AS partition_id, 'p' AS partition_name;
        CREATE TABLE lockstep_t1.p (id integer)
        """);
  }

  @Test
  void countsTheWritesSinceTheStartOfAMeasurementOnce() throws Exception {
    meter.startMeasurement();
    executeAndFlushCounters("INSERT INTO lockstep_t1.p SELECT generate_series(1, 100)");
    assertThat(measureWriteRate()).isPositive().isLessThanOrEqualTo(100);
    assertThat(measureWriteRate()).isZero();
  }

  @Test
  void ignoresTheRowsOfACopyThatReplacedThePartition() throws Exception {
    meter.startMeasurement();
    executeAndFlushCounters(
        "DROP TABLE lockstep_t1.p; CREATE TABLE lockstep_t1.p AS SELECT generate_series(1, 100)"
            + " id");
    assertThat(measureWriteRate()).isZero();
  }

  private double measureWriteRate() throws SQLException, InterruptedException {
    return meter.measurePartitions().getFirst().writesPerSecond();
  }

  private static void executeAndFlushCounters(String script) throws SQLException {
    try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
      Jdbc.execute(connection, script + "; SELECT pg_stat_force_next_flush()");
    }
  }
}
