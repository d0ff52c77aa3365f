package dev.lockstep.shard.repository;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.repository.PointMethods;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcServer;
import dev.lockstep.shard.replica.HostedReplicas;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves {@link RepositoryMethods} on a shard node. Every request names the repository, so the node
 * stores no setting and does nothing without a request. Thread-safe.
 */
public final class RepositoryService {
  private final NodeContext context;
  private final HostedReplicas replicas;
  private final ShardHost host;
  private final Map<Integer, ReplicaArchive> archives = new ConcurrentHashMap<>();

  private RepositoryService(NodeContext context, HostedReplicas replicas, ShardHost host) {
    this.context = context;
    this.replicas = replicas;
    this.host = host;
  }

  public static void registerMethods(NodeContext context, HostedReplicas replicas, ShardHost host)
      throws IOException {
    RepositoryService service = new RepositoryService(context, replicas, host);
    for (PostgresServer postgres : replicas.getServers().values()) {
      postgres.getRestoreStaging().discardInterruptedWork();
    }
    service.registerExports();
    RpcServer server = context.rpcServer();
    Repository.registerAccessCheck(context);
    server.register(
        RepositoryMethods.GET_ARCHIVE_STATE,
        request -> service.getArchive(request.shardId()).getArchiveState(request.location()));
    server.register(
        RepositoryMethods.START_ARCHIVING,
        request -> {
          service.getArchive(request.shardId()).startArchiving(request.location());
          return true;
        });
    server.register(
        RepositoryMethods.RETAIN_WAL,
        request -> {
          service.getArchive(request.shardId()).retainWal(request.archivedLsn());
          return true;
        });
    server.register(
        PointMethods.PREPARE_POINT,
        request -> service.getArchive(request.shardId()).preparePoint(request));
    server.register(
        PointMethods.MARK_POINT,
        request -> service.getArchive(request.shardId()).markPoint(request));
    server.register(
        PointMethods.FINISH_POINT,
        request -> service.getArchive(request.shardId()).finishPoint(request));
    server.register(
        RepositoryMethods.TAKE_BACKUP,
        request -> service.getArchive(request.shardId()).pollBackup(request));
    server.register(
        RepositoryMethods.STAGE_RESTORE,
        request -> service.getArchive(request.shardId()).pollRestore(request));
    server.register(
        RepositoryMethods.DISCARD_RESTORE,
        shardId -> {
          service.getArchive(shardId).discardRestore();
          return true;
        });
  }

  private void registerExports() {
    Map<Integer, PostgresServer> servers = replicas.getServers();
    if (servers.isEmpty()) {
      return;
    }
    int firstShardId = Collections.min(servers.keySet());
    PostgresServer first = requireNonNull(servers.get(firstShardId));
    PartitionExports exports =
        new PartitionExports(first, context.credentials(), () -> host.createPacer(firstShardId));
    context.rpcServer().register(RepositoryMethods.EXPORT_PARTITION, exports::handleRequest);
    context
        .rpcServer()
        .register(
            RepositoryMethods.GET_CAPACITY,
            _ ->
                new RepositoryMethods.Capacity(
                    first.getFreeDiskBytes(),
                    servers.keySet().stream().mapToDouble(host.dataServer()::getWriteRate).sum()));
  }

  private ReplicaArchive getArchive(int shardId) {
    return archives.computeIfAbsent(
        shardId, _ -> new ReplicaArchive(context, shardId, replicas.getReplica(shardId), host));
  }
}
