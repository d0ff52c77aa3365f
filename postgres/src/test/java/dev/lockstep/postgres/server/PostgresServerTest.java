package dev.lockstep.postgres.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PostgresServerTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  @Test
  void keepsCommittedRowsThroughCrash() throws Exception {
    try (Connection connection = POSTGRES.getApplicationLogin().openConnection()) {
      Jdbc.execute(connection, "CREATE TABLE durable AS SELECT 7 AS id");
    }
    POSTGRES.crashAndRestart();
    try (Connection connection = POSTGRES.getAgentLogin().openConnection()) {
      assertThat(Jdbc.queryList(connection, "TABLE durable", row -> row.getInt(1)))
          .containsExactly(7);
    }
  }

  @Test
  void rejectsWrongPassword() {
    assertThatThrownBy(() -> POSTGRES.getAdminLogin().openConnection(Map.of("password", "wrong")))
        .hasMessageContaining("password authentication failed");
  }
}
