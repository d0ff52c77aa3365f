package dev.lockstep.acceptance.protocol;

import dev.lockstep.cluster.JvmOptions;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.coordinator.CoordinatorNode;
import dev.lockstep.coordinator.CoordinatorTransport;
import dev.lockstep.coordinator.RpcTransport;
import dev.lockstep.core.coordinator.HolderStatus;
import dev.lockstep.core.metadata.ChangeCommand;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import dev.lockstep.rpc.MonitoringServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A process that runs the production coordinator node behind a transport with one breakpoint. From
 * a hit until its release, every step and change command blocks; lease renewals and failovers
 * continue.
 */
public final class BreakpointCoordinator implements CoordinatorTransport {
  static final RpcMethod<Breakpoint, Boolean> SET =
      new RpcMethod<>("SetBreakpoint", Breakpoint.class, Boolean.class, Set.of());
  static final RpcMethod<String, Boolean> RELEASE =
      new RpcMethod<>("ReleaseBreakpoint", String.class, Boolean.class, Set.of());

  /** Blocks until the breakpoint is hit, and returns the node's name. */
  static final RpcMethod<String, String> WAIT_FOR_HIT =
      new RpcMethod<>("WaitForBreakpoint", String.class, String.class, Set.of());

  private record State(
      Breakpoint breakpoint, CompletableFuture<Void> hit, CompletableFuture<Void> released) {}

  private final CoordinatorTransport delegate;
  private volatile State state;

  private BreakpointCoordinator(NodeContext context) {
    delegate = new RpcTransport(context);
    context
        .rpcServer()
        .register(
            SET,
            breakpoint -> {
              state = new State(breakpoint, new CompletableFuture<>(), new CompletableFuture<>());
              return true;
            });
    context.rpcServer().register(RELEASE, _ -> state != null && state.released().complete(null));
    context
        .rpcServer()
        .register(WAIT_FOR_HIT, _ -> state.hit().thenApply(_ -> context.node().name()).get());
  }

  /** Takes the arguments of a node: {@code node run NAME --cluster DIRECTORY}. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[4]);
    NodeContext context =
        NodeContext.open(directory, arguments[2], directory.resolve("data").resolve(arguments[2]));
    try (var _ =
        new MonitoringServer(
            context, CoordinatorNode.start(context, new BreakpointCoordinator(context)))) {
      Thread.currentThread().join();
    }
  }

  /**
   * Replaces the process of {@code node}, which keeps control of the new one through its pid file.
   */
  public static void replaceProcess(LocalNode node) throws IOException, InterruptedException {
    node.kill();
    String name = node.config().name();
    ProcessBuilder builder =
        JvmOptions.createProcessBuilder(
            List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx512m"),
            List.of("node", "run", name, "--cluster", node.clusterDirectory().toString()));
    builder
        .command()
        .set(builder.command().indexOf("node") - 1, BreakpointCoordinator.class.getName());
    node.startProcess(builder);
  }

  /** Sets {@code breakpoint}; the result names the first of {@code coordinators} that hits it. */
  public static CompletableFuture<String> setBreakpoint(
      RpcClient client, List<NodeConfig> coordinators, Breakpoint breakpoint) {
    CompletableFuture<String> hit = new CompletableFuture<>();
    for (NodeConfig node : coordinators) {
      client.call(node.name(), SET, breakpoint, ProtocolCluster.TIMEOUT);
      var _ =
          client
              .callAsync(node.name(), WAIT_FOR_HIT, "", ProtocolCluster.TIMEOUT)
              .thenAccept(hit::complete);
    }
    return hit.orTimeout(ProtocolCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  public static void releaseBreakpoints(RpcClient client, List<NodeConfig> coordinators) {
    client.collectReplies(coordinators, RELEASE, "", ProtocolCluster.TIMEOUT);
  }

  @Override
  public CoordinatorView readView() {
    return delegate.readView();
  }

  @Override
  public HolderStatus probeHolder(String nodeName) {
    return delegate.probeHolder(nodeName);
  }

  @Override
  public ShardReport requestReport(int shardId, String changeId, int buildingShardCount) {
    return delegate.requestReport(shardId, changeId, buildingShardCount);
  }

  @Override
  public List<PartitionLoad> requestOffers(int shardId, String changeId, List<Long> partitionIds) {
    return delegate.requestOffers(shardId, changeId, partitionIds);
  }

  @Override
  public CommandResult executeCommand(Command command) {
    String changeId =
        switch (command) {
          case CoordinatorCommand coordinatorCommand -> coordinatorCommand.changeId();
          case ChangeCommand changeCommand -> changeCommand.changeId();
          default -> null;
        };
    List<Integer> shardIds =
        command instanceof CoordinatorCommand.RecordIntents intents
            ? intents.shardIds()
            : List.of();
    return interceptCall(changeId, command, shardIds, () -> delegate.executeCommand(command));
  }

  @Override
  public StepResult sendStep(int shardId, Step step) {
    return interceptCall(
        step instanceof Step.ChangeStep changeStep ? changeStep.changeId() : null,
        step,
        List.of(shardId),
        () -> delegate.sendStep(shardId, step));
  }

  private <R> R interceptCall(
      String changeId, Object message, List<Integer> shardIds, Supplier<R> call) {
    State current = state;
    if (changeId == null || current == null || current.released().isDone()) {
      return call.get();
    }
    Breakpoint.Mode mode =
        current.breakpoint().matchesMessage(changeId, message, shardIds)
            ? current.breakpoint().mode()
            : null;
    if (mode == Breakpoint.Mode.FAIL) {
      throw new RpcException(RpcException.Kind.NOT_EXECUTED, "injected failure of " + message);
    }
    if (mode == Breakpoint.Mode.BEFORE) {
      current.hit().complete(null);
    }
    if (current.hit().isDone()) {
      current.released().join();
    }
    R result = call.get();
    if (mode == Breakpoint.Mode.AFTER && hasTakenEffect(message, result)) {
      current.hit().complete(null);
      current.released().join();
    }
    return result;
  }

  private static boolean hasTakenEffect(Object message, Object result) {
    if (!(result instanceof StepResult.Applied(ShardReport report))) {
      return result instanceof CommandResult.ChangeResult;
    }
    return switch (message) {
      case Step.Drain _ -> !report.requiresDrain();
      case Step.Prepare _ -> report.phase() == ShardPhase.PREPARED;
      case Step.Commit _ -> report.phase() == ShardPhase.COMMITTED;
      case Step.Abort _ -> report.phase() == ShardPhase.ABORTED;
      default -> report.phase() != ShardPhase.IDLE;
    };
  }
}
