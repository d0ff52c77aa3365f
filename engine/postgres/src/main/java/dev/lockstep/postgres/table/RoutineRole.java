package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.sql.query.RoutineGraph;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The role under which a Lockstep server runs all SQL that no gateway has routed. It owns the
 * clients' unpartitioned objects and has no privilege on an internal namespace, so PostgreSQL
 * rejects a routine that would see only the local partitions. An event trigger makes every routine
 * that does not commit SECURITY DEFINER, which also forbids it to change the role. See
 * journal/routine-isolation.md.
 */
public final class RoutineRole {
  public static final String NAME = "lockstep_routine";

  /** The login of code that commits. No other role may execute a procedure that commits. */
  public static final String COMMITTING_LOGIN = "lockstep_procedure";

  /** PL/pgSQL with an inline handler that is SECURITY DEFINER for this role. */
  public static final String BLOCK_LANGUAGE = "lockstep_plpgsql";

  /**
   * lockstep_library owns the routines that no client has created. Clients are not its members, so
   * a REVOKE applies to them.
   */
  private static final String CREATE_ROLES =
      """
      CREATE ROLE lockstep_routine ROLE lockstep_app;
      CREATE ROLE lockstep_library IN ROLE lockstep_routine;
      ALTER DEFAULT PRIVILEGES FOR ROLE lockstep_library GRANT ALL ON TABLES TO lockstep_routine;
      ALTER DEFAULT PRIVILEGES FOR ROLE lockstep_library GRANT ALL ON SEQUENCES TO lockstep_routine;
      CREATE SCHEMA lockstep_isolation;
      """;

  /**
   * Lists the procedures that contain COMMIT or ROLLBACK, or call one that does. SECURITY DEFINER
   * forbids those commands, so a procedure that the patterns miss is isolated and fails with 2D000.
   */
  private static final String CREATE_PROCEDURE_VIEW =
      """
      CREATE VIEW lockstep_isolation.committing_procedure AS
      WITH RECURSIVE command AS (
        SELECT oid, lower(proname) AS name, captures[1] IS NULL AS commits,
          btrim(substring(captures[1] FROM '("[^"]+"|[^."\\s]+)\\s*$'), '"') AS callee
        FROM pg_proc,
          regexp_replace(lower(prosrc), $$('[^']*')|--[^\\n\\r]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/$$, '\\1 ', 'g') code,
          regexp_matches(code,
            '\\m(?:commit|rollback)(?:\\s+and\\s+(?:no\\s+)?chain)?\\s*;|\\mcall\\M([^(;]+)\\(', 'g') captures
        WHERE oid >= 16384 AND prokind = 'p'
      ), committing AS (
        SELECT oid, name FROM command WHERE commits
        UNION SELECT command.oid, command.name FROM command JOIN committing ON callee = committing.name
      )
      SELECT oid FROM committing;
      """;

  /**
   * An IMMUTABLE function in C reads no table. Administration tools keep their caller's role, and a
   * routine that clients cannot call keeps its owner. The value replica of session_replication_role
   * prevents recursion, and the SET clause restores the caller's. It is assigned after the early
   * returns, because each new value discards the session's cached plans.
   */
  static final String CREATE_ISOLATION_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION lockstep_isolation.isolate_routines() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp SET session_replication_role = origin SET jit = off AS $$
      DECLARE
        routine record;
      BEGIN
        -- An extension's script can revoke EXECUTE later, so its functions wait for its end.
        IF (tg_tag = 'GRANT' AND session_user = 'lockstep_agent') OR (tg_tag !~ 'EXTENSION'
          AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE in_extension)) THEN
          RETURN;
        END IF;
        -- A change creates a function for each partition, so a scan of all routines would be quadratic.
        IF tg_tag = 'CREATE FUNCTION' AND (SELECT bool_and(schema_name ~ '^lockstep_t[0-9]'
            AND (SELECT proowner FROM pg_proc WHERE oid = objid) = 'lockstep_agent'::regrole)
          FROM pg_event_trigger_ddl_commands()) THEN
          RETURN;
        END IF;
        SET LOCAL session_replication_role = replica;
        -- The handler is missing at first, and after DROP OWNED ... CASCADE.
        IF to_regproc('lockstep_isolation.run_block') IS NULL THEN
          CREATE FUNCTION lockstep_isolation.run_block(internal) RETURNS void
            LANGUAGE c STRICT SECURITY DEFINER AS '$libdir/plpgsql', 'plpgsql_inline_handler';
          ALTER FUNCTION lockstep_isolation.run_block OWNER TO lockstep_routine;
          CREATE TRUSTED LANGUAGE lockstep_plpgsql
            HANDLER plpgsql_call_handler INLINE lockstep_isolation.run_block;
        END IF;
        FOR routine IN
          SELECT p.oid::regprocedure AS signature, target.* FROM pg_proc p
          JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace,
          LATERAL (SELECT p.oid NOT IN (TABLE lockstep_isolation.committing_procedure) AS is_definer,
            CASE WHEN pg_has_role('operator', proowner, 'MEMBER') THEN 'lockstep_routine'::regrole
              ELSE 'lockstep_library'::regrole END AS owner) target
          WHERE p.oid >= 16384 AND prokind IN ('f', 'p') AND prorettype <> 'event_trigger'::regtype
            AND (prosecdef, proowner) <> (target.is_definer, target.owner)
            AND NOT (lanname IN ('c', 'internal') AND provolatile = 'i')
            AND concat(probin) !~ '/(pageinspect|pg_prewarm|pg_repack|pg_stat_statements|pg_surgery|pgrowlocks)$'
            AND (has_function_privilege('operator', p.oid, 'EXECUTE')
              OR has_function_privilege('lockstep_procedure', p.oid, 'EXECUTE'))
            AND has_schema_privilege('operator', n.oid, 'USAGE') AND nspname <> 'lockstep_roles'
            AND NOT (proowner = 'lockstep_agent'::regrole AND nspname ~ '^(lockstep|pg_temp)')
        LOOP
          -- Without the REVOKE, clients could use the owner's privilege through query_to_xml.
          EXECUTE format('ALTER ROUTINE %1$s OWNER TO %2$s; ALTER ROUTINE %1$s SECURITY %3$s;'
              || 'REVOKE ALL ON ROUTINE %1$s FROM lockstep_library',
            routine.signature, routine.owner, CASE WHEN routine.is_definer THEN 'DEFINER' ELSE 'INVOKER' END);
        END LOOP;
        -- A procedure that commits runs with its caller's privileges, so no client role may call it.
        FOR routine IN
          SELECT oid::regprocedure AS signature, prosecdef FROM pg_proc
          WHERE oid >= 16384 AND prokind = 'p' AND proowner::regrole::text IN ('lockstep_routine', 'lockstep_library')
            AND CASE WHEN prosecdef THEN 'lockstep_procedure'::regrole IN (SELECT grantee FROM aclexplode(proacl))
              ELSE has_function_privilege('operator', oid, 'EXECUTE') END
        LOOP
          EXECUTE format(CASE WHEN routine.prosecdef
            THEN 'REVOKE ALL ON PROCEDURE %1$s FROM lockstep_procedure;'
              || 'GRANT EXECUTE ON PROCEDURE %1$s TO lockstep_routine'
            ELSE 'REVOKE ALL ON PROCEDURE %1$s FROM PUBLIC, lockstep_routine, lockstep_app, operator, application, reader CASCADE;'
              || 'GRANT EXECUTE ON PROCEDURE %1$s TO lockstep_procedure' END, routine.signature);
        END LOOP;
      END $$;
      """;

  /** Whether an earlier release has installed the isolation function. */
  static final String IS_OUTDATED =
      "strpos(prosrc, 'session_replication_role') = 0 FROM pg_proc WHERE oid ="
          + " 'lockstep_isolation.isolate_routines'::regproc";

  private static final String CREATE_EVENT_TRIGGER =
      """
      -- CREATE OR REPLACE requires EXECUTE, which isolate_routines revokes within the same command.
      CREATE FUNCTION lockstep_isolation.allow_replacement() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
      DECLARE
        signature regprocedure;
      BEGIN
        FOR signature IN
          SELECT oid FROM pg_proc
          WHERE oid >= 16384 AND prokind = 'p' AND NOT prosecdef AND proowner = 'lockstep_routine'::regrole
            AND strpos(lower(current_query()), lower(proname)) > 0
        LOOP
          EXECUTE format('GRANT EXECUTE ON PROCEDURE %s TO lockstep_routine', signature);
        END LOOP;
      END $$;
      CREATE EVENT TRIGGER lockstep_allow_replacement ON ddl_command_start
      WHEN TAG IN ('CREATE PROCEDURE') EXECUTE FUNCTION lockstep_isolation.allow_replacement();
      CREATE FUNCTION lockstep_isolation.assign_owner() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        IF session_user = 'lockstep_procedure' THEN
          REASSIGN OWNED BY lockstep_procedure TO lockstep_routine;
        END IF;
      END $$;
      CREATE EVENT TRIGGER lockstep_assign_owner ON ddl_command_end
      EXECUTE FUNCTION lockstep_isolation.assign_owner();
      CREATE EVENT TRIGGER lockstep_isolate_routines ON ddl_command_end
      WHEN TAG IN ('CREATE FUNCTION', 'ALTER FUNCTION', 'CREATE PROCEDURE', 'ALTER PROCEDURE',
        'ALTER ROUTINE', 'CREATE EXTENSION', 'ALTER EXTENSION', 'GRANT', 'DROP OWNED')
      EXECUTE FUNCTION lockstep_isolation.isolate_routines();
      -- Fires the trigger for the existing routines.
      GRANT USAGE, CREATE ON SCHEMA public TO lockstep_routine;
      """;

  /**
   * PostgreSQL ignores SECURITY DEFINER for the OID of a built-in function, so copies replace them.
   * Those that export a schema or database get no copy, because they would omit sharded tables.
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
          .replace("{condition}", RoutineGraph.IS_QUERY_FUNCTION);

  private RoutineRole() {}

  static void createRole(Connection superuser) throws SQLException {
    Jdbc.execute(superuser, CREATE_ROLES + CREATE_PROCEDURE_VIEW + REPLACE_QUERY_FUNCTIONS);
  }

  /** Requires the {@link ClientRoles}. */
  static void createEventTriggers(Connection superuser) throws SQLException {
    Jdbc.execute(superuser, CREATE_ISOLATION_FUNCTION + CREATE_EVENT_TRIGGER);
  }
}
