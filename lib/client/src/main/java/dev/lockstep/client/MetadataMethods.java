package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.CatalogUpdate;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.rpc.RpcMethod;
import java.time.Duration;
import java.util.Set;

/** The methods of a metadata replica. One that cannot serve a request declines it. */
public final class MetadataMethods {
  public static final RpcMethod<Command, CommandResult> EXECUTE =
      new RpcMethod<>(
          "ExecuteCommand", Command.class, CommandResult.class, Set.of(NodeRole.values()));

  /** Like {@link #EXECUTE}, but a follower sends the command to the leader. */
  public static final RpcMethod<Command, CommandResult> FORWARD =
      new RpcMethod<>(
          "ForwardCommand", Command.class, CommandResult.class, Set.of(NodeRole.values()));

  /** A linearizable read. The response is the encoding of the query's result type. */
  public static final RpcMethod<QueryRequest, JsonNode> QUERY =
      new RpcMethod<>("Query", QueryRequest.class, JsonNode.class, Set.of(NodeRole.values()));

  /** Returns the milliseconds since a shard last requested a serving lease from this replica. */
  public static final RpcMethod<Integer, Long> GET_LEASE_AGE =
      new RpcMethod<>("GetLeaseAge", Integer.class, Long.class, Set.of(NodeRole.SHARD));

  /**
   * A linearizable read that only the leader answers: once the vote on a change has ended, or else
   * after {@link #MAX_WAIT}.
   */
  public static final RpcMethod<DecisionRequest, ShardView> AWAIT_DECISION =
      new RpcMethod<>(
          "AwaitDecision", DecisionRequest.class, ShardView.class, Set.of(NodeRole.SHARD));

  /** Like {@link #AWAIT_DECISION}, for a catalog with another version than the requested one. */
  public static final RpcMethod<Long, CatalogUpdate> AWAIT_CATALOG =
      new RpcMethod<>("AwaitCatalog", Long.class, CatalogUpdate.class, Set.of(NodeRole.GATEWAY));

  /** Leaves a view half of its serving lease. */
  public static final Duration MAX_WAIT =
      Duration.ofMillis(ProtocolTimeouts.SERVING_LEASE_MILLIS / 2);

  private MetadataMethods() {}

  public record DecisionRequest(String changeId, Query.GetShardView query) {}

  public record QueryRequest(Query<?> query) {}
}
