package dev.lockstep.gateway.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.route.Route;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Executes the routes that combine rows of several shards, and caches their plans. Thread-safe.
 * Methods throw {@code SqlException}, {@code PostgresException} and {@code LinkException}.
 */
public final class CrossShardExecutor {
  private static final long MAX_CACHED_CHARACTER_COUNT = 1 << 20;

  private final Cache<StatementTemplate, PreparedRead> plans =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .<StatementTemplate, PreparedRead>weigher(
              (template, read) -> template.sql().length() + 16 * read.fields().size())
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  /**
   * Starts a read. If it throws, no row was returned, so the caller can route and try again.
   *
   * @param fetchSize the number of rows that the client requests at a time; 0 for all
   */
  public RowCursor openCursor(
      Route.CrossShard route, QueryContext context, Formats formats, int fetchSize) {
    StatementBinder binder = new StatementBinder(context.getVersions(), route.parameters());
    PreparedRead prepared = prepareRead(route, context, binder);
    return new CrossShardRead(route, context, prepared, formats, fetchSize).openCursor();
  }

  /**
   * Reads the query of an {@code INSERT ... SELECT} and passes each batch of its rows to {@code
   * batchWriter} as a single-shard or multi-shard write. The caller runs all of them in one
   * transaction, and can try again only after rolling that back.
   */
  public void executeInsert(
      Route.InsertSelect route, QueryContext context, Consumer<Route> batchWriter) {
    Route.CrossShard source = route.source();
    StatementBinder untyped = new StatementBinder(context.getVersions(), source.parameters());
    ShardSession session = context.getSessions(List.of(source.getMergeShardId()), true).getFirst();
    StatementBinder binder =
        untyped.withParameterTypes(
            new ShardPlanningSession(session, untyped, true)
                .describeStatement(route.statement().renderWithParents())
                .getParameterTypes());
    new InsertBatcher(route, context, binder.parameters(), prepareRead(source, context, binder))
        .writeBatches(batchWriter);
  }

  private PreparedRead prepareRead(
      Route.CrossShard route, QueryContext context, StatementBinder binder) {
    ResolvedQuery query = route.query();

    StatementTemplate key =
        binder.createTemplate(query.syntax().tokens().getSource(), Access.READ, false);
    PreparedRead prepared = plans.getIfPresent(key);
    if (prepared == null) {
      if (context.hasPrivateSnapshot()) {
        // Another session would miss the transaction's DDL and wait for its table locks.
        ShardSession session =
            context.getSessions(List.of(route.getMergeShardId()), true).getFirst();
        prepared = PreparedRead.prepareRead(query, new ShardPlanningSession(session, binder, true));
      } else {
        try (ShardSession session = context.openScratchSession(route.getMergeShardId())) {
          prepared =
              PreparedRead.prepareRead(query, new ShardPlanningSession(session, binder, false));
        }
      }
      // The versions in the key do not cover the columns of an unpartitioned table.
      if (!query.hasUnmanagedRelations() && !query.sources().isEmpty()) {
        plans.put(key, prepared);
      }
    }
    return prepared;
  }
}
