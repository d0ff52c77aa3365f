package dev.lockstep.sql;

import java.util.Set;

/** Analyzes DECLARE, FETCH, MOVE and CLOSE, starting after their first token. */
final class CursorAnalyzer {
  private static final Set<String> IGNORED_OPTIONS = Words.parseSet("asensitive insensitive");
  private static final Set<String> OTHER_DIRECTIONS =
      Words.parseSet("prior first last absolute relative backward");

  private CursorAnalyzer() {}

  static Statement analyzeDeclare(String sql, TokenCursor cursor) {
    String name = cursor.readIdentifier();
    while (!cursor.acceptWords("cursor")) {
      if (cursor.acceptWords("scroll") || cursor.acceptWords("binary")) {
        throw SqlException.createUnsupported(
            "SCROLL and BINARY cursors are not supported", "Omit the option.");
      } else if (cursor.peekToken().isAnyWord(IGNORED_OPTIONS)) {
        cursor.readToken();
      } else {
        cursor.expectWords("no", "scroll");
      }
    }
    boolean hold = !cursor.acceptWords("without", "hold") && cursor.acceptWords("with", "hold");
    cursor.expectWords("for");
    return new Statement.DeclareCursor(sql, name, hold, cursor.getRemainder().getText());
  }

  static Statement analyzeFetch(String sql, boolean move, TokenCursor cursor) {
    long rowCount = 1;
    if (cursor.getRemainder().size() > 1 && !cursor.acceptWords("next")) {
      cursor.acceptWords("forward");
      Token count = cursor.peekToken();
      if (cursor.acceptWords("all")) {
        rowCount = Long.MAX_VALUE;
      } else if (count.kind() == Token.Kind.NUMBER && count.value().matches("[1-9][0-9]{0,17}")) {
        rowCount = Long.parseLong(cursor.readToken().value());
      } else if (!count.isIdentifier() || count.isAnyWord(OTHER_DIRECTIONS)) {
        throw SqlException.createUnsupported(
            "a cursor can only move forward", "Use NEXT, ALL or a positive row count.");
      }
    }
    if (!cursor.acceptWords("from")) {
      cursor.acceptWords("in");
    }
    String name = cursor.readIdentifier();
    cursor.expectEnd();
    return new Statement.FetchCursor(sql, name, rowCount, move);
  }

  static Statement analyzeClose(String sql, TokenCursor cursor) {
    String name = cursor.acceptWords("all") ? null : cursor.readIdentifier();
    cursor.expectEnd();
    return new Statement.CloseCursor(sql, name);
  }
}
