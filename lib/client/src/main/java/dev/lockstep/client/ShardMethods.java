package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.OptionalField;
import dev.lockstep.core.metadata.ShardChange;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.PartitionKey;
import dev.lockstep.core.model.PartitionMethod;
import dev.lockstep.core.model.ShardEstimate;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TableDefinition;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The control methods of a shard's primary. Any other replica declines them. */
public final class ShardMethods {
  public static final RpcMethod<StepRequest, StepResult> APPLY_STEP =
      new RpcMethod<>(
          "ApplyStep", StepRequest.class, StepResult.class, Set.of(NodeRole.COORDINATOR));

  /** Reports IDLE for a change that the shard does not know. */
  public static final RpcMethod<ReportRequest, ShardReport> GET_REPORT =
      new RpcMethod<>(
          "GetReport",
          ReportRequest.class,
          ShardReport.class,
          Set.of(NodeRole.METADATA, NodeRole.COORDINATOR));

  /** Validates DDL without effect. One shard plans for all. */
  public static final RpcMethod<PlanRequest, PlanResult> PLAN_CHANGE =
      new RpcMethod<>("PlanChange", PlanRequest.class, PlanResult.class, Set.of(NodeRole.GATEWAY));

  /** Runs the preflight checks of a plan on one shard. */
  public static final RpcMethod<EstimateRequest, EstimateResult> ESTIMATE_CHANGE =
      new RpcMethod<>(
          "EstimateChange", EstimateRequest.class, EstimateResult.class, Set.of(NodeRole.GATEWAY));

  /** Validates a CREATE TABLE statement without effect. */
  public static final RpcMethod<ValidateRequest, ValidateResult> VALIDATE_TABLE =
      new RpcMethod<>(
          "ValidateTable", ValidateRequest.class, ValidateResult.class, Set.of(NodeRole.GATEWAY));

  /** Validates the key of a table's first partitioned range, without effect. */
  public static final RpcMethod<KeyRequest, KeyResult> VALIDATE_KEY =
      new RpcMethod<>("ValidateKey", KeyRequest.class, KeyResult.class, Set.of(NodeRole.GATEWAY));

  /**
   * Returns once the shard serves and has applied a catalog version, so version 0 is a readiness
   * probe. The shard declines the request if that takes longer than five seconds.
   */
  public static final RpcMethod<SyncRequest, SyncResult> SYNC_CATALOG =
      new RpcMethod<>(
          "SyncCatalog",
          SyncRequest.class,
          SyncResult.class,
          Set.of(NodeRole.GATEWAY, NodeRole.COORDINATOR));

  /** Reads what the shard has stored of the metadata. It requires no metadata quorum. */
  public static final RpcMethod<ExportRequest, ExportedState> EXPORT_STATE =
      new RpcMethod<>("ExportState", ExportRequest.class, ExportedState.class, Set.of());

  /**
   * Records in the catalog the partition DDL that direct clients of an external server have run.
   */
  public static final RpcMethod<FollowRequest, FollowResult> FOLLOW_PARTITIONS =
      new RpcMethod<>(
          "FollowPartitions", FollowRequest.class, FollowResult.class, Set.of(NodeRole.GATEWAY));

  private ShardMethods() {}

  public record FollowRequest(int shardId) {}

  /** The server has a partition of each of {@code incompleteTableIds} that the catalog lacks. */
  public record FollowResult(List<Long> incompleteTableIds) {}

  public record StepRequest(int shardId, Step step) {}

  /**
   * {@code buildingShardCount} shards have not finished the change's builds; 0 if it is unknown.
   */
  public record ReportRequest(int shardId, String changeId, @OptionalField int buildingShardCount) {
    public ReportRequest(int shardId, String changeId) {
      this(shardId, changeId, 0);
    }
  }

  /** The statement is invalid or unsupported; no retry can succeed unless the state is 40001. */
  public record Refusal(String sqlState, String message)
      implements KeyResult, PlanResult, EstimateResult, ValidateResult {}

  /** Refused with 40001 unless {@code sourceVersion} is the committed version. */
  public record PlanRequest(
      int shardId,
      long tableId,
      long sourceVersion,
      List<String> statements,
      Map<String, String> settings,
      Strategy strategy,
      @OptionalField @Nullable PartitionKey subpartitionKey) {}

  public sealed interface PlanResult {}

  public record Planned(ChangePlan plan) implements PlanResult {}

  public record EstimateRequest(int shardId, long tableId, ChangePlan plan) {}

  public sealed interface EstimateResult {}

  /** {@code standbyFreeBytes} is by node name; {@code estimate} has the primary's free space. */
  public record Estimated(
      ShardEstimate estimate,
      Map<String, Long> standbyFreeBytes,
      @OptionalField Map<Long, Double> writeRatesByLatency)
      implements EstimateResult {}

  /** {@code createStatement} is the client's text, with or without the qualifier {@code public}. */
  public record ValidateRequest(
      int shardId, String createStatement, Map<String, String> settings) {}

  public record KeyRequest(
      int shardId, long tableId, long schemaVersion, PartitionMethod method, String column) {}

  public sealed interface KeyResult {}

  public record ValidKey(PartitionKey key) implements KeyResult {}

  public sealed interface ValidateResult {}

  public record Validated(
      TableDefinition definition,
      TableSchema schema,
      @OptionalField @Nullable List<String> dependencies)
      implements ValidateResult {}

  /**
   * With {@code ignoresDrops}, an unapplied drop does not delay the answer. With a {@code tableId},
   * no other table does.
   */
  public record SyncRequest(
      int shardId,
      long catalogVersion,
      boolean ignoresDrops,
      @OptionalField @Nullable Long tableId) {
    public SyncRequest(int shardId, long catalogVersion) {
      this(shardId, catalogVersion, false, null);
    }

    public boolean includesTable(long otherTableId) {
      return tableId == null || tableId == otherTableId;
    }
  }

  /**
   * The state of a shard that has stored the requested catalog.
   *
   * @param refusal PostgreSQL's error for a relation of the catalog that it cannot create
   * @param catalogVersion the newest version that the shard has read
   */
  public record SyncResult(@Nullable Refusal refusal, @OptionalField long catalogVersion) {}

  public record ExportRequest(int shardId) {}

  /**
   * The metadata that one shard has stored.
   *
   * @param catalog all tables, with only this shard's partitions
   * @param changes every change that the shard has seen, with its decision if it has applied one
   */
  public record ExportedState(long epoch, Catalog catalog, List<ShardChange> changes) {}
}
