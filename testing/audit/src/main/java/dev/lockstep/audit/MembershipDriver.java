package dev.lockstep.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/** Drains nodes, and adds shards, rebalances and removes shards in turn. */
final class MembershipDriver {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(25);

  private static final String ADD_SHARDS = "cluster add-shards --count 2";

  private final Cluster cluster;
  private final Lock changeLock;
  private final Random random = new Random();
  private int stepCount;

  /** {@code changeLock} excludes the other changes, as a series of moves requires. */
  MembershipDriver(Cluster cluster, Lock changeLock) {
    this.cluster = cluster;
    this.changeLock = changeLock;
  }

  void drainNode() throws IOException, InterruptedException {
    Thread.sleep(STEP_INTERVAL);
    // The nodes of shard 0 never leave the cluster.
    JsonNode replicas = cluster.readStatus().path("shards").path(0).path("replicas");
    String name = replicas.path(random.nextInt(replicas.size())).path("node").asText();
    cluster.completeCommand("cluster drain " + name, RETRY_TIMEOUT);
    Thread.sleep(5000);
    cluster.completeCommand("cluster undrain " + name, RETRY_TIMEOUT);
  }

  void changeMembership(BooleanSupplier isRunning) throws IOException, InterruptedException {
    // The first three steps fit into a default run; later ones leave more time for changes.
    Thread.sleep(STEP_INTERVAL.multipliedBy(stepCount < 3 ? 1 : 2));
    if (stepCount % 3 == 0
        && isRunning.getAsBoolean()
        && cluster.runCommand(ADD_SHARDS).exitCode() == 0) {
      stepCount++; // It succeeded beside the changes, which may also make it give up.
      return;
    }
    changeLock.lockInterruptibly();
    try {
      if (isRunning.getAsBoolean()) {
        cluster.completeCommand(
            switch (stepCount++ % 3) {
              case 0 -> ADD_SHARDS;
              case 1 -> "rebalance";
              default -> "cluster remove-shards " + chooseShardIds();
            },
            RETRY_TIMEOUT);
      }
    } finally {
      changeLock.unlock();
    }
  }

  /** Returns the newest shard and a random other one, except shard 0. */
  private String chooseShardIds() throws IOException, InterruptedException {
    JsonNode shards = cluster.readStatus().path("shards");
    return shards.path(random.nextInt(1, shards.size() - 1)).path("id")
        + " "
        + shards.path(shards.size() - 1).path("id");
  }
}
