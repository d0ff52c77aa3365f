package dev.lockstep.shard.replica;

import com.sun.management.OperatingSystemMXBean;
import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.common.DiskFingerprint;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.Parallel;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.model.ShardState;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.Passwords;
import dev.lockstep.rpc.RequestDeclinedException;
import dev.lockstep.rpc.RevocationList;
import dev.lockstep.shard.host.HostMonitor;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntToDoubleFunction;

/** The replicas of one shard node, each in the directory {@code shard-ID}. Thread-safe. */
public final class HostedReplicas implements AutoCloseable {
  private final Map<Integer, ShardReplica> replicas;
  private final Map<Integer, PostgresServer> servers;
  private final CheckpointTuner tuner;
  private final WalReclaimer reclaimer;

  private final PeriodicTask removal;
  private final PeriodicTask revocation;
  private final NodeDrain drain;
  private final IsolationMonitor isolation;

  private HostedReplicas(
      NodeContext context,
      MetadataClient metadata,
      Map<Integer, ShardReplica> replicas,
      Map<Integer, PostgresServer> servers,
      CheckpointTuner tuner) {
    this.removal =
        new PeriodicTask(
            "replica removal", Duration.ofSeconds(1), () -> stopRemovedReplicas(context));
    this.revocation =
        new PeriodicTask("revocation", Duration.ofSeconds(10), () -> applyRevocations(context));
    this.drain = new NodeDrain(context.dataDirectory());
    this.isolation = new IsolationMonitor(metadata);
    this.tuner = tuner;
    this.reclaimer = new WalReclaimer(context, servers);
    this.replicas = replicas;
    this.servers = Map.copyOf(servers);
  }

  /** Starts supervising every replica that the cluster file assigns to this node. */
  public static HostedReplicas start(
      NodeContext context,
      MetadataClient metadata,
      PrimaryLifecycle lifecycle,
      IntToDoubleFunction writeRates,
      HostMonitor host)
      throws IOException {
    NodeConfig node = context.node();
    PostgresTuning tuning =
        PostgresTuning.computeTuning(
                measureMachine(context), context.cluster().shardCount(), node.listenAddress())
            .withOverrides(
                OperatorSettings.readSettings(
                    context.clusterFile().resolveSibling(OperatorSettings.FILE_NAME)));
    ClusterAccess cluster = new RpcClusterAccess(context.rpcClient(), metadata);
    Map<Integer, ShardReplica> replicas = new ConcurrentSkipListMap<>();
    Map<Integer, PostgresServer> servers = new ConcurrentSkipListMap<>();
    for (int shardId : node.listRunningShardIds(context.cluster().membership())) {
      PostgresServer server = createServer(context, shardId);
      servers.put(shardId, server);
      DiskFingerprint fingerprint =
          new DiskFingerprint(
              context.cluster().clusterId(), node.name() + "-" + shardId, server.getVersionFile());
      replicas.put(
          shardId,
          ShardReplica.start(
              new ReplicaEnvironment(
                  node.name(),
                  node.host(),
                  shardId,
                  server,
                  fingerprint,
                  tuning,
                  cluster,
                  lifecycle)));
    }
    CheckpointTuner tuner =
        new CheckpointTuner(context, servers, tuning.walShareBytes(), writeRates);
    if (tuning.walShareBytes() > 0) {
      tuner.start();
    }
    HostedReplicas hosted = new HostedReplicas(context, metadata, replicas, servers, tuner);
    hosted.removal.start();
    hosted.reclaimer.start();
    hosted.isolation.start();
    hosted.revocation.start();
    context.credentials().getRevocations().addListener(hosted.revocation::trigger);
    context.rpcServer().register(ReplicaMethods.PROBE, probe -> hosted.handleProbe(probe, host));
    context.rpcServer().register(ReplicaMethods.SET_DRAINED, hosted.drain::setDrained);
    context
        .rpcServer()
        .register(
            RpcClusterAccess.PREPARE_STANDBY,
            request -> hosted.getReplica(request.shardId()).prepareStandby(request));
    context
        .rpcServer()
        .register(
            ReplicaMethods.EXPORT_OFFLINE,
            request -> hosted.getReplica(request.shardId()).exportOffline());
    context
        .rpcServer()
        .register(
            Passwords.UPDATE_POSTGRES,
            update -> {
              boolean changed =
                  context
                      .credentials()
                      .updatePasswords(stored -> stored.withPostgresPasswords(update));
              for (ShardReplica replica : replicas.values()) {
                replica.applyPasswords();
              }
              return changed;
            });
    return hosted;
  }

  /** Returns the servers by shard id. */
  public Map<Integer, PostgresServer> getServers() {
    return servers;
  }

  public List<ReplicaStatus> listStatuses() {
    return replicas.values().stream().map(ShardReplica::getStatus).toList();
  }

  private void stopRemovedReplicas(NodeContext context) throws IOException {
    for (var replica : List.copyOf(replicas.entrySet())) {
      if (context.cluster().membership().getState(replica.getKey()) == ShardState.REMOVED) {
        tuner.removeServer(replica.getKey());
        replica.getValue().close();
        replicas.remove(replica.getKey());
      }
    }
  }

  private void applyRevocations(NodeContext context) {
    RevocationList revocations = context.credentials().getRevocations();
    Set<String> serialNumbers = revocations.getSerialNumbers();
    if (!serialNumbers.isEmpty()) {
      String signedPem = revocations.getSignedRevocations().readPem();
      for (ShardReplica replica : replicas.values()) {
        replica.loadRevocations(signedPem);
        replica.terminateSessions(serialNumbers);
      }
    }
  }

  /** Returns why the local replica of {@code shardId} makes no progress. */
  public Optional<String> findProblem(int shardId) {
    return Optional.ofNullable(getReplica(shardId).getStatus().problem());
  }

  @Override
  public void close() throws IOException, InterruptedException {
    removal.close();
    revocation.close();
    drain.handOverPrimaries(
        () -> replicas.values().stream().anyMatch(ShardReplica::isReplaceablePrimary));
    isolation.close();
    tuner.close();
    reclaimer.close();
    Parallel.forEach(List.copyOf(replicas.values()), ShardReplica::close);
  }

  private ReplicaProbe.Response handleProbe(ReplicaProbe probe, HostMonitor host) {
    drain.observeProbe(probe);
    return new ReplicaProbe.Response(
        replicas.values().stream().map(replica -> replica.handleProbe(probe)).toList(),
        drain.isDrained(),
        isolation.isIsolated(),
        replicas.entrySet().stream()
            .filter(replica -> replica.getValue().isIdlePrimary())
            .map(Map.Entry::getKey)
            .toList(),
        host.handleProbe(probe));
  }

  public ShardReplica getReplica(int shardId) {
    ShardReplica replica = replicas.get(shardId);
    if (replica == null) {
      throw new RequestDeclinedException("this node hosts no replica of shard " + shardId);
    }
    return replica;
  }

  private static PostgresServer createServer(NodeContext context, int shardId) throws IOException {
    Credentials credentials = context.credentials();
    PostgresServer server =
        new PostgresServer(
            PostgresInstallation.findInstallation(),
            context.dataDirectory().resolve("shard-" + shardId),
            context.node().getPostgresPort(shardId),
            role ->
                switch (role) {
                  case ADMIN -> credentials.getPasswords().postgresSuperuser();
                  case AGENT -> credentials.getPasswords().postgresAgent();
                  case APPLICATION -> credentials.getPasswords().postgresApplication();
                  case REPLICATION -> credentials.getPasswords().postgresReplication();
                });
    server.installCredentials(
        credentials.getCaCertificateFile(),
        credentials.getCertificateFile(),
        credentials.getPrivateKeyFile());
    server.installRevocations(credentials.getRevocations().getSignedRevocations().readPem());
    return server;
  }

  private static PostgresTuning.Machine measureMachine(NodeContext context) throws IOException {
    int serverCount =
        context.cluster().nodes().stream()
            .filter(node -> node.host().equals(context.node().host()))
            .mapToInt(node -> node.shardIds().size())
            .sum();
    return new PostgresTuning.Machine(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Files.getFileStore(context.dataDirectory()).getUsableSpace(),
        serverCount);
  }
}
