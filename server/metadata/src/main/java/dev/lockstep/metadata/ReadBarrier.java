package dev.lockstep.metadata;

import dev.lockstep.client.LeaseAgeReader;
import dev.lockstep.client.SharedRead;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.ReadHistory;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Raft's ReadIndex protocol. The leader notes its commit index and then confirms with a majority
 * that its term is current; any replica may answer once it has applied that index.
 *
 * <p>The LINEARIZABLE option of Ratis 3.3.1 is not used: it skips the majority check for a commit
 * index that was confirmed once, so a deposed leader answers with stale state until it steps down.
 *
 * <p>Thread-safe. Concurrent reads share one round of messages.
 */
final class ReadBarrier {
  private static final RpcMethod<String, Long> GET_READ_INDEX =
      new RpcMethod<>("GetReadIndex", String.class, Long.class, Set.of(NodeRole.METADATA));
  private static final Duration TIMEOUT = Duration.ofMillis(600);
  private static final long APPLY_POLL_NANOS = 500_000;

  private final NodeContext context;
  private final RaftServer.Division division;
  private final TermConfirmation termConfirmation;
  private final Map<String, Long> requestNanos = new ConcurrentHashMap<>();
  private final SharedRead<Long> leaderRead = new SharedRead<>(this::confirmCommitIndex);
  private final SharedRead<Long> followerRead = new SharedRead<>(this::requestReadIndex);

  ReadBarrier(
      NodeContext context,
      RaftServer.Division division,
      VoteGate gate,
      FollowerRegistry followers) {
    this.context = context;
    this.division = division;
    this.termConfirmation = new TermConfirmation(context);
    // An earlier instance may have answered any replica until now.
    context
        .cluster()
        .getNodes(NodeRole.METADATA)
        .forEach(node -> requestNanos.put(node.name(), System.nanoTime()));
    context
        .rpcServer()
        .register(
            TermConfirmation.GET_TERM,
            leaderName -> {
              recordRequest(leaderName);
              long term = division.getInfo().getCurrentTerm();
              if (!gate.permitsLeaderOf(term)) {
                throw new RequestDeclinedException("this replica cannot confirm term " + term);
              }
              return term;
            });
    context
        .rpcServer()
        .register(
            GET_READ_INDEX,
            followerName -> {
              recordRequest(followerName);
              long readIndex = leaderRead.read();
              followers.notifyFollower(followerName, readIndex);
              return readIndex;
            });
    context.rpcServer().register(LeaseAgeReader.GET_READ_HISTORY, _ -> getHistory());
  }

  /** Must precede the answer to the request. */
  private void recordRequest(String replicaName) {
    requestNanos.computeIfPresent(replicaName, (_, _) -> System.nanoTime());
  }

  private ReadHistory getHistory() {
    long term = division.getInfo().getCurrentTerm();
    boolean leader = division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term;
    long nowNanos = System.nanoTime();
    Map<String, Long> ageMillis = new HashMap<>();
    requestNanos.forEach(
        (name, nanos) -> ageMillis.put(name, TimeUnit.NANOSECONDS.toMillis(nowNanos - nanos)));
    return new ReadHistory(term, leader, ageMillis);
  }

  /**
   * Returns when the local state contains every command that committed before this call.
   *
   * @throws RequestDeclinedException if there is no leader with a majority, or this replica lags
   */
  void waitUntilCurrent() {
    long readIndex = (division.getInfo().isLeader() ? leaderRead : followerRead).read();
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (division.getInfo().getLastAppliedIndex() < readIndex) {
      if (System.nanoTime() - deadline > 0) {
        throw new RequestDeclinedException("this replica has not applied index " + readIndex);
      }
      LockSupport.parkNanos(APPLY_POLL_NANOS);
    }
  }

  private long requestReadIndex() {
    return callLeader(context, division, GET_READ_INDEX, context.node().name());
  }

  /** Calls the leader that {@code division} knows, and declines the request if that fails. */
  static <Q, R> R callLeader(
      NodeContext context, RaftServer.Division division, RpcMethod<Q, R> method, Q request) {
    RaftPeerId leader = division.getInfo().getLeaderId();
    if (leader == null) {
      throw new RequestDeclinedException("the metadata group has no leader");
    }
    try {
      return context.rpcClient().call(leader.toString(), method, request, TIMEOUT);
    } catch (RpcException failure) {

      throw new RequestDeclinedException(String.valueOf(failure.getMessage()));
    }
  }

  private long confirmCommitIndex() {
    long term = division.getInfo().getCurrentTerm();
    if (!division.getInfo().isLeaderReady()) {
      throw new RequestDeclinedException("this replica is not the leader of term " + term);
    }
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    try {
      if (termConfirmation.confirmTerm(term) && division.getInfo().getCurrentTerm() == term) {
        return commitIndex;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new RequestDeclinedException("no majority confirmed term " + term);
  }
}
