package dev.lockstep.client.repository;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;

/** The three calls with which a primary takes part in a restore point. Never repeat a call. */
public final class PointMethods {
  private static final Set<NodeRole> RECORDER = Set.of(NodeRole.METADATA);

  /** Suspends the deletion of transaction decisions, and returns the shard's writes per second. */
  public static final RpcMethod<PrepareRequest, Double> PREPARE_POINT =
      new RpcMethod<>("PrepareRestorePoint", PrepareRequest.class, Double.class, RECORDER);

  /** Pauses the client commits, waits for the running ones, and writes a restore point record. */
  public static final RpcMethod<MarkRequest, Mark> MARK_POINT =
      new RpcMethod<>("MarkRestorePoint", MarkRequest.class, Mark.class, RECORDER);

  /** Resumes. Fails unless the pause lasted until this call, and the mark has replicated. */
  public static final RpcMethod<FinishRequest, Outcomes> FINISH_POINT =
      new RpcMethod<>("FinishRestorePoint", FinishRequest.class, Outcomes.class, RECORDER);

  private PointMethods() {}

  public record PrepareRequest(int shardId, String pauseId) {}

  /** The pause ends by itself after {@code timeoutMillis}. */
  public record MarkRequest(int shardId, String pauseId, long timeoutMillis) {}

  /** {@code preparedIds} includes every transaction that is prepared at {@code position}. */
  public record Mark(WalPosition position, Set<String> preparedIds) {}

  /** {@code preparedIds} are those of all marks. */
  public record FinishRequest(int shardId, String pauseId, Set<String> preparedIds) {}

  /** The prepared transactions that this shard had decided to commit at its mark. */
  public record Outcomes(Set<String> committedIds) {}
}
