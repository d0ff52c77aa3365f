package dev.lockstep.postgres.change.inplace;

import static dev.lockstep.core.Sql.qualifyName;
import static dev.lockstep.core.Sql.quoteIdentifier;

import dev.lockstep.postgres.change.PartitionNamespaces;
import dev.lockstep.postgres.change.plan.AlterAction;
import dev.lockstep.postgres.change.plan.CheckConstraint;
import dev.lockstep.postgres.change.plan.ColumnDefinition;
import dev.lockstep.postgres.change.plan.DdlStatement;
import dev.lockstep.postgres.change.plan.IndexDefinition;
import dev.lockstep.postgres.change.plan.RelationDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one statement did to the empty copy, and the statements with which the swap repeats that
 * without reading a row.
 *
 * @param checks the rules that the statement validated
 * @param unvalidatedChecks the constraints that it added as NOT VALID
 * @param indexes the new indexes of the parent
 * @param hasMutableDefault whether the statement itself could give each shard another value
 */
record StatementEffect(
    DdlStatement statement,
    List<NewColumn> columns,
    List<EarlyCheck> checks,
    List<CheckConstraint> unvalidatedChecks,
    List<IndexDefinition> indexes,
    List<NewPartitionIndex> partitionIndexes,
    boolean readsRows,
    boolean hasMutableDefault) {
  /**
   * A column that the statement added.
   *
   * @param initialValue the constant expression that existing rows receive
   * @param notNullName the name of its NOT NULL constraint, from PostgreSQL 18 on
   */
  record NewColumn(
      ColumnDefinition definition,
      String temporaryName,
      @Nullable String initialValue,
      @Nullable String notNullName) {
    String buildEarlyAddAction() {
      return buildAddAction(temporaryName, temporaryName);
    }

    private String buildAddAction(String name, String constraintName) {
      return "ADD "
          + quoteIdentifier(name)
          + " "
          + definition.getCollatedType()
          + (initialValue == null ? "" : " DEFAULT (" + initialValue + ")")
          + (definition.notNull()
              ? " CONSTRAINT " + quoteIdentifier(constraintName) + " NOT NULL"
              : "");
    }

    private List<String> buildSwapActions(boolean addedEarly) {
      String name = definition.name();
      List<String> actions = new ArrayList<>();
      actions.add(
          addedEarly
              ? buildRename("COLUMN", temporaryName, name)
              : buildAddAction(name, Objects.requireNonNullElse(notNullName, name)));
      if (addedEarly && notNullName != null) {
        actions.add(buildRename("CONSTRAINT", temporaryName, notNullName));
      }
      if (!Objects.equals(initialValue, definition.expression())) {
        actions.add(
            "ALTER "
                + quoteIdentifier(name)
                + (definition.expression() == null
                    ? " DROP DEFAULT"
                    : " SET DEFAULT " + definition.expression()));
      }
      return actions;
    }
  }

  /**
   * An index that the statement created on a partition.
   *
   * @param columnNames the final name of each index column that has another until the swap, by that
   *     name
   */
  record NewPartitionIndex(
      PartitionIndex early, IndexDefinition definition, Map<String, String> columnNames) {
    NewPartitionIndex withPartition(RelationDefinition partition, String indexName) {
      return new NewPartitionIndex(
          early.withPartition(partition),
          definition.withNames(partition.name(), indexName),
          columnNames);
    }
  }

  /** Returns whether the swap must run other statements than the user's. */
  private boolean isRewritten(boolean addsColumnsEarly) {
    return statement.kind() == DdlStatement.Kind.ALTER_TABLE
        && (readsRows || hasMutableDefault || (addsColumnsEarly && !columns.isEmpty()));
  }

  boolean requiresRehearsal(boolean addsColumnsEarly) {
    return isRewritten(addsColumnsEarly)
        || partitionIndexes.stream().anyMatch(index -> !index.columnNames().isEmpty());
  }

  StatementEffect withPartitionIndexes(List<NewPartitionIndex> newIndexes) {
    return new StatementEffect(
        statement,
        columns,
        checks,
        unvalidatedChecks,
        indexes,
        newIndexes,
        readsRows,
        hasMutableDefault);
  }

  /** Streams the SQL that PostgreSQL evaluates before the swap. */
  Stream<String> streamEarlyDefinitions() {
    return Stream.concat(
        checks.stream().map(EarlyCheck::expression),
        partitionIndexes.stream().map(index -> index.early().method()));
  }

  List<String> buildSwapStatements(
      PartitionNamespaces namespaces, String tableName, boolean addsColumnsEarly) {
    String namespace = namespaces.tableNamespace();
    List<String> statements = new ArrayList<>();
    boolean isRewritten = isRewritten(addsColumnsEarly);
    if (isRewritten) {
      buildActions(addsColumnsEarly)
          .forEach(
              action ->
                  statements.add(
                      "ALTER TABLE " + qualifyName(namespace, tableName) + " " + action));
    } else {
      // The line break ends a trailing comment.
      statements.add(statement.redirectTo(namespace) + "\n");
    }
    for (NewPartitionIndex index : partitionIndexes) {
      String temporaryName = index.early().qualifyTemporaryName(namespaces);
      index
          .columnNames()
          .forEach(
              (earlyName, name) ->
                  statements.add(
                      "ALTER TABLE "
                          + temporaryName
                          + " "
                          + buildRename("COLUMN", earlyName, name)));
      statements.add(
          "ALTER INDEX %s RENAME TO %s"
              .formatted(temporaryName, quoteIdentifier(index.definition().name())));
      statements.addAll(
          index
              .definition()
              .buildFinishStatements(namespaces.getNamespace(index.early().partitionName())));
    }
    if (isRewritten) {
      // The constraint of the parent attaches those of the partitions.
      indexes.forEach(index -> statements.addAll(index.buildFinishStatements(namespace)));
    }
    return statements;
  }

  /**
   * Follows the order of PostgreSQL's passes: drops and type changes, new columns, the remainder.
   */
  private List<String> buildActions(boolean addsColumnsEarly) {
    Map<Boolean, List<String>> userActions =
        statement.actions().stream()
            .filter(action -> !action.tokens().get(0).isAnyWord(Set.of("add", "validate")))
            .collect(
                Collectors.partitioningBy(
                    action ->
                        action instanceof AlterAction.ChangeType
                            || action.tokens().containsKeywords("drop"),
                    Collectors.mapping(action -> action.tokens().getText(), Collectors.toList())));
    List<String> actions = new ArrayList<>(userActions.getOrDefault(true, List.of()));
    columns.forEach(column -> actions.addAll(column.buildSwapActions(addsColumnsEarly)));
    actions.addAll(userActions.getOrDefault(false, List.of()));
    for (EarlyCheck check : checks) {
      if (check.provesNotNull()) {
        actions.add("DROP CONSTRAINT " + quoteIdentifier(check.temporaryName()));
      } else {
        actions.add("DROP CONSTRAINT IF EXISTS " + quoteIdentifier(check.constraintName()));
        actions.add(buildRename("CONSTRAINT", check.temporaryName(), check.constraintName()));
      }
    }
    unvalidatedChecks.forEach(
        check ->
            actions.add(
                "ADD CONSTRAINT " + quoteIdentifier(check.name()) + " " + check.definition()));
    return actions;
  }

  private static String buildRename(String objectType, String oldName, String newName) {
    return "RENAME %s %s TO %s"
        .formatted(objectType, quoteIdentifier(oldName), quoteIdentifier(newName));
  }
}
