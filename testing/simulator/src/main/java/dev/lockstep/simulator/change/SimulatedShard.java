package dev.lockstep.simulator.change;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.BuildLoad;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.participant.CatalogProgress;
import dev.lockstep.core.participant.Participant;
import dev.lockstep.core.participant.ShardAction;
import dev.lockstep.core.participant.StepVerdict;
import dev.lockstep.core.participant.VersionGate;
import dev.lockstep.simulator.kernel.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard agent. Every protocol decision comes from the production {@link Participant}, {@link
 * OperationScheduler} and {@link VersionGate}; PostgreSQL is modelled by {@link ShardStorage}.
 */
final class SimulatedShard extends SimulatedNode {
  private static final int VIEW_INTERVAL_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final int shardId;
  private final ShardStorage storage;
  private final Map<String, Long> leaseExpiryMillis = new HashMap<>();
  private SimulatedExecutor executor;

  private long metadataBlockedUntilMillis;

  /** A statement as a gateway routed it. */
  record Statement(
      long tableId,
      long schemaVersion,
      long catalogVersion,
      boolean write,
      @Nullable String partitionName) {
    /** Creates a statement on rows that never move. */
    Statement(long tableId, long schemaVersion, long catalogVersion, boolean write) {
      this(tableId, schemaVersion, catalogVersion, write, null);
    }
  }

  SimulatedShard(SimulatedCluster cluster, int shardId) {
    super(cluster.scheduler, "shard-" + shardId);
    this.cluster = cluster;
    this.shardId = shardId;
    this.storage = new ShardStorage(scheduler);
    this.executor = new SimulatedExecutor(cluster, this, shardId);
  }

  ShardData getData() {
    return storage.getData();
  }

  SimulatedExecutor getExecutor() {
    return executor;
  }

  @Override
  protected void initializeProcess() {
    storage.recoverAfterCrash();
    cluster.checker.checkShardData(shardId, getData());
    leaseExpiryMillis.clear();
    executor = new SimulatedExecutor(cluster, this, shardId);
    getData().getMarkedChangeIds().forEach(executor::startCopy);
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
                  changeId == null ? ShardPhase.IDLE : executor.getPhase(changeId));
          if (verdict instanceof StepVerdict.Reject(StepResult result)) {
            scheduler.recordEvent(
                result instanceof StepResult.StaleEpoch ? "step fenced" : "step refused",
                shardId,
                step);
            reply.accept(result);
          } else {
            cluster.checker.checkAppliedStep(
                shardId, step, Math.max(epochAtArrival, getData().storedEpoch()));
            admitStep(step, verdict, view, reply);
          }
        });
  }

  private void admitStep(
      Step step, StepVerdict verdict, ShardView view, Consumer<StepResult> reply) {
    if (step.epoch() > getData().storedEpoch()) {
      commitData(getData().withEpoch(step.epoch()));
    }
    if (!(step instanceof Step.ChangeStep changeStep)) {
      reply.accept(new StepResult.Fenced(step.epoch()));
      return;
    }
    Runnable sendReply =
        () ->
            sendReport(
                changeStep.changeId(), report -> reply.accept(new StepResult.Applied(report)));
    if (verdict instanceof StepVerdict.Perform(ShardAction action)) {
      executor.acceptStep(changeStep, action, view, sendReply);
    } else {
      sendReply.run();
    }
  }

  void sendReport(String changeId, Consumer<ShardReport> reply) {
    ShardReport report =
        new ShardReport(
                shardId,
                changeId,
                executor.getPhase(changeId),
                executor.hasFailed(changeId) ? "a row violates the new schema" : null,
                null,
                listProgress(changeId),
                false,
                getData().getMarker(changeId).voteAttempt())
            .withLoad(getData().getMarker(changeId).moveRevision(), createLoad(changeId));
    storage.confirmReplication(this, () -> reply.accept(report));
  }

  private List<PartitionProgress> listProgress(String changeId) {
    PartitionPhase phase =
        executor.getPhase(changeId) == ShardPhase.COPYING
            ? PartitionPhase.PENDING
            : PartitionPhase.READY;
    return getData().getTable(getData().getMarker(changeId).tableId()).partitions().stream()
        .map(partition -> new PartitionProgress(partition.partitionId(), phase, 0, 1))
        .toList();
  }

  /** For each change, some shards have an obstacle, so that the coordinator moves their builds. */
  private BuildLoad createLoad(String changeId) {
    boolean hasObstacle = Math.floorMod(changeId.hashCode() + shardId, 3) == 0;
    return new BuildLoad(
        Set.of(getName()),
        1,
        0,
        0,
        Map.of(),
        Long.MAX_VALUE,
        1,
        hasObstacle ? BuildLoad.Obstacle.HOT_ROWS : null);
  }

  /** Runs a statement, and replies with the schema version that it saw, or empty for a refusal. */
  void executeStatement(Statement statement, Consumer<OptionalLong> reply) {
    if (checkVersions(statement) == VersionGate.Verdict.CATCH_UP) {
      readView(List.of(), _ -> executeIfAdmitted(statement, reply));
    } else {
      executeIfAdmitted(statement, reply);
    }
  }

  private void executeIfAdmitted(Statement statement, Consumer<OptionalLong> reply) {
    OptionalLong servedVersion =
        OptionalLong.of(getData().getTable(statement.tableId()).schemaVersion());
    if (checkVersions(statement) != VersionGate.Verdict.SERVE) {
      scheduler.incrementCounter("statement refused");
      reply.accept(OptionalLong.empty());
    } else if (statement.write()) {
      if (statement.partitionName() != null) {
        cluster.checker.partitionRows.checkRead(
            cluster.checker.getMetadata().catalog(),
            statement.partitionName(),
            getData().getTable(statement.tableId()).liveRows());
      }
      int rowId = cluster.checker.partitionRows.allocateRowId(statement.partitionName());
      commitData(getData().insertRow(statement.tableId(), rowId));
      storage.confirmReplication(
          this,
          () -> {
            if (statement.partitionName() == null) {
              cluster.checker.recordAcknowledgedWrite(shardId, statement.tableId(), rowId);
            } else {
              cluster.checker.partitionRows.acknowledgeRow(statement.partitionName(), rowId);
            }
            reply.accept(servedVersion);
          });
    } else {
      reply.accept(servedVersion);
    }
  }

  VersionGate.Verdict checkVersions(Statement statement) {
    ShardData.TableData table = getData().getTable(statement.tableId());
    CatalogProgress.TableProgress progress =
        executor.getCatalogProgress().findTable(statement.tableId());
    if (statement.catalogVersion() > (progress == null ? 0 : progress.servableVersion())
        || executor.getHandoff().refusesStatements(statement.tableId())) {
      return VersionGate.Verdict.CATCH_UP;
    }
    Optional<String> prepared = getData().findPreparedChangeId(statement.tableId());
    boolean leaseValid =
        prepared
            .map(leaseExpiryMillis::get)
            .filter(expiry -> getMonotonicMillis() < expiry)
            .isPresent();
    return VersionGate.checkVersion(
        statement.schemaVersion(), table.schemaVersion(), prepared.isPresent(), leaseValid);
  }

  void confirmReplication(Runnable callback) {
    storage.confirmReplication(this, callback);
  }

  void commitData(ShardData data) {
    storage.commit(data);
    cluster.checker.checkShardData(shardId, data);
  }

  private void readView(List<String> additionalIds, Consumer<ShardView> callback) {
    if (scheduler.getNowMillis() < metadataBlockedUntilMillis) {
      return;
    }
    long sentAtMillis = getMonotonicMillis();
    List<String> requestedIds =
        Stream.concat(getData().getMarkedChangeIds().stream(), additionalIds.stream()).toList();
    cluster.metadata.executeQuery(
        this,
        new Query.GetShardView(shardId, requestedIds, getData().catalogVersion()),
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
                  executor.observeView(view, requestedIds);
                  callback.accept(view);
                }));
  }
}
