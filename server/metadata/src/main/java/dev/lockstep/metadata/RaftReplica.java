package dev.lockstep.metadata;

import dev.lockstep.client.MetadataMethods;
import dev.lockstep.common.Json;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.metadata.TimerCommand;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RequestDeclinedException;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;

/**
 * A Ratis server on one storage directory. The leader executes commands; every replica that has
 * caught up serves linearizable queries. Thread-safe.
 */
final class RaftReplica implements AutoCloseable {
  private static final long COMMIT_TIMEOUT_SECONDS = 5;

  private final VoteGate gate = new VoteGate();
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong callCount = new AtomicLong();
  private final RaftStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ReadBarrier readBarrier;
  private final RedundancyBarrier redundancyBarrier;
  private final DiskVerifier diskVerifier;
  private final FlushMonitor flushMonitor;

  /**
   * Starts the server. A non-null {@code seed} becomes the first snapshot of an empty directory.
   */
  RaftReplica(NodeContext context, @Nullable RestoreRequest seed) throws IOException {
    RaftGroup group = RaftSettings.createGroup(context.cluster());
    RaftDisk disk = new RaftDisk(context);
    stateMachine = new RaftStateMachine(seed);
    FollowerRegistry followers = new FollowerRegistry();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(context.node().name()))
            .setGroup(group)
            .setStateMachine(stateMachine)
            .setProperties(RaftSettings.createProperties(context))
            .setParameters(RaftSettings.createParameters(context, gate, followers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    // Ratis keeps the first address of a peer, so those of the cluster file override the log's.
    server.getServerRpc().addRaftPeers(group.getPeers());
    try {
      server.start();
      division = server.getDivision(group.getGroupId());
    } catch (IOException | RuntimeException failure) {
      // The next attempt needs the port and the storage lock.
      server.close();
      throw failure;
    }
    readBarrier = new ReadBarrier(context, division, gate, followers);
    redundancyBarrier = new RedundancyBarrier(context, division, followers);
    diskVerifier = new DiskVerifier(context, division, disk, gate, readBarrier);
    if (seed != null) {
      disk.markAsCurrent();
    }
    diskVerifier.start();
    flushMonitor = new FlushMonitor(division);
    flushMonitor.start();
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  /** Returns the committed state as far as this replica has applied it. */
  MetadataSnapshot getAppliedState() {
    return stateMachine.getAppliedState();
  }

  <R> R queryAppliedState(Query<R> query) {
    return stateMachine.queryLocalState(query);
  }

  Optional<TimerCommand.ReportUnreachable> pollStartupReport() {
    return diskVerifier.pollStartupReport();
  }

  /** Returns the state at the end of the local log, whose last entries may be uncommitted. */
  MetadataSnapshot replayLog() throws IOException {
    return stateMachine.replayLog(division.getRaftLog());
  }

  /** Returns why only a new server can use the directory, or null if this one works. */
  @Nullable String findFailure() {
    Throwable cause =
        stateMachine.getLogFailure() != null
            ? stateMachine.getLogFailure()
            : diskVerifier.getWriteFailure();
    if (cause != null) {
      return "cannot write to its disk: "
          + Objects.requireNonNullElse(cause.getCause(), cause).getMessage();
    }
    return division.getInfo().isAlive() ? null : "the Raft server has closed";
  }

  /** Returns why the replica does not count toward a quorum, or null if it does. */
  @Nullable String findProblem() {
    String failure = findFailure();
    if (failure != null) {
      return failure;
    }
    return gate.isOpen() ? flushMonitor.findStall() : diskVerifier.describeWait();
  }

  boolean isCaughtUp() {
    return findFailure() == null && gate.isOpen();
  }

  boolean isLeader() {
    return isCaughtUp() && division.getInfo().isLeaderReady();
  }

  <R> R executeQuery(Query<R> query) {
    if (!gate.isOpen()) {
      throw new RequestDeclinedException(
          "this replica has not caught up since it started; see its log");
    }
    readBarrier.waitUntilCurrent();
    return queryRedundantState(query);
  }

  /**
   * Answers on the leader, once {@code condition} holds or {@link MetadataMethods#MAX_WAIT} has
   * elapsed. The applied state only advances, so the answer is linearizable after any wait.
   */
  <R> R executeQueryWhen(Query<R> query, BooleanSupplier condition) throws InterruptedException {
    if (!isLeader()) {
      throw new RequestDeclinedException("this replica is not the leader");
    }
    readBarrier.waitUntilCurrent();
    stateMachine.awaitCondition(condition, MetadataMethods.MAX_WAIT);
    return queryRedundantState(query);
  }

  private <R> R queryRedundantState(Query<R> query) {
    R result = stateMachine.queryLocalState(query);
    redundancyBarrier.waitUntilRedundant(stateMachine.getLastCriticalEntry());
    return result;
  }

  CommandResult executeCommand(Command command)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    if (!isLeader()) {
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
    // Their results reveal no decision.
    if (!(command instanceof LeaseCommand.RenewLease || command instanceof TimerCommand)) {
      redundancyBarrier.waitUntilRedundant(stateMachine.getLastCriticalEntry());
    }
    return Json.fromBytes(reply.getMessage().getContent().toByteArray(), CommandResult.class);
  }

  @Override
  public void close() throws IOException {
    flushMonitor.close();
    diskVerifier.close();
    server.close();
  }
}
