package dev.lockstep.sql.tree;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The grammar of INSERT, UPDATE, DELETE and MERGE.
 *
 * @param clauses receives the children of the statement
 */
record WriteParser(ParseCursor cursor, List<Node> clauses) {
  /** Returns null, and consumes nothing, if no such statement is next. */
  @Nullable Node parseWrite(int start) {
    NodeKind kind;
    if (cursor.acceptWords("insert")) {
      kind = NodeKind.INSERT;
      parseInsert();
    } else if (cursor.acceptWords("update")) {
      kind = NodeKind.UPDATE;
      addTarget(true);
      clauses.addAll(parseSetClause());
      addSourceAndFilter("from");
    } else if (cursor.acceptWords("delete")) {
      kind = NodeKind.DELETE;
      cursor.expectWords("from");
      addTarget(true);
      addSourceAndFilter("using");
    } else if (cursor.acceptWords("merge")) {
      kind = NodeKind.MERGE;
      parseMerge();
    } else {
      return null;
    }
    if (cursor.acceptWords("returning")) {
      if (cursor.acceptWords("with")) {
        cursor.readGroup();
      }
      clauses.add(new QueryParser(cursor).parseOutputs());
    }
    return cursor.createNode(kind, start, clauses);
  }

  private Node parseExpression() {
    return new ExpressionParser(cursor).parseExpression();
  }

  private void addTarget(boolean allowsBareAlias) {
    int start = cursor.getIndex();
    List<Node> children = new ArrayList<>(List.of(new FromParser(cursor).parseRelationName()));
    int aliasStart = cursor.getIndex();
    if (cursor.acceptWords("as")
        || (allowsBareAlias
            && Keywords.isColumnName(cursor.peekToken())
            && !cursor.isAtWords("set"))) {
      List<String> alias = List.of(cursor.readColumnName());
      children.add(cursor.createNode(NodeKind.ALIAS, aliasStart, alias, List.of()));
    }
    clauses.add(cursor.createNode(NodeKind.RELATION, start, children));
  }

  private void addSourceAndFilter(String keyword) {
    new FromParser(cursor).addFromClause(keyword, clauses);
    if (cursor.acceptWords("where", "current", "of")) {
      cursor.readColumnName();
    } else {
      new QueryParser(cursor).addCondition("where", NodeKind.WHERE, clauses);
    }
  }

  private void parseInsert() {
    cursor.expectWords("into");
    addTarget(false);
    addInsertedRows(clauses);
    int start = cursor.getIndex();
    if (cursor.acceptWords("on")) {
      cursor.expectWords("conflict");
      clauses.add(parseConflictClause(start));
    }
  }

  private void addInsertedRows(List<Node> children) {
    if (!cursor.isAtSubquery() && cursor.acceptSymbol("(")) {
      children.add(
          cursor.createNode(
              NodeKind.TARGET_COLUMNS, cursor.getIndex(), cursor.parseList(this::parseColumn)));
      cursor.expectSymbol(")");
    }
    int start = cursor.getIndex();
    if (cursor.acceptWords("overriding")) {
      List<String> name = List.of(cursor.readIdentifier());
      cursor.expectWords("value");
      children.add(cursor.createNode(NodeKind.OVERRIDING, start, name, List.of()));
    }
    start = cursor.getIndex();
    children.add(
        cursor.acceptWords("default", "values")
            ? cursor.createNode(NodeKind.VALUES, start, cursor.createNode(NodeKind.ROW, start))
            : parseInsertQuery(start));
  }

  /** PostgreSQL ignores the parentheses around a VALUES list. */
  private Node parseInsertQuery(int start) {
    Node query = new QueryParser(cursor).parseQuery();
    Node content = query;
    while (content.hasKind(NodeKind.NESTED_QUERY) && content.getChildren().size() == 1) {
      content = content.getChild(0);
    }
    return content.hasKind(NodeKind.VALUES)
        ? cursor.createNode(NodeKind.VALUES, start, content.getChildren())
        : query;
  }

  private Node parseConflictClause(int start) {
    List<Node> arbiter = new ArrayList<>();
    if (cursor.acceptWords("on", "constraint")) {
      cursor.readColumnName();
    } else if (cursor.isAtSymbol("(")) {
      arbiter.addAll(cursor.parseParenthesized(() -> cursor.parseList(this::parseIndexKey)));
      new QueryParser(cursor).addCondition("where", NodeKind.WHERE, arbiter);
    }
    List<Node> children =
        new ArrayList<>(List.of(cursor.createNode(NodeKind.OTHER, start, arbiter)));
    cursor.expectWords("do");
    boolean updates = !cursor.acceptWords("nothing");
    if (updates) {
      cursor.expectWords("update");
      children.addAll(parseSetClause());
      new QueryParser(cursor).addCondition("where", NodeKind.WHERE, children);
    }
    return cursor.createNode(
        NodeKind.ON_CONFLICT, start, List.of(updates ? "update" : "nothing"), children);
  }

  /** Skips the operator class and the sort options that follow the key. */
  private Node parseIndexKey() {
    Node key = parseExpression();
    while (cursor.peekToken().isIdentifier()) {
      cursor.readName();
      if (cursor.isAtSymbol("(")) {
        cursor.readGroup();
      }
    }
    return key;
  }

  private List<Node> parseSetClause() {
    cursor.expectWords("set");
    return cursor.parseList(this::parseAssignment);
  }

  private Node parseAssignment() {
    int start = cursor.getIndex();
    boolean isRow = cursor.isAtSymbol("(");
    List<Node> children =
        isRow
            ? cursor.parseParenthesized(() -> cursor.parseList(this::parseColumn))
            : new ArrayList<>(List.of(parseColumn()));
    cursor.expectSymbol("=");
    children.add(parseExpression());
    return cursor.createNode(
        NodeKind.ASSIGNMENT, start, ParseCursor.listFlag(isRow, "row"), children);
  }

  private Node parseColumn() {
    int start = cursor.getIndex();
    String name = cursor.readColumnName();
    List<Node> subscripts = new ArrayList<>(0);
    while (cursor.isAtSymbol("[") || cursor.isAtSymbol(".")) {
      if (cursor.acceptSymbol(".")) {
        cursor.readToken();
      } else {
        new OperandParser(cursor).addSubscripts(subscripts);
      }
    }
    return cursor.createNode(NodeKind.TARGET_COLUMN, start, List.of(name), subscripts);
  }

  private void parseMerge() {
    cursor.expectWords("into");
    addTarget(true);
    new FromParser(cursor).addFromClause("using", clauses);
    cursor.expectWords("on");
    clauses.add(cursor.createNode(NodeKind.OTHER, cursor.getIndex(), parseExpression()));
    do {
      clauses.add(parseMergeAction());
    } while (cursor.isAtWords("when"));
  }

  private Node parseMergeAction() {
    int start = cursor.getIndex();
    List<Node> children = new ArrayList<>();
    cursor.expectWords("when");
    cursor.acceptWords("not");
    cursor.expectWords("matched");
    if (cursor.acceptWords("by")) {
      cursor.readIdentifier();
    }
    new QueryParser(cursor).addCondition("and", NodeKind.WHERE, children);
    cursor.expectWords("then");
    if (cursor.acceptWords("update")) {
      children.addAll(parseSetClause());
    } else if (cursor.acceptWords("insert")) {
      addInsertedRows(children);
    } else if (!cursor.acceptWords("delete")) {
      cursor.expectWords("do", "nothing");
    }
    return cursor.createNode(NodeKind.OTHER, start, children);
  }
}
