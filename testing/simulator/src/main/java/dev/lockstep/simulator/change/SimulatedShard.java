package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.core.participant.StepVerdict;
import dev.lockstep.core.participant.VersionGate;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A shard agent. Every protocol decision comes from the production {@link Participant} and {@link
 * VersionGate}; PostgreSQL is modelled by {@link ShardStorage}. Validation and the transaction of a
 * step are separate events, so other steps and faults interleave with them.
 */
final class SimulatedShard extends SimulatedNode {
  private static final int VIEW_INTERVAL_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final int shardId;
  private final ShardStorage storage;
  private final Set<String> readyChangeIds = new HashSet<>();
  private final Map<String, Long> leaseExpiryMillis = new HashMap<>();
  private int nextRowId;
  private long metadataBlockedUntilMillis;

  SimulatedShard(SimulatedCluster cluster, int shardId) {
    super(cluster.scheduler, "shard-" + shardId);
    this.cluster = cluster;
    this.shardId = shardId;
    this.storage = new ShardStorage(scheduler);
  }

  ShardData getData() {
    return storage.getData();
  }

  @Override
  protected void initializeProcess() {
    storage.recoverAfterCrash();
    cluster.checker.checkShardData(shardId, getData());
    readyChangeIds.clear();
    leaseExpiryMillis.clear();
    getData().getRunningChangeIds().forEach(this::startCopy);
    scheduleTimer(
        scheduler.drawInt(VIEW_INTERVAL_MILLIS),
        () -> schedulePeriodicTimer(VIEW_INTERVAL_MILLIS, () -> readView(List.of(), _ -> {})));
  }

  /** Drops the shard's metadata reads, and thereby all steps, while gateways still reach it. */
  void blockMetadataReads(int durationMillis) {
    scheduler.recordEvent("control plane partition", shardId, durationMillis);
    metadataBlockedUntilMillis = scheduler.getNowMillis() + durationMillis;
  }

  void receiveStep(Step step, Consumer<StepResult> reply) {
    long epochAtArrival = cluster.checker.getMetadata().lease().epoch();
    String changeId = step instanceof Step.ChangeStep changeStep ? changeStep.changeId() : null;
    readView(
        changeId == null ? List.of() : List.of(changeId),
        view -> {
          StepVerdict verdict =
              Participant.validateStep(
                  step,
                  view,
                  getData().storedEpoch(),
                  changeId == null ? ShardPhase.IDLE : getPhase(changeId));
          if (verdict instanceof StepVerdict.Reject(StepResult result)) {
            scheduler.recordEvent(
                result instanceof StepResult.StaleEpoch ? "step fenced" : "step refused",
                shardId,
                step);
            reply.accept(result);
          } else {
            scheduleTimer(
                cluster.drawLockWaitMillis(),
                () -> runStepTransaction(step, verdict, view, epochAtArrival, reply));
          }
        });
  }

  void sendReport(String changeId, Consumer<ShardReport> reply) {
    boolean failed = readyChangeIds.contains(changeId) && cluster.hasInvalidRow(changeId, shardId);
    ShardReport report =
        new ShardReport(
            shardId,
            changeId,
            getPhase(changeId),
            failed ? "a row violates the new schema" : null,
            null,
            List.of(),
            false);
    storage.confirmReplication(this, () -> reply.accept(report));
  }

  /** Runs a statement, and replies with the schema version that it saw, or empty for a refusal. */
  void executeStatement(long requestedVersion, boolean write, Consumer<OptionalLong> reply) {
    if (checkVersion(requestedVersion) == VersionGate.Verdict.CATCH_UP) {
      readView(List.of(), _ -> executeIfAdmitted(requestedVersion, write, reply));
    } else {
      executeIfAdmitted(requestedVersion, write, reply);
    }
  }

  private void executeIfAdmitted(
      long requestedVersion, boolean write, Consumer<OptionalLong> reply) {
    OptionalLong servedVersion = OptionalLong.of(getData().schemaVersion());
    if (checkVersion(requestedVersion) != VersionGate.Verdict.SERVE) {
      scheduler.incrementCounter("statement refused");
      reply.accept(OptionalLong.empty());
    } else if (write) {
      int rowId = nextRowId++;
      commit(getData().insertRow(rowId));
      storage.confirmReplication(
          this,
          () -> {
            cluster.checker.recordAcknowledgedWrite(shardId, rowId);
            reply.accept(servedVersion);
          });
    } else {
      reply.accept(servedVersion);
    }
  }

  private VersionGate.Verdict checkVersion(long requestedVersion) {
    Optional<String> prepared = getData().findPreparedChangeId();
    boolean leaseValid =
        prepared
            .map(leaseExpiryMillis::get)
            .filter(expiry -> getMonotonicMillis() < expiry)
            .isPresent();
    return VersionGate.checkVersion(
        requestedVersion, getData().schemaVersion(), prepared.isPresent(), leaseValid);
  }

  private void readView(List<String> additionalIds, Consumer<ShardView> callback) {
    if (scheduler.getNowMillis() < metadataBlockedUntilMillis) {
      return;
    }
    long sentAtMillis = getMonotonicMillis();
    List<String> runningIds = getData().getRunningChangeIds();
    List<String> requestedIds = Stream.concat(runningIds.stream(), additionalIds.stream()).toList();
    cluster.metadata.executeQuery(
        this,
        new Query.GetShardView(shardId, requestedIds),
        reply ->
            reply.ifPresent(
                view -> {
                  for (String changeId : requestedIds) {
                    if (Participant.renewsSourceVersionLease(changeId, view)) {
                      leaseExpiryMillis.merge(
                          changeId,
                          sentAtMillis + ProtocolTimeouts.SERVING_LEASE_MILLIS,
                          Math::max);
                    }
                  }
                  for (String changeId : runningIds) {
                    Participant.followDecision(changeId, view, getPhase(changeId))
                        .ifPresent(
                            action ->
                                scheduleTimer(
                                    cluster.drawLockWaitMillis(),
                                    () -> applyAction(action, changeId, view)));
                  }
                  callback.accept(view);
                }));
  }

  private void runStepTransaction(
      Step step,
      StepVerdict verdict,
      ShardView view,
      long epochAtArrival,
      Consumer<StepResult> reply) {
    if (Participant.isFenced(step.epoch(), getData().storedEpoch())) {
      scheduler.recordEvent("step fenced in transaction", shardId, step);
      reply.accept(new StepResult.StaleEpoch(getData().storedEpoch()));
      return;
    }
    cluster.checker.checkAppliedStep(
        shardId, step, Math.max(epochAtArrival, getData().storedEpoch()));
    commit(getData().withEpoch(step.epoch()));
    if (!(step instanceof Step.ChangeStep changeStep)) {
      reply.accept(new StepResult.Fenced(step.epoch()));
      return;
    }
    if (verdict instanceof StepVerdict.Perform(ShardAction action)) {
      if (action == ShardAction.BEGIN || action == ShardAction.PREPARE) {
        applyDecisions(view);
      }
      applyAction(action, changeStep.changeId(), view);
    }
    sendReport(changeStep.changeId(), report -> reply.accept(new StepResult.Applied(report)));
  }

  /** As in the agent, earlier changes end before a later one begins or prepares. */
  private void applyDecisions(ShardView view) {
    for (ShardChange change : view.changes()) {
      Participant.followDecision(change.changeId(), view, getPhase(change.changeId()))
          .ifPresent(action -> applyAction(action, change.changeId(), view));
    }
  }

  private void applyAction(ShardAction action, String changeId, ShardView view) {
    if (!action.isLegalFrom(getData().getMarker(changeId).phase())) {
      return;
    }
    scheduler.recordEvent(action.name(), shardId, changeId);
    long targetVersion =
        view.findChange(changeId).map(ShardChange::intent).map(Intent::targetVersion).orElse(0L);
    cluster.checker.checkAction(shardId, action, changeId, getData());
    commit(getData().applyAction(action, changeId, targetVersion));
    if (action == ShardAction.BEGIN) {
      startCopy(changeId);
    }
  }

  private void commit(ShardData data) {
    storage.commit(data);
    cluster.checker.checkShardData(shardId, data);
  }

  private void startCopy(String changeId) {
    scheduleTimer(cluster.drawCopyMillis(), () -> readyChangeIds.add(changeId));
  }

  private ShardPhase getPhase(String changeId) {
    ShardPhase stored = getData().getMarker(changeId).phase();
    return stored == ShardPhase.COPYING
            && readyChangeIds.contains(changeId)
            && !cluster.hasInvalidRow(changeId, shardId)
        ? ShardPhase.READY
        : stored;
  }
}
