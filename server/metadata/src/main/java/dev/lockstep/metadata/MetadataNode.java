package dev.lockstep.metadata;

import dev.lockstep.client.MembershipFollower;
import dev.lockstep.client.MetadataMethods;
import dev.lockstep.common.Json;
import dev.lockstep.common.NodeRole;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.LeaseCommand;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Membership;
import dev.lockstep.rpc.LeaderCandidate;
import dev.lockstep.rpc.Metrics;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.NodeRelocation;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A metadata process: serves {@link MetadataMethods} from its {@link RaftReplica}. Thread-safe. */
public final class MetadataNode
    implements LeaderCandidate, NodeRelocation.Listener, MembershipFollower.Source, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataNode.class);
  private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(3);
  private static final RpcMethod<Command, CommandResult> EXECUTE_FORWARDED =
      new RpcMethod<>(
          "ExecuteForwardedCommand", Command.class, CommandResult.class, Set.of(NodeRole.METADATA));

  private final NodeContext context;
  private final ServingLeaseTracker servingLeases = new ServingLeaseTracker();
  private final PeriodicTask supervisor =
      new PeriodicTask("raft-supervisor", SUPERVISION_INTERVAL, this::superviseReplica);
  private final TickDriver tickDriver;
  private final RestorePointRecorder restorePoints;
  private final DecisionPublisher decisions;
  private final PeriodicTask witnessRepair =
      new PeriodicTask("witness-repair", DecisionPublisher.REPAIR_INTERVAL, this::repairWitnesses);
  private volatile RaftReplica replica;
  private boolean closed;

  private MetadataNode(NodeContext context) throws IOException {
    this.context = context;
    this.decisions = new DecisionPublisher(context);
    this.replica = new RaftReplica(context, null);
    this.restorePoints = new RestorePointRecorder(context, () -> replica);
    this.tickDriver = new TickDriver(context, () -> replica);
  }

  /** Starts the replica and registers its methods. */
  public static MetadataNode start(NodeContext context) throws IOException {
    MetadataNode node = new MetadataNode(context);
    context
        .rpcServer()
        .register(
            MetadataMethods.EXECUTE,
            CommandSenders::getRoles,
            command -> node.decisions.awaitPublication(node.executeCommand(command)));
    // The follower publishes a decision, because its leader may reach no witness either.
    context
        .rpcServer()
        .register(
            MetadataMethods.FORWARD,
            CommandSenders::getRoles,
            command -> node.decisions.awaitPublication(node.forwardCommand(command)));
    context.rpcServer().register(EXECUTE_FORWARDED, node::executeCommand);
    context
        .rpcServer()
        .register(
            MetadataMethods.QUERY,
            request -> Json.MAPPER.valueToTree(node.executeQuery(request.query())));
    context
        .rpcServer()
        .register(MetadataMethods.GET_LEASE_AGE, node.servingLeases::getLeaseAgeMillis);
    context.rpcServer().register(MetadataMethods.AWAIT_DECISION, node::awaitDecision);
    context
        .rpcServer()
        .register(
            MetadataMethods.AWAIT_CATALOG,
            version -> new WaitingReads(node.replica).awaitCatalog(version));
    context.rpcServer().register(RestoreRequest.METHOD, node::restoreReplica);
    context.rpcServer().register(MetadataRecovery.REPLAY_LOG, _ -> node.replica.replayLog());
    node.registerGauges();
    node.supervisor.start();
    node.witnessRepair.start();
    node.tickDriver.start();
    return node;
  }

  private CommandResult executeCommand(Command command)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    CommandResult result = replica.executeCommand(addDropRecord(command));
    if (command instanceof LeaseCommand.RenewLease renewal
        && result instanceof CommandResult.LeaseGranted) {
      tickDriver.recordRenewal(renewal);
    }
    return result;
  }

  private CommandResult forwardCommand(Command command)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    RaftPeerId leader = replica.getInfo().getLeaderId();
    if (leader == null || leader.toString().equals(context.node().name())) {
      return executeCommand(command);
    }
    return context.rpcClient().call(leader.toString(), EXECUTE_FORWARDED, command, FORWARD_TIMEOUT);
  }

  private <R> R executeQuery(Query<R> query) throws InterruptedException, ExecutionException {
    servingLeases.recordArrival(query);
    tickDriver.recordQuery();
    return decisions.awaitPublication(replica.executeQuery(query));
  }

  private ShardView awaitDecision(MetadataMethods.DecisionRequest request)
      throws InterruptedException {
    servingLeases.recordArrival(request.query());
    return new WaitingReads(replica).awaitDecision(request);
  }

  private void repairWitnesses() throws IOException, InterruptedException {
    if (replica.isLeader()) {
      decisions.repairWitnesses(replica.getAppliedState().changes());
    }
  }

  /** A gateway of 0.2.0 requests no record, without which an upgraded shard would keep the rows. */
  private static Command addDropRecord(Command command) {
    return switch (command) {
      case CatalogCommand.DropTable drop ->
          new CatalogCommand.DropTable(drop.requestId(), drop.tableId());
      case CatalogCommand.DropPartition drop ->
          new CatalogCommand.DropPartition(
              drop.requestId(), drop.tableId(), drop.partitionId(), drop.keepsRelation());
      default -> command;
    };
  }

  private void registerGauges() {
    new OutcomeMetrics(() -> replica).registerGauge(context.metrics());
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_metadata_caught_up",
        "1 if the replica has caught up since it started",
        () -> replica.isCaughtUp() ? 1 : 0);
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_metadata_term",
        "The current Raft term",
        () -> (double) replica.getInfo().getCurrentTerm());
    Metrics.registerGauge(
        context.metrics(),
        "lockstep_metadata_applied_index",
        "The index of the last applied Raft log entry",
        () -> (double) replica.getInfo().getLastAppliedIndex());
  }

  /** A query would count as contact with a client, on which the timeouts of a change depend. */
  @Override
  public Membership getMembership() {
    return replica.queryAppliedState(new Query.GetTopology()).membership();
  }

  @Override
  public boolean isLeader() {
    return replica.isLeader();
  }

  @Override
  public @Nullable String findProblem() {
    return replica.findProblem();
  }

  /** Restarts the Raft server if a peer moved, because Ratis never changes a peer's address. */
  @Override
  public synchronized void handleRelocation(NodeRelocation relocation) throws IOException {
    if (relocation.nodes().stream().anyMatch(node -> node.role() == NodeRole.METADATA)) {
      replica.close();
      replica = new RaftReplica(context, null);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    supervisor.close();
    witnessRepair.close();
    tickDriver.close();
    restorePoints.close();
    replica.close();
  }

  private void superviseReplica() throws IOException {
    restartFailedReplica();
    restorePoints.startIfRequired();
  }

  private synchronized void restartFailedReplica() throws IOException {
    String failure = replica.findFailure();
    if (!closed && failure != null) {
      replica.close();
      StorageRepair.checkWritable(context.dataDirectory());
      LOG.warn("restarting the replica: {}", failure);
      replica = new RaftReplica(context, null);
    }
  }

  private synchronized String restoreReplica(RestoreRequest request) throws IOException {
    replica.close();
    Path directory = RaftSettings.getStorageDirectory(context);
    Path backup =
        Files.move(
            directory,
            directory.resolveSibling("raft-before-recovery-" + System.currentTimeMillis()));
    replica = new RaftReplica(context, request);
    LOG.warn(
        "index={} restored from the shards; the previous log is in {}",
        request.snapshot().position(),
        backup);
    return backup.toString();
  }
}
