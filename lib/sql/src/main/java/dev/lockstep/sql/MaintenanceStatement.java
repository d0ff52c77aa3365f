package dev.lockstep.sql;

import dev.lockstep.core.Sql;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * VACUUM, ANALYZE, REINDEX TABLE or REINDEX INDEX of exactly one relation.
 *
 * @param command the tokens before {@code target}
 */
public record MaintenanceStatement(TokenRange command, QualifiedName target) {
  private static final Set<String> COMMANDS = Words.parseSet("vacuum analyze analyse reindex");
  private static final Set<String> KEYWORDS =
      Words.parseSet("full freeze verbose analyze analyse concurrently");

  /** Returns empty for any other statement. */
  public static Optional<MaintenanceStatement> parseStatement(TokenRange tokens) {
    if (!tokens.get(0).isAnyWord(COMMANDS)
        || tokens.containsIndex(index -> tokens.get(index).isSymbol(";"))) {
      return Optional.empty();
    }
    TokenCursor cursor = new TokenCursor(tokens);
    boolean isReindex = cursor.readToken().isWord("reindex");
    skipGroup(cursor);
    if (isReindex && !cursor.acceptWords("table") && !cursor.acceptWords("index")) {
      return Optional.empty();
    }
    while (cursor.peekToken().isAnyWord(KEYWORDS)) {
      cursor.readToken();
    }
    if (!cursor.peekToken().isIdentifier()) {
      return Optional.empty();
    }
    var statement = new MaintenanceStatement(tokens.slice(0, cursor.getIndex()), cursor.readName());
    skipGroup(cursor);
    return cursor.isAtEnd() ? Optional.of(statement) : Optional.empty();
  }

  private static void skipGroup(TokenCursor cursor) {
    if (cursor.peekToken().isSymbol("(")) {
      cursor.readGroup();
    }
  }

  public String getCommandTag() {
    return command.get(0).isWord("analyse")
        ? "ANALYZE"
        : command.get(0).value().toUpperCase(Locale.ROOT);
  }

  /**
   * Returns the statement for the relation of the same name in {@code namespace}.
   *
   * @throws SqlException 0A000 for VACUUM FULL, which blocks all clients, and for REINDEX
   *     CONCURRENTLY, whose failure leaves an index that only one shard has
   */
  public String redirectTo(String namespace) {
    if (command.asList().stream().anyMatch(token -> token.value().matches("full|concurrently"))) {
      throw SqlException.createUnsupported(
          "VACUUM FULL and REINDEX CONCURRENTLY are not supported for sharded relation \""
              + target
              + "\"",
          "Any change with lockstep alter --strategy copy rebuilds the table and its indexes"
              + " online.");
    }
    return target.replaceIn(
        command.getSource(), " " + Sql.qualifyName(namespace, target.name()) + " ");
  }
}
