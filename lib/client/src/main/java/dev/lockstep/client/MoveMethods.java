package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The methods of a shard's primary that plan and complete moves. */
public final class MoveMethods {
  /** Starts the second of the next {@link #MEASURE_PARTITIONS}, and returns at once. */
  public static final RpcMethod<Integer, Boolean> START_MEASUREMENT =
      new RpcMethod<>("StartMeasurement", Integer.class, Boolean.class, Set.of(NodeRole.GATEWAY));

  /** Measures the partitions of all tables, which takes up to a second. */
  public static final RpcMethod<Integer, PartitionLoads> MEASURE_PARTITIONS =
      new RpcMethod<>(
          "MeasurePartitions", Integer.class, PartitionLoads.class, Set.of(NodeRole.GATEWAY));

  /** Checks, without effect, that other shards can build the partitions of a source. */
  public static final RpcMethod<ShardMethods.EstimateRequest, MoveCheck> CHECK_MOVES =
      new RpcMethod<>(
          "CheckMoves",
          ShardMethods.EstimateRequest.class,
          MoveCheck.class,
          Set.of(NodeRole.GATEWAY));

  /** Returns once a target has replicated every write that the source committed before the call. */
  public static final RpcMethod<DrainRequest, Boolean> DRAIN_SOURCE =
      new RpcMethod<>("DrainSource", DrainRequest.class, Boolean.class, Set.of(NodeRole.SHARD));

  /** Returns whether the source that leads a handoff has ended the stage, after at most 0.5 s. */
  public static final RpcMethod<JoinRequest, Boolean> JOIN_HANDOFF =
      new RpcMethod<>("JoinHandoff", JoinRequest.class, Boolean.class, Set.of(NodeRole.SHARD));

  /** Makes a shard read the metadata now. Only the sources of an earlier release call it. */
  public static final RpcMethod<Integer, Boolean> REFRESH_VIEW =
      new RpcMethod<>("RefreshView", Integer.class, Boolean.class, Set.of(NodeRole.SHARD));

  private MoveMethods() {}

  public record PartitionLoads(List<PartitionLoad> partitions) {}

  /** A shard that hands off the partitions of one table. */
  public record HandoffSource(String changeId, int shardId) {}

  /** A request of {@code source} to {@code leader}. Both belong to one change or group. */
  public record JoinRequest(
      HandoffSource leader, int voteAttempt, HandoffSource source, HandoffStage stage) {}

  /** What a source has reached. The leader ends a stage when all have. */
  public enum HandoffStage {
    /** Its targets run rounds. Afterwards the quiet ones stop. */
    STARTED,
    /** No target of a source with only added moves runs a round. Afterwards its gate closes. */
    EARLY_IDLE,
    /** Only the busiest target of another source runs rounds. Afterwards its gate closes. */
    LATE_IDLE,
    /** An early source has drained behind its closed gate. */
    DRAINED
  }

  public record MoveCheck(ShardMethods.@Nullable Refusal refusal) {}

  /**
   * A request to the target {@code shardId}.
   *
   * @param serverRun identifies the PostgreSQL process of the source's primary
   * @param last whether the source has stopped its writers
   */
  public record DrainRequest(
      int shardId,
      String changeId,
      int voteAttempt,
      int sourceShardId,
      String serverRun,
      boolean last) {}
}
