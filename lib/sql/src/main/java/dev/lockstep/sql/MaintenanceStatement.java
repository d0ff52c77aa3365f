package dev.lockstep.sql;

import dev.lockstep.core.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * VACUUM, ANALYZE, REINDEX TABLE or REINDEX INDEX.
 *
 * @param command the text before {@code targets}
 * @param targets empty if the statement processes the whole database
 */
public record MaintenanceStatement(TokenRange command, List<Target> targets) {
  /** {@code columnList} includes its parentheses, or is empty. */
  public record Target(QualifiedName name, String columnList) {}

  /** The hint for a statement that rewrites a sharded table or its indexes. */
  public static final String REPACK_HINT =
      "The command lockstep repack TABLE [--partition NAME] rebuilds partitions and their indexes"
          + " online.";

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
    TokenRange command = tokens.slice(0, cursor.getIndex());
    List<Target> targets = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      if (!(targets.isEmpty() || cursor.acceptSymbol(",")) || !cursor.peekToken().isIdentifier()) {
        return Optional.empty();
      }
      QualifiedName name = cursor.readName();
      targets.add(
          new Target(
              name,
              cursor.peekToken().isSymbol("(") ? "(" + cursor.readGroup().getText() + ")" : ""));
    }
    return isReindex && targets.size() != 1
        ? Optional.empty()
        : Optional.of(new MaintenanceStatement(command, List.copyOf(targets)));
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

  /** Returns whether it is VACUUM FULL or REINDEX CONCURRENTLY. */
  public boolean replacesRelations() {
    return command.asList().stream().anyMatch(token -> token.value().matches("full|concurrently"));
  }

  public MaintenanceStatement withTargets(List<Target> newTargets) {
    return new MaintenanceStatement(command, newTargets);
  }

  public String renderSql() {
    return targets.stream()
        .map(
            target ->
                (target.name().schema() == null
                        ? Sql.quoteIdentifier(target.name().name())
                        : Sql.qualifyName(target.name().schema(), target.name().name()))
                    + target.columnList())
        .collect(Collectors.joining(", ", command.getText() + " ", ""));
  }

  /**
   * Returns the statement for the relations of the same names in {@code namespace}.
   *
   * @throws SqlException 0A000 for VACUUM FULL, which blocks all clients, and for REINDEX
   *     CONCURRENTLY, whose failure leaves an index that only one shard has
   */
  public String redirectTo(String namespace) {
    if (replacesRelations()) {
      throw SqlException.createUnsupported(
          "VACUUM FULL and REINDEX CONCURRENTLY are not supported for sharded relation \""
              + targets.getFirst().name()
              + "\"",
          REPACK_HINT);
    }
    return withTargets(
            targets.stream()
                .map(
                    target ->
                        new Target(
                            new QualifiedName(namespace, target.name().name(), 0, 0),
                            target.columnList()))
                .toList())
        .renderSql();
  }
}
