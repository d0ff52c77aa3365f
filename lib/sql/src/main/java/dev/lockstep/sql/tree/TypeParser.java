package dev.lockstep.sql.tree;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.Words;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The grammar of type names. */
record TypeParser(ParseCursor cursor) {
  /** Maps the first keyword of an SQL type to its name in {@code pg_type}. */
  private static final Map<String, String> KEYWORD_TYPES =
      Map.ofEntries(
          Map.entry("bigint", "int8"),
          Map.entry("bit", "bit"),
          Map.entry("boolean", "bool"),
          Map.entry("char", "bpchar"),
          Map.entry("character", "bpchar"),
          Map.entry("dec", "numeric"),
          Map.entry("decimal", "numeric"),
          Map.entry("double", "float8"),
          Map.entry("float", "float8"),
          Map.entry("int", "int4"),
          Map.entry("integer", "int4"),
          Map.entry("interval", "interval"),
          Map.entry("national", "bpchar"),
          Map.entry("nchar", "bpchar"),
          Map.entry("numeric", "numeric"),
          Map.entry("real", "float4"),
          Map.entry("smallint", "int2"),
          Map.entry("time", "time"),
          Map.entry("timestamp", "timestamp"),
          Map.entry("varchar", "varchar"));

  private static final Set<String> SECOND_WORDS =
      Words.parseSet("char character precision varying");
  private static final Set<String> INTERVAL_FIELDS =
      Words.parseSet("year month day hour minute second");

  private boolean isAtKeywordType() {
    Token next = cursor.peekAhead(1);
    return cursor.peekToken().isAnyWord(KEYWORD_TYPES.keySet())
        && (!cursor.isAtWords("double") || next.isWord("precision"));
  }

  /** Returns whether a type keyword is next that starts {@code type 'text'} and is no column. */
  boolean isAtKeywordLiteral() {
    Token next = cursor.peekAhead(1);
    return isAtKeywordType()
        && (next.kind() == Token.Kind.STRING
            || next.isSymbol("(")
            || next.isAnyWord(SECOND_WORDS)
            || ((next.isWord("with") || next.isWord("without"))
                && cursor.peekAhead(2).isWord("time")));
  }

  Node parseType() {
    int start = cursor.getIndex();
    cursor.acceptWords("setof");
    boolean isKeyword = isAtKeywordType();
    List<String> names =
        isKeyword ? List.of("pg_catalog", readKeywordType()) : cursor.readNameParts();
    boolean modified = cursor.isAtSymbol("(");
    if (modified) {
      cursor.readGroup();
    }
    if (cursor.acceptWords("with", "time", "zone")) {
      names = List.of("pg_catalog", names.getLast() + "tz");
    }
    cursor.acceptWords("without", "time", "zone");
    int nameEnd = cursor.getIndex();
    if (isKeyword && names.getLast().equals("interval")) {
      skipIntervalFields();
    }
    skipArrayBounds();
    return cursor.createNode(
        NodeKind.TYPE,
        start,
        names,
        modified || cursor.getIndex() > nameEnd
            ? List.of(cursor.createNode(NodeKind.OTHER, start))
            : List.of());
  }

  private String readKeywordType() {
    String keyword = cursor.readToken().value();
    if (keyword.equals("double") || keyword.equals("national")) {
      cursor.readToken();
    }
    if (cursor.acceptWords("varying")) {
      return keyword.equals("bit") ? "varbit" : "varchar";
    }
    return KEYWORD_TYPES.getOrDefault(keyword, keyword);
  }

  void skipIntervalFields() {
    if (cursor.peekToken().isAnyWord(INTERVAL_FIELDS)) {
      do {
        cursor.readToken();
      } while (cursor.acceptWords("to"));
      if (cursor.isAtSymbol("(")) {
        cursor.readGroup();
      }
    }
  }

  private void skipArrayBounds() {
    cursor.acceptWords("array");
    while (cursor.acceptSymbol("[")) {
      if (cursor.peekToken().kind() == Token.Kind.NUMBER) {
        cursor.readToken();
      }
      cursor.expectSymbol("]");
    }
  }
}
