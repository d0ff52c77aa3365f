package dev.lockstep.sql.catalog;

import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import java.util.Map;
import java.util.stream.Collectors;

/** Makes pg_database_size of the current database the sum over all shards. */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
final class DatabaseSize {
  private static final String OWN_SIZE_QUERY =
      "SELECT pg_catalog.pg_database_size(pg_catalog.current_database())";

  /** The argument is a name or an OID. The subquery keeps the name of the output column. */
  private static final String REPLACEMENT =
      """
      (SELECT %s + CASE WHEN (%s)::text IN (SELECT pg_catalog.unnest(ARRAY[datname::text, oid::text])
        FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())
        THEN %d ELSE 0 END AS pg_database_size)
      """;

  private DatabaseSize() {}

  static boolean isCall(TokenRange tokens, int index) {
    return tokens.get(index).isWord("pg_database_size") && Expressions.isCall(tokens, index);
  }

  /** Adds the sizes of the shards other than {@code localShardId} to each call. */
  static TokenRange rewriteCalls(TokenRange tokens, int localShardId, CatalogContext context) {
    if (!tokens.containsIndex(index -> isCall(tokens, index))) {
      return tokens;
    }
    Map<Integer, String> queries =
        context.listShardIds().stream()
            .filter(shardId -> shardId != localShardId)
            .collect(Collectors.toMap(shardId -> shardId, _ -> OWN_SIZE_QUERY));
    long remoteBytes = context.queryShards(queries).stream().mapToLong(Long::parseLong).sum();
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      if (isCall(tokens, index)) {
        int start = index - (tokens.get(index - 1).isSymbol(".") ? 2 : 0);
        TokenRange call = tokens.slice(start, tokens.skipGroup(index + 1));
        editor.replaceTokens(
            call, REPLACEMENT.formatted(call, tokens.getGroupContent(index + 1), remoteBytes));
      }
    }
    return editor.renderTokens();
  }
}
