package dev.lockstep.shard.replica;

import dev.lockstep.common.Polling;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a healthy primary that was asked to resign can do so with a short interruption. That
 * requires standbys without replay lag, and a recent checkpoint, from which this server recovers
 * quickly. It also requires a metadata quorum, without which no successor is elected. Thread-safe.
 */
final class Switchover {
  private static final Logger LOG = LoggerFactory.getLogger(Switchover.class);
  private static final Duration MAX_REPLAY_LAG = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The coordinator repeats its request, so an older result is not used. */
  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(2);

  private final ReplicaEnvironment environment;
  private final int standbyCount;
  private final AtomicBoolean preparing = new AtomicBoolean();
  private volatile long resultExpiryNanos = System.nanoTime();
  private volatile boolean due;

  Switchover(ReplicaEnvironment environment, int standbyCount) {
    this.environment = environment;
    this.standbyCount = standbyCount;
  }

  /**
   * Handles one request of the coordinator without blocking.
   *
   * @param isUrgent skips the checkpoint, which could take minutes on a slow host
   */
  void handleRequest(boolean isUrgent) {
    if (isUrgent) {
      resultExpiryNanos = System.nanoTime() + MAX_RESULT_AGE.toNanos();
    }
    if (!due && preparing.compareAndSet(false, true)) {
      Thread.startVirtualThread(isPrepared() ? this::confirmQuorum : this::prepareServers);
    }
  }

  private boolean isPrepared() {
    return System.nanoTime() - resultExpiryNanos < 0;
  }

  private void confirmQuorum() {
    try {
      environment.cluster().readPlacement(environment.shardId());
      due = isPrepared();
    } catch (RuntimeException failure) {
      LOG.debug("cannot confirm the metadata quorum for the switchover", failure);
    } finally {
      preparing.set(false);
    }
  }

  /** Returns whether the primary must resign now. */
  boolean isDue() {
    return due;
  }

  private void prepareServers() {
    try (AdminSession session = new AdminSession(environment.server(), Duration.ZERO)) {
      if (awaitReplay(session)) {
        session.execute("CHECKPOINT");
        if (awaitReplay(session)) {
          resultExpiryNanos = System.nanoTime() + MAX_RESULT_AGE.toNanos();
        }
      }
    } catch (SQLException failure) {
      LOG.debug("cannot prepare the switchover", failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      preparing.set(false);
    }
  }

  /** Returns whether every standby replays a new commit within {@link #MAX_REPLAY_LAG}. */
  private boolean awaitReplay(AdminSession session) throws SQLException, InterruptedException {
    session.execute(
        "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'lockstep', '')");
    String lsn =
        session.queryOne("SELECT pg_current_wal_flush_lsn()::text", row -> row.getString(1));
    return Polling.waitUntil(
        MAX_REPLAY_LAG,
        POLL_INTERVAL,
        () ->
            session.queryOne(
                    "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= ?::pg_lsn",
                    row -> row.getInt(1),
                    lsn)
                == standbyCount);
  }
}
