package dev.lockstep.shard.repository;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcServer;
import dev.lockstep.shard.replica.HostedReplicas;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Serves {@link RepositoryMethods} on a shard node. Every request names the repository, so the node
 * stores no setting and does nothing without a request. Thread-safe.
 */
public final class RepositoryService {
  private final NodeContext context;
  private final HostedReplicas replicas;
  private final Map<Integer, ReplicaArchive> archives = new ConcurrentHashMap<>();

  private RepositoryService(NodeContext context, HostedReplicas replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  public static void registerMethods(NodeContext context, HostedReplicas replicas) {
    RepositoryService service = new RepositoryService(context, replicas);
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
        RepositoryMethods.MARK_POINT, request -> service.getArchive(request.shardId()).markPoint());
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

  private ReplicaArchive getArchive(int shardId) {
    return archives.computeIfAbsent(
        shardId, _ -> new ReplicaArchive(context, shardId, replicas.getReplica(shardId)));
  }
}
