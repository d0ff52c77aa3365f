package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresLogin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/**
 * The role under which a Lockstep server runs all SQL that no gateway has routed. It owns the
 * clients' unpartitioned objects and has no privilege on an internal namespace, so PostgreSQL
 * rejects a routine that would see only the local partitions. An event trigger makes every function
 * SECURITY DEFINER for this role. See journal/routine-isolation.md.
 */
public final class RoutineRole {
  public static final String NAME = "lockstep_routine";

  /** SQL constants for the built-in functions that read the relations which an argument names. */
  public static final String QUERY_FUNCTION_NAMES =
      """
      'query_to_xml', 'query_to_xml_and_xmlschema', 'table_to_xml', 'table_to_xml_and_xmlschema',
      'schema_to_xml', 'schema_to_xml_and_xmlschema', 'database_to_xml',
      'database_to_xml_and_xmlschema', 'ts_stat', 'ts_rewrite'
      """;

  /** Selects those functions from pg_proc by their C symbols, which also finds aliases. */
  public static final String IS_QUERY_FUNCTION =
      "prosrc IN ('ts_stat1', 'ts_stat2', 'tsquery_rewrite_query', " + QUERY_FUNCTION_NAMES + ")";

  /**
   * An IMMUTABLE function in C reads no table. Administration tools keep their caller's role, and a
   * function that clients cannot call keeps its owner, as ownership would let them call it. The
   * setting of session_replication_role prevents recursion.
   */
  private static final String CREATE_ROLE =
      """
      CREATE ROLE lockstep_routine ROLE lockstep_app;
      GRANT USAGE, CREATE ON SCHEMA public TO lockstep_routine;
      ALTER ROLE lockstep_app SET lo_compat_privileges = on;
      CREATE SCHEMA lockstep_isolation;
      CREATE FUNCTION lockstep_isolation.isolate_functions() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
      DECLARE
        signature regprocedure;
      BEGIN
        -- An extension's script can revoke EXECUTE later, so its functions wait for its end.
        IF (tg_tag = 'GRANT' AND session_user = 'lockstep_agent') OR (tg_tag !~ 'EXTENSION'
          AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE in_extension)) THEN
          RETURN;
        END IF;
        FOR signature IN
          SELECT p.oid FROM pg_proc p
          JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
          WHERE p.oid >= 16384 AND prokind = 'f' AND prorettype <> 'event_trigger'::regtype
            AND NOT (prosecdef AND proowner = 'lockstep_routine'::regrole)
            AND NOT (lanname IN ('c', 'internal') AND provolatile = 'i')
            AND concat(probin) !~ '/(pageinspect|pg_prewarm|pg_repack|pg_stat_statements|pg_surgery|pgrowlocks)$'
            AND has_function_privilege('lockstep_app', p.oid, 'EXECUTE')
            AND has_schema_privilege('lockstep_app', n.oid, 'USAGE')
            AND NOT (proowner = 'lockstep_agent'::regrole AND nspname ~ '^(lockstep|pg_temp)')
        LOOP
          EXECUTE format(
            'ALTER FUNCTION %1$s OWNER TO lockstep_routine; ALTER FUNCTION %1$s SECURITY DEFINER',
            signature);
        END LOOP;
      END $$;
      CREATE EVENT TRIGGER lockstep_isolate_functions ON ddl_command_end
      WHEN TAG IN ('CREATE FUNCTION', 'ALTER FUNCTION', 'ALTER ROUTINE', 'CREATE EXTENSION',
        'ALTER EXTENSION', 'GRANT')
      EXECUTE FUNCTION lockstep_isolation.isolate_functions();
      """;

  /**
   * PostgreSQL ignores SECURITY DEFINER for the OID of a built-in function, so copies replace them.
   * Those that export a schema or database get no copy, because they would omit sharded tables.
   * Creating a copy fires the event trigger, which also converts the existing functions.
   */
  private static final String REPLACE_QUERY_FUNCTIONS =
      """
      DO $$
      DECLARE
        script text;
      BEGIN
        SELECT string_agg(format(
            'REVOKE EXECUTE ON FUNCTION %1$s FROM PUBLIC;' || CASE WHEN proname ~ '^(schema|database)' THEN '' ELSE
            'ALTER FUNCTION %1$s SET SCHEMA lockstep_isolation; %2$s;' END,
            oid::regprocedure, pg_get_functiondef(oid)), '')
        INTO script FROM pg_proc WHERE oid < 16384 AND {condition};
        EXECUTE script;
      END $$
      """
          .replace("{condition}", IS_QUERY_FUNCTION);

  private RoutineRole() {}

  /**
   * Creates the role unless it exists, and gives it the objects that clients created before. Call
   * it before a primary serves. The commit replicates with the first later write.
   */
  public static void installRole(PostgresLogin superuser) throws SQLException {
    try (Connection connection = superuser.openConnection(Map.of("currentSchema", "pg_catalog"))) {
      Jdbc.execute(connection, "SET synchronous_commit = local; SET lock_timeout = '2s'; BEGIN");
      if (Jdbc.queryOne(
          connection, "SELECT to_regrole(?) IS NULL", row -> row.getBoolean(1), NAME)) {
        Jdbc.execute(connection, CREATE_ROLE + REPLACE_QUERY_FUNCTIONS);
      }
      Jdbc.execute(connection, "REASSIGN OWNED BY lockstep_app TO lockstep_routine; COMMIT");
    }
  }
}
