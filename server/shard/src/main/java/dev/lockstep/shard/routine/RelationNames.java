package dev.lockstep.shard.routine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.Collection;
import java.util.List;

/** Caches the names of the relations that recent queries reference. Thread-safe. */
final class RelationNames {
  private static final int MAX_CACHED_SQL_LENGTH = 1 << 20;

  private final Cache<String, List<String>> namesBySql =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_SQL_LENGTH)
          .<String, List<String>>weigher((sql, _) -> sql.length())
          .executor(Runnable::run)
          .build();

  /** Returns false if {@code sql} references another relation, or cannot be parsed. */
  boolean referencesOnly(String sql, Collection<StoredTable> tables) {
    try {
      return namesBySql.get(sql, RelationNames::parseNames).stream()
          .allMatch(name -> tables.stream().anyMatch(table -> table.name().equals(name)));
    } catch (SqlException unsupportedSyntax) {
      return false;
    }
  }

  private static List<String> parseNames(String sql) {
    return Parser.parseStatement(TokenRange.tokenize(sql))
        .findNodes(NodeKind.RELATION_NAME)
        .stream()
        .map(Node::getName)
        .toList();
  }
}
