package dev.lockstep.client.policy;

import dev.lockstep.common.NodeRole;
import dev.lockstep.core.policy.HostRanking;
import dev.lockstep.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The methods that run and show partition policies. */
public final class PolicyMethods {
  private static final Set<NodeRole> HOLDER = Set.of(NodeRole.COORDINATOR);

  /** Returns the capacity and the clock of a shard node. The request is ignored. */
  public static final RpcMethod<String, HostRanking.Host> DESCRIBE_HOST =
      new RpcMethod<>("DescribeHost", String.class, HostRanking.Host.class, HOLDER);

  /** Fails unless a shard node can read this cluster's archive at a location. */
  public static final RpcMethod<String, Boolean> CHECK_ARCHIVE =
      new RpcMethod<>("CheckArchiveAccess", String.class, Boolean.class, Set.of());

  /** Returns the index of the first named partition of a primary that has a row, or -1. */
  public static final RpcMethod<RowSearch, Integer> FIND_ROWS =
      new RpcMethod<>("FindPartitionWithRows", RowSearch.class, Integer.class, HOLDER);

  /** Makes a primary close and export its leaf of an expiring range, or polls that. */
  public static final RpcMethod<ArchiveRequest, ArchiveProgress> ARCHIVE_LEAF =
      new RpcMethod<>("ArchiveLeaf", ArchiveRequest.class, ArchiveProgress.class, HOLDER);

  /** Returns what the steps for a table id wait for. Only the lease holder answers. */
  public static final RpcMethod<Long, Waits> GET_WAITS =
      new RpcMethod<>("GetPolicyWaits", Long.class, Waits.class, Set.of());

  private PolicyMethods() {}

  public record RowSearch(int shardId, long tableId, List<String> partitionNames) {}

  /** {@code leafIds} are those of the whole range. */
  public record ArchiveRequest(
      int shardId, long tableId, long expiryId, long schemaVersion, List<Long> leafIds) {}

  /** {@code waitingFor} is null once the checked export has every row of the closed leaf. */
  public record ArchiveProgress(@Nullable String waitingFor) {}

  /** {@code reasons} is by the name of the range. */
  public record Waits(Map<String, String> reasons) {}
}
