package dev.lockstep.metadata;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.rpc.Json;
import dev.lockstep.rpc.LeaderCandidate;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;

/**
 * A replica of the metadata group. The leader executes commands; every replica serves linearizable
 * queries. Thread-safe.
 */
public final class MetadataNode implements LeaderCandidate, AutoCloseable {
  private static final long COMMIT_TIMEOUT_SECONDS = 5;

  private final RaftStateMachine stateMachine = new RaftStateMachine();
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callCount = new AtomicLong();
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ReadBarrier readBarrier;

  private MetadataNode(NodeContext context) throws IOException {
    RaftGroup group = RaftSettings.createGroup(context.cluster());
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(context.node().name()))
            .setGroup(group)
            .setStateMachine(stateMachine)
            .setProperties(RaftSettings.createProperties(context))
            .setParameters(RaftSettings.createParameters(context.credentials()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    server.start();
    division = server.getDivision(group.getGroupId());
    readBarrier = new ReadBarrier(context, division);
  }

  /** Starts the replica and registers {@link MetadataMethods}. */
  public static MetadataNode start(NodeContext context) throws IOException {
    MetadataNode node = new MetadataNode(context);
    context.rpcServer().register(MetadataMethods.EXECUTE, node::executeCommand);
    context
        .rpcServer()
        .register(
            MetadataMethods.QUERY,
            request -> Json.MAPPER.valueToTree(node.executeQuery(request.query())));
    return node;
  }

  @Override
  public boolean isLeader() {
    return division.getInfo().isLeader();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private <R> R executeQuery(Query<R> query) {
    readBarrier.waitUntilCurrent();
    return stateMachine.queryLocalState(query);
  }

  private CommandResult executeCommand(Command command)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    if (!division.getInfo().isLeaderReady()) {
      throw new RequestDeclinedException("this replica is not the leader");
    }
    Message entry = RaftStateMachine.encodeCommand(command);
    if (entry.size() > RaftSettings.MAX_COMMAND_BYTES) {
      return new CommandResult.Rejected(
          RejectionCode.INVALID_ARGUMENT,
          "the command has %d bytes; the limit is %d"
              .formatted(entry.size(), RaftSettings.MAX_COMMAND_BYTES));
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setCallId(callCount.incrementAndGet())
            .setServerId(server.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(entry)
            .build();
    RaftClientReply reply =
        server.submitClientRequestAsync(request).get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (!reply.isSuccess()) {
      throw reply.getException();
    }
    return Json.fromBytes(reply.getMessage().getContent().toByteArray(), CommandResult.class);
  }
}
