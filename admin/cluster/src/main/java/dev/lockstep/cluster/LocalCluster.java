package dev.lockstep.cluster;

import dev.lockstep.common.NodeRole;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Starts and stops the nodes of a cluster that runs on this machine. */
public record LocalCluster(ClusterConnection connection) {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(4);

  /** The weight of 15 ordinary sessions. */
  private static final String SHARED_NODE_NICE_VALUE = "-12";

  /** With fewer shard nodes, the other nodes' weight would exceed that of all shards together. */
  private static final int MAX_UNWEIGHTED_SHARD_COUNT = 30;

  public List<LocalNode> getNodes() {
    return connection.config().nodes().stream()
        .map(node -> connection.getLocalNode(node.name()))
        .toList();
  }

  /** Starts every node that is not running, and returns when every shard serves. */
  public void start() throws IOException, InterruptedException {
    start(_ -> {});
  }

  /**
   * Like {@link #start()}, and periodically sends the progress to {@code log} from another thread.
   */
  public void start(Consumer<String> log) throws IOException, InterruptedException {
    List<LocalNode> nodes = getNodes();
    int shardCount = connection.config().listMemberIds().size();
    AtomicInteger answeringCount = new AtomicInteger();
    AtomicInteger servingCount = new AtomicInteger();
    try (PeriodicTask progress =
        new PeriodicTask(
            "startup progress",
            PROGRESS_INTERVAL,
            () ->
                log.accept(
                    "%d of %d nodes answer, %d of %d shards serve"
                        .formatted(
                            answeringCount.get(), nodes.size(), servingCount.get(), shardCount)))) {
      progress.start();
      startNodes(nodes, answeringCount::incrementAndGet);
      checkMembership();
      waitUntilServing(servingCount::incrementAndGet);
    }
  }

  /** The nodes of a cluster file that is newer than the data directories would never serve. */
  private void checkMembership() {
    long fileVersion = connection.config().membership().version();
    if (fileVersion > 0
        && connection.metadata().query(new Query.GetSummary(), STARTUP_TIMEOUT).membershipVersion()
            < fileVersion) {
      throw new IllegalStateException(
          "the cluster file has added or removed shards that the metadata does not know: run"
              + " cluster down, and restore the whole directory of the copy, with its"
              + " cluster.json");
    }
  }

  /** Starts {@code nodes}, and returns when each answers. */
  public void startNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    startNodes(nodes, () -> {});
  }

  private void startNodes(List<LocalNode> nodes, Runnable onNodeAnswered)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + STARTUP_TIMEOUT.toNanos();
    Parallel.forEach(
        nodes,
        node -> {
          ProcessHandle process = node.start();
          if (isOversubscribed() && node.config().role() != NodeRole.SHARD) {
            raiseSessionPriority(process);
          }
          while (connection.probeNode(node.config().name()).isEmpty()) {
            if (!process.isAlive() || System.nanoTime() > deadline) {
              List<String> log = Files.readAllLines(node.getLogFile());
              throw new IOException(
                  "%s did not start: %s (see %s)"
                      .formatted(
                          node.config().name(),
                          log.isEmpty() ? "no output" : log.getLast(),
                          node.getLogFile()));
            }
            Thread.sleep(200);
          }
          onNodeAnswered.run();
        });
  }

  private boolean isOversubscribed() {
    return connection.config().getNodes(NodeRole.SHARD).size()
        > Math.max(MAX_UNWEIGHTED_SHARD_COUNT, Runtime.getRuntime().availableProcessors());
  }

  /**
   * Linux divides the processors equally among sessions, and each PostgreSQL backend is one. The
   * nodes on which all shards depend would get a tenth of a processor each while every shard works.
   * See journal/local-scale.md.
   */
  private static void raiseSessionPriority(ProcessHandle process) {
    try {
      Files.writeString(
          Path.of("/proc", Long.toString(process.pid()), "autogroup"), SHARED_NODE_NICE_VALUE);
    } catch (IOException _) {
      // It requires CAP_SYS_NICE, and a kernel with CONFIG_SCHED_AUTOGROUP.
    }
  }

  /** Returns when every shard has a primary that serves. */
  public void waitUntilServing() throws IOException, InterruptedException {
    waitUntilServing(() -> {});
  }

  private void waitUntilServing(Runnable onShardServing) throws IOException, InterruptedException {
    if (connection.config().externalShards()
        && connection
            .metadata()
            .query(new Query.GetCatalog(), STARTUP_TIMEOUT)
            .tables()
            .isEmpty()) {
      // Agents attach to external servers only while a table is adopted.
      return;
    }
    Parallel.forEach(
        connection.config().listMemberIds(),
        shardId -> {
          if (!Polling.waitUntil(
              STARTUP_TIMEOUT, Duration.ofMillis(200), () -> connection.isShardServing(shardId))) {
            throw new IOException(
                "shard %d does not serve after %d s; see %s/logs"
                    .formatted(shardId, STARTUP_TIMEOUT.toSeconds(), connection.directory()));
          }
          onShardServing.run();
        });
  }

  /** Shuts every node down. Data stays. */
  public void stop() throws IOException, InterruptedException {
    // A coordinator would hand the primaries from one stopping node to the next.
    Parallel.forEach(
        getNodes().stream().filter(node -> node.config().role() == NodeRole.COORDINATOR).toList(),
        LocalNode::stop);
    Parallel.forEach(getNodes(), LocalNode::stop);
  }

  /** Kills every node. */
  public void kill() throws IOException, InterruptedException {
    Parallel.forEach(getNodes(), LocalNode::kill);
  }
}
