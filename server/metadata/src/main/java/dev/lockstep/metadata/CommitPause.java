package dev.lockstep.metadata;

import dev.lockstep.client.repository.PointMethods;
import dev.lockstep.client.repository.PointMethods.Mark;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.PauseGroup;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/**
 * Reads a WAL position on every primary, each while its client commits are paused. No shard resumes
 * before all have paused. A cross-shard transaction can be prepared at these positions. Its PREPARE
 * and its decision are client commits, and no decision is deleted from before the first pause, so
 * the restored shards resolve it as the source did.
 */
final class CommitPause {
  static final Duration MAX_TIMEOUT = Duration.ofMillis(400);

  private static final Duration PREPARE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The state at {@code positions} has exactly the commits that preceded {@code timeMillis}.
   *
   * @param preparedIds includes the transactions that are prepared at {@code positions}
   * @param committedIds those of them for which a shard has recorded the decision to commit
   * @param duration the pause of the busiest shards
   */
  record Result(
      long timeMillis,
      Map<Integer, WalPosition> positions,
      Set<String> preparedIds,
      Set<String> committedIds,
      Duration duration) {}

  private final RpcClient rpc;
  private final Map<Integer, String> primaries;
  private final String pauseId = UUID.randomUUID().toString();

  /** {@code primaries} has the node name of each shard id. */
  CommitPause(RpcClient rpc, Map<Integer, String> primaries) {
    this.rpc = rpc;
    this.primaries = primaries;
  }

  /**
   * Pauses the busiest shards for at most {@code timeout}. The positions have replicated on return.
   */
  Result markPositions(Duration timeout) throws IOException {
    Map<Integer, WalPosition> positions = new TreeMap<>();
    Set<String> preparedIds = new HashSet<>();
    List<Integer> resumptionOrder = List.copyOf(primaries.keySet());
    long startNanos = 0;
    long timeMillis;
    Duration duration;
    Map<Integer, CompletableFuture<PointMethods.Outcomes>> resumptions;
    try {
      List<PauseGroup> groups =
          PauseGroup.computeGroups(
              awaitReplies(
                  callShards(
                      primaries.keySet(),
                      PointMethods.PREPARE_POINT,
                      shardId -> new PointMethods.PrepareRequest(shardId, pauseId),
                      PREPARE_TIMEOUT)));
      resumptionOrder =
          groups.stream().flatMap(group -> group.shardIds().stream()).toList().reversed();
      for (PauseGroup group : groups) {
        startNanos = System.nanoTime();
        markGroup(group, timeout)
            .forEach(
                (shardId, mark) -> {
                  positions.put(shardId, mark.position());
                  preparedIds.addAll(mark.preparedIds());
                });
      }
      // Rounding up keeps every commit of the point at or before its time.
      timeMillis = System.currentTimeMillis() + 1;
      duration = Duration.ofNanos(System.nanoTime() - startNanos);
    } finally {
      resumptions =
          callShards(
              resumptionOrder,
              PointMethods.FINISH_POINT,
              shardId -> new PointMethods.FinishRequest(shardId, pauseId, preparedIds),
              RESUME_TIMEOUT);
    }
    Set<String> committedIds = new HashSet<>();
    awaitReplies(resumptions).values().forEach(reply -> committedIds.addAll(reply.committedIds()));
    return new Result(timeMillis, positions, preparedIds, committedIds, duration);
  }

  private Map<Integer, Mark> markGroup(PauseGroup group, Duration baseTimeout) throws IOException {
    Duration timeout =
        Collections.min(List.of(baseTimeout.multipliedBy(group.timeoutFactor()), MAX_TIMEOUT));
    return awaitReplies(
        callShards(
            group.shardIds(),
            PointMethods.MARK_POINT,
            shardId -> new PointMethods.MarkRequest(shardId, pauseId, timeout.toMillis()),
            timeout));
  }

  private <Q, R> Map<Integer, CompletableFuture<R>> callShards(
      Collection<Integer> shardIds,
      RpcMethod<Q, R> method,
      IntFunction<Q> requests,
      Duration timeout) {
    Map<Integer, CompletableFuture<R>> calls = new TreeMap<>();
    for (int shardId : shardIds) {
      String nodeName = Objects.requireNonNull(primaries.get(shardId));
      calls.put(shardId, rpc.callAsync(nodeName, method, requests.apply(shardId), timeout));
    }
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
