package dev.lockstep.gateway.routing;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.TransactionReads;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a write cannot observe the two values that the writes of a batch share. It must not
 * read the transaction id at all. It may store or return the transaction's start time, but that
 * time must not reach a <em>compared</em> expression: a condition, an arbiter index of ON CONFLICT,
 * or a computation with a stored value. Constraints need no proof, because a write that fails in a
 * batch is repeated at the start of a new transaction.
 */
final class SharedTransactionValues {
  /** Functions of column defaults whose results do not depend on the transaction. */
  private static final Set<String> DEFAULT_FUNCTIONS = Words.parseSet("nextval uuid_generate_v4");

  /** A unique index, or one whose access method is used for exclusion constraints. */
  private static final Pattern ARBITER_INDEX =
      Pattern.compile("^CREATE UNIQUE | USING (gist|spgist|hash) ");

  private final Node statement;
  private final Table table;
  private final List<Node> comparedExpressions = new ArrayList<>();
  private final List<Node> evaluatedDefaults = new ArrayList<>();

  SharedTransactionValues(Node statement, Table table) {
    this.statement = statement;
    this.table = table;
    if (statement.containsKind(NodeKind.DEFAULT)) {
      table.schema().columns().forEach(this::addDefault);
    }
  }

  /** Adds an UPDATE, a DELETE or an ON CONFLICT clause. */
  void addModification(Node modification) {
    comparedExpressions.addAll(modification.getClauseItems(NodeKind.WHERE));
    for (Node assignment : modification.getChildren(NodeKind.ASSIGNMENT)) {
      if (assignment.containsKind(NodeKind.WILDCARD)
          || !assignment.findNodes(NodeKind.COLUMN).stream().allMatch(this::isExcludedColumn)) {
        comparedExpressions.add(assignment);
      }
    }
  }

  private boolean isExcludedColumn(Node node) {
    return node.getNames().size() == 2
        && Expressions.isColumnOf(node, "excluded")
        && table.schema().columns().stream()
            .anyMatch(column -> column.name().equals(node.getName()));
  }

  /** Adds a row of an INSERT without ON CONFLICT. */
  void addInsertedRow(Map<String, Node> values) {
    for (TableSchema.Column column : table.schema().columns()) {
      if (!values.containsKey(column.name())) {
        addDefault(column);
      }
    }
  }

  void addUpsert(Map<String, Node> values) {
    addInsertedRow(values);
    statement.getChildren(NodeKind.ON_CONFLICT).forEach(this::addModification);
    boolean comparesWholeRow =
        comparedExpressions.stream()
            .anyMatch(expression -> expression.containsNode(this::readsWholeExcludedRow));
    Set<String> comparedNames = findComparedNames();
    for (TableSchema.Column column : table.schema().columns()) {
      if (comparesWholeRow || comparedNames.contains(column.name())) {
        Node value = values.get(column.name());
        comparedExpressions.add(
            value == null || value.hasKind(NodeKind.DEFAULT) ? parseDefault(column) : value);
      }
    }
  }

  private boolean readsWholeExcludedRow(Node node) {
    return node.getNames().contains("excluded") && !isExcludedColumn(node);
  }

  private Set<String> findComparedNames() {
    Set<String> names = new HashSet<>();
    comparedExpressions.forEach(expression -> addColumnNames(expression, names));
    table.schema().indexes().stream()
        .map(TableSchema.Index::definition)
        .filter(ARBITER_INDEX.asPredicate())
        .flatMap(definition -> Lexer.tokenize(definition).stream())
        .forEach(token -> names.add(token.value()));
    for (TableSchema.Column column : table.schema().columns()) {
      if (column.generated() && names.contains(column.name())) {
        addColumnNames(parseDefault(column), names);
      }
    }
    return names;
  }

  private static void addColumnNames(Node expression, Set<String> names) {
    expression
        .findNodes(NodeKind.COLUMN, NodeKind.FIELD)
        .forEach(column -> names.add(column.getName()));
  }

  private void addDefault(TableSchema.Column column) {
    if (!column.generated() && column.defaultExpression() != null) {
      evaluatedDefaults.add(parseDefault(column));
    }
  }

  /** Returns whether the statement, or a default that it evaluates, can read the start time. */
  boolean readsStartTime() {
    return statement.containsNode(TransactionReads::readsStartTime)
        || evaluatedDefaults.stream()
            .anyMatch(value -> value.containsNode(TransactionReads::readsStartTime));
  }

  private static Node parseDefault(TableSchema.Column column) {
    return Parser.parseExpression(Objects.requireNonNullElse(column.defaultExpression(), "NULL"));
  }

  /**
   * Returns the zero-based indexes of the parameters that must not satisfy {@link
   * TransactionReads#mayReadClock}, or null if the write can observe a shared value with any
   * parameters.
   */
  @Nullable List<Integer> findComparedParameters() {
    if (statement.containsNode(TransactionReads::mayReadTransaction)) {
      return null;
    }
    for (Node expression : evaluatedDefaults) {
      if (expression.containsNode(
          node ->
              TransactionReads.mayReadTransaction(node)
                  && !DEFAULT_FUNCTIONS.contains(node.getName()))) {
        return null;
      }
    }
    Set<Integer> indexes = new HashSet<>();
    for (Node expression : comparedExpressions) {
      if (expression.containsNode(TransactionReads::readsStartTime)) {
        return null;
      }
      expression
          .findNodes(NodeKind.PARAMETER)
          .forEach(
              parameter ->
                  indexes.add(ParameterMapper.parseNumber(parameter.getTokens().get(0)) - 1));
    }
    return List.copyOf(indexes);
  }
}
