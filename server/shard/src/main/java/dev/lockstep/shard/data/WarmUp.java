package dev.lockstep.shard.data;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.shard.batch.SyntheticWrites;
import dev.lockstep.shard.resources.ShardResources;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.io.EventLoop;
import dev.lockstep.wire.link.LinkException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a quiet shard for the clients of a partition that moves to it. Thread-safe. */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** Half of the idle timeout of pooled connections. */
  private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(30);

  private static final int BATCH_CONNECTION_COUNT = 8;
  private static final int SESSION_CONNECTION_COUNT = 16;

  private final ShardResources resources;
  private CompletableFuture<Boolean> lastRun = CompletableFuture.completedFuture(false);
  private long nextRunNanos = System.nanoTime();
  private volatile boolean compiled;

  WarmUp(ShardResources resources) {
    this.resources = resources;
  }

  /** See {@link DataService#startWarmUp}. */
  synchronized CompletableFuture<Boolean> startIfDue(String table) {
    if (lastRun.isDone() && System.nanoTime() - nextRunNanos >= 0) {
      nextRunNanos = System.nanoTime() + REPEAT_INTERVAL.toNanos();
      lastRun = CompletableFuture.supplyAsync(() -> runWarmUp(table), EventLoop::startThread);
    }
    return lastRun;
  }

  private boolean runWarmUp(String table) {
    PostgresLogin login = resources.getClientLogin(ClientLogin.APPLICATION);
    String query = "SET LOCAL lock_timeout = '20ms'; SELECT FROM " + table;
    try {
      // Only the generic plans of batches need the metadata of every partition.
      resources
          .getBatchPool()
          .prepareConnections(login, BATCH_CONNECTION_COUNT, query + " LIMIT 0");
      resources
          .getSessionPool()
          .prepareConnections(login, SESSION_CONNECTION_COUNT, query + " WHERE false");
      if (!compiled) {
        compiled = SyntheticWrites.runWrites(resources) > 0;
      }
      return compiled;
    } catch (IOException | InterruptedException | PostgresException | LinkException failure) {
      LOG.info(
          "shard={} did not complete its warm-up: {}", resources.getShardId(), failure.toString());
      return false;
    }
  }
}
