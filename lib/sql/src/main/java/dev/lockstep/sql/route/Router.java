package dev.lockstep.sql.route;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.catalog.CatalogRewriter;
import dev.lockstep.sql.key.KeyCodec;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyTypes;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.query.Command;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans statements against one catalog version. Construction is linear in the number of partitions,
 * so keep one instance per version. Immutable.
 */
public final class Router {
  private final Catalog catalog;
  private final NameResolver names;

  public Router(Catalog catalog) {
    this.catalog = catalog;
    this.names = new NameResolver(catalog);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the managed table or partition called {@code name}, or null. */
  public @Nullable ManagedRelation findRelation(QualifiedName name) {
    return names.findRelation(name);
  }

  /**
   * Checks a statement that is to run unchanged on shard 0, such as a utility statement or DDL on
   * an unpartitioned table.
   *
   * @throws SqlException 0A000 if it references a managed relation, of which shard 0 has only a
   *     part
   */
  public void checkUnmanaged(Statement statement) {
    new UtilityChecker(names).checkStatement(TokenRange.tokenize(statement.sql()));
  }

  /**
   * Resolves a query's names and analyzes its partition key constraints.
   *
   * @throws SqlException if the query is invalid, or unsupported for all parameter values
   */
  public QueryPlan planQuery(Statement.Query statement) {
    return planTokens(statement.tokens());
  }

  private QueryPlan planTokens(TokenRange tokens) {
    ResolvedQuery query = names.resolveQuery(tokens);
    if (query.syntax().relations().stream().anyMatch(Router::isChangesView)) {
      return new QueryPlan(
          query,
          query.getTables(),
          (parameters, context) -> {
            Route route = expandChanges(query, context).resolveRoute(parameters, context);
            return route instanceof Route.SingleShard(ShardStatement statement)
                ? new Route.SingleShard(selectStatusShard(query, statement, context))
                : route;
          },
          context ->
              selectStatusShard(
                  query, expandChanges(query, context).getDescribeStatement(context), context));
    } else if (CatalogRewriter.isCatalogQuery(query)) {
      String describeSql =
          CatalogRewriter.renderForDescribe(TokenRange.tokenize(query.renderWithParents()));
      return new QueryPlan(
          query,
          catalog.tables(),
          (parameters, context) -> resolveCatalogQuery(query, parameters, context),
          _ -> new ShardStatement(0, describeSql, List.of()));
    }
    return new QueryPlan(
        query,
        query.getTables(),
        addInsertAnalysis(query, createResolver(query)),
        _ -> new ShardStatement(0, query.renderWithParents(), List.of()));
  }

  /**
   * Has PostgreSQL analyze the client's INSERT ... VALUES where a rewritten one would differ: a
   * computed key bypasses the checks of its type and of identity columns, and each part of a split
   * statement would infer the type of a repeated parameter by itself.
   */
  private static RouteResolver addInsertAnalysis(ResolvedQuery query, RouteResolver resolver) {
    Source source = query.sources().stream().filter(Router::isRoutedInsert).findAny().orElse(null);
    if (source == null) {
      return resolver;
    }
    InsertStatement insert = InsertStatement.parseInsert(source.reference().block().tokens());
    boolean hasComputedKey =
        !insert.rows().isEmpty()
            && new InsertDefaults(new InsertTarget(insert, source.relation())).hasComputedKey();
    Set<Integer> repeatedNumbers =
        insert.rows().size() > 1 ? SourceFilters.findRepeatedParameters(query) : Set.of();
    if (!hasComputedKey && repeatedNumbers.isEmpty()) {
      return resolver;
    }
    String sql = query.renderWithParents();
    return (parameters, context) -> {
      if (repeatedNumbers.stream().anyMatch(number -> parameters.get(number - 1).typeOid() == 0)) {
        return resolver.resolveRoute(context.analyzeInsert(sql, parameters), context);
      } else if (hasComputedKey) {
        context.analyzeInsert(sql, parameters);
      }
      return resolver.resolveRoute(parameters, context);
    };
  }

  private Route resolveCatalogQuery(
      ResolvedQuery query, List<Parameter> parameters, RoutingContext context) {
    CatalogRewriter.Result result =
        new CatalogRewriter(catalog, names)
            .rewriteQuery(query.syntax().tokens(), parameters, context);
    return query.sources().isEmpty()
        ? new Route.SingleShard(
            new ShardStatement(result.shardId(), result.sql(), result.parameters()))
        : createResolver(names.resolveQuery(TokenRange.tokenize(result.sql())))
            .resolveRoute(result.parameters(), context);
  }

  /** A query on {@code lockstep.changes} alone must not depend on the availability of shard 0. */
  private static ShardStatement selectStatusShard(
      ResolvedQuery query, ShardStatement statement, RoutingContext context) {
    return query.syntax().relations().stream().allMatch(Router::isChangesView)
        ? new ShardStatement(context.getAnyShardId(), statement.sql(), statement.parameters())
        : statement;
  }

  private static boolean isChangesView(RelationReference reference) {
    return Namespaces.STATE.equals(reference.name().schema())
        && reference.name().name().equals("changes")
        && !reference.writeTarget();
  }

  private QueryPlan expandChanges(ResolvedQuery query, RoutingContext context) {
    String source = "(" + context.getChangesQuery() + ")";
    SqlEditor editor = new SqlEditor(query.syntax().tokens());
    query.syntax().relations().stream()
        .filter(Router::isChangesView)
        .forEach(reference -> reference.replaceSource(editor, source));
    return planTokens(editor.renderTokens());
  }

  private RouteResolver createResolver(ResolvedQuery query) {
    List<Source> inserts = query.sources().stream().filter(Router::isRoutedInsert).toList();
    if (inserts.size() > 1) {
      throw SqlException.createUnsupported(
          "a statement cannot contain " + inserts.size() + " INSERTs into partitioned tables",
          "Run them as separate statements in one transaction.");
    } else if (inserts.size() == 1) {
      return createInsertResolver(query, inserts.getFirst());
    } else if (query.sources().stream().anyMatch(Router::needsGatewayClock)) {
      return bindClock(
          query, query.sources().stream().map(source -> source.reference().getFilter()).toList());
    }
    return new FilterResolver(query);
  }

  private static boolean isRoutedInsert(Source source) {
    return source.reference().block().getCommand() == Command.INSERT
        && source.relation().partition() == null;
  }

  /** Returns whether the clock selects partitions or is part of rows that shards return. */
  private static boolean needsGatewayClock(Source source) {
    String keyColumn = source.relation().table().keyColumn();
    for (TokenRange conjunct : Expressions.splitConjuncts(source.reference().getFilter())) {
      if (ClockFunctions.containsCall(conjunct)
          && conjunct.containsIndex(index -> conjunct.get(index).value().equals(keyColumn))) {
        return true;
      }
    }
    return ClockFunctions.containsCall(source.reference().block().getClause("select"));
  }

  private RouteResolver createInsertResolver(ResolvedQuery query, Source source) {
    InsertStatement insert = InsertStatement.parseInsert(source.reference().block().tokens());
    InsertTarget target = new InsertTarget(insert, source.relation());
    if (insert.rows().isEmpty()) {
      return createInsertSelectResolver(query, target);
    }
    InsertDefaults defaults = new InsertDefaults(target);
    List<String> columns = defaults.findColumnsToExpand();
    if (!columns.isEmpty()) {
      return createResolver(names.resolveQuery(defaults.expandDefaults(query.syntax(), columns)));
    }
    return defaults.isKeyClockDependent()
        ? bindClock(query, List.of(insert.source()))
        : new InsertResolver(query, target);
  }

  private RouteResolver createInsertSelectResolver(ResolvedQuery query, InsertTarget target) {
    ParsedQuery syntax = query.syntax();
    if (syntax.isExplain()
        || syntax.body().size() != target.insert().tokens().size()
        || syntax.relations().stream().filter(RelationReference::writeTarget).count() > 1
        || syntax.getCommand() != Command.INSERT
        || Expressions.containsSubquery(target.insert().suffix())) {
      throw SqlException.createUnsupported(
          "INSERT ... SELECT into a partitioned table cannot be combined with EXPLAIN, a"
              + " data-modifying WITH query or a subquery in ON CONFLICT or RETURNING",
          "Run the INSERT as a separate statement.");
    }
    String withClause = syntax.tokens().sliceBefore(syntax.body()).getText();
    TokenRange rows = target.insert().source();
    boolean hasTwoWithClauses = !withClause.isEmpty() && rows.get(0).isWord("with");
    String sourceSql =
        hasTwoWithClauses ? "SELECT * FROM (" + rows + ") AS source" : rows.getText();
    ResolvedQuery source = names.resolveQuery(TokenRange.tokenize(withClause + " " + sourceSql));
    SourceFilters filters = new SourceFilters(source, source.sources());
    return (parameters, context) -> {
      KeyEvaluator evaluator = new KeyEvaluator(parameters, context);
      List<List<Integer>> shardIds = filters.toShardLists(filters.findShards(evaluator, context));
      return new Route.InsertSelect(
          this, query, target, new Route.CrossShard(source, shardIds, parameters, evaluator));
    };
  }

  /** Replaces the clock functions by an additional parameter, the transaction's start time. */
  private RouteResolver bindClock(ResolvedQuery query, List<TokenRange> keyRanges) {
    TokenRange tokens = query.syntax().tokens();
    int parameterCount = ParameterMapper.countParameters(tokens);
    RouteResolver resolver =
        createResolver(
            names.resolveQuery(ClockFunctions.replaceCalls(tokens, parameterCount + 1, keyRanges)));
    return (parameters, context) -> {
      List<Parameter> extended = new ArrayList<>(parameters.subList(0, parameterCount));
      byte[] time = KeyCodec.encodeTimestamp(context.getTransactionTime());
      extended.add(new Parameter(KeyTypes.TIMESTAMPTZ_OID, true, time));
      return resolver.resolveRoute(extended, context);
    };
  }
}
