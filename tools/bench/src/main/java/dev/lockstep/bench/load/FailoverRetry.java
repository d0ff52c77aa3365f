package dev.lockstep.bench.load;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.change.SqlFailures;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Repeats a benchmark's unmeasured work on a shard. That work has no throttle, so a slow host can
 * lose its primary during it.
 */
public final class FailoverRetry {
  /** Work that connects to the current primary. A failed attempt can have taken effect. */
  @FunctionalInterface
  public interface Work {
    void execute(boolean isRepeated) throws SQLException, IOException, InterruptedException;
  }

  private static final int MAX_ATTEMPTS = 120;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private FailoverRetry() {}

  /** Throws the first permanent failure of {@code work}, or that of its last attempt. */
  public static void executeWork(Work work) throws SQLException, IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        work.execute(attempt > 1);
        return;
      } catch (SQLException | IOException failure) {
        if (attempt == MAX_ATTEMPTS || !isTransient(failure)) {
          throw failure;
        }
      } catch (IllegalStateException missingPrimary) {
        if (attempt == MAX_ATTEMPTS) {
          throw missingPrimary;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Returns whether a failover can have caused {@code failure} or its cause. */
  public static boolean isTransient(Throwable failure) {
    return failure instanceof SQLException sqlFailure
        ? SqlFailures.isTransient(sqlFailure)
            || SqlState.READ_ONLY_SQL_TRANSACTION.equals(sqlFailure.getSQLState())
        : failure.getCause() != null && isTransient(failure.getCause());
  }
}
