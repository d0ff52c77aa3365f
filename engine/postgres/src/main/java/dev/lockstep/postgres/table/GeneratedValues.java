package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Lets a restore load the values of stored generated columns, whose functions can have been
 * replaced since they were computed. PostgreSQL has no DDL that makes a filled column generated.
 */
public final class GeneratedValues {
  static final String IS_MISSING =
      "to_regprocedure('lockstep_isolation.set_generated(regclass, name[], boolean)') IS NULL";

  /** The expression stays in pg_attrdef, where it counts as the default of an ordinary column. */
  static final String INSTALL_SCRIPT =
      """
      SET LOCAL session_replication_role = replica;
      CREATE FUNCTION lockstep_isolation.set_generated(relation regclass, column_names name[], is_generated boolean)
      RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        column_count int;
      BEGIN
        EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
        UPDATE pg_attribute SET attgenerated = CASE WHEN is_generated THEN 's' ELSE '' END
        WHERE attrelid = relation AND attname = ANY (column_names) AND atthasdef
          AND attgenerated::text = CASE WHEN is_generated THEN '' ELSE 's' END;
        GET DIAGNOSTICS column_count = ROW_COUNT;
        IF column_count <> cardinality(column_names) THEN
          RAISE 'not all of the columns % of % are stored generated columns', column_names, relation;
        END IF;
      END $$;
      REVOKE ALL ON FUNCTION lockstep_isolation.set_generated FROM PUBLIC;
      GRANT EXECUTE ON FUNCTION lockstep_isolation.set_generated TO lockstep_agent;
      SET LOCAL session_replication_role = DEFAULT
      """;

  private GeneratedValues() {}

  /**
   * Makes {@code columns} ordinary or generated again. Do both in one transaction, so that no other
   * session sees the ordinary columns.
   */
  public static void setGenerated(
      Connection transaction, String relation, List<String> columns, boolean isGenerated)
      throws SQLException {
    if (!columns.isEmpty()) {
      Jdbc.queryList(
          transaction,
          "SELECT lockstep_isolation.set_generated(?::regclass, ?::name[], ?)",
          _ -> true,
          relation,
          columns.toArray(String[]::new),
          isGenerated);
    }
  }
}
