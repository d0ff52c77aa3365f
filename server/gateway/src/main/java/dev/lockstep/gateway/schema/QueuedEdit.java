package dev.lockstep.gateway.schema;

import dev.lockstep.core.metadata.CatalogCommand;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.ClientErrors;
import dev.lockstep.gateway.session.Session;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The creations and drops of one {@link MigrationPlanner.Step}. Not thread-safe. */
final class QueuedEdit {
  private final Session session;
  private final List<List<QueuedStatement>> groups;
  private final List<Part> parts = new ArrayList<>();
  private boolean approved;

  /**
   * The share of one group of statements.
   *
   * @param vote waits for the blockers of the drops, and has no effect
   * @param completion waits until the shards have applied the recorded edit
   */
  record Part(
      List<CatalogEdit.Creation> creations,
      List<CatalogEdit.Drop> drops,
      Runnable vote,
      Consumer<CatalogEditor> completion) {}

  /** Resolves the names and evaluates the bounds, which has no effect. */
  QueuedEdit(Session session, List<List<QueuedStatement>> groups) {
    this.session = session;
    this.groups = groups;
    prepareParts();
  }

  private void prepareParts() {
    parts.clear();
    for (List<QueuedStatement> group : groups) {
      MigrationExecutor.runWithSettings(
          session, group.getFirst().settings(), group.size(), () -> parts.add(preparePart(group)));
    }
  }

  private Part preparePart(List<QueuedStatement> group) {
    if (group.getFirst().statement() instanceof Statement.DropTable drop) {
      return new DropExecutor(session, drop).prepareEdit();
    }
    List<Statement.CreatePartition> statements =
        group.stream().map(queued -> (Statement.CreatePartition) queued.statement()).toList();
    CatalogEditor editor = new CatalogEditor(session);
    Table table = editor.resolveParent(statements.getFirst().parent());
    List<Partition> partitions =
        editor.evaluatePartitions(table, statements).stream()
            .map(request -> request.toPartition(0, 0))
            .toList();
    Set<String> names = partitions.stream().map(Partition::name).collect(Collectors.toSet());
    return new Part(
        List.of(new CatalogEdit.Creation(table.tableId(), partitions)),
        List.of(),
        () -> {},
        waiter -> waiter.awaitPartitions(table, names));
  }

  CatalogEdit getEdit() {
    return new CatalogEdit(
        parts.stream().flatMap(part -> part.creations().stream()).toList(),
        parts.stream().flatMap(part -> part.drops().stream()).toList());
  }

  /** Returns whether a creation needs the bounds or the shard that one of the drops frees. */
  boolean dependsOnDrop(Catalog catalog) {
    CatalogEdit edit = getEdit();
    for (CatalogEdit.Creation creation : edit.creations()) {
      Set<String> names =
          edit.drops().stream()
              .filter(drop -> drop.tableId() == creation.tableId())
              .map(CatalogEdit.Drop::name)
              .collect(Collectors.toSet());
      Table table = catalog.findTable(creation.tableId()).orElse(null);
      for (Partition created : creation.partitions()) {
        if (table != null
            && (table.partitions().stream()
                    .anyMatch(
                        leaf ->
                            names.contains(leaf.name())
                                && (leaf.overlapsPartition(created) || leaf.hasSameParent(created)))
                || table.partitionedRanges().stream()
                    .anyMatch(
                        range ->
                            names.contains(range.name())
                                && range.overlapsRange(
                                    created.lowerBound(), created.upperBound())))) {
          return true;
        }
      }
    }
    return false;
  }

  void awaitApproval() {
    for (int index = 0; !approved && index < parts.size(); index++) {
      MigrationExecutor.runWithSettings(
          session, groups.get(index).getFirst().settings(), 1, parts.get(index).vote());
    }
    approved = true;
  }

  /** Records the edit by itself, with a command that has the id {@code requestId}. */
  void executeEdit(String requestId) {
    CatalogEditor editor = new CatalogEditor(session, requestId);
    while (true) {
      awaitApproval();
      approved = false;
      CatalogEdit edit = getEdit();
      try {
        editor.executeCommand(new CatalogCommand.EditCatalog(requestId, edit));
        return;
      } catch (SqlException refusal) {
        if (ClientErrors.isUnknownOutcome(refusal)) {
          throw refusal;
        }
        // A concurrent command can have created, dropped or moved one of the relations.
        prepareParts();
        if (getEdit().equals(edit)) {
          throw refusal;
        }
      }
    }
  }

  void awaitCompletion() {
    CatalogEditor editor = new CatalogEditor(session);
    parts.forEach(part -> part.completion().accept(editor));
  }
}
