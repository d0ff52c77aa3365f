package dev.lockstep.sql.tree;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import java.util.ArrayList;
import java.util.List;

/** The grammar of EXPLAIN, WITH, SELECT, VALUES and TABLE. */
record QueryParser(ParseCursor cursor) {
  private Node parseExpression() {
    return new ExpressionParser(cursor).parseExpression();
  }

  Node parseExplainable() {
    if (!cursor.acceptWords("explain")) {
      return parseStatement();
    }
    if (cursor.isAtSymbol("(") && !cursor.isAtSubquery()) {
      cursor.readGroup();
    }
    cursor.acceptAnyWord("analyze", "analyse");
    cursor.acceptWords("verbose");
    if (cursor.acceptAnyWord("create", "declare", "execute", "refresh")) {
      throw SqlException.createUnsupported(
          "EXPLAIN of a utility statement is not supported", "Explain its query instead.");
    }
    return cursor.createNode(NodeKind.EXPLAIN, 0, parseStatement());
  }

  private Node parseStatement() {
    int start = cursor.getIndex();
    List<Node> clauses = parseWithClause();
    Node write = new WriteParser(cursor, clauses).parseWrite(start);
    return write == null ? parseQueryBody(start, clauses) : write;
  }

  Node parseQuery() {
    return parseQueryBody(cursor.getIndex(), parseWithClause());
  }

  /** Returns a mutable list that has the clause, if there is one. */
  private List<Node> parseWithClause() {
    List<Node> clauses = new ArrayList<>();
    int start = cursor.getIndex();
    if (cursor.acceptWords("with")) {
      boolean recursive =
          Keywords.isColumnName(cursor.peekAhead(1)) && cursor.acceptWords("recursive");
      List<Node> queries = cursor.parseList(this::parseWithQuery);
      clauses.add(
          cursor.createNode(
              NodeKind.WITH, start, ParseCursor.listFlag(recursive, "recursive"), queries));
    }
    return clauses;
  }

  private Node parseWithQuery() {
    int start = cursor.getIndex();
    String name = cursor.readColumnName();
    if (cursor.isAtSymbol("(")) {
      cursor.readGroup();
    }
    cursor.expectWords("as");
    cursor.acceptWords("not");
    cursor.acceptWords("materialized");
    List<Node> children = new ArrayList<>(List.of(cursor.parseParenthesized(this::parseStatement)));
    if (cursor.acceptWords("search")) {
      cursor.acceptAnyWord("depth", "breadth");
      cursor.expectWords("first", "by");
      skipTrackedColumns();
    }
    if (cursor.acceptWords("cycle")) {
      skipTrackedColumns();
      while (cursor.acceptAnyWord("to", "default")) {
        children.add(parseExpression());
      }
      cursor.expectWords("using");
      cursor.readColumnName();
    }
    return cursor.createNode(NodeKind.WITH_QUERY, start, List.of(name), children);
  }

  private void skipTrackedColumns() {
    cursor.parseList(cursor::readColumnName);
    cursor.expectWords("set");
    cursor.readColumnName();
  }

  private Node parseQueryBody(int start, List<Node> children) {
    List<Node> operands = new ArrayList<>(List.of(parseSetOperand()));
    while (cursor.acceptAnyWord("union", "intersect", "except")) {
      cursor.acceptAnyWord("all", "distinct");
      operands.add(parseSetOperand());
    }
    Node first = operands.getFirst();
    children.addAll(operands.size() == 1 ? first.getChildren() : operands);
    addOrderBy(children);
    addLimitsAndLocks(children);
    return cursor.createNode(
        operands.size() == 1 ? first.getKind() : NodeKind.SET_OPERATION, start, children);
  }

  private Node parseSetOperand() {
    int start = cursor.getIndex();
    if (cursor.isAtSymbol("(")) {
      return cursor.createNode(
          NodeKind.NESTED_QUERY, start, cursor.<Node>parseParenthesized(this::parseQuery));
    } else if (cursor.acceptWords("values")) {
      return cursor.createNode(NodeKind.VALUES, start, cursor.parseList(this::parseValuesRow));
    } else if (cursor.acceptWords("table")) {
      Node name = new FromParser(cursor).parseRelationName();
      Node relation = cursor.createNode(NodeKind.RELATION, start + 1, name);
      return cursor.createNode(
          NodeKind.TABLE, start, cursor.createNode(NodeKind.FROM, start + 1, relation));
    }
    cursor.expectWords("select");
    return cursor.createNode(NodeKind.SELECT, start, parseSelectClauses());
  }

  Node parseValuesRow() {
    return cursor.createNode(
        NodeKind.ROW, cursor.getIndex(), new ExpressionParser(cursor).parseParenthesizedList());
  }

  private List<Node> parseSelectClauses() {
    List<Node> clauses = new ArrayList<>();
    int start = cursor.getIndex();
    if (!cursor.acceptWords("all") && cursor.acceptWords("distinct")) {
      List<Node> keys =
          cursor.acceptWords("on")
              ? new ExpressionParser(cursor).parseParenthesizedList()
              : List.of();
      clauses.add(cursor.createNode(NodeKind.DISTINCT, start, keys));
    }
    if (!Keywords.endsOutput(cursor.peekToken())) {
      clauses.add(parseOutputs());
    }
    if (cursor.isAtWords("into")) {
      throw SqlException.createUnsupported(
          "SELECT INTO is not supported", "Use CREATE TABLE and INSERT ... SELECT.");
    }
    new FromParser(cursor).addFromClause("from", clauses);
    addCondition("where", NodeKind.WHERE, clauses);
    if (cursor.acceptWords("group")) {
      cursor.expectWords("by");
      boolean distinct = !cursor.acceptWords("all") && cursor.acceptWords("distinct");
      clauses.add(
          cursor.createNode(
              NodeKind.GROUP_BY,
              cursor.getIndex(),
              ParseCursor.listFlag(distinct, "distinct"),
              cursor.parseList(this::parseGroupingItem)));
    }
    addCondition("having", NodeKind.HAVING, clauses);
    if (cursor.acceptWords("window")) {
      clauses.addAll(cursor.parseList(this::parseNamedWindow));
    }
    return clauses;
  }

  void addCondition(String keyword, NodeKind kind, List<Node> clauses) {
    if (cursor.acceptWords(keyword)) {
      clauses.add(cursor.createNode(kind, cursor.getIndex(), parseExpression()));
    }
  }

  Node parseOutputs() {
    return cursor.createNode(
        NodeKind.OUTPUTS, cursor.getIndex(), cursor.parseList(this::parseOutput));
  }

  private Node parseOutput() {
    int start = cursor.getIndex();
    if (cursor.acceptSymbol("*")) {
      return cursor.createNode(NodeKind.OUTPUT, start, cursor.createNode(NodeKind.WILDCARD, start));
    }
    Node expression = parseExpression();
    Token next = cursor.peekToken();
    boolean hasLabel =
        cursor.acceptWords("as") || (next.isIdentifier() && !next.isAnyWord(Keywords.REQUIRING_AS));
    List<String> label = hasLabel ? List.of(cursor.readIdentifier()) : List.of();
    return cursor.createNode(NodeKind.OUTPUT, start, label, List.of(expression));
  }

  private Node parseGroupingItem() {
    int start = cursor.getIndex();
    if (cursor.isAtSymbol("(") && cursor.peekAhead(1).isSymbol(")")) {
      cursor.readGroup();
      return cursor.createNode(NodeKind.GROUPING_SET, start);
    } else if (cursor.acceptWords("grouping", "sets")
        || (cursor.peekAhead(1).isSymbol("(") && cursor.acceptAnyWord("rollup", "cube"))) {
      List<Node> items = cursor.parseParenthesized(() -> cursor.parseList(this::parseGroupingItem));
      return cursor.createNode(NodeKind.GROUPING_SET, start, items);
    }
    return parseExpression();
  }

  private Node parseNamedWindow() {
    cursor.readColumnName();
    cursor.expectWords("as");
    return new CallParser(cursor).parseWindow();
  }

  void addOrderBy(List<Node> clauses) {
    if (cursor.acceptWords("order")) {
      cursor.expectWords("by");
      clauses.add(
          cursor.createNode(
              NodeKind.ORDER_BY, cursor.getIndex(), cursor.parseList(this::parseSortItem)));
    }
  }

  private Node parseSortItem() {
    int start = cursor.getIndex();
    Node key = parseExpression();
    int optionsStart = cursor.getIndex();
    List<String> options = new ArrayList<>();
    if (cursor.acceptWords("using")) {
      new ExpressionParser(cursor).readOperator();
      options.add("using");
    } else if (!cursor.acceptWords("asc") && cursor.acceptWords("desc")) {
      options.add("desc");
    }
    if (cursor.acceptWords("nulls")) {
      options.add(cursor.readIdentifier());
    }
    return cursor.createNode(
        NodeKind.SORT_ITEM,
        start,
        options,
        List.of(key, cursor.createNode(NodeKind.OTHER, optionsStart)));
  }

  private void addLimitsAndLocks(List<Node> clauses) {
    while (true) {
      int start = cursor.getIndex();
      if (cursor.acceptWords("limit", "all")) {
        clauses.add(cursor.createNode(NodeKind.LIMIT, start, List.of("all"), List.of()));
      } else if (cursor.acceptWords("limit")) {
        clauses.add(cursor.createNode(NodeKind.LIMIT, start, parseExpression()));
      } else if (cursor.acceptWords("fetch")) {
        clauses.add(parseFetch(start));
      } else if (cursor.acceptWords("offset")) {
        clauses.add(cursor.createNode(NodeKind.OFFSET, start, parseExpression()));
        cursor.acceptAnyWord("row", "rows");
      } else if (!cursor.acceptWords("for")) {
        return;
      } else if (!cursor.acceptWords("read", "only")) {
        clauses.add(parseLocking(start));
      }
    }
  }

  private Node parseFetch(int start) {
    cursor.acceptAnyWord("first", "next");
    boolean hasCount = !cursor.peekAhead(1).isWord("only") && !cursor.peekAhead(1).isWord("with");
    List<Node> count = hasCount ? List.of(parseExpression()) : List.of();
    cursor.acceptAnyWord("row", "rows");
    boolean withTies = !cursor.acceptWords("only");
    if (withTies) {
      cursor.expectWords("with", "ties");
    }
    return cursor.createNode(NodeKind.LIMIT, start, ParseCursor.listFlag(withTies, "ties"), count);
  }

  private Node parseLocking(int start) {
    cursor.acceptWords("no");
    cursor.acceptWords("key");
    if (!cursor.acceptWords("share")) {
      cursor.expectWords("update");
    }
    if (cursor.acceptWords("of")) {
      cursor.readNames();
    }
    if (!cursor.acceptWords("nowait")) {
      cursor.acceptWords("skip", "locked");
    }
    return cursor.createNode(NodeKind.LOCKING, start);
  }
}
