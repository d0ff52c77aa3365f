package dev.lockstep.gateway.query;

import dev.lockstep.core.Sql;
import dev.lockstep.gateway.routing.StatementTraits;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.ReferencedNames;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a query that restrict the sessions in which it can run.
 *
 * @param volatilityQuery selects the weakest provolatile of the user-defined routines that the
 *     query may name, except C functions; null if it names none
 * @param usesSessionState whether a built-in function reads or modifies its session's state
 */
record RoutineCalls(@Nullable String volatilityQuery, boolean usesSessionState) {
  static RoutineCalls analyzeQuery(ParsedQuery query) {
    StatementTraits traits = StatementTraits.analyzeQuery(query);
    return new RoutineCalls(
        traits.callsUnknownFunction() || traits.castsToUnknownType()
            ? buildVolatilityQuery(ReferencedNames.scanQuery(query))
            : null,
        query.tree().containsNode(RoutineCalls::isSessionFunction));
  }

  private static String buildVolatilityQuery(ReferencedNames names) {
    return """
    SELECT COALESCE(pg_catalog.max(provolatile::pg_catalog.text), 'i')
    FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang
    WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND (proname = ANY (%s)
      OR p.oid IN (SELECT oprcode FROM pg_catalog.pg_operator WHERE oprname = ANY (%s))
      OR p.oid IN (SELECT castfunc FROM pg_catalog.pg_cast
        JOIN pg_catalog.pg_type t ON t.oid = casttarget WHERE typname = ANY (%s)))
    """
        .formatted(
            formatArray(names.getNames(ReferencedNames.Kind.ROUTINE)),
            formatArray(names.getNames(ReferencedNames.Kind.OPERATOR)),
            formatArray(names.getNames(ReferencedNames.Kind.TYPE)));
  }

  private static String formatArray(List<String> names) {
    return names.stream()
        .map(Sql::quoteLiteral)
        .collect(Collectors.joining(",", "ARRAY[", "]::pg_catalog.name[]"));
  }

  private static boolean isSessionFunction(Node node) {
    return switch (Calls.getDependency(node)) {
      case NONE, CLOCK, STORAGE -> false;
      case SERVER -> true;
      case VOLATILE -> !Calls.isUnknown(node) && !Calls.isValueGenerator(node);
    };
  }

  /**
   * Returns whether {@code query} can use a user-defined routine, type, collation, operator or cast
   * in the client's transaction. It can reach any other such object only through one of these.
   */
  boolean mayUseUserObject(TokenRange query, QueryContext context, int shardId) {
    if (volatilityQuery != null) {
      return true;
    }
    List<String> names = new ArrayList<>(ReferencedNames.IMPLIED_OPERATORS);
    ReferencedNames.scanUtilityStatement(query).names().forEach(name -> names.add(name.text()));
    String sql =
        """
        SELECT EXISTS (SELECT FROM pg_catalog.pg_cast WHERE oid >= 16384) OR EXISTS (SELECT FROM (
          SELECT oid, proname FROM pg_catalog.pg_proc UNION ALL SELECT oid, oprname FROM pg_catalog.pg_operator
          UNION ALL SELECT oid, collname FROM pg_catalog.pg_collation) object WHERE oid >= 16384 AND proname = ANY (%s))
        """
            .formatted(formatArray(names));
    BoundStatement statement =
        new StatementBinder(context.getVersions(), List.of()).bindStatement(sql, Formats.TEXT);
    return "t".equals(ShardPortal.queryText(context.getSession(shardId, false), statement));
  }

  /** The result is not cached, because no version changes when a routine is replaced. */
  Volatility queryVolatility(QueryContext context, int shardId) {
    if (volatilityQuery == null) {
      return Volatility.IMMUTABLE;
    }
    StatementBinder binder = new StatementBinder(context.getVersions(), List.of());
    BoundStatement statement = binder.bindStatement(volatilityQuery, Formats.TEXT);
    return switch (ShardPortal.queryText(context.getSession(shardId, false), statement)) {
      case "i" -> Volatility.IMMUTABLE;
      case "s" -> Volatility.STABLE;
      default -> Volatility.VOLATILE;
    };
  }
}
