package dev.lockstep.gateway.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.gateway.routing.StatementTraits;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.merge.PlanningSession.Column;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.route.Route;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Executes the routes that combine rows of several shards, and caches their plans. Thread-safe.
 * Methods throw {@code SqlException}, {@code PostgresException} and {@code LinkException}.
 */
public final class CrossShardExecutor {
  private static final long MAX_CACHED_CHARACTER_COUNT = 1 << 20;

  private final Cache<StatementTemplate, PreparedRead> plans =
      createCache(read -> read.fields().size());
  private final Cache<StatementTemplate, List<Column>> descriptions = createCache(List::size);
  private final Cache<StatementTemplate, List<Integer>> insertParameterTypes =
      createCache(List::size);

  private static <T> Cache<StatementTemplate, T> createCache(ToIntFunction<T> columnCounter) {
    return Caffeine.newBuilder()
        .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
        .<StatementTemplate, T>weigher(
            (template, value) -> template.sql().length() + 16 * columnCounter.applyAsInt(value))
        .expireAfterWrite(Duration.ofMinutes(10))
        .executor(Runnable::run)
        .build();
  }

  /**
   * The versions in a key do not cover unpartitioned tables, functions in FROM, or user-defined
   * routines and types, which can be dropped and created with another definition.
   */
  private static boolean isCacheable(ResolvedQuery query) {
    return !query.hasUnmanagedRelations() && !query.sources().isEmpty() && namesOnlyBuiltIns(query);
  }

  private static boolean namesOnlyBuiltIns(ResolvedQuery query) {
    StatementTraits traits = StatementTraits.analyzeQuery(query.syntax());
    return !traits.callsUnknownFunction() && !traits.castsToUnknownType();
  }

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
    List<Parameter> parameters =
        analyzeInsert(
            route.statement().renderWithParents(),
            source.parameters(),
            context.getVersions(),
            isCacheable(source.query()) && namesOnlyBuiltIns(route.statement()),
            template -> describeInsert(route, context, template));
    StatementBinder binder = new StatementBinder(context.getVersions(), parameters);
    new InsertBatcher(route, context, binder.parameters(), prepareRead(source, context, binder))
        .writeBatches(batchWriter);
  }

  /** While a column is hidden, a shard lists all other columns for a query with a wildcard. */
  private static Response describeInsert(
      Route.InsertSelect route, QueryContext context, StatementTemplate insert) {
    ShardSession session = context.getSession(route.source().getMergeShardId(), true);
    if (!route.target().insert().hasUnknownColumnCount()) {
      return session.describeStatement(insert);
    }
    StatementBinder binder = new StatementBinder(insert.versions(), route.source().parameters());
    Response source =
        session.describeStatement(
            binder.createTemplate(route.source().query().renderWithParents(), Access.READ, false));
    int valueCount = ShardPlanningSession.readFields(source).size();
    source.awaitCompletion();
    String sql =
        valueCount == 0
            ? insert.sql()
            : InsertStatement.fromNode(ParsedQuery.parseQuery(insert.sql()).tree())
                .renderWithColumns(route.target().getColumnNames(valueCount));
    return session.describeStatement(binder.createTemplate(sql, Access.READ, false));
  }

  /**
   * Returns {@code parameters} with the types that PostgreSQL infers for the INSERT {@code sql}.
   */
  public List<Parameter> analyzeInsert(
      String sql,
      List<Parameter> parameters,
      Versions versions,
      boolean cacheable,
      Function<StatementTemplate, Response> describer) {
    StatementBinder untyped = new StatementBinder(versions, parameters);
    StatementTemplate insert = untyped.createTemplate(sql, Access.READ, false);
    List<Integer> parameterTypes = insertParameterTypes.getIfPresent(insert);
    if (parameterTypes == null) {
      Response description = describer.apply(insert);
      description.awaitCompletion();
      parameterTypes = description.getParameterTypes();
      if (cacheable) {
        insertParameterTypes.put(insert, parameterTypes);
      }
    }
    return untyped.withParameterTypes(parameterTypes).parameters();
  }

  private PreparedRead prepareRead(
      Route.CrossShard route, QueryContext context, StatementBinder binder) {
    ResolvedQuery query = route.query();

    StatementTemplate key =
        binder.createTemplate(query.syntax().tokens().getSource(), Access.READ, false);
    PreparedRead prepared = plans.getIfPresent(key);
    if (prepared == null) {
      if (context.hasPrivateSnapshot(route.getMergeShardId())
          || context.hasBegun(route.getMergeShardId())) {
        // Another session would miss the transaction's DDL and wait for its table locks.
        ShardSession session = context.getSession(route.getMergeShardId(), true);
        prepared = planRead(query, session, binder, true);
      } else {
        try (ShardSession session = context.openScratchSession(route.getMergeShardId())) {
          prepared = planRead(query, session, binder, false);
        }
      }
      if (isCacheable(query)) {
        plans.put(key, prepared.asRepeated());
      }
    }
    return prepared;
  }

  private PreparedRead planRead(
      ResolvedQuery query, ShardSession session, StatementBinder binder, boolean inTransaction) {
    return PreparedRead.prepareRead(
        query,
        new ShardPlanningSession(
            session,
            binder,
            inTransaction,
            isCacheable(query) ? descriptions : createCache(List::size)));
  }
}
