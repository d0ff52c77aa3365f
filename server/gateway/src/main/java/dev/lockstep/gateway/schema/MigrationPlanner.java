package dev.lockstep.gateway.schema;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.CatalogEdit;
import dev.lockstep.core.model.Table;
import dev.lockstep.gateway.session.Transaction.QueuedStatement;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides the queued DDL of a transaction into the fewest atomic steps, as a pure function. All
 * statements that alter tables become one change, and its COMMIT also creates and drops the
 * partitions. Only a statement on which another one depends needs a step of its own.
 */
final class MigrationPlanner {
  private MigrationPlanner() {}

  /**
   * DDL that takes effect atomically.
   *
   * @param statements those of a change, of one catalog command or on shared objects. They are
   *     empty if the step only has {@code edits}.
   * @param edits each is one DROP TABLE, or consecutive partitions of one parent
   */
  record Step(List<QueuedStatement> statements, List<List<QueuedStatement>> edits) {
    boolean isChange() {
      return !statements.isEmpty() && MigrationPlanner.isChange(statements.getFirst().statement());
    }

    int countStatements() {
      return statements.size() + edits.stream().mapToInt(List::size).sum();
    }
  }

  /** {@code combinesEdits} is false if each creation and drop must be a step of its own. */
  static List<Step> planSteps(
      List<QueuedStatement> queued, Catalog catalog, boolean combinesEdits) {
    List<QueuedStatement> remaining =
        filterStatements(queued, statement -> !SharedObjectExecutor.isShared(statement));
    List<QueuedStatement> edited =
        combinesEdits ? findIndependentEdits(remaining, catalog) : List.of();
    List<List<QueuedStatement>> edits = groupCatalogStatements(edited);
    boolean hasChange = remaining.stream().anyMatch(element -> isChange(element.statement()));
    if (!hasChange && edits.size() < 2) {
      edits = List.of();
    } else {
      remaining.removeAll(new HashSet<>(edited));
    }

    List<Step> steps = orderSteps(remaining);
    if (hasChange) {
      Step change = steps.reversed().stream().filter(Step::isChange).findFirst().orElseThrow();
      steps.set(steps.lastIndexOf(change), new Step(change.statements(), edits));
    } else if (!edits.isEmpty()) {
      steps.add(new Step(List.of(), edits));
    }
    List<QueuedStatement> shared = filterStatements(queued, SharedObjectExecutor::isShared);
    if (!shared.isEmpty()) {
      steps.addFirst(new Step(shared, List.of()));
    }
    return steps;
  }

  /**
   * A creation between two statements of a change precedes that change. A drop must not, because
   * the change can fail, and a partition key can need the earlier statements.
   */
  private static List<Step> orderSteps(List<QueuedStatement> statements) {
    List<Step> steps = new ArrayList<>();
    List<QueuedStatement> change = new ArrayList<>();
    List<QueuedStatement> pending = new ArrayList<>();
    for (QueuedStatement queued : statements) {
      if (!isChange(queued.statement())) {
        pending.add(queued);
        continue;
      }
      if (!change.isEmpty()
          && pending.stream()
              .map(QueuedStatement::statement)
              .anyMatch(MigrationPlanner::followsChange)) {
        steps.add(new Step(change, List.of()));
        change = new ArrayList<>();
      }
      groupCatalogStatements(pending).forEach(group -> steps.add(new Step(group, List.of())));
      pending.clear();
      change.add(queued);
    }
    if (!change.isEmpty()) {
      steps.add(new Step(change, List.of()));
    }
    groupCatalogStatements(pending).forEach(group -> steps.add(new Step(group, List.of())));
    return steps;
  }

  private static boolean followsChange(Statement statement) {
    return statement instanceof Statement.DropTable
        || (statement instanceof Statement.CreatePartition create && create.key() != null);
  }

  /**
   * Returns the drops, and the partitions of tables that exist, unless any of them concerns a name
   * that another statement has.
   */
  private static List<QueuedStatement> findIndependentEdits(
      List<QueuedStatement> statements, Catalog catalog) {
    Set<String> newParents = new HashSet<>();
    List<QueuedStatement> edits = new ArrayList<>();
    for (QueuedStatement queued : statements) {
      switch (queued.statement()) {
        case Statement.CreatePartitionedTable create -> newParents.add(create.table().name());
        case Statement.CreatePartition create when newParents.contains(create.parent().name()) ->
            newParents.add(create.partition().name());
        case Statement.CreatePartition create when create.key() != null -> {
          return List.of();
        }
        case Statement.CreatePartition _, Statement.DropTable _ -> edits.add(queued);
        default -> {}
      }
    }
    if (edits.isEmpty() || edits.size() > CatalogEdit.MAX_RELATION_COUNT) {
      return List.of();
    }
    Map<String, QueuedStatement> editsByName = new HashMap<>();
    for (QueuedStatement edit : edits) {
      if (listAffectedNames(edit.statement(), catalog)
          .distinct()
          .anyMatch(name -> editsByName.put(name, edit) != null)) {
        return List.of();
      }
    }
    return statements.stream()
            .allMatch(
                queued ->
                    Lexer.tokenize(queued.statement().sql()).stream()
                        .filter(Token::isIdentifier)
                        .allMatch(
                            token ->
                                editsByName.getOrDefault(token.value(), queued).equals(queued)))
        ? edits
        : List.of();
  }

  /** Returns the relation names that {@code edit} takes or frees. */
  private static Stream<String> listAffectedNames(Statement edit, Catalog catalog) {
    if (edit instanceof Statement.CreatePartition create) {
      return Stream.of(create.partition().name());
    }
    Set<String> dropped =
        ((Statement.DropTable) edit)
            .tables().stream().map(QualifiedName::name).collect(Collectors.toSet());
    List<String> names = new ArrayList<>(dropped);
    for (Table table : catalog.tables()) {
      boolean dropsTable = dropped.contains(table.name());
      table.partitions().stream()
          .filter(
              leaf ->
                  dropsTable || (leaf.parent() != null && dropped.contains(leaf.parent().name())))
          .forEach(leaf -> names.add(leaf.name()));
      if (dropsTable) {
        table.partitionedRanges().forEach(range -> names.add(range.name()));
        table.schema().indexes().forEach(index -> names.add(index.name()));
      }
    }
    return names.stream();
  }

  private static List<List<QueuedStatement>> groupCatalogStatements(
      List<QueuedStatement> statements) {
    List<List<QueuedStatement>> groups = new ArrayList<>();
    for (QueuedStatement queued : statements) {
      if (groups.isEmpty() || !canShareCommand(groups.getLast().getLast(), queued)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(queued);
    }
    return groups;
  }

  private static boolean canShareCommand(QueuedStatement first, QueuedStatement second) {
    return first.statement() instanceof Statement.CreatePartition one
        && second.statement() instanceof Statement.CreatePartition other
        && one.parent().toString().equals(other.parent().toString())
        && one.key() == null
        && other.key() == null
        && first.settings().hasSameDdlValues(second.settings());
  }

  private static List<QueuedStatement> filterStatements(
      List<QueuedStatement> queued, Predicate<Statement> condition) {
    return queued.stream()
        .filter(element -> condition.test(element.statement()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean isChange(Statement statement) {
    return !(statement instanceof Statement.CreatePartitionedTable
        || statement instanceof Statement.CreatePartition
        || statement instanceof Statement.DropTable);
  }
}
