package dev.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.RejectionCode;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Backoff;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.DirectPartitions;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.rpc.RpcException;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.key.BoundCodec;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.link.ShardSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
 * Creates and drops managed tables and partitions in the metadata, and waits for their shards.
 *
 * @param lastRequestId the id of the command that completes the operation
 * @param startVersion the catalog version before the operation
 */
public record CatalogEditor(Session session, String lastRequestId, long startVersion) {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogEditor.class);
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration VOTE_POLL_INTERVAL = Duration.ofMillis(50);

  /** No table has this id, so a shard that has read the catalog is synchronized for it. */
  private static final long NO_TABLE_ID = 0;

  private record DropTarget(RelationId id, List<Integer> shardIds) {}

  CatalogEditor(Session session, String lastRequestId) {
    this(
        session,
        lastRequestId,
        session.getServices().statements().getRouter().getCatalog().version());
  }

  public CatalogEditor(Session session) {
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
          syncShard(
              new ShardMethods.SyncRequest(Session.HOME_SHARD_ID, catalogVersion, true, null),
              SYNC_TIMEOUT);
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
    return session
        .getServices()
        .shardClient()
        .call(shardId, ShardMethods.VALIDATE_TABLE, request, Backoff.RETRY_TIMEOUT);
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
      QualifiedName parentName = statements.getFirst().parent();
      NameResolver.RangeRelation parent = getRouter().findRange(parentName);
      table = parent == null ? resolveParent(parentName) : parent.table();
      partitions = evaluatePartitions(table, parent == null ? null : parent.range(), statements);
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
    Set<String> names =
        partitions.stream().map(CatalogCommand.NewPartition::name).collect(Collectors.toSet());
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
        && !session.getCancellation().isRequested()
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

  private Table resolveParent(QualifiedName name) {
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

  private List<CatalogCommand.NewPartition> evaluatePartitions(
      Table table, @Nullable PartitionedRange parent, List<Statement.CreatePartition> statements) {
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

  /** Drops all named relations with one command. */
  void dropRelations(Statement.DropTable drop) {
    Set<QualifiedName> missingNames = new LinkedHashSet<>();
    List<DropTarget> targets = resolveDropTargets(drop, missingNames);
    while (!targets.isEmpty()) {
      try {
        executeCommand(
            new CatalogCommand.DropRelations(
                lastRequestId, targets.stream().map(DropTarget::id).distinct().toList()));
        break;
      } catch (SqlException refusal) {
        if (!refusal.getSqlState().equals(SqlState.UNDEFINED_TABLE)) {
          throw refusal;
        }
        // A move has given a partition another id, or a concurrent command has dropped it.
        session.getServices().statements().refreshRouter();
        List<DropTarget> refusedTargets = targets;
        targets = resolveDropTargets(drop, missingNames);
        if (targets.equals(refusedTargets)) {
          throw refusal;
        }
      }
    }
    for (QualifiedName name : missingNames) {
      session.sendNotice(
          "NOTICE",
          SqlState.SUCCESSFUL_COMPLETION,
          "table \"" + name.name() + "\" does not exist, skipping");
    }
    Map<Long, Set<Integer>> shardIdsByTable = new TreeMap<>();
    for (DropTarget target : targets) {
      shardIdsByTable
          .computeIfAbsent(target.id().tableId(), _ -> new TreeSet<>())
          .addAll(target.shardIds());
    }
    shardIdsByTable.forEach((tableId, shardIds) -> awaitDrop(drop, tableId, List.copyOf(shardIds)));
    awaitPendingDrops(drop);
  }

  /** Waits until the shards have applied earlier drops of the names in {@code drop}. */
  public void awaitPendingDrops(Statement.DropTable drop) {
    Set<String> names = drop.tables().stream().map(QualifiedName::name).collect(Collectors.toSet());
    for (DropRecord pending : getRouter().getCatalog().listPendingDrops()) {
      Partition partition = pending.partition();
      if (partition != null
          && (names.contains(partition.name())
              || (partition.parent() != null && names.contains(partition.parent().name())))
          && getAllShardIds().contains(partition.shardId())) {
        awaitDrop(drop, pending.tableId(), List.of(partition.shardId()));
      }
    }
  }

  private void awaitDrop(Statement.DropTable drop, long tableId, List<Integer> shardIds) {
    if (!syncShards(tableId, shardIds, /* ignoresDrops= */ false)) {
      throw createUnappliedError(
          drop.tables().stream()
              .map(name -> "\"" + name.name() + "\"")
              .collect(Collectors.joining(", ", "the drop of ", "")),
          Backoff.RETRY_TIMEOUT);
    }
  }

  /** Adds the names that IF EXISTS skips to {@code missingNames}. */
  private List<DropTarget> resolveDropTargets(
      Statement.DropTable drop, Set<QualifiedName> missingNames) {
    List<DropTarget> targets = new ArrayList<>();
    for (QualifiedName name : drop.tables()) {
      NameResolver.RangeRelation range = getRouter().findRange(name);
      ManagedRelation relation = range == null ? getRouter().findRelation(name) : null;
      if (range != null) {
        List<Integer> leafShardIds =
            range.table().findPartitions(range.range().lowerBound()).stream()
                .map(Partition::shardId)
                .toList();
        // A recovery of the metadata reads the ranges from any one shard.
        List<Integer> shardIds =
            leafShardIds.isEmpty() ? List.of(Session.HOME_SHARD_ID) : leafShardIds;
        targets.add(
            new DropTarget(
                new RelationId(range.table().tableId(), range.range().partitionId()), shardIds));
      } else if (relation != null) {
        if (relation.partition() == null && relation.table().isAdopted()) {
          throw SqlException.createUnsupported(
              "adopted table \"" + name + "\" cannot be dropped through a gateway",
              "Run lockstep release, then drop it on each server.");
        }
        checkPartitionNamespace(relation);
        Partition partition = relation.partition();
        if (partition != null && relation.table().isAdopted()) {
          DirectPartitions.identifyPartition(session.getServices(), partition);
        }
        long tableId = relation.table().tableId();
        targets.add(
            partition == null
                ? new DropTarget(new RelationId(tableId, null), getAllShardIds())
                : new DropTarget(
                    new RelationId(tableId, partition.partitionId()),
                    List.of(partition.shardId())));
      } else if (drop.ifExists()) {
        missingNames.add(name);
      } else {
        throw createUndefinedRelation(name);
      }
    }
    return targets;
  }

  /** The catalog lacks the schema of a partition, and an agent drops only those in its table's. */
  private void checkPartitionNamespace(ManagedRelation relation) {
    Partition partition = relation.partition();
    if (partition == null || !relation.table().isAdopted()) {
      return;
    }
    String sql =
        """
        SELECT FROM pg_catalog.pg_inherits JOIN pg_catalog.pg_class c ON c.oid = inhrelid
        WHERE inhparent = pg_catalog.to_regclass(%s) AND relname = %s AND pg_catalog.to_regclass(%s) IS NULL
        """
            .formatted(
                Sql.quoteLiteral(relation.getParentName()),
                Sql.quoteLiteral(partition.name()),
                Sql.quoteLiteral(relation.getQualifiedName()));
    try (ShardSession shard = session.openShardSession(partition.shardId())) {
      if (CommandTags.parseRowCount(shard.executeSql(sql).awaitCompletion()) > 0) {
        throw SqlException.createUnsupported(
            "partition \"%s\" is not in the schema of its table".formatted(partition.name()),
            "Drop it directly on the server of shard " + partition.shardId() + ".");
      }
    }
  }

  private static SqlException createUnappliedError(String subject, Duration timeout) {
    return new SqlException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "%s is recorded, but a shard has not applied it within %d s"
            .formatted(subject, timeout.toSeconds()),
        "It completes when the shard is available and no transaction uses the table.");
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
  private void executeCommand(CatalogCommand command) {
    MetadataClient metadata = session.getServices().metadata();
    long dropDeadline = System.nanoTime() + SYNC_TIMEOUT.toNanos();
    try {
      while (metadata.execute(command, Backoff.RETRY_TIMEOUT)
          instanceof CommandResult.Rejected(RejectionCode code, String message)) {
        if (code != RejectionCode.VOTE_OPEN
            && (code != RejectionCode.DROP_PENDING || System.nanoTime() - dropDeadline > 0)) {
          // The cause can be an earlier attempt of this command, which a recovery has kept.
          refreshAfterCommand();
          throw new SqlException(
              code.getSqlState(),
              message,
              code == RejectionCode.DROP_PENDING
                  ? "That drop completes when the shard is available and no transaction uses the"
                      + " table."
                  : null);
        }
        session.getCancellation().checkNotRequested();
        LockSupport.parkNanos(VOTE_POLL_INTERVAL.toNanos());
      }
      refreshAfterCommand();
    } catch (MetadataUnavailableException failure) {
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
    while (System.nanoTime() - deadline < 0 && !session.getCancellation().isRequested()) {
      if (session.refreshCatalog()) {
        return;
      }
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
  private boolean syncShards(long tableId, List<Integer> shardIds, boolean ignoresDrops) {
    return countSyncedShards(tableId, shardIds, ignoresDrops, Backoff.RETRY_TIMEOUT)
        == shardIds.size();
  }

  private long countSyncedShards(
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
