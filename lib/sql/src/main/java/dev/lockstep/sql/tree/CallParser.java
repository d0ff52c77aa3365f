package dev.lockstep.sql.tree;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The grammar of function calls and window definitions. */
record CallParser(ParseCursor cursor) {
  private static final Set<String> VALUE_KEYWORDS =
      Words.parseSet(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user user
          """);
  private static final Set<String> FUNCTION_KEYWORDS =
      Words.parseSet(
          """
          coalesce extract greatest grouping json json_array json_arrayagg json_exists json_object
          json_objectagg json_query json_scalar json_serialize json_table json_value least
          merge_action normalize nullif overlay position substring trim xmlattributes xmlconcat
          xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable
          """);

  /** Reserved words that introduce an argument, and can also be the first token. */
  private static final Set<String> RESERVED_SEPARATORS =
      Words.parseSet("both default for from in leading placing trailing variadic");

  private static final Set<String> OTHER_SEPARATORS =
      Words.parseSet("escape passing path similar value");
  private static final Set<String> WINDOW_CLAUSES = Words.parseSet("partition range rows groups");

  private Node parseExpression() {
    return new ExpressionParser(cursor).parseExpression();
  }

  /** Parses the remainder of a call whose name has been read. */
  Node parseCall(int start, List<String> names) {
    List<Node> children = new ArrayList<>();
    cursor.expectSymbol("(");
    int quantifierStart = cursor.getIndex();
    boolean distinct = !cursor.acceptWords("all") && cursor.acceptWords("distinct");
    if (!cursor.acceptSymbol("*") && !cursor.isAtSymbol(")")) {
      children.addAll(cursor.parseList(this::parseArgument));
    }
    if (distinct) {
      children.add(cursor.createNode(NodeKind.DISTINCT, quantifierStart));
    }
    new QueryParser(cursor).addOrderBy(children);
    cursor.expectSymbol(")");
    addCallClauses(children);
    return cursor.createNode(NodeKind.CALL, start, names, children);
  }

  private Node parseArgument() {
    cursor.acceptWords("variadic");
    if (cursor.peekAhead(1).isSymbol("=>") || cursor.peekAhead(1).isSymbol(":=")) {
      cursor.readIdentifier();
      cursor.readToken();
    }
    return parseExpression();
  }

  private void addCallClauses(List<Node> children) {
    if (cursor.acceptWords("within", "group")) {
      cursor.expectSymbol("(");
      new QueryParser(cursor).addOrderBy(children);
      cursor.expectSymbol(")");
    }
    int start = cursor.getIndex();
    if (cursor.peekAhead(2).isWord("where") && cursor.acceptWords("filter")) {
      cursor.expectSymbol("(");
      cursor.expectWords("where");
      Node condition = parseExpression();
      cursor.expectSymbol(")");
      children.add(cursor.createNode(NodeKind.WHERE, start, condition));
    }
    Token window = cursor.peekAhead(1);
    if ((window.isSymbol("(") || Keywords.isColumnName(window)) && cursor.acceptWords("over")) {
      children.add(parseWindow());
    }
  }

  Node parseWindow() {
    int start = cursor.getIndex();
    List<Node> children = new ArrayList<>();
    if (!cursor.acceptSymbol("(")) {
      cursor.readColumnName();
      return cursor.createNode(NodeKind.WINDOW, start);
    }
    if (Keywords.isColumnName(cursor.peekToken())
        && !cursor.peekToken().isAnyWord(WINDOW_CLAUSES)) {
      cursor.readToken();
    }
    if (cursor.acceptWords("partition", "by")) {
      children.addAll(cursor.parseList(this::parseExpression));
    }
    new QueryParser(cursor).addOrderBy(children);
    if (cursor.acceptAnyWord("range", "rows", "groups")) {
      addFrameBounds(children);
    }
    cursor.expectSymbol(")");
    return cursor.createNode(NodeKind.WINDOW, start, children);
  }

  private void addFrameBounds(List<Node> children) {
    cursor.acceptWords("between");
    do {
      if (!cursor.acceptWords("current", "row")
          && !cursor.acceptWords("unbounded", "preceding")
          && !cursor.acceptWords("unbounded", "following")) {
        children.add(parseExpression());
        cursor.acceptAnyWord("preceding", "following");
      }
    } while (cursor.acceptWords("and"));
    if (cursor.acceptWords("exclude")) {
      cursor.acceptAnyWord("current", "no");
      cursor.readIdentifier();
    }
  }

  boolean isAtKeywordCall() {
    Token token = cursor.peekToken();
    return token.isAnyWord(VALUE_KEYWORDS)
        || (cursor.peekAhead(1).isSymbol("(") && token.isAnyWord(FUNCTION_KEYWORDS))
        || cursor.isAtWords("collation", "for");
  }

  Node parseKeywordCall() {
    int start = cursor.getIndex();
    String name = cursor.readToken().value();
    List<Node> children = new ArrayList<>();
    if (name.equals("collation")) {
      cursor.expectWords("for");
    }
    boolean hasQuery = name.equals("json_array") && cursor.isAtSubquery();
    if (cursor.acceptSymbol("(")) {
      if (hasQuery) {
        children.add(
            cursor.createNode(
                NodeKind.SUBQUERY,
                cursor.getIndex(),
                List.of("array"),
                List.of(new QueryParser(cursor).parseQuery())));
      } else if (name.equals("position")) {
        children.add(new ExpressionParser(cursor).parseBeforePredicate());
      }
      skipLeadingKeywords(name);
      addKeywordArgument(children, children.isEmpty());
      while (cursor.acceptSymbol(",")) {
        if (name.equals("xmlroot")) {
          cursor.readIdentifier();
        }
        addKeywordArgument(children, !name.equals("normalize"));
      }
      cursor.expectSymbol(")");
      addCallClauses(children);
    }
    return cursor.createNode(NodeKind.KEYWORD_CALL, start, List.of(name), children);
  }

  private void skipLeadingKeywords(String functionName) {
    switch (functionName) {
      case "xmlelement", "xmlpi" -> {
        cursor.expectWords("name");
        cursor.readIdentifier();
      }
      case "extract", "xmlparse", "xmlserialize" -> cursor.readToken();
      default -> {}
    }
  }

  /**
   * Parses up to the next comma. These functions share one form: expressions that follow certain
   * keywords, between other keywords that select options. PostgreSQL checks the combination.
   */
  private void addKeywordArgument(List<Node> children, boolean startsWithExpression) {
    boolean expectsExpression = startsWithExpression;
    while (!cursor.isAtSymbol(",") && !cursor.isAtSymbol(")")) {
      Token token = cursor.peekToken();
      boolean isSeparator =
          token.isSymbol(":")
              || token.isAnyWord(RESERVED_SEPARATORS)
              || (!expectsExpression && token.isAnyWord(OTHER_SEPARATORS));
      if (isSeparator) {
        cursor.readToken();
        skipPassingMode();
      } else if (cursor.acceptAnyWord("as", "returning")) {
        addTypeOrLabel(children, token);
      } else if (expectsExpression || token.kind() != Token.Kind.WORD) {
        children.add(parseArgument());
        skipPassingMode();
        new QueryParser(cursor).addOrderBy(children);
      } else if (cursor.readToken().isWord("columns")) {
        addTableColumns(children);
      }
      expectsExpression = isSeparator;
    }
  }

  private void skipPassingMode() {
    if (!cursor.acceptWords("by", "ref")) {
      cursor.acceptWords("by", "value");
    }
  }

  private void addTypeOrLabel(List<Node> children, Token keyword) {
    Node type = new TypeParser(cursor).parseType();
    if (keyword.isWord("returning")) {
      children.add(type);
    }
  }

  /** Parses the column definitions of JSON_TABLE, which are in parentheses, or of XMLTABLE. */
  private void addTableColumns(List<Node> children) {
    cursor.enterRule();
    boolean parenthesized = cursor.acceptSymbol("(");
    do {
      boolean nested = cursor.readToken().isWord("nested");
      if (!(nested && (cursor.isAtWords("path") || !cursor.peekToken().isIdentifier()))
          && !cursor.acceptWords("for", "ordinality")) {
        children.add(new TypeParser(cursor).parseType());
      }
      addKeywordArgument(children, false);
    } while (cursor.acceptSymbol(","));
    if (parenthesized) {
      cursor.expectSymbol(")");
    }
    cursor.exitRule();
  }
}
