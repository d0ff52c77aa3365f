package dev.lockstep.coordinator.failover;

import dev.lockstep.client.GatewayMethods;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.FailoverPlanner;
import dev.lockstep.core.failover.GatewayProbe;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Topology;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link FailoverPlanner} while this coordinator holds the lease or expects to. The planner
 * is confined to one thread that never blocks on the network: replies reach it through a queue.
 */
public final class FailoverDriver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverDriver.class);
  private static final long TICK_MILLIS = 25;
  private static final long SWITCHOVER_TICK_MILLIS = 2;
  private static final long REFRESH_INTERVAL_MILLIS = 1_000;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final long GATEWAY_PROBE_INTERVAL_MILLIS = 1_000;
  private static final Duration GATEWAY_PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final RpcClient rpc;
  private final MetadataClient metadata;
  private final FailoverPlanner planner = new FailoverPlanner(0);
  private final BlockingQueue<Runnable> replies = new LinkedBlockingQueue<>();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("failover").unstarted(this::runPlanner);
  private volatile boolean reachesMostNodes = true;

  /** 0 until the lease is held. */
  private volatile long epoch;

  private boolean metadataCallPending;
  private long nextGatewayProbeMillis = Long.MIN_VALUE;
  private long nextRefreshMillis = Long.MIN_VALUE;

  private FailoverDriver(RpcClient rpc, MetadataClient metadata) {
    this.rpc = rpc;
    this.metadata = metadata;
  }

  /** Starts to probe all shard nodes. It sends no command before {@link #assumeLease}. */
  public static FailoverDriver start(NodeContext context) {
    MetadataClient metadata = new MetadataClient(context.cluster(), context.rpcClient());
    FailoverDriver driver = new FailoverDriver(context.rpcClient(), metadata);
    driver.thread.start();
    return driver;
  }

  /** Starts to supervise all shards under {@code heldEpoch}. Thread-safe. */
  public void assumeLease(long heldEpoch) {
    replies.add(
        () -> {
          planner.setEpoch(heldEpoch);
          epoch = heldEpoch;
        });
  }

  /** Returns whether more than half of the shard nodes answer its probes. Thread-safe. */
  public boolean reachesMostNodes() {
    return reachesMostNodes;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runPlanner() {
    try {
      while (true) {
        while (!replies.isEmpty()) {
          replies.remove().run();
        }
        long nowMillis = readClockMillis();
        planner
            .planProbes(nowMillis)
            .forEach(task -> Thread.startVirtualThread(() -> sendProbe(task)));
        probeGatewaysIfDue(nowMillis);
        reachesMostNodes = planner.reachesMostNodes(nowMillis);
        if (!metadataCallPending) {
          startMetadataCall(nowMillis);
        }
        Thread.sleep(planner.hasSwitchover() ? SWITCHOVER_TICK_MILLIS : TICK_MILLIS);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendProbe(FailoverPlanner.ProbeTask task) {
    try {
      ReplicaProbe.Response response =
          rpc.call(task.nodeName(), ReplicaMethods.PROBE, task.request(), PROBE_TIMEOUT);
      replies.add(() -> planner.recordResponse(task.nodeName(), response, readClockMillis()));
    } catch (RpcException failure) {
      boolean refused = failure.getKind() == RpcException.Kind.NOT_EXECUTED;
      replies.add(() -> planner.recordFailure(task.nodeName(), refused, readClockMillis()));
    }
  }

  /** A gateway that does not answer, or runs a release without this method, has no report. */
  private void probeGatewaysIfDue(long nowMillis) {
    if (nowMillis < nextGatewayProbeMillis) {
      return;
    }
    nextGatewayProbeMillis = nowMillis + GATEWAY_PROBE_INTERVAL_MILLIS;
    GatewayProbe probe = planner.buildGatewayProbe();
    List<NodeConfig> gateways = rpc.getCluster().getNodes(NodeRole.GATEWAY);
    for (NodeConfig gateway : gateways) {
      var _ =
          rpc.callAsync(gateway.name(), GatewayMethods.PROBE, probe, GATEWAY_PROBE_TIMEOUT)
              .thenAccept(
                  response ->
                      replies.add(
                          () ->
                              planner.recordGatewayResponse(
                                  gateway.name(), gateways.size(), response, readClockMillis())));
    }
  }

  private void startMetadataCall(long nowMillis) {
    List<PlacementCommand> commands = new ArrayList<>();
    if (epoch != 0) {
      commands.addAll(planner.planElections(nowMillis, System.currentTimeMillis()));
    }
    commands.forEach(command -> LOG.info("epoch={} {}", epoch, command));
    if (nowMillis >= nextRefreshMillis) {
      nextRefreshMillis = nowMillis + REFRESH_INTERVAL_MILLIS;
      // Metadata replicas can fail together with primaries.
      metadata.checkReplicas();
      List<PlacementCommand.ReplicatedPosition> positions =
          planner.collectAdvancedPositions(nowMillis);
      if (epoch != 0 && !positions.isEmpty()) {
        commands.addFirst(new PlacementCommand.RecordPositions(positions));
      }
    } else if (commands.isEmpty()) {
      return;
    }
    metadataCallPending = true;
    Thread.startVirtualThread(() -> executeAndRefresh(commands));
  }

  private void executeAndRefresh(List<PlacementCommand> commands) {
    try {
      commands.forEach(metadata::execute);
      Topology topology = metadata.query(new Query.GetTopology());
      replies.add(() -> planner.updateTopology(topology));
      // A switch of primaries discards running index builds, so it waits until no change runs.
      boolean rebalanceAllowed =
          topology.listRunningShards().stream()
                  .anyMatch(shard -> !shard.replicas().getFirst().equals(shard.primary()))
              && metadata.query(new Query.GetShardView(0, List.of())).changes().isEmpty();
      replies.add(() -> planner.setRebalanceAllowed(rebalanceAllowed));
    } catch (MetadataUnavailableException failure) {
      LOG.warn("epoch={} cannot supervise shards: {}", epoch, failure.getMessage());
      replies.add(() -> planner.setRebalanceAllowed(false));
    } finally {
      replies.add(() -> metadataCallPending = false);
    }
  }

  private static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
