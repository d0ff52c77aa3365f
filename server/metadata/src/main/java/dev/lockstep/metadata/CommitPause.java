package dev.lockstep.metadata;

import dev.lockstep.client.BackupMethods;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/**
 * Reads a WAL position on every primary while the client commits of all are paused. A cross-shard
 * transaction can be prepared at these positions. Its decision is a client commit and its record is
 * not deleted in a pause, so the restored shards resolve it as the source did.
 */
final class CommitPause {
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(5);

  /** The state at {@code positions} has exactly the commits that preceded {@code timeMillis}. */
  record Result(long timeMillis, Map<Integer, WalPosition> positions, Duration duration) {}

  private final RpcClient rpc;
  private final Map<Integer, String> primaries;
  private final String pauseId = UUID.randomUUID().toString();

  /** {@code primaries} has the node name of each shard id. */
  CommitPause(RpcClient rpc, Map<Integer, String> primaries) {
    this.rpc = rpc;
    this.primaries = primaries;
  }

  /** Pauses each shard for at most {@code timeout}. The positions have replicated on return. */
  Result markPositions(String location, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    long timeMillis;
    Map<Integer, WalPosition> positions;
    Duration duration;
    Map<Integer, CompletableFuture<Boolean>> resumptions;
    try {
      checkAllTrue(
          awaitReplies(
              callAll(
                  BackupMethods.PAUSE_COMMITS,
                  shardId -> new BackupMethods.PauseRequest(shardId, pauseId, timeout.toMillis()),
                  timeout)),
          timeout);
      // Rounding up keeps every commit of the point at or before its time.
      timeMillis = System.currentTimeMillis() + 1;
      positions =
          awaitReplies(
              callAll(
                  RepositoryMethods.MARK_POINT,
                  shardId -> new RepositoryMethods.ShardRequest(shardId, location),
                  timeout));
    } finally {
      resumptions =
          callAll(
              BackupMethods.RESUME_COMMITS,
              shardId -> new BackupMethods.ResumeRequest(shardId, pauseId),
              RESUME_TIMEOUT);
      duration = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    checkAllTrue(awaitReplies(resumptions), timeout);
    return new Result(timeMillis, positions, duration);
  }

  private static void checkAllTrue(Map<Integer, Boolean> replies, Duration timeout)
      throws IOException {
    List<Integer> shardIds =
        replies.keySet().stream().filter(id -> !Boolean.TRUE.equals(replies.get(id))).toList();
    if (!shardIds.isEmpty()) {
      throw new IOException(
          "the shards %s did not pause their commits within %d ms, or did not replicate"
              .formatted(shardIds, timeout.toMillis()));
    }
  }

  private <Q, R> Map<Integer, CompletableFuture<R>> callAll(
      RpcMethod<Q, R> method, IntFunction<Q> requests, Duration timeout) {
    Map<Integer, CompletableFuture<R>> calls = new TreeMap<>();
    primaries.forEach(
        (shardId, nodeName) ->
            calls.put(shardId, rpc.callAsync(nodeName, method, requests.apply(shardId), timeout)));
    return calls;
  }

  private static <R> Map<Integer, R> awaitReplies(Map<Integer, CompletableFuture<R>> calls)
      throws IOException {
    Map<Integer, R> replies = new TreeMap<>();
    try {
      calls.forEach((shardId, call) -> replies.put(shardId, call.join()));
    } catch (CompletionException failure) {
      throw new IOException(
          Objects.requireNonNullElse(failure.getCause(), failure).getMessage(), failure);
    }
    return replies;
  }
}
