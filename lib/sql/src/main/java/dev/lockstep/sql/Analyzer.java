package dev.lockstep.sql;

import dev.lockstep.sql.Token.Kind;

/**
 * Classifies a statement. It reads only the syntax that Lockstep acts on; PostgreSQL validates the
 * remainder when it receives the text. Stateless and thread-safe.
 */
public final class Analyzer {
  private Analyzer() {}

  /**
   * Analyzes one statement; trailing semicolons are allowed.
   *
   * @throws SqlException 42601 for invalid syntax or several statements, 0A000 for a statement that
   *     is unsupported regardless of the catalog
   */
  public static Statement analyzeStatement(String sql) {
    TokenRange tokens = TokenRange.tokenize(sql);
    if (tokens.asList().stream().anyMatch(token -> token.isSymbol(";"))
        && StatementSplitter.splitStatements(sql).size() > 1) {
      throw SqlException.createSyntaxError(
          "cannot insert multiple commands into a prepared statement");
    }
    return analyzeTokens(
        sql, tokens.sliceFrom(tokens.findTopLevel(index -> !tokens.get(index).isSymbol(";"))));
  }

  private static Statement analyzeTokens(String sql, TokenRange tokens) {
    if (tokens.isEmpty()) {
      return new Statement.Empty(sql);
    }
    TokenCursor cursor = new TokenCursor(tokens);
    Token first = cursor.readToken();
    if (first.kind() != Kind.WORD && !first.isSymbol("(")) {
      throw tokens.createSyntaxError(0);
    }
    return switch (first.value()) {
      case "select",
          "values",
          "table",
          "with",
          "(",
          "insert",
          "update",
          "delete",
          "merge",
          "explain" ->
          new Statement.Query(sql, tokens);
      case "copy" -> CopyAnalyzer.analyzeCopy(sql, cursor);
      case "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release" ->
          SessionAnalyzer.analyzeTransactionControl(sql, first.value(), cursor);
      case "set" -> SessionAnalyzer.analyzeSet(sql, cursor);
      case "reset" -> new Statement.ResetSetting(sql, SessionAnalyzer.readSettingOrAll(cursor));
      case "show" -> new Statement.ShowSetting(sql, SessionAnalyzer.readSettingOrAll(cursor));
      case "discard" -> SessionAnalyzer.analyzeDiscard(sql, cursor);
      case "deallocate" -> SessionAnalyzer.analyzeDeallocate(sql, cursor);
      case "prepare", "execute" ->
          throw SqlException.createUnsupported(
              "PREPARE and EXECUTE statements are not supported",
              "Use the driver's prepared statements (the extended query protocol).");
      case "declare" -> CursorAnalyzer.analyzeDeclare(sql, cursor);
      case "fetch", "move" -> CursorAnalyzer.analyzeFetch(sql, first.isWord("move"), cursor);
      case "close" -> CursorAnalyzer.analyzeClose(sql, cursor);
      case "listen", "notify" ->
          throw SqlException.createUnsupported(
              "LISTEN and NOTIFY are not supported",
              "Shard connections are pooled; poll a table instead.");
      default -> DdlAnalyzer.analyzeDdl(sql, tokens);
    };
  }
}
