package dev.lockstep.shard.transaction;

import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.rpc.RpcMethod;
import dev.lockstep.wire.link.GlobalTransactionId;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the decision records that no gateway has deleted. A record is obsolete once two
 * conditions have been observed after the record itself:
 *
 * <ul>
 *   <li>Every local transaction that was open has ended. The only transaction that can record the
 *       commit began before any shard prepared, so a later question gets the answer "aborted"
 *       again.
 *   <li>No shard has the transaction prepared. A commit record follows all prepares, so no shard
 *       can need it again.
 * </ul>
 *
 * Thread-safe.
 */
public final class DecisionCollector implements AutoCloseable {
  /** Answered only by a primary on which the absence of all other transactions has replicated. */
  public static final RpcMethod<PreparedRequest, PreparedTransactions> LIST_PREPARED =
      new RpcMethod<>(
          "ListPrepared",
          PreparedRequest.class,
          PreparedTransactions.class,
          Set.of(NodeRole.SHARD));

  private static final Logger LOG = LoggerFactory.getLogger(DecisionCollector.class);

  /** Lets gateways delete their own records first. Correctness does not depend on it. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(2);

  public record PreparedRequest(int shardId) {}

  public record PreparedTransactions(Set<GlobalTransactionId> globalIds) {}

  private final DecisionStore decisions;
  private final PeerShards peers;
  private final PeriodicTask task;

  /** Used only by the scanning thread. */
  private boolean wasEmpty;

  public DecisionCollector(int shardId, DecisionStore decisions, PeerShards peers) {
    this.decisions = decisions;
    this.peers = peers;
    task =
        new PeriodicTask(
            "shard=" + shardId + " decision collection", SCAN_INTERVAL, this::collectRecords);
  }

  public void start() {
    task.start();
  }

  private void collectRecords() throws SQLException, InterruptedException {
    if (!decisions.pollRecordWritten() && wasEmpty) {
      return;
    }
    wasEmpty = false;
    Set<String> tokenHashes = decisions.readTokenHashes();
    if (tokenHashes.isEmpty()) {
      wasEmpty = true;
      return;
    }
    Thread.sleep(SCAN_INTERVAL);
    tokenHashes = decisions.filterExisting(tokenHashes);
    if (!tokenHashes.isEmpty()) {
      awaitOpenTransactions();
      tokenHashes.removeAll(collectPreparedHashes());
      decisions.deleteRecords(tokenHashes);
    }
  }

  private void awaitOpenTransactions() throws SQLException, InterruptedException {
    Set<String> transactionIds = decisions.readOpenTransactionIds();
    while (!transactionIds.isEmpty()) {
      Thread.sleep(SCAN_INTERVAL);
      transactionIds.retainAll(decisions.readOpenTransactionIds());
    }
  }

  /** Waits until every shard has answered once, because a record does not name its participants. */
  private Set<String> collectPreparedHashes() throws InterruptedException {
    Set<String> tokenHashes = new HashSet<>();
    Set<Integer> pendingShardIds = new HashSet<>(peers.listShardIds());
    while (true) {
      Map<Integer, CompletableFuture<PreparedTransactions>> calls = new HashMap<>();
      for (int shardId : pendingShardIds) {
        calls.put(shardId, peers.callPrimary(shardId, LIST_PREPARED, new PreparedRequest(shardId)));
      }
      for (var call : calls.entrySet()) {
        try {
          call.getValue().get().globalIds().forEach(id -> tokenHashes.add(id.tokenHash()));
          pendingShardIds.remove(call.getKey());
        } catch (ExecutionException failure) {
          LOG.debug("shard={} has not listed its prepared transactions", call.getKey(), failure);
        }
      }
      pendingShardIds.retainAll(peers.listShardIds());
      if (pendingShardIds.isEmpty()) {
        return tokenHashes;
      }
      Thread.sleep(SCAN_INTERVAL);
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
