package dev.lockstep.sql.tree;

import dev.lockstep.sql.Token;
import java.util.ArrayList;
import java.util.List;

/** The grammar of the expressions that contain no operator outside of their own delimiters. */
record OperandParser(ParseCursor cursor) {
  private Node parseExpression() {
    return new ExpressionParser(cursor).parseExpression();
  }

  Node parseOperand() {
    int start = cursor.getIndex();
    return switch (cursor.peekToken().kind()) {
      case STRING -> readLeaf(NodeKind.STRING);
      case NUMBER -> readLeaf(NodeKind.NUMBER);
      case TYPED_STRING -> readLeaf(NodeKind.OTHER);
      case PARAMETER -> parseIndirection(start, readLeaf(NodeKind.PARAMETER));
      case QUOTED_IDENTIFIER -> parseName(start);
      case WORD -> parseWord(start);
      case SYMBOL, END -> parseParentheses(start);
    };
  }

  private Node readLeaf(NodeKind kind) {
    cursor.readToken();
    return cursor.createNode(kind, cursor.getIndex() - 1, List.of());
  }

  private Node parseParentheses(int start) {
    if (cursor.isAtSubquery()) {
      return parseIndirection(start, parseSubquery(start, List.of()));
    }
    List<Node> items = new ExpressionParser(cursor).parseParenthesizedList();
    return items.size() == 1
        ? parseIndirection(start, items.getFirst())
        : completeRow(start, items);
  }

  private Node completeRow(int start, List<Node> fields) {
    Node row = cursor.createNode(NodeKind.ROW, start, fields);
    if (!cursor.acceptWords("overlaps")) {
      return row;
    }
    cursor.acceptWords("row");
    return cursor.createNode(NodeKind.OTHER, start, row, new QueryParser(cursor).parseValuesRow());
  }

  Node parseSubquery(int start, List<String> names) {
    Node query = cursor.parseParenthesized(new QueryParser(cursor)::parseQuery);
    return cursor.createNode(NodeKind.SUBQUERY, start, names, List.of(query));
  }

  private Node parseWord(int start) {
    boolean hasArguments = cursor.peekAhead(1).isSymbol("(");
    if (cursor.acceptWords("case")) {
      return parseCase(start);
    } else if (cursor.acceptWords("array")) {
      return hasArguments ? parseSubquery(start, List.of("array")) : parseArray(start);
    } else if (hasArguments && cursor.acceptWords("exists")) {
      return parseSubquery(start, List.of("exists"));
    } else if (hasArguments && cursor.acceptWords("row")) {
      return completeRow(start, cursor.parseParenthesized(() -> parseItemsBefore(")")));
    } else if (hasArguments && cursor.acceptAnyWord("cast", "treat")) {
      return cursor.createNode(
          NodeKind.CAST, start, cursor.<List<Node>>parseParenthesized(this::parseCastArguments));
    } else if (new TypeParser(cursor).isAtKeywordLiteral()) {
      return completeTypedLiteral(start, new TypeParser(cursor).parseType());
    } else if (new CallParser(cursor).isAtKeywordCall()) {
      return new CallParser(cursor).parseKeywordCall();
    }
    return switch (cursor.peekToken().value()) {
      case "null" -> readLeaf(NodeKind.NULL);
      case "default" -> readLeaf(NodeKind.DEFAULT);
      case "true", "false" -> readLeaf(NodeKind.OTHER);
      default -> parseName(start);
    };
  }

  private List<Node> parseCastArguments() {
    Node operand = parseExpression();
    cursor.expectWords("as");
    return List.of(operand, new TypeParser(cursor).parseType());
  }

  private Node parseCase(int start) {
    List<Node> children = new ArrayList<>();
    if (!cursor.isAtWords("when")) {
      children.add(parseExpression());
    }
    do {
      cursor.expectWords("when");
      children.add(parseExpression());
      cursor.expectWords("then");
      children.add(parseExpression());
    } while (cursor.isAtWords("when"));
    boolean hasElse = cursor.acceptWords("else");
    if (hasElse) {
      children.add(parseExpression());
    }
    cursor.expectWords("end");
    return cursor.createNode(NodeKind.CASE, start, ParseCursor.listFlag(hasElse, "else"), children);
  }

  private Node parseArray(int start) {
    cursor.expectSymbol("[");
    List<Node> items =
        cursor.isAtSymbol("[")
            ? cursor.parseList(() -> parseArray(cursor.getIndex()))
            : parseItemsBefore("]");
    cursor.expectSymbol("]");
    return cursor.createNode(NodeKind.ARRAY, start, items);
  }

  private List<Node> parseItemsBefore(String terminator) {
    return cursor.isAtSymbol(terminator) ? List.of() : cursor.parseList(this::parseExpression);
  }

  /** Parses a column reference, a call or {@code type 'text'}. */
  private Node parseName(int start) {
    if (cursor.peekToken().isAnyWord(Keywords.RESERVED)) {
      throw cursor.createSyntaxError();
    }
    List<String> names = cursor.readNameParts();
    if (cursor.isAtSymbol("(")) {
      Node call = new CallParser(cursor).parseCall(start, names);
      if (cursor.peekToken().kind() != Token.Kind.STRING) {
        return call;
      }
      Node modifier = cursor.createNode(NodeKind.OTHER, start);
      return completeTypedLiteral(
          start, cursor.createNode(NodeKind.TYPE, start, names, List.of(modifier)));
    } else if (cursor.peekToken().kind() == Token.Kind.STRING) {
      return completeTypedLiteral(start, cursor.createNode(NodeKind.TYPE, start, names, List.of()));
    } else if (cursor.acceptSymbol(".")) {
      cursor.expectSymbol("*");
      return cursor.createNode(NodeKind.WILDCARD, start, names, List.of());
    }
    return parseIndirection(start, cursor.createNode(NodeKind.COLUMN, start, names, List.of()));
  }

  private Node completeTypedLiteral(int start, Node type) {
    if (cursor.peekToken().kind() != Token.Kind.STRING) {
      throw cursor.createSyntaxError();
    }
    Node text = readLeaf(NodeKind.STRING);
    if (type.getTokens().get(0).isWord("interval")) {
      new TypeParser(cursor).skipIntervalFields();
    }
    return cursor.createNode(NodeKind.CAST, start, text, type);
  }

  private Node parseIndirection(int start, Node operand) {
    Node node = operand;
    while (cursor.isAtSymbol("[") || cursor.isAtSymbol(".")) {
      if (!cursor.acceptSymbol(".")) {
        List<Node> children = new ArrayList<>(List.of(node));
        addSubscripts(children);
        node = cursor.createNode(NodeKind.SUBSCRIPT, start, children);
      } else if (cursor.acceptSymbol("*")) {
        node = cursor.createNode(NodeKind.WILDCARD, start, node);
      } else {
        List<String> name = List.of(cursor.readIdentifier());
        node = cursor.createNode(NodeKind.FIELD, start, name, List.of(node));
      }
    }
    return node;
  }

  /** Parses consecutive subscripts, which together select from one array. */
  void addSubscripts(List<Node> children) {
    while (cursor.acceptSymbol("[")) {
      if (!cursor.isAtSymbol(":")) {
        children.add(parseExpression());
      }
      if (cursor.acceptSymbol(":") && !cursor.isAtSymbol("]")) {
        children.add(parseExpression());
      }
      cursor.expectSymbol("]");
    }
  }
}
