package dev.lockstep.sql.route;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.catalog.BackendSignal;
import dev.lockstep.sql.catalog.BackendViews;
import dev.lockstep.sql.catalog.CatalogRewriter;
import dev.lockstep.sql.catalog.TypeTable;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Optional;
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

  /** Returns the partitioned range called {@code name}, for which {@link #findRelation} throws. */
  public NameResolver.@Nullable RangeRelation findRange(QualifiedName name) {
    return names.findRange(name);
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
  public QueryPlan planQuery(ParsedQuery syntax) {
    ResolvedQuery query = names.resolveQuery(syntax);
    checkNoLargeObjects(query);
    if (query.syntax().relations().stream().anyMatch(Router::isGeneratedView)) {
      // Refuses a call that the gateway does not send to its row's shard.
      BackendSignal.findSignal(syntax);
      return new QueryPlan(
          query,
          query.getTables(),
          (parameters, context) -> {
            Route route = expandStatusViews(query, context).resolveRoute(parameters, context);
            return route instanceof Route.SingleShard(ShardStatement statement)
                ? new Route.SingleShard(selectStatusShard(query, statement, context))
                : route;
          },
          context ->
              selectStatusShard(
                  query, expandStatusViews(query, context).getDescribeStatement(context), context));
    } else if (CatalogRewriter.isCatalogQuery(query, catalog)) {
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
        addInsertAnalysis(query, createResolver(hideInternalTypes(query))),
        _ -> new ShardStatement(0, query.renderWithParents(), List.of()));
  }

  /** Large objects are on shard 0, and neither a move nor a backup would copy another shard's. */
  private static void checkNoLargeObjects(ResolvedQuery query) {
    for (Node call : Calls.findCalls(query.syntax().tree())) {
      if (Calls.getBuiltInName(call).matches("lo_.*|loread|lowrite")
          && query.getTables().stream().anyMatch(table -> !table.isAdopted())) {
        throw SqlException.createUnsupported(
            "a statement on a sharded table cannot call the large object function "
                + call.getName(),
            "Call it in a separate statement, or use a bytea column.");
      }
    }
  }

  private ResolvedQuery hideInternalTypes(ResolvedQuery query) {
    TokenRange tokens = TypeTable.hideInternalTypes(query.syntax());
    return tokens.equals(query.syntax().tokens()) ? query : names.resolveQuery(tokens);
  }

  /** Plans one of the statements that an {@code INSERT ... SELECT} is divided into. */
  QueryPlan planBatch(ParsedQuery syntax) {
    ResolvedQuery query = expandKeyDefault(names.resolveQuery(syntax));
    return new QueryPlan(
        query,
        query.getTables(),
        createClockResolver(query),
        _ -> new ShardStatement(0, query.renderWithParents(), List.of()));
  }

  /**
   * Has PostgreSQL analyze the client's INSERT ... VALUES where a rewritten one would differ: a
   * computed key bypasses the checks of its type and of identity columns, and each part of a split
   * statement would infer the type of a repeated parameter by itself.
   */
  private static RouteResolver addInsertAnalysis(ResolvedQuery query, RouteResolver resolver) {
    InsertTarget target = findInsertTarget(query);
    if (target == null) {
      return resolver;
    }
    InsertStatement insert = target.insert();
    boolean hasComputedKey =
        !insert.rows().isEmpty() && new InsertDefaults(target).hasComputedKey();
    Set<Integer> allRepeatedNumbers = SourceFilters.findRepeatedParameters(query);
    boolean needsTypes =
        insert.rows().size() > 1
            || (insert.rows().size() == 1
                && new InsertDefaults(target).hasKeyParameter(allRepeatedNumbers));
    Set<Integer> repeatedNumbers = needsTypes ? allRepeatedNumbers : Set.of();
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
        new CatalogRewriter(catalog, names).rewriteQuery(query.syntax(), parameters, context);
    return query.sources().isEmpty()
        ? new Route.SingleShard(
            new ShardStatement(result.shardId(), result.sql(), result.parameters()))
        : createResolver(names.resolveQuery(TokenRange.tokenize(result.sql())))
            .resolveRoute(result.parameters(), context);
  }

  /** A query on status views alone must not depend on the availability of shard 0. */
  private static ShardStatement selectStatusShard(
      ResolvedQuery query, ShardStatement statement, RoutingContext context) {
    return query.syntax().relations().stream().allMatch(Router::isGeneratedView)
        ? new ShardStatement(context.getAnyShardId(), statement.sql(), statement.parameters())
        : statement;
  }

  private static boolean isGeneratedView(RelationReference reference) {
    return isStatusView(reference) || BackendViews.isBackendView(reference);
  }

  private static boolean isStatusView(RelationReference reference) {
    return Namespaces.STATE.equals(reference.name().schema())
        && List.of("changes", "partitions").contains(reference.name().name())
        && !reference.writeTarget();
  }

  private QueryPlan expandStatusViews(ResolvedQuery query, RoutingContext context) {

    SqlEditor editor = new SqlEditor(query.syntax().tokens());
    query.syntax().relations().stream()
        .filter(Router::isGeneratedView)
        .forEach(
            reference ->
                reference.replaceSource(
                    editor,
                    "("
                        + (isStatusView(reference)
                            ? context.getStatusQuery(reference.name().name())
                            : BackendViews.buildQuery(reference, context))
                        + ")"));
    return planQuery(ParsedQuery.parseQuery(editor.renderTokens()));
  }

  /** Returns the INSERT whose rows are routed by their keys, or null. */
  private static @Nullable InsertTarget findInsertTarget(ResolvedQuery query) {
    InsertTarget target = null;
    for (Source source : query.sources()) {
      Node block = source.reference().block().node();
      if (block.hasKind(NodeKind.INSERT) && source.relation().partition() == null) {
        if (target != null) {
          throw SqlException.createUnsupported(
              "a statement cannot contain several INSERTs into partitioned tables",
              "Run them as separate statements in one transaction.");
        }
        target = new InsertTarget(InsertStatement.fromNode(block), source.relation());
        target.checkOverridingClause();
      }
    }
    return target;
  }

  private ResolvedQuery expandKeyDefault(ResolvedQuery query) {
    InsertTarget target = findInsertTarget(query);
    InsertDefaults defaults =
        target == null || target.insert().rows().isEmpty() ? null : new InsertDefaults(target);
    if (defaults == null || !defaults.usesKeyDefault()) {
      return query;
    }
    SqlEditor editor = new SqlEditor(query.syntax().tokens());
    defaults.expandKeyDefault(editor);
    return names.resolveQuery(editor.renderTokens());
  }

  private RouteResolver createResolver(ResolvedQuery original) {
    ResolvedQuery query = expandKeyDefault(original);
    if (query.sources().isEmpty()
        && (query.hasUnmanagedRelations()
            || query.syntax().tree().containsNode(Calls::isUnknown))) {
      // The defaults, views and routines of shard 0 read its own clock.
      return createPlainResolver(query);
    } else if (routesByClock(query)) {
      return createClockResolver(query);
    }
    return new AutocommitResolver(createPlainResolver(query), () -> bindClock(query));
  }

  private static boolean routesByClock(ResolvedQuery query) {
    if (!ClockFunctions.containsCall(query.syntax().tree())) {
      return false;
    }
    InsertTarget target = findInsertTarget(query);
    return (target != null
            && (target.insert().rows().isEmpty()
                || new InsertDefaults(target).isKeyClockDependent()))
        || query.sources().stream().anyMatch(Router::comparesKeyWithClock);
  }

  private static boolean comparesKeyWithClock(Source source) {
    return source.relation().table().listKeyColumns().stream()
        .anyMatch(column -> comparesWithClock(source, column));
  }

  private static boolean comparesWithClock(Source source, String keyColumn) {
    Node assignedKey = source.reference().block().findAssignedValues().get(keyColumn);
    return (assignedKey != null && ClockFunctions.containsCall(assignedKey))
        || source.reference().getConjuncts().stream()
            .anyMatch(
                conjunct ->
                    ClockFunctions.containsCall(conjunct)
                        && conjunct.containsNode(node -> node.getName().equals(keyColumn)));
  }

  private RouteResolver createClockResolver(ResolvedQuery query) {
    return bindClock(query).orElseGet(() -> createPlainResolver(query));
  }

  private Optional<RouteResolver> bindClock(ResolvedQuery query) {
    return ClockResolver.bindClock(
        query, tokens -> createPlainResolver(names.resolveQuery(tokens)));
  }

  private RouteResolver createPlainResolver(ResolvedQuery query) {
    InsertTarget target = findInsertTarget(query);
    if (target == null) {
      return new FilterResolver(query);
    }
    return target.insert().rows().isEmpty()
        ? createInsertSelectResolver(query, target)
        : new InsertResolver(query, target);
  }

  private RouteResolver createInsertSelectResolver(ResolvedQuery query, InsertTarget target) {
    ParsedQuery syntax = query.syntax();
    InsertStatement insert = target.insert();
    if (!syntax.tree().equals(insert.node())
        || syntax.relations().stream().filter(RelationReference::writeTarget).count() > 1
        || insert.getSuffixClauses().stream()
            .anyMatch(clause -> clause.containsKind(NodeKind.SUBQUERY))) {
      throw SqlException.createUnsupported(
          "INSERT ... SELECT into a partitioned table cannot be combined with EXPLAIN, a"
              + " data-modifying WITH query or a subquery in ON CONFLICT or RETURNING",
          "Run the INSERT as a separate statement.");
    }
    insert.getSuffixClauses().forEach(SplitWriteChecker::checkServerFunctions);
    TokenRange withClause = new QueryBlock(insert.node()).getClause(NodeKind.WITH);
    Node rows = insert.query();
    boolean hasTwoWithClauses =
        !withClause.isEmpty() && rows.getTokens().stripParentheses().get(0).isWord("with");
    String sourceSql =
        hasTwoWithClauses ? "SELECT * FROM (" + rows + ") AS source" : rows.toString();
    ResolvedQuery source = names.resolveQuery(TokenRange.tokenize(withClause + " " + sourceSql));
    SourceFilters filters = new SourceFilters(source, source.sources());
    return (parameters, context) -> {
      KeyEvaluator evaluator = new KeyEvaluator(parameters, context);
      List<List<Integer>> shardIds = filters.toShardLists(filters.findShards(evaluator, context));
      return new Route.InsertSelect(
          this, query, target, new Route.CrossShard(source, shardIds, parameters, evaluator));
    };
  }
}
