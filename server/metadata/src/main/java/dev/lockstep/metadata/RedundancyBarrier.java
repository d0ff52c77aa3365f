package dev.lockstep.metadata;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MetadataWitness;
import dev.lockstep.client.SharedRead;
import dev.lockstep.client.WitnessedPosition;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays an answer until the log entry behind it would survive the rollback of one disk.
 *
 * <p>Two majorities can have a single replica in common. If that one is rolled back, the second
 * majority cannot know that it lacks a committed entry. So the entry must be on one replica more
 * than a majority, or else the witnesses must store its position. P4 requires an answer from any
 * majority of the replicas, so unreachable witnesses only delay it.
 *
 * <p>Thread-safe. Concurrent callers share one round of messages.
 */
final class RedundancyBarrier {
  private static final RpcMethod<WitnessedPosition, Boolean> AWAIT_REDUNDANCY =
      new RpcMethod<>(
          "AwaitRedundancy", WitnessedPosition.class, Boolean.class, Set.of(NodeRole.METADATA));

  private static final Logger LOG = LoggerFactory.getLogger(RedundancyBarrier.class);
  private static final Duration FOLLOWER_TIMEOUT = Duration.ofMillis(200);

  /** Below a client's first attempt, because a retry appends an entry that must wait again. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofMillis(500);

  private static final Duration UNREACHABLE_WITNESS_TIMEOUT = Duration.ofMillis(150);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final long POLL_NANOS = 250_000;

  private final NodeContext context;
  private final RaftServer.Division division;
  private final FollowerRegistry followers;
  private final int requiredFollowerCount;
  private final AtomicReference<WitnessedPosition> requested =
      new AtomicReference<>(WitnessedPosition.NONE);
  private final SharedRead<Long> sharedRound = new SharedRead<>(this::runRound);
  private volatile long redundantIndex;
  private volatile boolean witnessesReachable = true;

  RedundancyBarrier(NodeContext context, RaftServer.Division division, FollowerRegistry followers) {
    this.context = context;
    this.division = division;
    this.followers = followers;
    int replicaCount = context.cluster().getNodes(NodeRole.METADATA).size();
    this.requiredFollowerCount = Math.min(replicaCount - 1, replicaCount / 2 + 1);
    context
        .rpcServer()
        .register(
            AWAIT_REDUNDANCY,
            entry -> {
              if (!division.getInfo().isLeaderReady()) {
                throw new RequestDeclinedException("this replica is not the leader");
              }
              waitUntilRedundant(entry);
              return true;
            });
  }

  /**
   * Returns when the committed {@code entry} may be revealed.
   *
   * @throws RequestDeclinedException if no leader confirms that in time
   */
  void waitUntilRedundant(WitnessedPosition entry) {
    if (entry.index() > redundantIndex) {
      requested.accumulateAndGet(entry, WitnessedPosition::max);
      sharedRound.read();
    }
  }

  private long runRound() {
    WitnessedPosition entry = requireNonNull(requested.get());
    if (entry.index() > redundantIndex) {
      if (!division.getInfo().isLeaderReady()) {
        ReadBarrier.callLeader(context, division, AWAIT_REDUNDANCY, entry);
      } else if (!awaitFollowers(entry.index()) && !storeOnWitnesses(entry)) {
        LOG.warn(
            "index={} is on a bare majority, and most shard nodes have not confirmed it",
            entry.index());
      }
      redundantIndex = entry.index();
    }
    return entry.index();
  }

  private boolean awaitFollowers(long index) {
    long deadline = System.nanoTime() + FOLLOWER_TIMEOUT.toNanos();
    while (followers.countFollowersWithEntry(index) < requiredFollowerCount) {
      if (followers.countResponsiveFollowers() < requiredFollowerCount
          || System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return true;
  }

  /** Returns whether a majority of the witnesses stored {@code entry}. All are asked. */
  private boolean storeOnWitnesses(WitnessedPosition entry) {
    List<NodeConfig> witnesses = context.cluster().getNodes(NodeRole.SHARD);
    Duration timeout = witnessesReachable ? WITNESS_TIMEOUT : UNREACHABLE_WITNESS_TIMEOUT;
    witnessesReachable = false;
    CountDownLatch majority = new CountDownLatch(witnesses.size() / 2 + 1);
    long deadline = System.nanoTime() + WITNESS_TIMEOUT.toNanos();
    for (NodeConfig witness : witnesses) {
      Thread.startVirtualThread(() -> storeOnWitness(witness, entry, majority, deadline));
    }
    try {
      return majority.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new RequestDeclinedException("this replica is stopping");
    }
  }

  /** Retries, because the first call to a restarted node fails while its channel reconnects. */
  private void storeOnWitness(
      NodeConfig witness, WitnessedPosition entry, CountDownLatch majority, long deadline) {
    do {
      try {
        context
            .rpcClient()
            .call(witness.name(), MetadataWitness.STORE_POSITION, entry, DELIVERY_TIMEOUT);
        synchronized (majority) {
          if (majority.getCount() == 1 && System.nanoTime() - deadline < 0) {
            witnessesReachable = true;
          }
          majority.countDown();
        }
        return;
      } catch (RpcException _) {
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    } while (System.nanoTime() - deadline < 0);
  }
}
