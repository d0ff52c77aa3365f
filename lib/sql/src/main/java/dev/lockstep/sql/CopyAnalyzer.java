package dev.lockstep.sql;

import dev.lockstep.sql.Statement.CopyOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Analyzes COPY, in the current and the legacy option syntax. */
final class CopyAnalyzer {
  private CopyAnalyzer() {}

  static Statement analyzeCopy(String sql, TokenCursor cursor) {
    if (cursor.peekToken().isSymbol("(")) {
      String query = cursor.readGroup().getText();
      cursor.expectWords("to");
      return new Statement.CopyTo(sql, null, createQuery(query), readOptions(cursor));
    }
    QualifiedName table = cursor.readName();
    TokenRange columns =
        cursor.peekToken().isSymbol("(") ? cursor.readGroup() : cursor.getRemainder().slice(0, 0);
    List<String> columnNames =
        columns.splitAtCommas().stream().map(CopyAnalyzer::readColumnName).toList();
    if (cursor.acceptWords("from")) {
      return new Statement.CopyFrom(sql, table, columnNames, readOptions(cursor));
    }
    cursor.expectWords("to");
    String query =
        "SELECT %s FROM %s"
            .formatted(
                columns.isEmpty() ? "*" : columns.getText(),
                sql.substring(table.start(), table.end()));
    return new Statement.CopyTo(sql, table, createQuery(query), readOptions(cursor));
  }

  private static String readColumnName(TokenRange column) {
    TokenCursor cursor = new TokenCursor(column);
    String name = cursor.readIdentifier();
    cursor.expectEnd();
    return name;
  }

  private static Statement.Query createQuery(String sql) {
    return new Statement.Query(sql, TokenRange.tokenize(sql));
  }

  private static CopyOptions readOptions(TokenCursor cursor) {
    if (!cursor.acceptWords("stdin") && !cursor.acceptWords("stdout")) {
      throw SqlException.createUnsupported(
          "COPY with a server file or program is not supported",
          "Use COPY FROM STDIN, COPY TO STDOUT or psql's \\copy.");
    }
    String text = cursor.getRemainder().getText();
    Map<String, String> values = new HashMap<>();
    cursor.acceptWords("with");
    if (cursor.peekToken().isSymbol("(")) {
      for (TokenRange option : cursor.readGroup().splitAtCommas()) {
        TokenCursor optionCursor = new TokenCursor(option);
        String name = optionCursor.readIdentifier();
        values.put(name, optionCursor.isAtEnd() ? "true" : readArgument(optionCursor));
      }
    }
    while (!cursor.isAtEnd() && !cursor.peekToken().isWord("where")) {
      readLegacyOption(cursor, values);
    }
    return new CopyOptions(text, Map.copyOf(values));
  }

  private static String readArgument(TokenCursor cursor) {
    return cursor.peekToken().isSymbol("(")
        ? cursor.readGroup().getText()
        : cursor.readToken().value();
  }

  private static void readLegacyOption(TokenCursor cursor, Map<String, String> values) {
    TokenRange option = cursor.getRemainder();
    String name = cursor.readIdentifier();
    switch (name) {
      case "csv", "binary" -> values.put("format", name);
      case "header", "freeze" -> values.put(name, "true");
      case "delimiter", "null", "quote", "escape", "encoding" -> {
        cursor.acceptWords("as");
        values.put(name, cursor.readToken().value());
      }
      case "force" -> {
        String suffix = cursor.acceptWords("not", "null") ? "not_null" : cursor.readIdentifier();
        int start = cursor.peekToken().start();
        int end = cursor.acceptSymbol("*") ? start + 1 : cursor.readNames().getLast().end();
        values.put("force_" + suffix, option.getSource().substring(start, end));
      }
      default -> throw option.createSyntaxError(0);
    }
  }
}
