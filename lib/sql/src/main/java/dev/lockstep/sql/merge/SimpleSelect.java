package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that the shards can evaluate in parts: it reads one managed table, and each of its
 * expressions depends only on one row or one group.
 *
 * @param items the output expressions, with wildcards expanded and without labels
 * @param names the output column names
 */
record SimpleSelect(Source source, List<Node> items, List<String> names, RowLimit rowLimit) {
  private static final Set<NodeKind> ALLOWED_CLAUSES =
      Set.of(
          NodeKind.DISTINCT,
          NodeKind.OUTPUTS,
          NodeKind.FROM,
          NodeKind.WHERE,
          NodeKind.GROUP_BY,
          NodeKind.HAVING,
          NodeKind.ORDER_BY,
          NodeKind.LIMIT,
          NodeKind.OFFSET,
          NodeKind.LOCKING);

  /** Takes pairs of a name and a result type. A description cannot distinguish such an overload. */
  private static final String QUERY_NO_OVERLOAD =
      """
      SELECT NOT EXISTS (SELECT FROM (VALUES {signatures}) AS lockstep_call (name, type_oid)
        JOIN pg_catalog.pg_proc p ON proname = name::pg_catalog.name JOIN pg_catalog.pg_type t ON t.oid = prorettype
        WHERE p.oid >= 16384 AND (t.oid = type_oid::pg_catalog.oid OR typtype = 'p'))
      """;

  /** An ORDER BY item. */
  record SortItem(Node node) {
    Node getKey() {
      return node.getChild(0);
    }

    boolean hasOperator() {
      return node.getNames().contains("using");
    }

    boolean isDescending() {
      return node.getNames().contains("desc");
    }

    boolean isNullsFirst() {
      return node.getName().equals("first") || node.getName().equals("desc");
    }

    /** Returns the text of ASC, DESC, USING and NULLS. */
    String renderOptions() {
      return node.getChild(1).toString();
    }
  }

  /**
   * Returns null if the block of {@code source}, which PostgreSQL has accepted, has another form.
   */
  static @Nullable SimpleSelect parseSelect(
      Source source, List<String> outputNames, PlanningSession session) {
    Node block = source.reference().block().node();
    RowLimit rowLimit = RowLimit.parseClauses(block);
    if (rowLimit == null
        || source.reference().columnsRenamed()
        || !hasAllowedClauses(block)
        || block.containsNode(node -> requiresAllRows(node, source))) {
      return null;
    }
    SimpleSelect select = new SimpleSelect(source, expandItems(source), outputNames, rowLimit);
    return select.items.size() == outputNames.size()
            && select.hasPlainKeys()
            && select.callsOnlyScalarRoutines(session)
            && select.callsOnlyBuiltInAggregates(session)
        ? select
        : null;
  }

  private static boolean hasAllowedClauses(Node block) {
    List<Node> from = block.getClauseItems(NodeKind.FROM);
    return block.hasKind(NodeKind.SELECT)
        && block.getChildren().stream()
            .allMatch(clause -> ALLOWED_CLAUSES.contains(clause.getKind()))
        && from.size() == 1
        && from.getFirst().hasKind(NodeKind.RELATION);
  }

  private static boolean requiresAllRows(Node node, Source source) {
    return switch (node.getKind()) {
      case WINDOW -> true;
      case GROUP_BY -> node.getName().equals("distinct");
      // PostgreSQL can evaluate these once per statement.
      case SUBQUERY, SAMPLE -> Calls.containsVolatileCall(node);
      case OUTPUT ->
          node.getChild(0).hasKind(NodeKind.WILDCARD) && !node.getChild(0).getChildren().isEmpty();
      // Both forms can call an aggregate.
      case FIELD -> Calls.isAggregate(node);
      case COLUMN -> node.getNames().size() > 1 && ColumnReferences.mayReadWholeRow(node, source);
      case CALL, KEYWORD_CALL ->
          switch (Calls.getDependency(node)) {
            case CLOCK, SERVER -> true;
            case NONE, STORAGE, VOLATILE -> false;
          };
      default -> false;
    };
  }

  private static List<Node> expandItems(Source source) {
    List<Node> items = new ArrayList<>();
    for (Node output : source.reference().block().node().getClauseItems(NodeKind.OUTPUTS)) {
      if (output.getChild(0).hasKind(NodeKind.WILDCARD)) {
        source
            .relation()
            .getColumnNames()
            .forEach(name -> items.add(Parser.parseExpression(Sql.quoteIdentifier(name))));
      } else {
        items.add(output.getChild(0));
      }
    }
    return items;
  }

  /** Returns whether each sort, DISTINCT and grouping key has the same meaning in a select list. */
  private boolean hasPlainKeys() {
    List<Node> keys = new ArrayList<>(getDistinctKeys());
    keys.addAll(getClauseItems(NodeKind.GROUP_BY));
    getSortItems().forEach(item -> keys.add(item.getKey()));
    // PostgreSQL evaluates a key and an equivalent output once, even if their texts differ.
    boolean hasVolatileOutput = items.stream().anyMatch(Calls::containsVolatileCall);
    for (Node key : keys) {
      if (key.hasKind(NodeKind.WILDCARD)
          || (isSignedNumber(key) && !key.toString().matches("[0-9]{1,9}"))
          || (hasVolatileOutput && Calls.containsVolatileCall(key) && findOutputIndex(key) < 0)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSignedNumber(Node node) {
    return node.hasKind(NodeKind.NUMBER)
        || (node.hasKind(NodeKind.PREFIX) && isSignedNumber(node.getChild(0)));
  }

  /**
   * A WHERE clause rejects a function that is an aggregate or returns a set. A user-defined
   * overload of a built-in name can be one too.
   */
  private boolean callsOnlyScalarRoutines(PlanningSession session) {
    String calls =
        Stream.concat(
                getBlock().findNodes(NodeKind.CALL, NodeKind.FIELD).stream()
                    .filter(Calls::isUnknown),
                streamOverloadableCalls().filter(call -> !call.containsNode(Calls::returnsSet)))
            .filter(call -> !call.containsNode(SimpleSelect::requiresGroup))
            .map(Node::toString)
            .collect(Collectors.joining(", "));
    try {
      if (!calls.isEmpty()) {
        session.describeQuery("SELECT" + renderEmptySource() + " WHERE ROW(" + calls + ") IS NULL");
      }
      return true;
    } catch (SqlException notScalar) {
      return false;
    }
  }

  private static boolean requiresGroup(Node node) {
    return Calls.isAggregate(node) || (Calls.isCall(node) && node.getName().equals("grouping"));
  }

  /** Returns false if a call resolves to an overload, such as {@code min(citext)}. */
  private boolean callsOnlyBuiltInAggregates(PlanningSession session) {
    List<Node> calls =
        streamOverloadableCalls()
            .filter(call -> Calls.isAggregate(call) && !call.getChildren().isEmpty())
            .toList();
    if (calls.isEmpty()) {
      return true;
    }
    try {
      String pairs =
          calls.stream()
              .map(call -> call + ", pg_catalog." + call)
              .collect(Collectors.joining(", "));
      List<Integer> typeOids =
          Fragments.describeTypes("SELECT " + pairs + renderEmptySource(), session);
      String signatures =
          IntStream.range(0, calls.size())
              .mapToObj(
                  index ->
                      "(%s, %s)"
                          .formatted(
                              Sql.quoteLiteral(calls.get(index).getName()),
                              Integer.toUnsignedString(typeOids.get(2 * index))))
              .collect(Collectors.joining(", "));
      return IntStream.range(0, calls.size())
              .allMatch(index -> typeOids.get(2 * index).equals(typeOids.get(2 * index + 1)))
          && session.evaluateCondition(QUERY_NO_OVERLOAD.replace("{signatures}", signatures));
    } catch (SqlException notBuiltIn) {
      return false;
    }
  }

  /** Returns the unqualified calls of built-in names, except those of WHERE and of subqueries. */
  private Stream<Node> streamOverloadableCalls() {
    return getBlock().getChildren().stream()
        .filter(clause -> !clause.hasKind(NodeKind.FROM) && !clause.hasKind(NodeKind.WHERE))
        .flatMap(Calls::streamOwnCalls)
        .filter(call -> call.hasKind(NodeKind.CALL) && call.getNames().size() == 1)
        .filter(call -> !Calls.isUnknown(call));
  }

  Node getBlock() {
    return source.reference().block().node();
  }

  List<Node> getClauseItems(NodeKind kind) {
    return getBlock().getClauseItems(kind);
  }

  boolean isDistinct() {
    return getBlock().hasChild(NodeKind.DISTINCT);
  }

  boolean isGrouped() {
    return getBlock().hasChild(NodeKind.GROUP_BY)
        || getBlock().hasChild(NodeKind.HAVING)
        || containsOutput(Calls::isAggregate);
  }

  /** Searches the outputs, with the keys of DISTINCT ON and ORDER BY. */
  boolean containsOutput(Predicate<Node> predicate) {
    return Stream.of(items, getDistinctKeys(), getClauseItems(NodeKind.ORDER_BY))
        .flatMap(List::stream)
        .anyMatch(item -> item.containsNode(predicate));
  }

  List<Node> getDistinctKeys() {
    return getClauseItems(NodeKind.DISTINCT);
  }

  List<SortItem> getSortItems() {
    return getClauseItems(NodeKind.ORDER_BY).stream().map(SortItem::new).toList();
  }

  /** Returns the index of the output that an ORDER BY or DISTINCT ON key denotes, or -1. */
  int findOutputIndex(Node key) {
    if (key.hasKind(NodeKind.NUMBER)) {
      return Integer.parseInt(key.toString()) - 1;
    } else if (key.hasKind(NodeKind.COLUMN)
        && key.getNames().size() == 1
        && names.contains(key.getName())) {
      return names.indexOf(key.getName());
    }
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).hasSameTokens(key)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the FROM and WHERE clauses. */
  String renderSource() {
    TokenRange filter = source.reference().getFilter();
    return " FROM "
        + getClauseItems(NodeKind.FROM).getFirst()
        + (filter.isEmpty() ? "" : " WHERE " + filter);
  }

  /** Returns a FROM clause with the same columns and no partitions to plan or scan. */
  String renderEmptySource() {
    return " FROM ONLY %s AS %s"
        .formatted(
            source.relation().getParentName(),
            Sql.quoteIdentifier(source.reference().getExposedName()));
  }

  /** Returns SELECT with its DISTINCT clause, given the text of each DISTINCT ON key. */
  String renderSelectKeyword(List<String> distinctKeys) {
    if (!distinctKeys.isEmpty()) {
      return "SELECT DISTINCT ON (" + String.join(", ", distinctKeys) + ") ";
    }
    return isDistinct() ? "SELECT DISTINCT " : "SELECT ";
  }

  /** Returns a clause with comma-separated items, or an empty string if there are none. */
  static String renderClause(String keywords, List<String> clauseItems) {
    return clauseItems.isEmpty() ? "" : " " + keywords + " " + String.join(", ", clauseItems);
  }
}
