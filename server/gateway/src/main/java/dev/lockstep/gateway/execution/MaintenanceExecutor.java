package dev.lockstep.gateway.execution;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MaintenanceMethods;
import dev.lockstep.client.MaintenanceMethods.MaintenanceRequest;
import dev.lockstep.client.MaintenanceMethods.MaintenanceStatus;
import dev.lockstep.client.ShardClient;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.MaintenanceStatement;
import dev.lockstep.sql.MaintenanceStatement.Target;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has the agents run VACUUM, ANALYZE or REINDEX of a sharded relation, which no client role owns.
 */
record MaintenanceExecutor(Session session) {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  /** Without a list, PostgreSQL would warn about every relation that the login does not own. */
  private static final String QUERY_OWNED_TABLES =
      """
      SELECT pg_catalog.string_agg(pg_catalog.format('%I.%I', nspname, relname), ', ')
      FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'm', 'p') AND NOT relispartition AND pg_catalog.pg_has_role(relowner, 'USAGE')
        AND nspname !~ '^(pg_|information_schema$|lockstep($|_))'
      """;

  /** Returns empty if the statement processes no sharded table, partition or index. */
  Optional<Result> executeIfManaged(MaintenanceStatement statement, Execution execution) {
    session.refreshCatalog();
    String tag = statement.getCommandTag();
    boolean isSingleStatement = session.getTransaction().isSingleStatement();
    List<Target> targets = statement.targets();
    if (targets.isEmpty() && !getCatalog().tables().isEmpty()) {
      if (isSingleStatement && !statement.replacesRelations()) {
        targets = listAllTables();
      } else {
        session.sendNotice(
            "WARNING",
            SqlState.WARNING,
            "skipping sharded tables: %s processes them only outside a transaction block and without FULL"
                .formatted(tag));
      }
    }
    Map<Boolean, List<Target>> targetsBySharded =
        targets.stream()
            .collect(Collectors.partitioningBy(target -> findRelation(target.name()) != null));
    List<Target> shardedTargets = requireNonNull(targetsBySharded.get(true));
    List<Target> otherTargets = requireNonNull(targetsBySharded.get(false));
    if (shardedTargets.isEmpty()) {
      return Optional.empty();
    } else if (!isSingleStatement) {
      throw tag.equals("VACUUM")
          ? new SqlException(
              SqlState.ACTIVE_SQL_TRANSACTION, "VACUUM cannot run inside a transaction block", null)
          : SqlException.createUnsupported(
              tag + " of a sharded relation cannot run inside a transaction block",
              "Send it as a separate query.");
    }
    shardedTargets.forEach(target -> executeOnShards(statement.withTargets(List.of(target))));
    return Optional.of(
        otherTargets.isEmpty()
            ? BufferedResult.ofTag(tag)
            : new UtilityExecutor(session)
                .executeUtility(
                    execution.withStatement(
                        session
                            .getServices()
                            .statements()
                            .analyzeStatement(statement.withTargets(otherTargets).renderSql()))));
  }

  private List<Target> listAllTables() {
    List<QualifiedName> names = new ArrayList<>();
    getCatalog().tables().forEach(table -> names.add(new QualifiedName(null, table.name(), 0, 0)));
    String ownedNames =
        session
            .runWithRetry(_ -> session.evaluateQuery(QUERY_OWNED_TABLES, List.of(), true))
            .getFirst();
    if (ownedNames != null) {
      new TokenCursor(TokenRange.tokenize(ownedNames))
          .readNames().stream().filter(name -> findRelation(name) == null).forEach(names::add);
    }
    return names.stream().map(name -> new Target(name, "")).toList();
  }

  private Catalog getCatalog() {
    return session.getServices().statements().getRouter().getCatalog();
  }

  /** Runs a {@code statement} with one sharded target. */
  private void executeOnShards(MaintenanceStatement statement) {
    QualifiedName name = statement.targets().getFirst().name();
    ManagedRelation relation = findRelation(name);
    if (relation == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", null);
    }
    String sql = statement.redirectTo(relation.table().getNamespace());
    if (statement.getCommandTag().equals("REINDEX")) {
      checkNotCopied(relation.table());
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
  }

  /** The indexes of a copy or move would replace the rebuilt ones, with any outdated entries. */
  private void checkNotCopied(Table table) {
    for (ActiveChange active :
        session.getServices().metadata().query(new Query.GetCoordinatorView()).changes()) {
      Change change = active.change();
      if (change.tableId() == table.tableId()
          && change.state() == ChangeState.RUNNING
          && (change.plan().strategy() != Strategy.IN_PLACE || !change.plan().moves().isEmpty())) {
        throw new SqlException(
            RejectionCode.CHANGE_IN_PROGRESS.getSqlState(),
            "cannot reindex table \"%s\" while change %s copies or moves it"
                .formatted(table.name(), change.changeId()),
            "Wait for the change, or cancel it.");
      }
    }
  }

  /** Returns the table or partition that is called {@code name} or has such an index. */
  private @Nullable ManagedRelation findRelation(QualifiedName name) {
    Catalog catalog = getCatalog();
    NameResolver names =
        new NameResolver(catalog)
            .excludeUnshardedNames(
                List.of(name.name()),
                (sql, parameters) -> session.evaluateQuery(sql, parameters, true));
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
        session.getCancellation().checkWaitAllowed();
        status = session.callShard(request.shardId(), MaintenanceMethods.POLL_STATEMENT, request);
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
