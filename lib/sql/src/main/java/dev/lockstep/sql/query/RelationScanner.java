package dev.lockstep.sql.query;

import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenCursor;
import dev.lockstep.sql.TokenRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds every relation reference of a query. Routing is correct only if none is missed, so every
 * group of every clause is searched for subqueries. {@code scope} is the set of visible WITH query
 * names.
 */
final class RelationScanner {
  private static final Set<String> NON_ALIAS_KEYWORDS =
      Words.parseSet("on using join inner left right full cross natural tablesample");
  private static final Set<String> STATEMENT_KEYWORDS =
      Words.parseSet("select values table insert update delete merge");

  private final List<RelationReference> references = new ArrayList<>();

  List<RelationReference> getReferences() {
    return List.copyOf(references);
  }

  /** Scans a statement and returns its part after the WITH clause. */
  TokenRange scanStatement(TokenRange statement, Set<String> outerScope) {
    TokenCursor cursor = new TokenCursor(statement);
    Set<String> scope =
        cursor.acceptWords("with") ? scanWithClause(cursor, outerScope) : outerScope;
    TokenRange body = cursor.getRemainder();
    switch (Command.fromToken(body.get(0))) {
      case INSERT -> scanInsert(body, scope);
      case MERGE -> scanMerge(body, scope);
      case UPDATE, DELETE -> scanBlock(body, scope);
      case SELECT -> scanSetOperands(body, scope);
    }
    return body;
  }

  private Set<String> scanWithClause(TokenCursor cursor, Set<String> outerScope) {
    boolean recursive = cursor.acceptWords("recursive");
    Map<String, TokenRange> queries = new LinkedHashMap<>();
    do {
      String name = cursor.readIdentifier();
      if (cursor.peekToken().isSymbol("(")) {
        cursor.readGroup();
      }
      cursor.expectWords("as");
      cursor.acceptWords("not");
      cursor.acceptWords("materialized");
      queries.put(name, cursor.readGroup());
      skipColumnClause(cursor, "search", "set");
      skipColumnClause(cursor, "cycle", "using");
    } while (cursor.acceptSymbol(","));
    if (!cursor.peekToken().isAnyWord(STATEMENT_KEYWORDS) && !cursor.peekToken().isSymbol("(")) {
      throw cursor.createSyntaxError();
    }
    Set<String> scope = new HashSet<>(outerScope);
    if (recursive) {
      scope.addAll(queries.keySet());
    }
    queries.forEach(
        (name, query) -> {
          scanStatement(query, scope);
          scope.add(name);
        });
    return scope;
  }

  /** Skips {@code firstKeyword ... lastKeyword column}, if it is next. */
  private static void skipColumnClause(
      TokenCursor cursor, String firstKeyword, String lastKeyword) {
    if (cursor.acceptWords(firstKeyword)) {
      while (!cursor.acceptWords(lastKeyword)) {
        cursor.readToken();
      }
      cursor.readIdentifier();
    }
  }

  private void scanSetOperands(TokenRange body, Set<String> scope) {
    int start = 0;
    for (int index = 0; index < body.size(); index = body.skipGroup(index)) {
      if (Expressions.isSetOperator(body, index)) {
        scanBlock(body.slice(start, index), scope);
        boolean hasQuantifier =
            body.get(index + 1).isWord("all") || body.get(index + 1).isWord("distinct");
        start = index + (hasQuantifier ? 2 : 1);
      }
    }
    scanBlock(body.sliceFrom(start), scope);
  }

  private void scanBlock(TokenRange tokens, Set<String> scope) {
    if (tokens.get(0).isSymbol("(")) {
      scanExpression(tokens, scope);
      return;
    }
    QueryBlock block = QueryBlock.parseBlock(tokens);
    String targetClause = block.getCommand() == Command.DELETE ? "from" : "update";
    for (Map.Entry<String, TokenRange> clause : block.clauses().entrySet()) {
      String keyword = clause.getKey();
      if (keyword.equals("into")) {
        throw SqlException.createUnsupported(
            "SELECT INTO is not supported", "Use CREATE TABLE and INSERT ... SELECT.");
      } else if (keyword.equals(targetClause)) {
        references.add(readReference(clause.getValue(), block, false, true));
      } else if (keyword.equals("from") || keyword.equals("using") || keyword.equals("table")) {
        scanFromList(clause.getValue(), block, false, scope);
      } else {
        scanExpression(clause.getValue(), scope);
      }
    }
  }

  private void scanInsert(TokenRange tokens, Set<String> scope) {
    InsertStatement insert = InsertStatement.parseInsert(tokens);
    references.add(readReference(insert.target(), new QueryBlock(tokens, Map.of()), false, true));
    if (insert.rows().isEmpty()) {
      if (Command.fromToken(insert.source().get(0)) != Command.SELECT) {
        throw insert.source().createSyntaxError(0);
      }
      scanStatement(insert.source(), scope);
    } else {
      scanExpression(insert.source(), scope);
    }
    scanExpression(insert.suffix(), scope);
  }

  private void scanMerge(TokenRange tokens, Set<String> scope) {
    QueryBlock block = new QueryBlock(tokens, Map.of());
    int usingIndex = tokens.findKeywords("using");
    int whenIndex = tokens.findKeywords("when");
    references.add(readReference(tokens.slice(2, usingIndex), block, false, true));
    scanFromList(tokens.slice(usingIndex + 1, whenIndex), block, false, scope);
    scanExpression(tokens.sliceFrom(whenIndex), scope);
  }

  private void scanFromList(TokenRange list, QueryBlock block, boolean renamed, Set<String> scope) {
    int start = 0;
    for (int index = 0; index < list.size(); index = list.skipGroup(index)) {
      if (list.get(index).isSymbol(",") || list.isKeyword(index, "join")) {
        scanFromItem(list.slice(start, index), block, renamed, scope);
        start = index + 1;
      }
    }
    scanFromItem(list.sliceFrom(start), block, renamed, scope);
  }

  /** Scans one table, function, subquery or parenthesized join, with its join condition. */
  private void scanFromItem(TokenRange item, QueryBlock block, boolean renamed, Set<String> scope) {
    if (item.get(0).isSymbol("(") && !Expressions.isQuery(item.getGroupContent(0))) {
      TokenRange content = item.getGroupContent(0);
      TokenRange remainder = item.sliceFrom(item.skipGroup(0));
      if (content.isParenthesized() || content.containsKeywords("join")) {
        scanFromList(content, block, renamed || startsWithAlias(remainder), scope);
        scanExpression(remainder, scope);
        return;
      }
    } else if (isRelation(item)) {
      RelationReference reference = readReference(item, block, renamed, false);
      if (reference.name().schema() != null || !scope.contains(reference.name().name())) {
        references.add(reference);
      }
    }
    scanExpression(item, scope);
  }

  private static boolean isRelation(TokenRange item) {
    int nameIndex = 0;
    while (item.get(nameIndex + 1).isSymbol(".")) {
      nameIndex += 2;
    }
    return item.get(0).isWord("only")
        || (item.get(0).isIdentifier()
            && !item.get(0).isWord("lateral")
            && !item.matchesWords(0, "rows", "from")
            && !Expressions.isCall(item, nameIndex));
  }

  private static RelationReference readReference(
      TokenRange item, QueryBlock block, boolean renamed, boolean writeTarget) {
    TokenCursor cursor = new TokenCursor(item);
    boolean parenthesized = cursor.acceptWords("only") && cursor.peekToken().isSymbol("(");
    QualifiedName name = (parenthesized ? new TokenCursor(cursor.readGroup()) : cursor).readName();
    cursor.acceptSymbol("*");
    TokenRange tokens = item.slice(0, cursor.getIndex());
    boolean hasAlias = cursor.acceptWords("as") || startsWithAlias(cursor.getRemainder());
    String alias = hasAlias ? cursor.readIdentifier() : null;
    boolean columnsRenamed = renamed || cursor.peekToken().isSymbol("(");
    return new RelationReference(name, tokens, alias, columnsRenamed, writeTarget, block);
  }

  private static boolean startsWithAlias(TokenRange tokens) {
    return tokens.get(0).isIdentifier() && !tokens.get(0).isAnyWord(NON_ALIAS_KEYWORDS);
  }

  private void scanExpression(TokenRange tokens, Set<String> scope) {
    int index = 0;
    while (index < tokens.size()) {
      if (tokens.get(index).isSymbol("(") && Expressions.isQuery(tokens.getGroupContent(index))) {
        scanStatement(tokens.getGroupContent(index), scope);
        index = tokens.skipGroup(index);
      } else {
        index++;
      }
    }
  }
}
