package dev.lockstep.acceptance.protocol;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.core.participant.StepVerdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A shard with no PostgreSQL. It makes the same metadata reads as an agent and validates steps by
 * the same rules. Thread-safe.
 */
final class ControlOnlyShard implements AutoCloseable {
  private final int shardId;
  private final MetadataClient metadata;
  private final Map<String, ShardPhase> phases = new ConcurrentHashMap<>();
  private final PeriodicTask leaseRenewal;
  private volatile long catalogVersion;

  ControlOnlyShard(int shardId, MetadataClient metadata) {
    this.shardId = shardId;
    this.metadata = metadata;
    leaseRenewal =
        new PeriodicTask(
            "shard=" + shardId + " lease renewal",
            Duration.ofMillis(500),
            () -> readView(List.of()));
    leaseRenewal.start();
  }

  StepResult applyStep(Step step) {
    String changeId = step instanceof Step.ChangeStep changeStep ? changeStep.changeId() : "";
    StepVerdict verdict =
        Participant.validateStep(step, readView(List.of(changeId)), 0, getReport(changeId).phase());
    if (verdict instanceof StepVerdict.Reject(StepResult result)) {
      return result;
    }
    if (verdict instanceof StepVerdict.Perform(ShardAction action)) {
      phases.put(
          changeId,
          action == ShardAction.BEGIN ? ShardPhase.READY : action.getTargetPhase(ShardPhase.IDLE));
      return new StepResult.Applied(
          ShardReport.of(shardId, changeId, action.getTargetPhase(ShardPhase.IDLE)));
    }
    return changeId.isEmpty()
        ? new StepResult.Fenced(step.epoch())
        : new StepResult.Applied(getReport(changeId));
  }

  ShardReport getReport(String changeId) {
    return ShardReport.of(shardId, changeId, phases.getOrDefault(changeId, ShardPhase.IDLE));
  }

  private ShardView readView(List<String> changeIds) {
    ShardView view = metadata.query(new Query.GetShardView(shardId, changeIds, catalogVersion));
    catalogVersion = view.catalogVersion();
    return view;
  }

  @Override
  public void close() {
    leaseRenewal.close();
  }
}
