package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Backoff;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.key.BoundCodec;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.PostgresException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates managed tables and partitions in the metadata, and waits for their shards.
 *
 * @param lastRequestId the id of the command that completes the operation
 * @param startVersion the catalog version before the operation
 */
record CatalogEditor(Session session, String lastRequestId, long startVersion) {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogEditor.class);
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration VOTE_POLL_INTERVAL = Duration.ofMillis(50);

  /** No table has this id, so a shard that has read the catalog is synchronized for it. */
  private static final long NO_TABLE_ID = 0;

  CatalogEditor(Session session, String lastRequestId) {
    this(
        session,
        lastRequestId,
        session.getServices().statements().getRouter().getCatalog().version());
  }

  CatalogEditor(Session session) {
    this(session, generateRequestId());
  }

  static SqlException createUndefinedRelation(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", null);
  }

  void createTable(Statement.CreatePartitionedTable create) {
    createTable(create, -1);
  }

  /**
   * Creates the table; shard 0, which names its indexes, has applied {@code syncedCatalogVersion}.
   */
  private void createTable(Statement.CreatePartitionedTable create, long syncedCatalogVersion) {
    String name = create.table().name();
    if (isManagedName(create.table()) || !findUnshardedNames(List.of(name)).isEmpty()) {
      reportDuplicate(name, create.ifNotExists());
      return;
    }
    switch (validateTable(create, Session.HOME_SHARD_ID)) {
      case ShardMethods.Refusal refusal ->
          throw new SqlException(refusal.sqlState(), refusal.message(), null);
      case ShardMethods.Validated table -> {
        checkDependencies(create, table.dependencies());
        if (table.definition().getKey().isDiscrete()) {
          DiscreteKeys.checkReleases(session);
        }
        boolean created;
        try {
          created =
              executeCreation(
                  new CatalogCommand.CreateTable(
                      lastRequestId, table.definition(), table.schema()));
        } catch (SqlException refusal) {
          long catalogVersion = getRouter().getCatalog().version();
          if (!refusal.getSqlState().equals(SqlState.DUPLICATE_TABLE)
              || catalogVersion == syncedCatalogVersion) {
            throw refusal;
          }
          // A concurrent command has taken an index name; PostgreSQL may generate another.
          var request =
              new ShardMethods.SyncRequest(Session.HOME_SHARD_ID, catalogVersion, true, null);
          session.getCancellation().awaitResult(() -> syncShard(request, SYNC_TIMEOUT));
          createTable(create, catalogVersion);
          return;
        }
        if (!created) {
          reportDuplicate(name, create.ifNotExists());
        }
      }
    }
    Table table = getRouter().getCatalog().findTable(name).orElse(null);
    // A recovery of the metadata reads the table from any shard.
    if (table != null
        && countSyncedShards(
                table.tableId(), getAllShardIds(), /* ignoresDrops= */ true, SYNC_TIMEOUT)
            == 0) {
      throw createUnappliedError("table \"" + name + "\"", SYNC_TIMEOUT);
    }
  }

  private ShardMethods.ValidateResult validateTable(Statement create, int shardId) {
    var request =
        new ShardMethods.ValidateRequest(
            shardId, create.sql(), session.getSessionSettings().getDdlValues());
    return session.callShard(shardId, ShardMethods.VALIDATE_TABLE, request);
  }

  /** Throws 0A000 unless every shard resolves the user-defined objects as shard 0 does. */
  private void checkDependencies(Statement create, @Nullable List<String> expected) {
    if (expected == null || expected.isEmpty()) {
      return;
    }
    for (int shardId : getAllShardIds()) {
      if (shardId != Session.HOME_SHARD_ID
          && !(validateTable(create, shardId) instanceof ShardMethods.Validated table
              && expected.equals(table.dependencies()))) {
        throw SqlException.createUnsupported(
            "a sharded table needs the same objects on every shard, but shard %d lacks one of: %s"
                .formatted(shardId, String.join("; ", expected)),
            "An object that depends on an unpartitioned relation exists on shard 0 only.");
      }
    }
  }

  void createPartitions(List<Statement.CreatePartition> statements) {
    List<CatalogCommand.NewPartition> partitions;
    Table table;
    CatalogCommand command;
    do {
      table = resolveParent(statements.getFirst().parent());
      partitions = evaluatePartitions(table, statements);
      command = new CatalogCommand.CreatePartitions(lastRequestId, table.tableId(), partitions);
      // A partitioned partition is alone in its group.
      Statement.KeyClause key = statements.getFirst().key();
      if (key != null && !partitions.isEmpty()) {
        command =
            new CatalogCommand.CreatePartitionedRange(
                lastRequestId,
                table.tableId(),
                table.schemaVersion(),
                DiscreteKeys.defineRange(session, table, partitions.getFirst(), key));
      }
    } while (!partitions.isEmpty() && !executeCreation(command));
    if (command instanceof CatalogCommand.CreatePartitionedRange) {
      // A recovery of the metadata reads the ranges from the shards.
      if (!syncShards(NO_TABLE_ID, List.of(Session.HOME_SHARD_ID), /* ignoresDrops= */ true)) {
        throw createUnappliedError(
            "a new partition of \"" + table.name() + "\"", Backoff.RETRY_TIMEOUT);
      }
      return;
    }
    awaitPartitions(
        table,
        partitions.stream().map(CatalogCommand.NewPartition::name).collect(Collectors.toSet()));
  }

  /** Waits until the owners have created the recorded partitions {@code names}. */
  void awaitPartitions(Table table, Set<String> names) {
    List<Integer> shardIds =
        getRouter().getCatalog().findTable(table.tableId()).stream()
            .flatMap(updated -> updated.partitions().stream())
            .filter(partition -> names.contains(partition.name()))
            .map(Partition::shardId)
            .distinct()
            .toList();
    CreationProgress progress = new CreationProgress(session, table);
    long catalogVersion = getRouter().getCatalog().version();
    boolean applied;
    do {
      applied = syncShards(table.tableId(), shardIds, /* ignoresDrops= */ true);
    } while (!applied
        && session.getCancellation().isWaitAllowed()
        && progress.pollProgress(shardIds));
    if (!applied) {
      throw createUnappliedError(
          "a new partition of \"" + table.name() + "\"", Backoff.RETRY_TIMEOUT);
    }
    session.getServices().statements().markPartitionsApplied(table.tableId(), catalogVersion);
    if (!shardIds.isEmpty() && !shardIds.contains(Session.HOME_SHARD_ID)) {
      // A gateway that does not know the names sends their statements there, and must be refused.
      countSyncedShards(
          NO_TABLE_ID, List.of(Session.HOME_SHARD_ID), /* ignoresDrops= */ true, SYNC_TIMEOUT);
    }
  }

  /** Returns the table that is {@code name}, or has the partitioned range {@code name}. */
  Table resolveParent(QualifiedName name) {
    NameResolver.RangeRelation range = getRouter().findRange(name);
    if (range != null) {
      return range.table();
    }
    ManagedRelation parent = getRouter().findRelation(name);
    if (parent == null && findUnshardedNames(List.of(name.name())).isEmpty()) {
      throw createUndefinedRelation(name);
    } else if (parent == null || parent.partition() != null) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "\"" + name.name() + "\" is not partitioned", null);
    }
    return parent.table();
  }

  private boolean isManagedName(QualifiedName name) {
    return getRouter().findRange(name) != null || getRouter().findRelation(name) != null;
  }

  /** Returns the partitions that do not exist yet. All {@code statements} have one parent. */
  List<CatalogCommand.NewPartition> evaluatePartitions(
      Table table, List<Statement.CreatePartition> statements) {
    NameResolver.RangeRelation range = getRouter().findRange(statements.getFirst().parent());
    PartitionedRange parent = range == null ? null : range.range();
    Set<String> usedNames =
        findUnshardedNames(statements.stream().map(create -> create.partition().name()).toList());
    BoundCodec bounds = new BoundCodec(table, session);
    List<CatalogCommand.NewPartition> partitions = new ArrayList<>();
    for (Statement.CreatePartition create : statements) {
      session.getCancellation().checkNotRequested();
      String name = create.partition().name();
      if (isManagedName(create.partition()) || !usedNames.add(name)) {
        reportDuplicate(name, create.ifNotExists());
      } else if (!table.listDefaultPartitions().isEmpty()) {
        throw SqlException.createUnsupported(
            "table \"%s\" has a DEFAULT partition, which can have rows of the new partition"
                .formatted(table.name()),
            "Create the partition directly on its server.");
      } else {
        partitions.add(bounds.evaluatePartition(name, create.bound(), parent, null));
      }
    }
    return partitions;
  }

  SqlException createUnappliedError(String subject, Duration timeout) {
    return new SqlException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "%s is recorded, but a shard has not applied it %s"
            .formatted(
                subject,
                session.getCancellation().isWaitAllowed()
                    ? "within " + timeout.toSeconds() + " s"
                    : "before the statement was canceled"),
        "It completes when the shard is available.");
  }

  /** Returns those of {@code names} that relations in schema public of the home shard have. */
  Set<String> findUnshardedNames(List<String> names) {
    String sql =
        "SELECT relname FROM pg_catalog.pg_class WHERE relnamespace = 'public'::regnamespace AND relname IN (%s)"
            .formatted(names.stream().map(Sql::quoteLiteral).collect(Collectors.joining(",")));
    Set<String> found = new HashSet<>();
    session.evaluateQuery(sql, List.of(), true).forEach(name -> found.add(requireNonNull(name)));
    return found;
  }

  private void reportDuplicate(String name, boolean ifNotExists) {
    String message = "relation \"" + name + "\" already exists";
    if (!ifNotExists) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, message, null);
    }
    session.sendNotice("NOTICE", SqlState.DUPLICATE_TABLE, message + ", skipping");
  }

  /** Returns false if a concurrent command has taken the name of a relation that it creates. */
  private boolean executeCreation(CatalogCommand command) {
    try {
      executeCommand(command);
      return true;
    } catch (SqlException refusal) {
      if (ClientErrors.isUnknownOutcome(refusal)) {
        throw refusal;
      }
      session.getServices().statements().refreshRouter();
      Stream<String> names =
          switch (command) {
            case CatalogCommand.CreatePartitions create ->
                create.partitions().stream().map(CatalogCommand.NewPartition::name);
            case CatalogCommand.CreatePartitionedRange create -> Stream.of(create.range().name());
            default -> Stream.of(((CatalogCommand.CreateTable) command).definition().name());
          };
      if (names.noneMatch(name -> isManagedName(new QualifiedName(null, name, 0, 0)))) {
        throw refusal;
      }
      return false;
    }
  }

  /**
   * Waits while a change's vote has frozen the partition set, and briefly for a pending drop. On
   * return, the router has the effect of {@code command}.
   */
  void executeCommand(CatalogCommand command) {
    long dropDeadline = System.nanoTime() + SYNC_TIMEOUT.toNanos();
    while (!tryCommand(command, System.nanoTime() - dropDeadline < 0)) {
      session.getCancellation().checkWaitAllowed();
      LockSupport.parkNanos(VOTE_POLL_INTERVAL.toNanos());
    }
  }

  /**
   * Returns false, without an effect, during a change's vote, and if {@code toleratesPendingDrop}
   * also while a dropped partition reserves the name or bounds.
   */
  boolean tryCommand(CatalogCommand command, boolean toleratesPendingDrop) {
    MetadataClient metadata = session.getServices().metadata();
    try {
      CommandResult result =
          session
              .getCancellation()
              .awaitInterruptibleResult(() -> metadata.execute(command, Backoff.RETRY_TIMEOUT));
      if (result instanceof CommandResult.Rejected(RejectionCode code, String message)) {
        if (code == RejectionCode.VOTE_OPEN
            || (code == RejectionCode.DROP_PENDING && toleratesPendingDrop)) {
          return false;
        }
        // The cause can be an earlier attempt of this command, which a recovery has kept.
        refreshAfterCommand();
        throw new SqlException(
            code.getSqlState(),
            message,
            code == RejectionCode.DROP_PENDING
                ? "That drop completes when the shard is available."
                : null);
      }
      refreshAfterCommand();
      return true;
    } catch (MetadataUnavailableException | PostgresException failure) {
      // The latter is a cancel request or the statement timeout.
      throw ClientErrors.createUnknownOutcome(failure);
    }
  }

  private void refreshAfterCommand() {
    refreshCatalog();
    checkNoRecovery(getRouter().getCatalog().version());
  }

  /** Reads the newest catalog; throws {@link MetadataUnavailableException} after the retries. */
  void refreshCatalog() {
    long deadline = System.nanoTime() + Backoff.RETRY_TIMEOUT.toNanos();
    while (System.nanoTime() - deadline < 0) {
      if (session.refreshCatalog()) {
        return;
      }
      session.getCancellation().checkWaitAllowed();
    }
    session.getServices().statements().refreshRouter();
  }

  /** A recovery of the metadata keeps a command only if a shard has stored its effect. */
  private void checkNoRecovery(long catalogVersion) {
    if (catalogVersion - startVersion > Catalog.RECOVERY_VERSION_GAP / 2) {
      throw new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the metadata was recovered during the statement, which may or may not have taken effect",
          "Check whether the relation exists.");
    }
  }

  /**
   * Returns whether all shards have applied the catalog. The others create its relations before
   * they serve a statement routed by it.
   */
  boolean syncShards(long tableId, List<Integer> shardIds, boolean ignoresDrops) {
    return countSyncedShards(tableId, shardIds, ignoresDrops, Backoff.RETRY_TIMEOUT)
        == shardIds.size();
  }

  /** Returns 0 after a cancel request or the statement timeout, which cannot undo the command. */
  private long countSyncedShards(
      long tableId, List<Integer> shardIds, boolean ignoresDrops, Duration timeout) {
    try {
      return session
          .getCancellation()
          .awaitResult(() -> syncInParallel(tableId, shardIds, ignoresDrops, timeout));
    } catch (PostgresException cancellation) {
      return 0;
    }
  }

  private long syncInParallel(
      long tableId, List<Integer> shardIds, boolean ignoresDrops, Duration timeout) {
    long catalogVersion = getRouter().getCatalog().version();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return shardIds.stream()
          .map(
              shardId ->
                  CompletableFuture.supplyAsync(
                      () ->
                          syncShard(
                              new ShardMethods.SyncRequest(
                                  shardId, catalogVersion, ignoresDrops, tableId),
                              timeout),
                      executor))
          .toList()
          .stream()
          .filter(CompletableFuture::join)
          .count();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof SqlException refusal ? refusal : failure;
    }
  }

  private boolean syncShard(ShardMethods.SyncRequest request, Duration timeout) {
    int shardId = request.shardId();
    try {
      ShardMethods.SyncResult result =
          session
              .getServices()
              .shardClient()
              .call(shardId, ShardMethods.SYNC_CATALOG, request, timeout);
      checkNoRecovery(result.catalogVersion());
      ShardMethods.Refusal refusal = result.refusal();
      if (refusal != null) {
        throw new SqlException(
            refusal.sqlState(),
            "shard " + shardId + " cannot create a recorded relation: " + refusal.message(),
            "Drop that table or partition. No schema change can start until then.");
      }
      return true;
    } catch (RpcException failure) {
      LOG.warn(
          "shard={} has not applied catalog version {}: {}",
          shardId,
          request.catalogVersion(),
          failure.getMessage());
      return false;
    }
  }

  private List<Integer> getAllShardIds() {
    return session.getServices().shards().listShardIds();
  }

  private Router getRouter() {
    return session.getServices().statements().getRouter();
  }

  private static String generateRequestId() {
    return UUID.randomUUID().toString();
  }
}
