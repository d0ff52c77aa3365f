package dev.lockstep.postgres.change.build.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.BuildProgress.Failure;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildFailuresTest {
  @RegisterExtension static final TemporaryPostgres POSTGRES = new TemporaryPostgres();

  private final BuildFailures failures = new BuildFailures("test", Duration.ofNanos(1));

  @Test
  void sortThatExceedsTempFileLimitIsNotRetried() {
    assertThat(
            countAttempts(
                2,
                """
                SET temp_file_limit = '64kB'; SET work_mem = '64kB';
                SELECT FROM generate_series(1, 100000) i ORDER BY -i
                """))
        .isEqualTo(1);
    assertThat(failures.getPermanentFailure().message()).contains("temp_file_limit");
  }

  @ParameterizedTest
  @CsvSource({"53100, 9, 10,", "53200, 9, 10,", "53100, 11, 10, 53100", "53200, 11, 10, 53200"})
  void shortageFailsTheBuildOnlyIfItPersists(
      String state, int failureCount, int expectedAttemptCount, String expectedState) {
    assertThat(countAttempts(failureCount, "DO $$ BEGIN RAISE SQLSTATE '" + state + "'; END $$"))
        .isEqualTo(expectedAttemptCount);
    Failure failure = failures.getPermanentFailure();
    assertThat(failure == null ? null : failure.sqlState()).isEqualTo(expectedState);
  }

  @Test
  void lostConnectionHasNoRetryLimit() {
    assertThat(countAttempts(10, "SELECT pg_terminate_backend(pg_backend_pid())")).isEqualTo(11);
    assertThat(failures.getPermanentFailure()).isNull();
  }

  /** Runs work whose first {@code failureCount} attempts execute {@code failingSql}. */
  private int countAttempts(int failureCount, String failingSql) {
    AtomicInteger attemptCount = new AtomicInteger();
    failures.runWithRetries(
        () -> {
          if (attemptCount.incrementAndGet() <= failureCount) {
            try (Connection connection = POSTGRES.getAdminLogin().openConnection()) {
              Jdbc.execute(connection, failingSql);
            }
          }
        });
    return attemptCount.get();
  }
}
