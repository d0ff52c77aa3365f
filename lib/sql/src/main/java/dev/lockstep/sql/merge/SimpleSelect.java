package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT from one managed table, without joins, set operations, WITH or window functions.
 *
 * @param items the output expressions, with wildcards expanded and without labels
 * @param names the output column names
 */
record SimpleSelect(Source source, List<TokenRange> items, List<String> names, RowLimit rowLimit) {
  /** An ORDER BY item. {@code options} are ASC, DESC, USING and NULLS. */
  record SortItem(TokenRange expression, TokenRange options) {
    boolean isDescending() {
      return options.get(0).isWord("desc");
    }

    boolean isNullsFirst() {
      return options.containsKeywords("nulls") ? options.containsKeywords("first") : isDescending();
    }
  }

  /**
   * Returns null if the block of {@code source}, which PostgreSQL has accepted, has another form.
   */
  static @Nullable SimpleSelect parseSelect(Source source, List<String> outputNames) {

    QueryBlock block = source.reference().block();
    TokenRange from = block.getClause("from");
    RowLimit rowLimit = RowLimit.parseClauses(block);
    if (rowLimit == null
        || !block.hasClause("select")
        || source.reference().columnsRenamed()
        || from.splitAtCommas().size() > 1
        || from.containsIndex(index -> from.isKeyword(index, "join"))
        || Functions.containsWindowCall(block.tokens())
        || Functions.containsAggregateField(block.tokens(), source)
        || Functions.containsVolatileSubquery(
            block.tokens(), source.reference().getExposedName())) {
      return null;
    }
    List<TokenRange> items = parseItems(source, outputNames);
    return items == null ? null : new SimpleSelect(source, items, outputNames, rowLimit);
  }

  private static @Nullable List<TokenRange> parseItems(Source source, List<String> names) {
    TokenRange clause = source.reference().block().getClause("select");
    boolean hasQuantifier = clause.get(0).isWord("distinct") || clause.get(0).isWord("all");
    int start =
        clause.matchesWords(0, "distinct", "on") ? clause.skipGroup(2) : hasQuantifier ? 1 : 0;
    List<TokenRange> items = new ArrayList<>();
    for (TokenRange item : clause.sliceFrom(start).splitAtCommas()) {
      TokenRange content = item.stripParentheses();
      if (items.size() >= names.size()) {
        return null;
      } else if (!content.get(content.size() - 1).isSymbol("*")) {
        items.add(removeLabel(item, names.get(items.size())));
      } else if (content.size() <= 3) {
        for (String column : source.relation().getColumnNames()) {
          items.add(TokenRange.tokenize(Sql.quoteIdentifier(column)));
        }
      } else {
        return null;
      }
    }
    return items.size() == names.size() ? items : null;
  }

  private static TokenRange removeLabel(TokenRange item, String outputName) {
    Token last = item.get(item.size() - 1);
    Token previous = item.get(item.size() - 2);
    if (item.size() < 2 || !last.isIdentifier() || !last.value().equals(outputName)) {
      return item;
    } else if (previous.isWord("as")) {
      return item.slice(0, item.size() - 2);
    }
    boolean endsExpression =
        previous.kind() == Token.Kind.SYMBOL
            ? previous.isSymbol(")") || previous.isSymbol("]")
            : !previous.isWord("collate") && !item.matchesWords(item.size() - 4, "at", "time");
    return endsExpression ? item.slice(0, item.size() - 1) : item;
  }

  TokenRange getClause(String keyword) {
    return source.reference().block().getClause(keyword);
  }

  boolean isDistinct() {
    return getClause("select").get(0).isWord("distinct");
  }

  boolean isGrouped() {
    return !getClause("group").isEmpty()
        || !getClause("having").isEmpty()
        || Functions.containsAggregateCall(getClause("select"))
        || Functions.containsAggregateCall(getClause("order"));
  }

  List<TokenRange> getDistinctKeys() {
    TokenRange clause = getClause("select");
    return clause.matchesWords(0, "distinct", "on")
        ? clause.getGroupContent(2).splitAtCommas()
        : List.of();
  }

  List<SortItem> getSortItems() {
    List<SortItem> sortItems = new ArrayList<>();
    for (TokenRange item : getClause("order").splitAtCommas()) {
      int optionsIndex =
          item.findTopLevel(
              index ->
                  item.isKeyword(index, "asc")
                      || item.isKeyword(index, "desc")
                      || item.isKeyword(index, "using")
                      || item.matchesWords(index, "nulls", "first")
                      || item.matchesWords(index, "nulls", "last"));
      sortItems.add(new SortItem(item.slice(0, optionsIndex), item.sliceFrom(optionsIndex)));
    }
    return sortItems;
  }

  /** Returns the index of the output that an ORDER BY or DISTINCT ON key denotes, or -1. */
  int findOutputIndex(TokenRange key) {
    TokenRange expression = key.stripParentheses();
    Token first = expression.get(0);
    if (expression.size() == 1 && first.kind() == Token.Kind.NUMBER) {
      if (!first.value().matches("[0-9]{1,9}")) {
        throw SqlException.createUnsupported(
            "column position " + first.value() + " is not a decimal integer",
            "Use decimal digits.");
      }
      return Integer.parseInt(first.value()) - 1;
    } else if (expression.size() == 1 && first.isIdentifier() && names.contains(first.value())) {
      return names.indexOf(first.value());
    }
    for (int index = 0; index < items.size(); index++) {
      if (items.get(index).stripParentheses().hasSameTokens(expression)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the FROM and WHERE clauses. */
  String renderSource() {
    TokenRange filter = getClause("where");
    return " FROM " + getClause("from") + (filter.isEmpty() ? "" : " WHERE " + filter);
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
