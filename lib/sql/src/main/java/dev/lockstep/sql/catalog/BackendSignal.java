package dev.lockstep.sql.catalog;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A query that cancels or terminates the backends of rows of the {@link BackendViews}. A process id
 * is unique only on its shard.
 *
 * @param backendQuery selects the shard id and the process id of each backend
 */
public record BackendSignal(String functionName, String backendQuery) {
  private static final Set<String> FUNCTION_NAMES =
      Set.of("pg_cancel_backend", "pg_terminate_backend");

  /** Parses {@code tokens} only if they select such a function first. */
  public static Optional<BackendSignal> findSignal(TokenRange tokens) {
    return tokens.get(findNameIndex(tokens)).isAnyWord(FUNCTION_NAMES)
        ? findSignal(ParsedQuery.parseQuery(tokens))
        : Optional.empty();
  }

  /**
   * Returns empty unless {@code query} both reads such a view and signals a backend.
   *
   * @throws SqlException 0A000 if the shard of a signaled backend would be unknown
   */
  public static Optional<BackendSignal> findSignal(ParsedQuery query) {
    List<Node> calls =
        query.tree().findNodes(NodeKind.CALL).stream()
            .filter(call -> FUNCTION_NAMES.contains(call.getName()))
            .toList();
    if (calls.isEmpty() || query.relations().stream().noneMatch(BackendViews::isBackendView)) {
      return Optional.empty();
    }
    TokenRange tokens = query.tokens();
    int nameIndex = findNameIndex(tokens);
    if (calls.size() == 1
        && tokens.get(0).isWord("select")
        && tokens.get(nameIndex).isAnyWord(FUNCTION_NAMES)) {
      TokenRange argument = tokens.getGroupContent(nameIndex + 1);
      TokenRange clauses = tokens.sliceFrom(tokens.skipGroup(nameIndex + 1));
      boolean isQualified = argument.size() == 3 && argument.get(1).isSymbol(".");
      if ((isQualified || argument.size() == 1)
          && argument.get(argument.size() - 1).isWord("pid")
          && clauses.get(0).isWord("from")) {
        return Optional.of(
            new BackendSignal(
                tokens.get(nameIndex).value(),
                "SELECT %sshard_id::int4, %s::int4 %s"
                    .formatted(
                        isQualified ? argument.slice(0, 2).getText() : "",
                        argument.getText(),
                        clauses.getText())));
      }
    }
    throw SqlException.createUnsupported(
        "a query on lockstep.activity or lockstep.locks can call %s only as its sole output, with the column pid"
            .formatted(calls.getFirst().getName()),
        "Use SELECT %s(pid) FROM lockstep.activity WHERE ..."
            .formatted(calls.getFirst().getName()));
  }

  private static int findNameIndex(TokenRange tokens) {
    return tokens.get(1).isWord("pg_catalog") ? 3 : 1;
  }
}
