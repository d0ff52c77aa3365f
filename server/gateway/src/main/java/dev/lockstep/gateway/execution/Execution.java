package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.gateway.routing.PlannedQuery;
import dev.lockstep.gateway.routing.StatementTraits;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.route.ShardStatement;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.List;

/**
 * One client request to run a statement.
 *
 * @param rowLimit the number of rows that the client reads first; 0 for all
 * @param named whether the client has prepared the statement for repeated use
 * @param describedCatalogVersion the catalog version for which the client knows the result columns,
 *     or {@link #NOT_DESCRIBED} if it does not rely on an earlier description
 * @param pipelined whether the client has sent further statements without waiting for this one
 */
public record Execution(
    AnalyzedStatement statement,
    List<Parameter> parameters,
    Formats resultFormats,
    int rowLimit,
    boolean named,
    long describedCatalogVersion,
    boolean pipelined) {
  public static final long NOT_DESCRIBED = -1;

  /** Returns a request for all rows of a statement without parameters. */
  public static Execution ofStatement(AnalyzedStatement statement, Formats resultFormats) {
    return new Execution(statement, List.of(), resultFormats, 0, false, NOT_DESCRIBED, false);
  }

  Execution withStatement(AnalyzedStatement newStatement) {
    return withStatement(newStatement, parameters);
  }

  Execution withStatement(AnalyzedStatement newStatement, List<Parameter> newParameters) {
    return new Execution(
        newStatement,
        newParameters,
        resultFormats,
        rowLimit,
        named,
        describedCatalogVersion,
        pipelined);
  }

  StatementTraits getTraits() {
    return statement.getTraits();
  }

  BoundStatement bindStatement(PlannedQuery query, ShardStatement shardStatement) {
    return bindStatement(query, shardStatement, named || !shardStatement.parameters().isEmpty());
  }

  BoundStatement bindStatement(
      PlannedQuery query, ShardStatement shardStatement, boolean reusable) {
    List<Parameter> values = shardStatement.parameters();
    return new BoundStatement(
        new StatementTemplate(
            shardStatement.sql(),
            BoundStatement.getTypes(values),
            query.versions(),
            query.access(),
            reusable),
        BoundStatement.encodeBindings(values, resultFormats));
  }
}
