package dev.lockstep.shard.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.core.failover.Election;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.metadata.PlacementCommand.CompleteElections;
import dev.lockstep.core.metadata.PlacementCommand.ElectionResult;
import dev.lockstep.core.metadata.PlacementCommand.ElectionStart;
import dev.lockstep.core.metadata.PlacementCommand.InitializeTopology;
import dev.lockstep.core.metadata.PlacementCommand.StartElections;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Membership;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.server.ReplicationSource;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * One shard on three real PostgreSQL servers, supervised in this process. The test plays the
 * coordinator, so it controls the order of elections exactly.
 */
final class ReplicaSetFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final Path directory;
  private final PortReservation ports = new PortReservation(50);
  private final ClusterConfig config;
  private final MetadataStateMachine metadata = new MetadataStateMachine();
  private final Map<String, ShardReplica> replicas = new ConcurrentHashMap<>();
  private final Map<String, PostgresServer> servers = new HashMap<>();
  private final Map<String, ShardReplica> isolatedReplicas = new ConcurrentHashMap<>();
  private final AtomicInteger refusedRebuildCount = new AtomicInteger();
  private volatile PrimaryContext primary;
  private long logIndex;

  ReplicaSetFixture(Path directory) throws Exception {
    this.directory = directory;
    ClusterInitializer.initializeCluster(
        directory, ClusterLayout.ofLocalNodes(1, 3, 1, 1, 1).withBasePort(ports.getBasePort()));
    config = ClusterConfig.readFile(directory);
    applyCommand(
        new InitializeTopology(
            List.of(config.getReplicas(0).stream().map(NodeConfig::name).toList())));
  }

  void startNodes(String... nodeNames) throws IOException {
    for (String nodeName : nodeNames) {
      PostgresServer server =
          new PostgresServer(
              PostgresInstallation.findInstallation(),
              directory.resolve(nodeName),
              config.getNode(nodeName).getPostgresPort(0),
              role -> role + config.clusterId());
      Credentials credentials = new Credentials(ClusterConfig.resolveFile(directory), nodeName);
      server.installCredentials(
          credentials.getCaCertificateFile(),
          credentials.getCertificateFile(),
          credentials.getPrivateKeyFile());
      // A small disk keeps the WAL retention limit within reach of a test.
      PostgresTuning tuning =
          PostgresTuning.computeTuning(
              new PostgresTuning.Machine(1L << 30, 200L << 20, 3), 1, "127.0.0.1");
      PrimaryLifecycle lifecycle =
          context -> {
            primary = context;
            return () -> {};
          };
      servers.put(nodeName, server);
      replicas.put(
          nodeName,
          ShardReplica.start(
              new ReplicaEnvironment(
                  nodeName,
                  "127.0.0.1",
                  0,
                  server,
                  new DiskFingerprint(config.clusterId(), nodeName, server.getVersionFile()),
                  tuning,
                  new DirectAccess(nodeName),
                  lifecycle)));
    }
  }

  void stopNodes(String... nodeNames) throws IOException {
    for (String nodeName : nodeNames) {
      replicas.remove(nodeName).close();
    }
  }

  /** Restarts nodes without the volatile state of their hosts. */
  void restartHosts(String... nodeNames) throws IOException {
    stopNodes(nodeNames);
    for (String nodeName : nodeNames) {
      deleteFingerprint(nodeName);
    }
    startNodes(nodeNames);
  }

  private void deleteFingerprint(String nodeName) throws IOException {
    Files.deleteIfExists(
        DiskFingerprint.getDirectory(config.clusterId()).resolve(nodeName + ".v1"));
  }

  /** Hides later terms from a node, whose PostgreSQL stays reachable. */
  void isolateAgent(String nodeName) {
    isolatedReplicas.put(nodeName, replicas.remove(nodeName));
  }

  void reconnectAgent(String nodeName) {
    replicas.put(nodeName, isolatedReplicas.remove(nodeName));
  }

  /** Gives the next {@code planCount} rewinds and clones a source port that refuses connections. */
  void refuseRebuilds(int planCount) {
    refusedRebuildCount.set(planCount);
  }

  PostgresServer getServer(String nodeName) {
    return servers.get(nodeName);
  }

  PrimaryContext awaitPrimary() {
    replicas.keySet().forEach(nodeName -> awaitStatus(nodeName, _ -> true));
    await().atMost(TIMEOUT).until(() -> primary != null && primary.term() == getPlacement().term());
    return primary;
  }

  ReplicaStatus awaitStatus(String nodeName, Predicate<ReplicaStatus> condition) {
    ReplicaProbe probe = new ReplicaProbe(List.of(getPlacement()), List.of());
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> replicas.get(nodeName).handleProbe(probe),
            status -> status.term() == getPlacement().term() && condition.test(status));
  }

  ReplicaState requestResignation(String nodeName) {
    return replicas
        .get(nodeName)
        .handleProbe(new ReplicaProbe(List.of(getPlacement()), List.of(0)))
        .state();
  }

  void awaitCaughtUp() {
    replicas.keySet().forEach(nodeName -> awaitStatus(nodeName, ReplicaStatus::caughtUp));
  }

  void startElection() {
    long term = getPlacement().term();
    applyCommand(new StartElections(0, 0, List.of(new ElectionStart(0, term, term + 1, "test"))));
  }

  /** Opens a term, collects the votes of the running nodes and returns the winner, if any. */
  Optional<String> runElection() {
    startElection();
    Map<String, ReplicaStatus> votes = new HashMap<>();
    for (String nodeName : replicas.keySet()) {
      votes.put(nodeName, awaitStatus(nodeName, status -> status.state() == ReplicaState.DETACHED));
    }
    Optional<ElectionResult> result =
        Election.chooseWinner(getPlacement(), votes, Election.RESTARTED_VOTER_DELAY_MILLIS);
    applyCommand(new CompleteElections(0, result.stream().toList()));
    return result.map(ElectionResult::primary);
  }

  private synchronized void applyCommand(PlacementCommand command) {
    assertThat(metadata.apply(++logIndex, command)).isInstanceOf(CommandResult.Accepted.class);
  }

  synchronized ShardPlacement getPlacement() {
    return metadata.query(new Query.GetTopology()).getShard(0);
  }

  private final class DirectAccess implements ClusterAccess {
    private final String caller;

    DirectAccess(String caller) {
      this.caller = caller;
    }

    @Override
    public String getAddress(String nodeName) {
      return nodeName;
    }

    @Override
    public Membership getMembership() {
      return Membership.INITIAL;
    }

    @Override
    public ShardPlacement readPlacement(int shardId) {
      if (isolatedReplicas.containsKey(caller)) {
        throw new IllegalStateException(caller + " is isolated");
      }
      return getPlacement();
    }

    @Override
    public void executeCommand(PlacementCommand command) {
      applyCommand(command);
    }

    @Override
    public CompletableFuture<ReplicaProbe.Response> probeNode(String nodeName, ReplicaProbe probe) {
      return CompletableFuture.supplyAsync(
          () -> new ReplicaProbe.Response(List.of(getReplica(nodeName).handleProbe(probe))));
    }

    @Override
    public CompletableFuture<Boolean> reclaimWal(String nodeName, int shardId) {
      return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<Duration> readLeaseAge(int shardId) {
      return CompletableFuture.completedFuture(Duration.ZERO);
    }

    @Override
    public StandbyPlan prepareStandby(String nodeName, StandbyRequest request) {
      try {
        StandbyPlan plan = getReplica(nodeName).prepareStandby(request);
        if (plan.action() == StandbyPlan.Action.FOLLOW
            || refusedRebuildCount.getAndDecrement() <= 0) {
          return plan;
        }
        int closedPort = config.getNode(caller).getRpcPort();
        return new StandbyPlan(
            plan.action(),
            new ReplicationSource(plan.source().host(), closedPort, plan.source().slotName()),
            plan.systemIdentifier(),
            plan.flushedLsn(),
            plan.hasOtherStandby(),
            plan.fork());
      } catch (IOException | SQLException failure) {
        throw new IllegalStateException(failure);
      }
    }
  }

  private ShardReplica getReplica(String nodeName) {
    return requireNonNull(replicas.get(nodeName), nodeName + " is down");
  }

  @Override
  public void close() throws IOException {
    replicas.putAll(isolatedReplicas);
    stopNodes(replicas.keySet().toArray(String[]::new));
    for (String nodeName : servers.keySet()) {
      deleteFingerprint(nodeName);
    }
    Files.deleteIfExists(DiskFingerprint.getDirectory(config.clusterId()));
    ports.close();
  }
}
