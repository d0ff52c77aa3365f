package dev.lockstep.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlConnectionTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private static final String OVERLOAD = "DO 'BEGIN RAISE too_many_connections; END'";

  private final AtomicInteger attemptCount = new AtomicInteger();

  private int executeFailingTwice(String failingSql, Duration retryTimeout) throws Exception {
    try (var control = new ControlConnection(POSTGRES.getAdminLogin(), retryTimeout)) {
      return control.executeWithRetry(connection -> executeAttempt(connection, failingSql));
    }
  }

  private int executeAttempt(Connection connection, String failingSql) throws SQLException {
    if (attemptCount.incrementAndGet() <= 2) {
      Jdbc.execute(connection, failingSql);
    }
    return Jdbc.queryOne(connection, "SELECT 7", row -> row.getInt(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {OVERLOAD, "SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(9)"})
  void repeatsARequestAfterATransientFailure(String failingSql) throws Exception {
    assertThat(executeFailingTwice(failingSql, Duration.ofMinutes(1))).isEqualTo(7);
    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void reportsADroppedTableAtOnce() {
    assertThatThrownBy(() -> executeFailingTwice("TABLE dropped", Duration.ofMinutes(1)))
        .hasFieldOrPropertyWithValue("SQLState", "42P01");
    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void reportsATransientFailureAfterTheTimeout() {
    assertThatThrownBy(() -> executeFailingTwice(OVERLOAD, Duration.ZERO))
        .hasFieldOrPropertyWithValue("SQLState", "53300");
  }
}
