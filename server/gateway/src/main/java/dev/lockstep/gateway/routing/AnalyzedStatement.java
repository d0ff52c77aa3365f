package dev.lockstep.gateway.routing;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Statement;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.catalog.DescribedTables;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.route.QueryPlan;
import dev.lockstep.sql.route.Router;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement, with its plan for the catalog that it last ran against. Thread-safe. */
public final class AnalyzedStatement {
  private final Statement statement;
  private final @Nullable ParsedQuery syntax;
  private final StatementTraits traits;
  private final int parameterCount;
  private volatile @Nullable PlannedQuery lastPlan;

  public AnalyzedStatement(Statement statement) {
    this.statement = statement;
    this.parameterCount = countParameters(statement);
    this.syntax = statement instanceof Statement.Query query ? parseQuery(query) : null;
    this.traits = syntax == null ? StatementTraits.NONE : StatementTraits.analyzeQuery(syntax);
  }

  private static ParsedQuery parseQuery(Statement.Query query) {
    try {
      return ParsedQuery.parseQuery(query.tokens());
    } catch (SqlException error) {
      throw error.getPosition() == 0
          ? error
          : new PostgresException(error.getSqlState(), String.valueOf(error.getMessage()))
              .withField(PostgresException.POSITION_FIELD, Integer.toString(error.getPosition()));
    }
  }

  private static int countParameters(Statement statement) {
    return switch (statement) {
      case Statement.Query query -> ParameterMapper.countParameters(query.tokens());
      case Statement.DeclareCursor declare ->
          ParameterMapper.countParameters(TokenRange.tokenize(declare.query()));
      case Statement.Utility utility when utility.tokens().get(0).isWord("call") ->
          ParameterMapper.countParameters(utility.tokens());
      default -> 0;
    };
  }

  public int getParameterCount() {
    return parameterCount;
  }

  public Statement getStatement() {
    return statement;
  }

  public StatementTraits getTraits() {
    return traits;
  }

  /** Returns the plan with only those schema versions that one execution requires. */
  public PlannedQuery planExecution(Router router, List<Parameter> parameters) {
    PlannedQuery planned = planQuery(router);
    if (!planned.plan().readsOnlyCatalog()) {
      return planned;
    }
    List<Table> tables =
        DescribedTables.selectTables(
            requireNonNull(syntax), parameters, planned.plan().getTables());
    return new PlannedQuery(
        planned.plan(),
        PlannedQuery.getVersions(router.getCatalog(), tables),
        planned.access(),
        null);
  }

  /** Returns the plan of this statement, which must be a query. */
  public PlannedQuery planQuery(Router router) {
    PlannedQuery planned = lastPlan;
    if (planned == null || planned.versions().catalogVersion() != router.getCatalog().version()) {
      ParsedQuery query = requireNonNull(syntax);
      QueryPlan plan = router.planQuery(query);
      Access access =
          traits.locksExistingRows() ? Access.WRITE : plan.isWrite() ? Access.APPEND : Access.READ;
      planned =
          new PlannedQuery(
              plan,
              PlannedQuery.getVersions(router.getCatalog(), plan.getTables()),
              access,
              access == Access.READ
                  ? BatchKey.analyzeRead(
                      query.tree(), plan.readsOnlyCatalog() ? List.of() : plan.getTables())
                  : BatchKey.analyzeWrite(query.tree(), access, plan.getTables()));
      lastPlan = planned;
    }
    return planned;
  }
}
