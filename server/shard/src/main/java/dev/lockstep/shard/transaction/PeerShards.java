package dev.lockstep.shard.transaction;

import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Calls a shard's primary without the metadata. Every replica receives the request, so the method
 * must answer only after a write of its own has replicated. Thread-safe.
 */
public record PeerShards(NodeContext node) {
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(4);

  /** A shard joins only after every shard node has listed it here. */
  List<Integer> listShardIds() {
    return node.cluster()
        .membership()
        .listShardIds(state -> state.isMember() || state.freezesSchema());
  }

  /** Completes with the first answer, or fails once every replica has failed. */
  <Q, R> CompletableFuture<R> callPrimary(int shardId, RpcMethod<Q, R> method, Q request) {
    CompletableFuture<R> firstAnswer = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        node.cluster().getReplicas(shardId).stream()
            .map(
                replica ->
                    node.rpcClient()
                        .callAsync(replica.name(), method, request, RPC_TIMEOUT)
                        .thenAccept(firstAnswer::complete))
            .toArray(CompletableFuture<?>[]::new);
    return firstAnswer.applyToEither(
        CompletableFuture.allOf(calls).thenCompose(_ -> firstAnswer), Function.identity());
  }
}
