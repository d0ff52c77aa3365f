package dev.lockstep.client;

import dev.lockstep.common.NodeRole;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs VACUUM, ANALYZE or REINDEX on a shard's primary, as the role that owns the table. */
public final class MaintenanceMethods {
  /**
   * Starts the statement unless it runs already, and waits briefly for its end. The shard cancels a
   * statement that is no longer polled.
   */
  public static final RpcMethod<MaintenanceRequest, MaintenanceStatus> POLL_STATEMENT =
      new RpcMethod<>(
          "PollMaintenance",
          MaintenanceRequest.class,
          MaintenanceStatus.class,
          Set.of(NodeRole.GATEWAY));

  public static final RpcMethod<MaintenanceRequest, Boolean> RELEASE_STATEMENT =
      new RpcMethod<>(
          "ReleaseMaintenance", MaintenanceRequest.class, Boolean.class, Set.of(NodeRole.GATEWAY));

  private MaintenanceMethods() {}

  /** {@code sql} is the client's text; it names a relation in the namespace of {@code tableId}. */
  public record MaintenanceRequest(int shardId, String requestId, long tableId, String sql) {}

  /** {@code notices} and {@code error} are PostgreSQL's, once the statement has finished. */
  public record MaintenanceStatus(
      boolean finished, List<String> notices, ShardMethods.@Nullable Refusal error) {}
}
