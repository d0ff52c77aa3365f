package dev.lockstep.sql.tree;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The grammar of a FROM clause. */
record FromParser(ParseCursor cursor) {
  private static final Set<String> JOIN_STARTS =
      Words.parseSet("join inner left right full cross natural");

  void addFromClause(String keyword, List<Node> clauses) {
    if (cursor.acceptWords(keyword)) {
      clauses.add(
          cursor.createNode(NodeKind.FROM, cursor.getIndex(), cursor.parseList(this::parseJoins)));
    }
  }

  private Node parseJoins() {
    cursor.enterRule();
    int start = cursor.getIndex();
    Node left = parseItem();
    while (cursor.peekToken().isAnyWord(JOIN_STARTS)) {
      left = parseJoin(start, left);
    }
    cursor.exitRule();
    return left;
  }

  private Node parseJoin(int start, Node left) {
    boolean natural = cursor.acceptWords("natural");
    boolean cross = cursor.acceptWords("cross");
    Token typeToken = cursor.peekToken();
    boolean outer = cursor.acceptAnyWord("left", "right", "full");
    cursor.acceptWords(outer ? "outer" : "inner");
    cursor.expectWords("join");
    List<Node> children =
        new ArrayList<>(List.of(left, natural || cross ? parseItem() : parseJoins()));
    int conditionStart = cursor.getIndex();
    if (natural) {
      children.add(cursor.createNode(NodeKind.JOIN_COLUMNS, conditionStart));
    } else if (!cross && cursor.acceptWords("using")) {
      List<String> columns =
          cursor.parseParenthesized(() -> cursor.parseList(cursor::readColumnName));
      children.add(cursor.createNode(NodeKind.JOIN_COLUMNS, conditionStart, columns, List.of()));
      if (cursor.isAtWords("as")) {
        addAlias(children);
      }
    } else if (!cross) {
      cursor.expectWords("on");
      children.add(new ExpressionParser(cursor).parseExpression());
    }
    return cursor.createNode(
        NodeKind.JOIN, start, List.of(outer ? typeToken.value() : "inner"), children);
  }

  private Node parseItem() {
    int start = cursor.getIndex();
    List<Node> children = new ArrayList<>();
    boolean lateral = cursor.acceptWords("lateral");
    if (cursor.isAtSubquery()) {
      children.add(new OperandParser(cursor).parseSubquery(cursor.getIndex(), List.of()));
    } else if (cursor.isAtSymbol("(")) {
      children.add(cursor.parseParenthesized(this::parseJoins));
    } else if (cursor.acceptWords("rows", "from")) {
      children.addAll(cursor.parseParenthesized(() -> cursor.parseList(this::parseRowsFunction)));
    } else if (lateral || isAtFunction()) {
      children.add(new OperandParser(cursor).parseOperand());
    } else {
      return parseRelation();
    }
    cursor.acceptWords("with", "ordinality");
    addAlias(children);
    return cursor.createNode(NodeKind.FROM_ITEM, start, children);
  }

  private boolean isAtFunction() {
    int offset = 1;
    while (cursor.peekAhead(offset).isSymbol(".")) {
      offset += 2;
    }
    return !cursor.isAtWords("only")
        && cursor.peekToken().isIdentifier()
        && (cursor.peekAhead(offset).isSymbol("(") || !Keywords.isColumnName(cursor.peekToken()));
  }

  private Node parseRowsFunction() {
    Node function = new OperandParser(cursor).parseOperand();
    if (cursor.acceptWords("as")) {
      cursor.readGroup();
    }
    return function;
  }

  private Node parseRelation() {
    int start = cursor.getIndex();
    List<Node> children = new ArrayList<>(List.of(parseRelationName()));
    addAlias(children);
    int sampleStart = cursor.getIndex();
    if (cursor.acceptWords("tablesample")) {
      cursor.readName();
      List<Node> arguments = new ExpressionParser(cursor).parseParenthesizedList();
      if (cursor.acceptWords("repeatable")) {
        arguments.addAll(new ExpressionParser(cursor).parseParenthesizedList());
      }
      children.add(cursor.createNode(NodeKind.SAMPLE, sampleStart, arguments));
    }
    return cursor.createNode(NodeKind.RELATION, start, children);
  }

  Node parseRelationName() {
    int start = cursor.getIndex();
    boolean parenthesized = cursor.acceptWords("only") && cursor.acceptSymbol("(");
    if (!Keywords.isColumnName(cursor.peekToken())) {
      throw cursor.createSyntaxError();
    }
    List<String> names = cursor.readNameParts();
    if (parenthesized) {
      cursor.expectSymbol(")");
    }
    cursor.acceptSymbol("*");
    return cursor.createNode(NodeKind.RELATION_NAME, start, names, List.of());
  }

  private void addAlias(List<Node> children) {
    int start = cursor.getIndex();
    if (cursor.acceptWords("as") || Keywords.isColumnName(cursor.peekToken())) {
      List<String> names = new ArrayList<>();
      names.add(cursor.isAtSymbol("(") ? "" : cursor.readColumnName());
      if (cursor.isAtSymbol("(")) {
        cursor.readGroup().splitAtCommas().forEach(column -> names.add(column.get(0).value()));
      }
      children.add(cursor.createNode(NodeKind.ALIAS, start, names, List.of()));
    }
  }
}
