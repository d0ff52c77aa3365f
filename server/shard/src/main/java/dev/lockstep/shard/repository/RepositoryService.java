package dev.lockstep.shard.repository;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.repository.PointMethods;
import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RepositoryMethods;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.rpc.RpcServer;
import dev.lockstep.shard.replica.HostedReplicas;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@link RepositoryMethods} on a shard node. Every request names the repository, so the node
 * stores no setting and does nothing without a request. Thread-safe.
 */
public final class RepositoryService implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RepositoryService.class);

  /** A job can hang on the repository, and must not delay the node's shutdown. */
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final HostedReplicas replicas;
  private final ShardHost host;
  private final Map<Integer, ReplicaArchive> archives = new ConcurrentHashMap<>();
  private volatile @Nullable PartitionExports exports;

  private RepositoryService(NodeContext context, HostedReplicas replicas, ShardHost host) {
    this.context = context;
    this.replicas = replicas;
    this.host = host;
  }

  public static RepositoryService registerMethods(
      NodeContext context, HostedReplicas replicas, ShardHost host) {
    RepositoryService service = new RepositoryService(context, replicas, host);
    service.discardInterruptedWork();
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
    return service;
  }

  /** Stops the private servers of running restores, which would outlive the node. */
  @Override
  public void close() {
    try {
      PartitionExports running = exports;
      if (running != null) {
        running.cancelExports(CANCEL_TIMEOUT);
      }
      for (ReplicaArchive archive : archives.values()) {
        var _ = archive.cancelRestore(CANCEL_TIMEOUT);
      }
      discardInterruptedWork();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void discardInterruptedWork() {
    for (PostgresServer postgres : replicas.getServers().values()) {
      try {
        postgres.getRestoreStaging().discardInterruptedWork();
      } catch (IOException | UncheckedIOException failure) {
        LOG.warn("cannot delete the files of an interrupted restore: {}", failure.toString());
      }
    }
  }

  private void registerExports() {
    Map<Integer, PostgresServer> servers = replicas.getServers();
    if (servers.isEmpty()) {
      return;
    }
    int firstShardId = Collections.min(servers.keySet());
    PostgresServer first = requireNonNull(servers.get(firstShardId));
    PartitionExports handler =
        new PartitionExports(first, context.credentials(), () -> host.createPacer(firstShardId));
    exports = handler;
    context.rpcServer().register(RepositoryMethods.EXPORT_PARTITION, handler::handleRequest);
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
