package dev.lockstep.shard.control;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.postgres.change.throttle.BulkGrant;
import dev.lockstep.postgres.change.throttle.HostScheduler;
import dev.lockstep.postgres.change.throttle.HostScheduler.Demand;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.shard.isolation.BulkIsolation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Requests grants from the {@link HostScheduler} of each node that holds a standby of this node's
 * primaries, and answers their requests. Thread-safe.
 */
final class StandbyGrants {
  record Reply(BulkGrant grant, double writesPerSecond) {}

  /** An urgent demand gets another grant than the rest of its shard's bulk work. */
  private record Standby(String nodeName, int shardId, boolean urgent) {}

  private static final RpcMethod<Demand, Reply> REQUEST_GRANT =
      new RpcMethod<>("RequestBulkGrant", Demand.class, Reply.class, Set.of(NodeRole.SHARD));
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** After this wait for a reply, a node without a valid grant admits one worker. */
  private static final Duration FIRST_REPLY_TIMEOUT = Duration.ofMillis(200);

  private static final Duration GRANT_LIFETIME = Duration.ofSeconds(4);

  /** A node with a lower write rate is asked rarely, because each request costs CPU. */
  private static final double BUSY_WRITES_PER_SECOND = 100;

  private static final Duration QUIET_REQUEST_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final BulkIsolation isolation;
  private final Map<Standby, Peer> peers = new ConcurrentHashMap<>();

  StandbyGrants(NodeContext context, HostScheduler localScheduler, BulkIsolation isolation) {
    this.context = context;
    this.isolation = isolation;
    context
        .rpcServer()
        .register(
            REQUEST_GRANT,
            demand -> {
              Integer shardId = demand.shardId();
              if (shardId != null && demand.hasRunningTask()) {
                isolation.renewReplayLease(shardId);
              }
              return new Reply(
                  localScheduler.requestGrant(demand, false).limitTo(getLocalLimit()),
                  localScheduler.getWritesPerSecond());
            });
  }

  /** Returns the least grant of the other nodes of {@code shardId}, and requests newer ones. */
  BulkGrant requestGrant(int shardId, Demand demand) throws InterruptedException {
    boolean urgent = HostScheduler.isUrgent(demand);
    List<Peer> standbys =
        context.cluster().getReplicas(shardId).stream()
            .map(NodeConfig::name)
            .filter(name -> !name.equals(context.node().name()))
            .map(
                name ->
                    peers.computeIfAbsent(new Standby(name, shardId, urgent), _ -> new Peer(name)))
            .toList();
    standbys.forEach(peer -> peer.sendRequestIfDue(demand.withShardId(shardId)));
    BulkGrant grant = getLocalLimit();
    for (Peer peer : standbys) {
      grant = grant.limitTo(peer.awaitGrant());
    }
    return grant;
  }

  private BulkGrant getLocalLimit() {
    return isolation.isSuspended() ? BulkGrant.SUSPENDED : BulkGrant.UNLIMITED;
  }

  private final class Peer {
    private final String nodeName;
    private BulkGrant grant = BulkGrant.ONE_WORKER;
    private boolean pending;
    private long requestNanos;
    private long nextWorkNoticeNanos = System.nanoTime();
    private long nextRequestNanos = System.nanoTime();
    private long expiryNanos = nextRequestNanos;

    Peer(String nodeName) {
      this.nodeName = nodeName;
    }

    synchronized void sendRequestIfDue(Demand demand) {
      // Another change's requests must not keep the standby from learning of bulk work.
      boolean announcesWork =
          demand.hasRunningTask() && System.nanoTime() - nextWorkNoticeNanos >= 0;
      if (!pending && (announcesWork || System.nanoTime() - nextRequestNanos >= 0)) {
        pending = true;
        requestNanos = System.nanoTime();
        if (demand.hasRunningTask()) {
          nextWorkNoticeNanos = requestNanos + QUIET_REQUEST_INTERVAL.toNanos();
        }
        var _ =
            context
                .rpcClient()
                .callAsync(nodeName, REQUEST_GRANT, demand, TIMEOUT)
                .whenComplete((reply, _) -> recordReply(reply));
      }
    }

    /** A node that is down, or runs a release without this method, sets no limit. */
    private synchronized void recordReply(@Nullable Reply reply) {
      boolean busy = reply != null && reply.writesPerSecond() >= BUSY_WRITES_PER_SECOND;
      grant = reply == null ? BulkGrant.UNLIMITED : reply.grant();
      pending = false;
      nextRequestNanos = System.nanoTime() + (busy ? 0 : QUIET_REQUEST_INTERVAL.toNanos());
      expiryNanos = System.nanoTime() + GRANT_LIFETIME.toNanos();
      notifyAll();
    }

    synchronized BulkGrant awaitGrant() throws InterruptedException {
      while (System.nanoTime() - expiryNanos >= 0) {
        long remainingNanos = requestNanos + FIRST_REPLY_TIMEOUT.toNanos() - System.nanoTime();
        if (remainingNanos <= 0) {
          return BulkGrant.ONE_WORKER;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
      return grant;
    }
  }
}
