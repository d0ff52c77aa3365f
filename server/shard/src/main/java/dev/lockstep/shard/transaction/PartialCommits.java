package dev.lockstep.shard.transaction;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.RpcMethod;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Detects a transaction with a catalog request that another shard may have committed. It can stay
 * prepared for as long as a change delays its request, so statements wait for it only then.
 * Thread-safe.
 */
public final class PartialCommits {
  /** Answers {@link CrossShardCommits#isPending} on a confirmed primary. */
  public static final RpcMethod<PendingRequest, Boolean> IS_PENDING =
      new RpcMethod<>(
          "IsTransactionPending", PendingRequest.class, Boolean.class, Set.of(NodeRole.SHARD));

  public record PendingRequest(int shardId, String globalId) {}

  private final int shardId;
  private final PeerShards peers;
  private final DdlOutcomes ddlOutcomes;

  PartialCommits(int shardId, PeerShards peers, DdlOutcomes ddlOutcomes) {
    this.shardId = shardId;
    this.peers = peers;
    this.ddlOutcomes = ddlOutcomes;
  }

  /**
   * Needs either all peers or the metadata to return false.
   *
   * @param shardIds the written shards; empty if they are unknown
   */
  boolean mayBeVisible(DdlTransactionId transactionId, BitSet shardIds) {
    if (!shardIds.isEmpty() && isPendingOnPeers(transactionId.toString(), shardIds)) {
      return false;
    }
    try {
      // A peer also lacks a transaction that it has not prepared yet.
      return ddlOutcomes.isRequestAccepted(transactionId);
    } catch (MetadataUnavailableException failure) {
      return true;
    }
  }

  private boolean isPendingOnPeers(String globalId, BitSet shardIds) {
    List<CompletableFuture<Boolean>> calls =
        shardIds.stream()
            .filter(peerId -> peerId != shardId)
            .mapToObj(
                peerId ->
                    peers
                        .callPrimary(peerId, IS_PENDING, new PendingRequest(peerId, globalId))
                        .exceptionally(_ -> false))
            .toList();
    return calls.stream().allMatch(CompletableFuture::join);
  }
}
