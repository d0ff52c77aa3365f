package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.merge.ReadPlan.Fragment;
import dev.lockstep.sql.merge.ReadPlan.ShardQuery;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.query.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query of any form: the filtered rows of each managed relation are copied to one
 * PostgreSQL, which runs the client's query on the copies.
 */
record GatherPlanner(ResolvedQuery query, PlanningSession session) {
  private static final Set<String> COMPARISONS = Words.parseSet("= < <= > >= in between");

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
    List<String> columns =
        reference.columnsRenamed() || reference.block().hasClause("table")
            ? source.relation().getColumnNames()
            : ColumnReferences.findColumns(query.syntax().tokens(), source);
    String selectList =
        columns.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ", "SELECT ", ""));
    String alias = " AS " + Sql.quoteIdentifier(reference.getExposedName());
    String emptyQuery = selectList + " FROM ONLY " + source.relation().getParentName() + alias;
    String filter =
        Expressions.splitConjuncts(reference.getFilter()).stream()
            .filter(
                conjunct ->
                    !isNullable(reference)
                        && !computesWithJoinColumn(conjunct, source)
                        && isLocalCondition(conjunct, emptyQuery))
            .map(conjunct -> " AND (" + conjunct + ")")
            .collect(Collectors.joining("", " WHERE true", ""));
    String sql = selectList + " FROM " + reference.tokens() + alias + filter;
    return Fragments.describeFragment(new ShardQuery(sql, RowLimit.NONE), emptyQuery, session);
  }

  /** Returns whether an outer join could replace a row that the filter removes by NULLs. */
  private static boolean isNullable(RelationReference reference) {
    TokenRange from = reference.block().getClause("from");
    Set<String> joinTypes =
        reference.tokens().containsToken(from.get(0))
            ? Set.of("right", "full")
            : Set.of("left", "right", "full");
    return from.containsIndex(index -> from.get(index).isAnyWord(joinTypes));
  }

  /**
   * A column of USING or NATURAL has the common type of both sides. That preserves a direct
   * comparison, but neither an expression such as {@code id / 2} nor the value of a string
   * constant.
   */
  private boolean computesWithJoinColumn(TokenRange conjunct, Source source) {
    List<String> joinColumns =
        source.relation().getColumnNames().stream()
            .filter(name -> query.mayWidenColumn(source, name))
            .toList();
    TokenRange condition = conjunct.stripParentheses();
    boolean isTypedComparison =
        COMPARISONS.contains(condition.get(1).value())
            && !condition.containsIndex(index -> condition.get(index).kind() == Token.Kind.STRING);
    TokenRange operands = condition.sliceFrom(isTypedComparison ? 2 : 0);
    return operands.containsIndex(
        index ->
            operands.get(index).isIdentifier()
                && !operands.isLabel(index)
                && joinColumns.contains(operands.get(index).value()));
  }

  /** Returns whether {@code conjunct} depends only on one row of the relation. */
  private boolean isLocalCondition(TokenRange conjunct, String emptyQuery) {
    if (conjunct.isEmpty()
        || Expressions.containsSubquery(conjunct)
        || Functions.containsVolatileCall(conjunct)) {
      return false;
    }
    try {
      session.describeQuery(emptyQuery + " WHERE " + conjunct);
      return true;
    } catch (SqlException referencesAnotherRelation) {
      return false;
    }
  }
}
