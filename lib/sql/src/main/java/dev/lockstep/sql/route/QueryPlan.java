package dev.lockstep.sql.route;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.Command;
import dev.lockstep.sql.query.ResolvedQuery;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A query resolved against one catalog version. Thread-safe and independent of the session, so it
 * can be cached by statement text until the catalog version changes.
 */
public final class QueryPlan {
  private static final Set<String> SYSTEM_SCHEMAS =
      Set.of("pg_catalog", "information_schema", Namespaces.STATE);

  private final Command command;
  private final boolean write;
  private final boolean userRelationReferenced;
  private final boolean catalogOnly;
  private final int parameterCount;
  private final List<Table> tables;
  private final RouteResolver resolver;
  private final Function<RoutingContext, ShardStatement> describeStatement;

  QueryPlan(
      ResolvedQuery query,
      List<Table> tables,
      RouteResolver resolver,
      Function<RoutingContext, ShardStatement> describeStatement) {
    this.command = query.syntax().isExplain() ? Command.SELECT : query.syntax().getCommand();
    this.write = query.syntax().isWrite();
    this.parameterCount = ParameterMapper.countParameters(query.syntax().tokens());
    this.userRelationReferenced =
        query.syntax().relations().stream()
            .filter(relation -> !isSystemRelation(relation.name()))
            .anyMatch(
                relation ->
                    query.sources().stream()
                        .noneMatch(source -> source.reference().name().equals(relation.name())));
    this.catalogOnly = query.sources().isEmpty() && !tables.isEmpty();
    this.tables = tables;
    this.resolver = resolver;
    this.describeStatement = describeStatement;
  }

  private static boolean isSystemRelation(QualifiedName name) {
    return name.schema() != null && SYSTEM_SCHEMAS.contains(name.schema());
  }

  /** Returns whether the query references a relation of shard 0 that may be a client's view. */
  public boolean hasUserRelation() {
    return userRelationReferenced;
  }

  /** Returns whether the query reads the definitions of {@link #getTables}, but not their rows. */
  public boolean readsOnlyCatalog() {
    return catalogOnly;
  }

  /** Returns the main command; SELECT for EXPLAIN. */
  public Command getCommand() {
    return command;
  }

  /** Returns whether the statement or one of its WITH queries modifies a table. */
  public boolean isWrite() {
    return write;
  }

  /** Returns the managed tables whose schema versions each shard request must carry. */
  public List<Table> getTables() {
    return tables;
  }

  /** Returns a statement with the client's placeholders and result columns, for Describe. */
  public ShardStatement getDescribeStatement(RoutingContext context) {
    return describeStatement.apply(context);
  }

  /**
   * Returns the route of one execution.
   *
   * @throws SqlException 0A000 if the shards cannot produce the result of one PostgreSQL
   */
  public Route resolveRoute(List<Parameter> parameters, RoutingContext context) {
    if (parameters.size() < parameterCount) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parameterCount, null);
    }
    return resolver.resolveRoute(parameters, context);
  }
}
