package dev.lockstep.client;

import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.model.Membership;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcClient;
import dev.lockstep.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/** Keeps a node's view of the shards, and its cluster file, up to date. Thread-safe. */
public final class MembershipFollower implements AutoCloseable {
  /** Returns once the node has durably adopted at least this membership. */
  public static final RpcMethod<Membership, Boolean> APPLY_MEMBERSHIP =
      new RpcMethod<>("ApplyMembership", Membership.class, Boolean.class, Set.of());

  private static final RpcMethod<String, Membership> GET_MEMBERSHIP =
      new RpcMethod<>("GetMembership", String.class, Membership.class, Set.of());

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** A role that knows the membership without a query. */
  public interface Source {
    Membership getMembership();
  }

  private final NodeContext context;
  private final Path clusterPath;
  private final PeriodicTask task;
  private long storedVersion;

  /** Starts following. {@code role} is the service of the node's role. */
  public MembershipFollower(NodeContext context, Path clusterPath, Object role) {
    this.context = context;
    this.clusterPath = clusterPath;
    Source source =
        role instanceof Source local
            ? local
            : new MetadataClient(context.cluster(), context.rpcClient())::refreshMembership;
    task = new PeriodicTask("membership", POLL_INTERVAL, () -> pollMembership(source));
    context.rpcServer().register(APPLY_MEMBERSHIP, this::applyMembership);
    context
        .rpcServer()
        .register(GET_MEMBERSHIP, _ -> context.rpcClient().getCluster().membership());
    task.start();
  }

  /**
   * Gives {@code rpc} the newest membership of the nodes that answer within {@code timeout},
   * because an operator's cluster file can predate added and removed shards. It requires no
   * metadata quorum.
   */
  public static void adoptNewestMembership(RpcClient rpc, Duration timeout) {
    ClusterConfig queried;
    do {
      queried = rpc.getCluster();
      rpc.collectReplies(queried.nodes(), GET_MEMBERSHIP, Credentials.CLIENT_IDENTITY, timeout)
          .forEach(rpc::applyMembership);
    } while (!rpc.getCluster().equals(queried));
  }

  private void pollMembership(Source source) throws IOException {
    Membership membership;
    try {
      membership = source.getMembership();
    } catch (MetadataUnavailableException _) {
      // The node's role reports a lost quorum.
      return;
    }
    applyMembership(membership);
  }

  private synchronized boolean applyMembership(Membership membership) throws IOException {
    context.rpcClient().applyMembership(membership);
    if (membership.version() > storedVersion) {
      ClusterConfig.updateFile(clusterPath, config -> config.withMembership(membership));
      storedVersion = membership.version();
    }
    return true;
  }

  @Override
  public void close() {
    task.close();
  }
}
