package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query of any form: the filtered rows of each managed relation are copied to one
 * PostgreSQL, which runs the client's query on the copies.
 */
record GatherPlanner(ResolvedQuery query, PlanningSession session) {
  private static final Pattern NON_COLLATABLE_TYPE =
      Pattern.compile("smallint|integer|bigint|numeric.*|date|timestamp.*|uuid");

  /**
   * Returns the plan.
   *
   * @param subqueryPlanner returns a single-fragment plan for the whole block of a source, or null
   */
  ReadPlan.Merge planMerge(Function<Source, ReadPlan.@Nullable Merge> subqueryPlanner) {
    List<Fragment> fragments = new ArrayList<>();
    List<BiConsumer<SqlEditor, String>> replacers = new ArrayList<>();
    for (Source source : query.sources()) {
      RelationReference reference = source.reference();
      ReadPlan.Merge subquery = subqueryPlanner.apply(source);
      if (subquery == null) {
        fragments.add(describeFragment(source));
        replacers.add(reference::replaceSource);
      } else {
        fragments.add(subquery.fragments().getFirst());
        replacers.add(
            (editor, rows) ->
                editor.replaceTokens(
                    reference.block().tokens(), subquery.finalQuery().apply(List.of(rows))));
      }
    }
    TokenRange tokens = query.syntax().tokens();
    return new ReadPlan.Merge(
        fragments,
        sources -> {
          SqlEditor editor = new SqlEditor(tokens);
          for (int index = 0; index < sources.size(); index++) {
            replacers.get(index).accept(editor, sources.get(index));
          }
          return editor.renderText();
        });
  }

  private Fragment describeFragment(Source source) {
    RelationReference reference = source.reference();
    Node scope = ColumnReferences.findScope(source, query.syntax().tree());
    checkCopyIsEquivalent(source, scope);
    List<String> columns = ColumnReferences.findColumns(source, scope);
    String selectList =
        columns.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ", "SELECT ", ""));
    String alias = " AS " + Sql.quoteIdentifier(reference.getExposedName());
    String emptyQuery = selectList + " FROM ONLY " + source.relation().getParentName() + alias;
    String filter =
        reference.getConjuncts().stream()
            .filter(conjunct -> !reference.nullable() && isLocalCondition(conjunct, source))
            .map(conjunct -> " AND (" + conjunct + ")")
            .collect(Collectors.joining("", " WHERE true", ""));
    String sql = selectList + " FROM " + reference.tokens() + alias + filter;
    return Fragments.describeFragment(new ShardQuery(sql, RowLimit.NONE), emptyQuery, session);
  }

  private static void checkCopyIsEquivalent(Source source, Node scope) {
    if (ColumnReferences.readsRowWithColumnAliases(source, scope)) {
      throw SqlException.createUnsupported(
          "a cross-shard query cannot read the whole row of \"%s\", which has column aliases"
              .formatted(source.reference().getExposedName()),
          "Omit the column aliases, or list the columns.");
    }
    for (Node node : scope.findNodes(NodeKind.CALL, NodeKind.COLUMN, NodeKind.FIELD)) {
      if (Expressions.isSystemColumn(node)
          || Calls.getDependency(node) == Calls.Dependency.STORAGE
          || (node.getName().equals("pg_typeof")
              && node.containsNode(
                  argument -> ColumnReferences.mayReadWholeRow(argument, source)))) {
        throw SqlException.createUnsupported(
            node.getName() + " has another value on a copy of a row", "Use a single-table query.");
      }
    }
  }

  /** Returns whether {@code conjunct} has the same value on one stored row as in the query. */
  private boolean isLocalCondition(Node conjunct, Source source) {
    return !conjunct.containsKind(NodeKind.SUBQUERY)
        && !conjunct.containsKind(NodeKind.WILDCARD)
        && Calls.isRepeatable(conjunct)
        && conjunct.findNodes(NodeKind.COLUMN).stream()
            .allMatch(column -> isLocalColumn(column, conjunct, source));
  }

  /**
   * A column of USING or NATURAL can have the value of the other side, in the common type of both.
   * That preserves a direct comparison, but neither an expression such as {@code id / 2}, nor a
   * collation, nor the value of a string constant.
   */
  private boolean isLocalColumn(Node column, Node conjunct, Source source) {
    TableSchema.Column definition = source.relation().findColumn(column.getName());
    if (definition == null || !ColumnReferences.isTableColumn(column, source)) {
      return false;
    } else if (column.getNames().size() > 1
        || !source.reference().block().isJoinColumn(column.getName())) {
      return true;
    }
    boolean isComparison =
        conjunct.hasKind(NodeKind.BETWEEN)
            || conjunct.hasKind(NodeKind.IN_LIST)
            || Expressions.COMPARISONS.contains(Expressions.getBinaryOperator(conjunct));
    return isComparison
        && conjunct.getChild(0).equals(column)
        && NON_COLLATABLE_TYPE.matcher(definition.type()).matches()
        && !(conjunct.containsKind(NodeKind.STRING)
            && query.mayWidenColumn(source, column.getName()));
  }
}
