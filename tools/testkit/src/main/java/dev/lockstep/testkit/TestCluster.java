package dev.lockstep.testkit;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.JvmOptions;
import dev.lockstep.cluster.LocalCluster;
import dev.lockstep.cluster.LocalNode;
import dev.lockstep.cluster.TemporaryCluster;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.rpc.NodeHealth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A running cluster of real processes for a test. Node logs outlive it in {@code
 * target/cluster-logs}.
 */
public final class TestCluster implements AutoCloseable {
  private final TemporaryCluster temporary;

  /** Starts a cluster of {@code layout}, and returns when every shard serves. */
  public TestCluster(ClusterLayout layout) throws IOException, InterruptedException {
    this(layout, null);
  }

  /** Starts a cluster whose agents attach to {@code fleet}, unless that is null. */
  public TestCluster(ClusterLayout layout, @Nullable Fleet fleet)
      throws IOException, InterruptedException {
    temporary = new TemporaryCluster(layout, fleet);
    try {
      Path directory = getConnection().directory();
      Path logs = Path.of("target", "cluster-logs").resolve(directory.getFileName());
      Files.createSymbolicLink(
          directory.resolve("logs"), Files.createDirectories(logs.toAbsolutePath()));
      // Tests that exhaust a shard's sessions must not depend on the machine's memory.
      Files.writeString(directory.resolve("postgresql.conf"), "max_connections = 200\n");
      getCluster().start();
    } catch (IOException | InterruptedException | RuntimeException failure) {
      temporary.close();
      throw failure;
    }
  }

  /** Starts the default shape: 3 replicas, 5 metadata replicas, 3 coordinators and 2 gateways. */
  public static TestCluster startReplicated(int shardCount)
      throws IOException, InterruptedException {
    return new TestCluster(ClusterLayout.ofLocalNodes(shardCount, 3, 5, 3, 2));
  }

  /** Starts a cluster with two gateways and no other redundancy, for tests without faults. */
  public static TestCluster startMinimal(int shardCount) throws IOException, InterruptedException {
    return new TestCluster(ClusterLayout.ofLocalNodes(shardCount, 1, 1, 1, 2));
  }

  public LocalCluster getCluster() {
    return temporary.getCluster();
  }

  public ClusterConnection getConnection() {
    return getCluster().connection();
  }

  public LocalNode getNode(String name) {
    return getConnection().getLocalNode(name);
  }

  /** Starts the named nodes, and returns when each answers. */
  public void startNodes(String... names) throws IOException, InterruptedException {
    getCluster().startNodes(Stream.of(names).map(this::getNode).toList());
  }

  /** Waits until every replica of every shard has caught up with its primary. */
  public void awaitReplicasCaughtUp(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (NodeConfig node : getConnection().config().getNodes(NodeRole.SHARD)) {
      for (int shardId : node.listRunningShardIds(getConnection().config().membership())) {
        while (getConnection()
            .probeReplica(node.name(), shardId)
            .filter(ReplicaStatus::caughtUp)
            .isEmpty()) {
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new AssertionError(
                "shard %d on %s has not caught up within %s"
                    .formatted(shardId, node.name(), timeout));
          }
          Thread.sleep(100);
        }
      }
    }
  }

  /** Returns the metadata replica or coordinator that reports itself as the leader. */
  public Optional<String> findLeader(NodeRole role) {
    return getConnection().config().getNodes(role).stream()
        .map(NodeConfig::name)
        .filter(name -> getConnection().probeNode(name).filter(NodeHealth::leader).isPresent())
        .findFirst();
  }

  /** Connects to the first gateway as the operator. */
  public Connection connectToGateway() throws SQLException {
    return getConnection().getOperatorEndpoints().getFirst().openConnection();
  }

  /** Connects to the PostgreSQL primary of {@code shardId} as the agent's role. */
  public Connection connectToShard(int shardId) throws SQLException {
    return getConnection().getPrimaryEndpoint(shardId).openConnection();
  }

  /** Returns a builder for the {@code lockstep} command on this cluster. */
  public ProcessBuilder createCliProcess(String... arguments) {
    return createCliProcess(getConnection().directory(), List.of(arguments));
  }

  /** Returns a builder for the {@code lockstep} command on the cluster in {@code directory}. */
  public static ProcessBuilder createCliProcess(Path directory, List<String> arguments) {
    List<String> options = new ArrayList<>(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    options.addAll(JvmOptions.getEnvironmentOptions());
    ProcessBuilder builder = JvmOptions.createProcessBuilder(options, arguments);
    // Linux can divide the processors among sessions. In that of the test and its load, the command
    // could spend its whole metadata timeout on loading classes.
    builder.command().addFirst("setsid");
    builder.environment().put("LOCKSTEP_CLUSTER", directory.toString());
    return builder;
  }

  /** Runs the {@code lockstep} command on this cluster to its end. */
  public CommandOutput runCli(String... arguments) throws IOException, InterruptedException {
    return CommandOutput.runProcess(createCliProcess(arguments));
  }

  @Override
  public void close() {
    temporary.close();
  }
}
