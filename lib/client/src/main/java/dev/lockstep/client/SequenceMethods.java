package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The idempotent methods of a shard's primary for the sequences of sharded tables. */
public final class SequenceMethods {
  /** Returns whether a sharded table owns the sequence. */
  public static final RpcMethod<SequenceName, Boolean> FIND_SEQUENCE =
      new RpcMethod<>("FindSequence", SequenceName.class, Boolean.class, Set.of(NodeRole.GATEWAY));

  public static final RpcMethod<AdvanceRequest, AdvanceResult> ADVANCE_SEQUENCE =
      new RpcMethod<>(
          "AdvanceSequence", AdvanceRequest.class, AdvanceResult.class, Set.of(NodeRole.GATEWAY));

  public static final RpcMethod<SequenceName, ResidueClass> GET_RESIDUE_CLASS =
      new RpcMethod<>(
          "GetResidueClass", SequenceName.class, ResidueClass.class, Set.of(NodeRole.GATEWAY));

  private SequenceMethods() {}

  /** The values that a sequence can generate. {@code remainder} is not negative. */
  public record ResidueClass(long increment, long remainder) {}

  /** A sequence on one shard, as a client names it. */
  public record SequenceName(int shardId, String schema, String name) {}

  /**
   * Has the arguments of setval. A sequence that is already beyond {@code value} stays unchanged.
   */
  public record AdvanceRequest(SequenceName sequence, long value, boolean called) {}

  public record AdvanceResult(ShardMethods.@Nullable Refusal refusal) {}
}
