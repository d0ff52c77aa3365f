package dev.lockstep.client;

import dev.lockstep.client.ShardMethods.EstimateRequest;
import dev.lockstep.client.ShardMethods.Refusal;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.DataCheckProgress;
import dev.lockstep.core.model.ObjectDifference;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The methods of a shard's primary that only an administrator's dry run calls. */
public final class DryRunMethods {
  public static final RpcMethod<EstimateRequest, Differences> COMPARE_SCHEMAS =
      new RpcMethod<>("CompareSchemas", EstimateRequest.class, Differences.class, Set.of());

  /** Starts a data check or reads its progress. A check that is no longer polled ends. */
  public static final RpcMethod<CheckRequest, CheckResult> POLL_DATA_CHECK =
      new RpcMethod<>("PollDataCheck", CheckRequest.class, CheckResult.class, Set.of());

  private DryRunMethods() {}

  public record Differences(List<ObjectDifference> differences) {}

  public record CheckRequest(
      int shardId, String checkId, long tableId, ChangePlan plan, ChangeControls controls) {}

  /** Exactly one component is null. */
  public record CheckResult(@Nullable DataCheckProgress progress, @Nullable Refusal refusal) {}
}
