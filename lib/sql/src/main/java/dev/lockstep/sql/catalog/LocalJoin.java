package dev.lockstep.sql.catalog;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.Words;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
  private static final Set<String> OUTER_JOIN_WORDS = Words.parseSet("left right full");
  private static final Set<String> INNER_JOIN_WORDS = Words.parseSet("join inner cross natural");

  boolean isLocal(RelationReference reference) {
    TokenRange from = reference.block().getClause("from");
    String keyColumn = KEY_COLUMNS.get(reference.name().name());
    return keyColumn != null
        && !from.containsIndex(index -> from.get(index).isAnyWord(OUTER_JOIN_WORDS))
        && references.stream().map(other -> other.name().name()).distinct().count()
            == references.size()
        && findLocalColumns(getConditions(from, reference.getFilter())).contains(keyColumn);
  }

  /** Returns the conjuncts of the WHERE clause and of all ON clauses. */
  private static List<TokenRange> getConditions(TokenRange from, TokenRange filter) {
    List<TokenRange> conditions = new ArrayList<>(Expressions.splitConjuncts(filter));
    for (int index = 0; index < from.size(); index = from.skipGroup(index)) {
      if (from.isKeyword(index, "on")) {
        TokenRange rest = from.sliceFrom(index + 1);
        int end =
            rest.findTopLevel(
                next -> rest.get(next).isSymbol(",") || rest.get(next).isAnyWord(INNER_JOIN_WORDS));
        conditions.addAll(Expressions.splitConjuncts(rest.slice(0, end)));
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
