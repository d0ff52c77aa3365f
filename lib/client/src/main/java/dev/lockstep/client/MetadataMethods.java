package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.rpc.RpcMethod;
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

  private MetadataMethods() {}

  public record QueryRequest(Query<?> query) {}
}
