package dev.lockstep.client;

import dev.lockstep.client.ShardMethods.ExportRequest;
import dev.lockstep.client.ShardMethods.ExportedState;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.rpc.RpcMethod;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The methods that every shard node serves, whatever the roles of its replicas. */
public final class ReplicaMethods {
  public static final RpcMethod<ReplicaProbe, ReplicaProbe.Response> PROBE =
      new RpcMethod<>(
          "ProbeReplicas",
          ReplicaProbe.class,
          ReplicaProbe.Response.class,
          Set.of(NodeRole.values()));

  /** Stops a replica, and reads what it has stored of the metadata. */
  public static final RpcMethod<ExportRequest, OfflineExport> EXPORT_OFFLINE =
      new RpcMethod<>("ExportOffline", ExportRequest.class, OfflineExport.class, Set.of());

  /** Durably sets whether the node hands its primaries to its peers. */
  public static final RpcMethod<Boolean, Boolean> SET_DRAINED =
      new RpcMethod<>("SetDrained", Boolean.class, Boolean.class, Set.of());

  private ReplicaMethods() {}

  /** The state at {@code position}, the end of a replica's WAL, or else the problem. */
  public record OfflineExport(
      WalPosition position, @Nullable ExportedState state, @Nullable String problem) {}
}
