package dev.lockstep.postgres.definition;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * The built-in functions and operators that an overload in public can displace, when text that was
 * deparsed without that schema on the search path is parsed with it. Only polymorphic ones can,
 * because the deparsed arguments of all others have exactly the declared types.
 */
public record OverloadedBuiltins(Set<String> names) {
  /**
   * An extension's functions take its own types. The listed operators, which intarray overloads,
   * have the precedence of OPERATOR().
   */
  private static final String QUERY_NAMES =
      """
      SELECT proname FROM pg_proc
      WHERE pronamespace = 'pg_catalog'::regnamespace
        AND proargtypes::oid[] && ARRAY(SELECT oid FROM pg_type WHERE typtype = 'p')
        AND proname = ANY (?::name[] || ARRAY(
          SELECT proname FROM pg_proc p WHERE pronamespace = to_regnamespace('public')
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))))
      UNION
      SELECT oprname FROM pg_operator
      WHERE oprnamespace = to_regnamespace('public') AND oprname IN ('@>', '<@', '&&', '||')
        AND NOT EXISTS (SELECT FROM pg_type WHERE oid IN (oprleft, oprright) AND typnamespace = oprnamespace)
      """;

  /** {@code pendingRoutines} are the names of routines that {@code shard} has yet to receive. */
  public static OverloadedBuiltins readOverloads(Connection shard, List<String> pendingRoutines)
      throws SQLException {
    return new OverloadedBuiltins(
        Set.copyOf(
            Jdbc.queryList(
                shard,
                QUERY_NAMES,
                row -> row.getString(1),
                (Object) pendingRoutines.toArray(String[]::new))));
  }

  /** Returns the deparsed {@code sql} with pg_catalog before each unqualified use of a name. */
  public String qualifyCalls(String sql) {
    return names.isEmpty() ? sql : DeparsedSql.qualifyBuiltins(sql, names);
  }
}
