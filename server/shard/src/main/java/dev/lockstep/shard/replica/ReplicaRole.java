package dev.lockstep.shard.replica;

import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.postgres.server.PostgresServer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica does while the term and the primary of its shard stay the same. It runs on a
 * virtual thread, where an interrupt also ends blocking socket reads.
 */
abstract sealed class ReplicaRole permits VoterRole, StandbyRole, PrimaryRole {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRole.class);
  private static final long MIN_RETRY_MILLIS = 20;
  private static final long MAX_RETRY_MILLIS = 1_000;

  final ReplicaEnvironment environment;
  final PostgresServer server;
  final ShardPlacement placement;
  private final Thread thread;
  private volatile boolean stopping;
  private volatile @Nullable String problem;

  ReplicaRole(ReplicaEnvironment environment, ShardPlacement placement) {
    this.environment = environment;
    this.server = environment.server();
    this.placement = placement;
    this.thread =
        Thread.ofVirtual().name("replica-" + placement.shardId()).unstarted(this::runUntilDone);
  }

  /** Does the work of the role. It is called again after an exception. */
  abstract void runAttempt() throws Exception;

  /** Returns the current status without blocking. Thread-safe. */
  abstract ReplicaStatus getStatus();

  /** Returns whether the running server is known not to be on an old disk. */
  abstract boolean isCaughtUp();

  final void start() {
    thread.start();
  }

  /** Interrupts the role and waits until it has released everything. */
  final void stop() throws InterruptedException {
    stopping = true;
    thread.interrupt();
    thread.join();
  }

  /** Sleeps, and also notices a stop whose interrupt was consumed by other code. */
  final void sleepUnlessStopped(long millis) throws InterruptedException {
    if (stopping) {
      throw new InterruptedException();
    }
    Thread.sleep(millis);
  }

  final @Nullable String getProblem() {
    return problem;
  }

  final void setProblem(@Nullable String description) {
    if (description != null && !stopping && !description.equals(problem)) {
      LOG.warn("shard={} term={} {}", placement.shardId(), placement.term(), description);
    }
    problem = description;
  }

  final void logEvent(String description) {
    LOG.info("shard={} term={} {}", placement.shardId(), placement.term(), description);
  }

  private void runUntilDone() {
    long startNanos = System.nanoTime();
    long delayMillis = 0;
    while (!stopping) {
      try {
        sleepUnlessStopped(delayMillis);
        runAttempt();
        return;
      } catch (Exception failure) {
        setProblem(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        delayMillis = Math.clamp(elapsedMillis / 10, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
      }
    }
  }
}
