package dev.lockstep.postgres.change.build.context;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Intent;
import dev.lockstep.postgres.change.BuildProgress.Failure;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries the transient failures of a change's background work, and keeps the first permanent one.
 * Thread-safe.
 */
public final class BuildFailures {
  /** Work that resumes from its checkpoints when it is repeated. */
  @FunctionalInterface
  public interface ResumableWork {
    void run() throws SQLException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(BuildFailures.class);
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 500;
  private static final int MAX_MESSAGE_LENGTH = 2_000;

  /** With a delay that doubles from one second, a shortage can last for 8.5 minutes. */
  private static final int MAX_AMBIGUOUS_RETRY_COUNT = 9;

  private final String logPrefix;
  private final Duration initialAmbiguousDelay;
  private final AtomicReference<@Nullable Failure> permanentFailure = new AtomicReference<>();
  private volatile @Nullable String retryReason;

  public BuildFailures(Intent intent) {
    this("change=" + intent.changeId() + " shard=" + intent.shardId(), Duration.ofSeconds(1));
  }

  BuildFailures(String logPrefix, Duration initialAmbiguousDelay) {
    this.logPrefix = logPrefix;
    this.initialAmbiguousDelay = initialAmbiguousDelay;
  }

  /** Returns {@code failure} with the partition's name, unless it is transient. */
  public static SQLException addPartitionName(String partitionName, SQLException failure) {
    return SqlFailures.isTransient(failure)
            || failure instanceof Checkpoints.UnexpectedStageException
        ? failure
        : new SQLException(
            "partition " + partitionName + ": " + SqlFailures.describeFailure(failure),
            failure.getSQLState(),
            failure);
  }

  public @Nullable Failure getPermanentFailure() {
    return permanentFailure.get();
  }

  public Optional<String> findRetryReason() {
    return Optional.ofNullable(retryReason);
  }

  /**
   * Repeats {@code work} until it returns, fails permanently or is interrupted. Work that finds the
   * change past its BUILDING stage has become unnecessary and also ends. A failure that {@linkplain
   * SqlFailures#isPossiblyDeterministic can be deterministic} becomes permanent if it recurs.
   */
  public void runWithRetries(ResumableWork work) {
    int ambiguousRetryCount = 0;
    try {
      for (long backoffMillis = MIN_BACKOFF_MILLIS;
          ;
          backoffMillis = Math.min(MAX_BACKOFF_MILLIS, backoffMillis * 2)) {
        try {
          work.run();
          return;
        } catch (SQLException failure) {
          if (Thread.currentThread().isInterrupted()
              || failure instanceof Checkpoints.UnexpectedStageException) {
            return;
          }
          boolean isAmbiguous = SqlFailures.isPossiblyDeterministic(failure);
          if (isAmbiguous
              ? ambiguousRetryCount == MAX_AMBIGUOUS_RETRY_COUNT
              : !SqlFailures.isTransient(failure)) {
            recordPermanentFailure(failure);
            return;
          }
          retryReason = "a retry after: " + SqlFailures.describeFailure(failure);
          LOG.info("{}: retrying after {}", logPrefix, SqlFailures.describeFailure(failure));
          Thread.sleep(
              isAmbiguous
                  ? initialAmbiguousDelay.multipliedBy(1L << ambiguousRetryCount++)
                  : Duration.ofMillis(backoffMillis));
          retryReason = null;
        }
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException defect) {
      LOG.error("{}: unexpected exception", logPrefix, defect);
      recordPermanentFailure(
          new SQLException("internal error: " + defect, SqlState.INTERNAL_ERROR, defect));
    }
  }

  /** Returns {@code failure}, after recording it unless it is transient. */
  public SQLException recordIfPermanent(SQLException failure) {
    if (!SqlFailures.isTransient(failure)) {
      recordPermanentFailure(failure);
    }
    return failure;
  }

  private void recordPermanentFailure(SQLException cause) {
    String message = SqlFailures.describeFailure(cause);
    Failure failure =
        new Failure(
            SqlFailures.getState(cause),
            message.length() > MAX_MESSAGE_LENGTH
                ? message.substring(0, MAX_MESSAGE_LENGTH) + "..."
                : message);
    if (permanentFailure.compareAndSet(null, failure)) {
      // The message can contain row values, which do not belong in a log.
      LOG.warn("{}: the build failed with SQLSTATE {}", logPrefix, failure.sqlState());
    }
  }
}
