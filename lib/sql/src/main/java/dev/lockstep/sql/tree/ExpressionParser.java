package dev.lockstep.sql.tree;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The grammar of operators, parsed by precedence climbing. */
record ExpressionParser(ParseCursor cursor) {
  // PostgreSQL's precedence levels, in ascending order.
  private static final int NO_OPERATOR = 0;
  private static final int OR = 1;
  private static final int AND = 2;
  private static final int NOT = 3;
  private static final int IS = 4;
  private static final int COMPARISON = 5;
  private static final int PREDICATE = 6;
  private static final int OTHER_OPERATOR = 7;
  private static final int ADDITION = 8;
  private static final int MULTIPLICATION = 9;
  private static final int EXPONENTIATION = 10;
  private static final int TIME_ZONE = 11;
  private static final int COLLATE = 12;
  private static final int SIGN = 13;
  private static final int CAST = 14;

  private static final Set<String> NEGATABLE = Words.parseSet("between in like ilike similar");
  private static final Set<String> QUANTIFIERS = Words.parseSet("any some all");

  Node parseExpression() {
    return parseAbove(NO_OPERATOR);
  }

  /** Parses the first argument of POSITION, which ends before IN. */
  Node parseBeforePredicate() {
    return parseAbove(PREDICATE);
  }

  List<Node> parseParenthesizedList() {
    cursor.expectSymbol("(");
    List<Node> items = cursor.parseList(this::parseExpression);
    cursor.expectSymbol(")");
    return items;
  }

  /** Parses an expression that ends before the first operator of at most {@code outerLevel}. */
  private Node parseAbove(int outerLevel) {
    cursor.enterRule();
    int start = cursor.getIndex();
    Node left = parsePrefixed();
    for (int level = getInfixLevel(); level > outerLevel; level = getInfixLevel()) {
      left = parseOperation(start, left, level);
    }
    cursor.exitRule();
    return left;
  }

  private Node parsePrefixed() {
    int start = cursor.getIndex();
    int level = getPrefixLevel();
    if (level == NO_OPERATOR) {
      return new OperandParser(cursor).parseOperand();
    }
    List<String> operators = new ArrayList<>();
    while (getPrefixLevel() == level) {
      operators.add(readOperator());
    }
    return cursor.createNode(NodeKind.PREFIX, start, operators, List.of(parseAbove(level)));
  }

  private int getPrefixLevel() {
    if (cursor.peekToken().isWord("not")) {
      return NOT;
    }
    return switch (getInfixLevel()) {
      case ADDITION -> SIGN;
      case OTHER_OPERATOR -> OTHER_OPERATOR;
      default -> NO_OPERATOR;
    };
  }

  /** Returns the level of the next token as an infix or postfix operator. */
  private int getInfixLevel() {
    Token token = cursor.peekToken();
    if (token.kind() == Token.Kind.WORD) {
      return getKeywordLevel(token.value(), cursor.peekAhead(1));
    } else if (token.kind() != Token.Kind.SYMBOL) {
      return NO_OPERATOR;
    }
    return switch (token.value()) {
      case "(", ")", "[", "]", ",", ".", ":", ";", ":=", "=>" -> NO_OPERATOR;
      case "=", "<", ">", "<=", ">=", "<>", "!=" -> COMPARISON;
      case "+", "-" -> ADDITION;
      case "*", "/", "%" -> MULTIPLICATION;
      case "^" -> EXPONENTIATION;
      case "::" -> CAST;
      default -> OTHER_OPERATOR;
    };
  }

  private static int getKeywordLevel(String word, Token next) {
    int level =
        switch (word) {
          case "or" -> OR;
          case "and" -> AND;
          case "is", "isnull", "notnull" -> IS;
          case "between", "in", "like", "ilike" -> PREDICATE;
          case "not" -> next.isAnyWord(NEGATABLE) ? PREDICATE : NO_OPERATOR;
          case "similar" -> next.isWord("to") ? PREDICATE : NO_OPERATOR;
          case "operator" -> next.isSymbol("(") ? OTHER_OPERATOR : NO_OPERATOR;
          case "at" -> next.isWord("time") || next.isWord("local") ? TIME_ZONE : NO_OPERATOR;
          case "collate" -> COLLATE;
          default -> NO_OPERATOR;
        };
    boolean isLabel =
        level != NO_OPERATOR && !Keywords.REQUIRING_AS.contains(word) && Keywords.endsOutput(next);
    return isLabel ? NO_OPERATOR : level;
  }

  /** Returns the operator's symbol or first keyword; {@code operator} for {@code OPERATOR(...)}. */
  String readOperator() {
    Token token = cursor.readToken();
    if (token.isWord("operator")) {
      cursor.readGroup();
    } else if (token.isWord("at")) {
      cursor.expectWords("time", "zone");
    } else if (token.isWord("similar")) {
      cursor.expectWords("to");
    }
    return token.value();
  }

  private Node parseOperation(int start, Node left, int level) {
    if (cursor.acceptSymbol("::")) {
      return cursor.createNode(NodeKind.CAST, start, left, new TypeParser(cursor).parseType());
    } else if (cursor.acceptWords("collate")) {
      return cursor.createNode(NodeKind.COLLATE, start, cursor.readNameParts(), List.of(left));
    } else if (cursor.acceptWords("at", "local") || cursor.acceptAnyWord("isnull", "notnull")) {
      return cursor.createNode(NodeKind.OTHER, start, left);
    } else if (cursor.acceptWords("is")) {
      return parseTest(start, left);
    }
    return level == PREDICATE ? parsePredicate(start, left) : parseChain(start, left, level);
  }

  /** A chain is one node, so that its length does not count towards the depth of the tree. */
  private Node parseChain(int start, Node left, int level) {
    List<Node> operands = new ArrayList<>(List.of(left));
    List<String> operators = new ArrayList<>();
    if (isAtQuantifiedOperator()) {
      return parseQuantified(start, left, readOperator());
    }
    do {
      operators.add(readOperator());
      operands.add(parseAbove(level));
    } while (getInfixLevel() == level
        && !isAtQuantifiedOperator()
        && !cursor.isAtWords("at", "local"));
    NodeKind kind = level == OR ? NodeKind.OR : level == AND ? NodeKind.AND : NodeKind.INFIX;
    return cursor.createNode(kind, start, operators, operands);
  }

  private boolean isAtQuantifiedOperator() {
    int offset = cursor.isAtWords("operator") ? cursor.getRemainder().skipGroup(1) : 1;
    return cursor.peekAhead(offset).isAnyWord(QUANTIFIERS);
  }

  private Node parseQuantified(int start, Node left, String operator) {
    NodeKind kind = cursor.readToken().isWord("all") ? NodeKind.OTHER : NodeKind.ANY;
    Node right =
        cursor.isAtSubquery()
            ? new OperandParser(cursor).parseSubquery(cursor.getIndex(), List.of())
            : cursor.parseParenthesized(this::parseExpression);
    return cursor.createNode(kind, start, List.of(operator), List.of(left, right));
  }

  private Node parseTest(int start, Node left) {
    cursor.acceptWords("not");
    if (cursor.acceptWords("distinct")) {
      cursor.expectWords("from");
      return cursor.createNode(NodeKind.OTHER, start, left, parseAbove(IS));
    } else if (cursor.acceptWords("json")) {
      cursor.acceptAnyWord("value", "array", "object", "scalar");
      if (cursor.acceptWords("with", "unique") || cursor.acceptWords("without", "unique")) {
        cursor.acceptWords("keys");
      }
    } else if (!cursor.acceptAnyWord("null", "true", "false", "unknown", "document")) {
      cursor.acceptAnyWord("nfc", "nfd", "nfkc", "nfkd");
      cursor.expectWords("normalized");
    }
    return cursor.createNode(NodeKind.OTHER, start, left);
  }

  private Node parsePredicate(int start, Node left) {
    boolean negated = cursor.acceptWords("not");
    List<Node> children = new ArrayList<>(List.of(left));
    NodeKind kind = NodeKind.OTHER;
    if (cursor.acceptWords("between")) {
      boolean symmetric = !cursor.acceptWords("asymmetric") && cursor.acceptWords("symmetric");
      kind = symmetric ? NodeKind.OTHER : NodeKind.BETWEEN;
      children.add(parseAbove(NOT));
      cursor.expectWords("and");
      children.add(parseAbove(PREDICATE));
    } else if (!cursor.acceptWords("in")) {
      String operator = (negated ? "not " : "") + readOperator();
      if (cursor.peekToken().isAnyWord(QUANTIFIERS)) {
        return parseQuantified(start, left, operator);
      }
      do {
        children.add(parseAbove(PREDICATE));
      } while (cursor.acceptWords("escape"));
    } else if (cursor.isAtSubquery()) {
      children.add(new OperandParser(cursor).parseSubquery(cursor.getIndex(), List.of()));
    } else {
      kind = NodeKind.IN_LIST;
      children.addAll(parseParenthesizedList());
    }
    return cursor.createNode(negated ? NodeKind.OTHER : kind, start, children);
  }
}
