package dev.lockstep.postgres.definition;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The search path for a script of pg_dump. IS DISTINCT FROM, NULLIF, CASE and JOIN USING cannot
 * qualify their operator, so under the script's empty path they would compare citext as text.
 */
public final class OperatorSchemas {
  /** The statement of the script's preamble that sets the search path, as a format string. */
  public static final String SET_SEARCH_PATH =
      "\nSELECT pg_catalog.set_config('search_path', '%s', false);\n";

  private OperatorSchemas() {}

  /**
   * Returns public if that schema has an equality operator. Otherwise the path stays empty, so that
   * no call of a built-in function resolves to an overload.
   */
  public static String readSearchPath(Connection shard) throws SQLException {
    return Jdbc.queryOne(
        shard,
        """
        SELECT CASE WHEN EXISTS (SELECT FROM pg_catalog.pg_operator
          WHERE oprname = '=' AND oprnamespace = pg_catalog.to_regnamespace('public')) THEN 'public' ELSE '' END
        """,
        row -> row.getString(1));
  }
}
