package dev.lockstep.gateway.execution;

import dev.lockstep.client.MaintenanceMethods;
import dev.lockstep.client.MaintenanceMethods.MaintenanceRequest;
import dev.lockstep.client.MaintenanceMethods.MaintenanceStatus;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Backoff;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.MaintenanceStatement;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Has the agents run VACUUM, ANALYZE or REINDEX of a sharded relation, which no client role owns.
 */
record MaintenanceExecutor(Session session) {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  /** Returns empty if the statement's target is not a sharded table, partition or index. */
  Optional<Result> executeIfManaged(MaintenanceStatement statement) {
    session.refreshCatalog();
    ManagedRelation relation = findRelation(statement.target());
    if (relation == null) {
      return Optional.empty();
    }
    String tag = statement.getCommandTag();
    String sql = statement.redirectTo(relation.table().getNamespace());
    if (!session.getTransaction().isSingleStatement()) {
      throw tag.equals("VACUUM")
          ? new SqlException(
              SqlState.ACTIVE_SQL_TRANSACTION, "VACUUM cannot run inside a transaction block", null)
          : SqlException.createUnsupported(
              tag + " of a sharded relation cannot run inside a transaction block",
              "Send it as a separate query.");
    }
    String requestId = UUID.randomUUID().toString();
    List<MaintenanceRequest> requests =
        new UtilityExecutor(session)
            .getShardIds(relation)
            .mapToObj(
                shardId ->
                    new MaintenanceRequest(shardId, requestId, relation.table().tableId(), sql))
            .toList();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<MaintenanceStatus>> statuses =
          requests.stream()
              .map(request -> CompletableFuture.supplyAsync(() -> runOnShard(request), executor))
              .toList();
      for (int index = 0; index < requests.size(); index++) {
        reportStatus(requests.get(index).shardId(), statuses.get(index).join());
      }
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
    return Optional.of(BufferedResult.ofTag(tag));
  }

  /** Returns the table or partition that is called {@code name} or has such an index. */
  private @Nullable ManagedRelation findRelation(QualifiedName name) {
    Catalog catalog = session.getServices().statements().getRouter().getCatalog();
    NameResolver names = new NameResolver(catalog);
    Partition partition = names.findOwningPartition(name.name());
    String ownerName =
        catalog
            .findTableByIndex(name.name())
            .map(Table::name)
            .orElse(partition == null ? name.name() : partition.name());
    return names.findRelation(new QualifiedName(name.schema(), ownerName, 0, 0));
  }

  private MaintenanceStatus runOnShard(MaintenanceRequest request) {
    ShardClient shards = session.getServices().shardClient();
    try {
      MaintenanceStatus status;
      do {
        session.getCancellation().checkNotRequested();
        status =
            shards.call(
                request.shardId(),
                MaintenanceMethods.POLL_STATEMENT,
                request,
                Backoff.HOLD_TIMEOUT);
      } while (!status.finished());
      return status;
    } finally {
      try {
        shards.call(
            request.shardId(), MaintenanceMethods.RELEASE_STATEMENT, request, RELEASE_TIMEOUT);
      } catch (RpcException unavailable) {
        // The shard releases a statement that is no longer polled.
      }
    }
  }

  private void reportStatus(int shardId, MaintenanceStatus status) {
    String prefix = "shard " + shardId + ": ";
    status
        .notices()
        .forEach(text -> session.sendNotice("INFO", SqlState.SUCCESSFUL_COMPLETION, prefix + text));
    ShardMethods.Refusal error = status.error();
    if (error != null) {
      throw new SqlException(error.sqlState(), prefix + error.message(), null);
    }
  }
}
