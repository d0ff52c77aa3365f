package dev.lockstep.gateway.schema;

import dev.lockstep.client.DropVote;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.metadata.CatalogCommand.RelationId;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.gateway.session.Backoff;
import dev.lockstep.gateway.session.CommandTags;
import dev.lockstep.gateway.session.DirectPartitions;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.link.ShardSession;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Drops managed tables and partitions. Their shards vote first, so that a drop is logged only when
 * they can apply it.
 */
public final class DropExecutor {
  /** {@code leaves} are the partitions that the drop of a partition or of a range removes. */
  private record DropTarget(RelationId id, String name, List<Partition> leaves) {}

  private final Session session;
  private final Statement.DropTable drop;
  private final Set<QualifiedName> missingNames = new LinkedHashSet<>();

  /** The targets of an approval that directly precedes {@link #dropRelations}. */
  private List<DropTarget> approvedTargets = List.of();

  public DropExecutor(Session session, Statement.DropTable drop) {
    this.session = session;
    this.drop = drop;
  }

  /**
   * Waits for the drop's blockers without logging it. Names that do not exist yet are skipped.
   *
   * @param precedesCommand whether {@link #dropRelations} follows at once, and need not vote again
   */
  void awaitApproval(boolean precedesCommand) {
    List<DropTarget> targets = resolveTargets(true);
    missingNames.clear();
    new DropWait(session).awaitApproval(createVote(targets));
    approvedTargets = precedesCommand ? targets : List.of();
  }

  /**
   * Drops all named relations with one command, which has the id {@code requestId}. Returns the
   * wait for their shards.
   */
  Runnable dropRelations(String requestId) {
    CatalogEditor editor = new CatalogEditor(session, requestId);
    DropWait wait = new DropWait(session);
    List<DropTarget> targets = resolveTargets(drop.ifExists());
    while (!targets.isEmpty()) {
      if (!targets.equals(approvedTargets)) {
        wait.awaitApproval(createVote(targets));
      }
      approvedTargets = List.of();
      List<RelationId> ids = targets.stream().map(DropTarget::id).distinct().toList();
      try {
        if (editor.tryCommand(new CatalogCommand.DropRelations(requestId, ids), false)) {
          break;
        }
      } catch (SqlException refusal) {
        if (!refusal.getSqlState().equals(SqlState.UNDEFINED_TABLE)) {
          throw refusal;
        }
        // A move has given a partition another id, or a concurrent command has dropped it.
        List<DropTarget> refusedTargets = targets;
        targets = resolveTargets(drop.ifExists());
        if (targets.equals(refusedTargets)) {
          throw refusal;
        }
        continue;
      }
      wait.awaitRetry("the vote of a change of its table");
    }
    List<DropTarget> droppedTargets = targets;
    return () -> awaitCompletion(editor, droppedTargets);
  }

  /** Resolves the names for an edit that another command applies. */
  QueuedEdit.Part prepareEdit() {
    List<DropTarget> targets = resolveTargets(drop.ifExists());
    return new QueuedEdit.Part(
        List.of(),
        targets.stream()
            .map(
                target ->
                    new CatalogEdit.Drop(
                        target.id().tableId(), target.id().partitionId(), target.name()))
            .toList(),
        () -> new DropWait(session).awaitApproval(createVote(targets)),
        editor -> awaitCompletion(editor, targets));
  }

  private void awaitCompletion(CatalogEditor editor, List<DropTarget> targets) {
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
          .addAll(listShardIds(target));
    }
    shardIdsByTable.forEach(
        (tableId, shardIds) -> awaitDrop(editor, tableId, List.copyOf(shardIds)));
    awaitPendingDrops();
  }

  private DropVote createVote(List<DropTarget> targets) {
    DropVote.Builder vote = new DropVote.Builder();
    for (DropTarget target : targets) {
      if (target.id().partitionId() == null) {
        vote.addTable(target.id().tableId(), getAllShardIds());
      } else {
        vote.addPartitions(target.id().tableId(), target.leaves());
      }
    }
    return vote.build();
  }

  /** Returns the shards that must have applied the drop before it is acknowledged. */
  private List<Integer> listShardIds(DropTarget target) {
    if (target.id().partitionId() == null) {
      return getAllShardIds();
    }
    // A recovery of the metadata reads the ranges from any one shard.
    return target.leaves().isEmpty()
        ? List.of(Session.HOME_SHARD_ID)
        : target.leaves().stream().map(Partition::shardId).toList();
  }

  /** Waits until the shards have applied earlier drops of the same names. */
  public void awaitPendingDrops() {
    Set<String> names = drop.tables().stream().map(QualifiedName::name).collect(Collectors.toSet());
    for (DropRecord pending : getRouter().getCatalog().listPendingDrops()) {
      Partition partition = pending.partition();
      if (partition != null
          && (names.contains(partition.name())
              || (partition.parent() != null && names.contains(partition.parent().name())))
          && getAllShardIds().contains(partition.shardId())) {
        awaitDrop(new CatalogEditor(session), pending.tableId(), List.of(partition.shardId()));
      }
    }
  }

  private void awaitDrop(CatalogEditor editor, long tableId, List<Integer> shardIds) {
    if (!editor.syncShards(tableId, shardIds, /* ignoresDrops= */ false)) {
      throw editor.createUnappliedError(
          drop.tables().stream()
              .map(name -> "\"" + name.name() + "\"")
              .collect(Collectors.joining(", ", "the drop of ", "")),
          Backoff.RETRY_TIMEOUT);
    }
  }

  /** Adds the names that it skips to {@link #missingNames}. */
  private List<DropTarget> resolveTargets(boolean skipsMissing) {
    List<DropTarget> targets = new ArrayList<>();
    for (QualifiedName name : drop.tables()) {
      NameResolver.RangeRelation range = getRouter().findRange(name);
      ManagedRelation relation = range == null ? getRouter().findRelation(name) : null;
      if (range != null) {
        targets.add(
            new DropTarget(
                new RelationId(range.table().tableId(), range.range().partitionId()),
                name.name(),
                range.table().findPartitions(range.range().lowerBound())));
      } else if (relation != null) {
        if (relation.partition() == null && relation.table().isAdopted()) {
          throw SqlException.createUnsupported(
              "adopted table \"" + name + "\" cannot be dropped through a gateway",
              "Run lockstep release, then drop it on each server.");
        }
        checkPartitionNamespace(relation);
        Partition partition = relation.partition();
        if (partition != null && relation.table().isAdopted()) {
          DirectPartitions.identifyPartition(session, partition);
        }
        long tableId = relation.table().tableId();
        targets.add(
            partition == null
                ? new DropTarget(new RelationId(tableId, null), name.name(), List.of())
                : new DropTarget(
                    new RelationId(tableId, partition.partitionId()),
                    name.name(),
                    List.of(partition)));
      } else if (skipsMissing) {
        missingNames.add(name);
      } else {
        throw CatalogEditor.createUndefinedRelation(name);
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

  private List<Integer> getAllShardIds() {
    return session.getServices().shards().listShardIds();
  }

  private Router getRouter() {
    return session.getServices().statements().getRouter();
  }
}
