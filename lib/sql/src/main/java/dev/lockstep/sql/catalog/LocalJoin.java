package dev.lockstep.sql.catalog;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proves from its equalities that an inner join of system tables matches no partition of another
 * shard. A query with a constant OID runs on that relation's shard, and every shard has all parent
 * tables.
 *
 * @param references the relations of one query block
 */
record LocalJoin(List<RelationReference> references, List<Parameter> parameters) {
  private static final Map<String, String> KEY_COLUMNS =
      Map.of("pg_class", "oid", "pg_inherits", "inhrelid", "pg_attribute", "attrelid");
  private static final Map<String, String> TABLES_BY_COLUMN =
      Map.of(
          "oid",
          "pg_class",
          "inhrelid",
          "pg_inherits",
          "inhparent",
          "pg_inherits",
          "attrelid",
          "pg_attribute");

  boolean isLocal(RelationReference reference) {
    List<Node> joins =
        reference.block().node().getClauseItems(NodeKind.FROM).stream()
            .flatMap(LocalJoin::streamJoins)
            .toList();
    String keyColumn = KEY_COLUMNS.get(reference.name().name());
    return keyColumn != null
        && references.stream().noneMatch(RelationReference::nullable)
        && joins.stream().allMatch(join -> join.getName().equals("inner"))
        && references.stream().map(other -> other.name().name()).distinct().count()
            == references.size()
        && findLocalColumns(getConditions(joins, reference.getFilter())).contains(keyColumn);
  }

  private static Stream<Node> streamJoins(Node item) {
    return item.hasKind(NodeKind.JOIN)
        ? Stream.concat(
            Stream.of(item), item.getChildren().stream().flatMap(LocalJoin::streamJoins))
        : Stream.empty();
  }

  /** Returns the conjuncts of the WHERE clause and of all ON clauses. */
  private static List<TokenRange> getConditions(List<Node> joins, TokenRange filter) {
    List<TokenRange> conditions = new ArrayList<>(Expressions.splitConjuncts(filter));
    for (Node join : joins) {
      if (join.getChildren().size() > 2 && !join.hasChild(NodeKind.JOIN_COLUMNS)) {
        Expressions.splitConjuncts(join.getChild(2))
            .forEach(conjunct -> conditions.add(conjunct.getTokens()));
      }
    }
    return conditions;
  }

  private Set<String> findLocalColumns(List<TokenRange> conditions) {
    Set<String> columns = new HashSet<>(Set.of("inhparent", "prrelid"));
    for (TokenRange condition : conditions) {
      for (NameCondition constant : NameCondition.findConditions(condition, parameters)) {
        String column = resolveColumn(constant.column());
        if (column.equals("inhparent")
            && constant.values().stream().allMatch(RemoteRelations::isVirtualOid)) {
          // A partition has no children.
          columns.add("inhrelid");
        } else if (!column.isEmpty()
            && constant.values().stream().allMatch(value -> value.matches("[0-9]+"))) {
          columns.add(column);
        }
      }
    }
    for (TokenRange condition : conditions) {
      int operatorIndex = condition.findTopLevel(index -> condition.get(index).isSymbol("="));
      List<String> operands =
          List.of(
              resolveColumn(condition.slice(0, operatorIndex)),
              resolveColumn(condition.sliceFrom(operatorIndex + 1)));
      if (!operands.contains("") && operands.stream().anyMatch(columns::contains)) {
        columns.addAll(operands);
      }
    }
    return columns;
  }

  /** Returns the name of the OID column that {@code expression} is, or an empty string. */
  private String resolveColumn(TokenRange expression) {
    // psql refers to this column of pg_publication_rel from a subquery too.
    if ("prrelid".equals(Expressions.findColumnName(expression, expression.get(0).value()))) {
      return "prrelid";
    }
    for (RelationReference reference : references) {
      String column = Expressions.findColumnName(expression, reference.getExposedName());
      if (column != null && reference.name().name().equals(TABLES_BY_COLUMN.get(column))) {
        return column;
      }
    }
    return "";
  }
}
