package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.sql.query.RoutineGraph;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Keeps a routine that the {@link RoutineRole} has made SECURITY DEFINER from giving its callers
 * further privileges. Its default EXECUTE grant, to application or for a library to PUBLIC, exists
 * only while the grantees could run its body themselves. See journal/routine-grants.md.
 */
final class RoutineGrants {
  /**
   * The flags: {@code definer}, its author declared SECURITY DEFINER; {@code explicit}, a GRANT has
   * given it to application or PUBLIC; {@code revoked}, the default grant is suspended.
   */
  private static final String CREATE_FLAGS =
      """
      CREATE TABLE lockstep_isolation.routine_flag_v1 (routine_oid oid, flag text, PRIMARY KEY (routine_oid, flag));
      CREATE VIEW lockstep_isolation.default_grant AS
      SELECT oid, CASE proowner WHEN to_regrole('lockstep_routine') THEN 'application' ELSE 'public' END AS grantee
      FROM pg_proc
      WHERE oid >= 16384 AND (prosecdef OR prokind = 'a') AND pronamespace <> to_regnamespace('lockstep_isolation')
        AND proowner IN (to_regrole('lockstep_routine'), to_regrole('lockstep_library'))
        AND oid NOT IN (SELECT routine_oid FROM lockstep_isolation.routine_flag_v1 WHERE flag <> 'revoked');
      CREATE FUNCTION lockstep_isolation.split_words(code text) RETURNS text[]
        RETURN array_remove(regexp_split_to_array(lower(code COLLATE "C"), '[^a-z0-9_\\u0080-\\U0010ffff]+'), '');
      """;

  /**
   * Lists the objects through which the routine role can do more than a login. A body counts as
   * using every object whose name it contains. The statistics views show rows by the privileges of
   * the current role. A prepared transaction can hold a lock on the view that this one replaces.
   */
  private static final String CREATE_PRIVILEGED_VIEW =
      """
      DO $$ BEGIN DROP VIEW IF EXISTS lockstep_isolation.privileged_object;
        EXCEPTION WHEN lock_not_available THEN NULL; END $$;
      CREATE VIEW lockstep_isolation.privileged_object_v2 AS
      WITH RECURSIVE client(login) AS (
        VALUES ('application'::name), ('reader')
      ), routine AS MATERIALIZED (
        SELECT p.oid, lanname, probin, CASE WHEN lanname IN ('sql', 'plpgsql')
          THEN coalesce(pg_get_function_sqlbody(p.oid), prosrc) END AS body
        FROM lockstep_isolation.default_grant JOIN pg_proc p USING (oid) JOIN pg_language l ON l.oid = prolang
      ), relation AS MATERIALIZED (
        SELECT oid, relname, relkind, relrowsecurity FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
          AND has_table_privilege('lockstep_routine', oid, 'SELECT, INSERT, UPDATE, DELETE')
      ), denied(login, oid, name) AS (
        SELECT login, oid, relname FROM client, relation
        WHERE relrowsecurity OR NOT has_table_privilege(login, oid, 'SELECT')
        UNION ALL
        SELECT login, oid, relname FROM client, pg_class
        WHERE relname IN ('pg_stats', 'pg_stats_ext', 'pg_stats_ext_exprs')
        UNION ALL
        SELECT login, oid, proname FROM client, pg_proc
        WHERE proacl IS NOT NULL AND prorettype <> 'trigger'::regtype AND NOT has_function_privilege(login, oid, 'EXECUTE')
          AND has_function_privilege('lockstep_routine', oid, 'EXECUTE')
          AND (login = 'reader' OR (oid, 'revoked') NOT IN (TABLE lockstep_isolation.routine_flag_v1))
        UNION ALL
        SELECT login, oid, nspname FROM client, pg_namespace
        WHERE nspname !~ '^pg_' AND has_schema_privilege('lockstep_routine', oid, 'USAGE')
          AND NOT has_schema_privilege(login, oid, 'USAGE')
      ), body_word AS (
        SELECT DISTINCT oid, unnest(lockstep_isolation.split_words(body))::name AS word FROM routine
      ), name_reference AS (
        SELECT body_word.oid, target.oid AS target_oid FROM body_word JOIN (
          SELECT oid, relname FROM relation
          UNION SELECT oid, name FROM denied
          UNION SELECT oid, proname FROM pg_proc WHERE oid >= 16384
          UNION SELECT oid, typname FROM pg_type WHERE oid >= 16384 AND typelem = 0
        ) target(oid, name) ON word = (lockstep_isolation.split_words(name))[1]::name
      ), dependency(oid, target_oid) AS MATERIALIZED (
        TABLE name_reference
        UNION ALL
        SELECT routine.oid, o.oid FROM routine, pg_operator o
        WHERE o.oid >= 16384 AND (SELECT prosecdef FROM pg_proc WHERE oid = oprcode) AND strpos(body, oprname) > 0
        UNION ALL
        SELECT objid, refobjid FROM pg_depend WHERE refobjid >= 16384 AND CASE
          WHEN refclassid <> 'pg_class'::regclass THEN classid <> 'pg_trigger'::regclass
          WHEN classid = 'pg_rewrite'::regclass THEN (SELECT reloptions::text ~ 'security_invoker'
            FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class WHERE r.oid = objid)
          ELSE classid IN ('pg_proc'::regclass, 'pg_attrdef'::regclass) END
        UNION ALL
        SELECT refobjid, objid FROM pg_depend WHERE refobjid >= 16384 AND CASE classid
          WHEN 'pg_cast'::regclass THEN refclassid = 'pg_type'::regclass
          ELSE deptype IN ('a', 'i')
            AND classid IN ('pg_rewrite'::regclass, 'pg_attrdef'::regclass, 'pg_constraint'::regclass) END
      ), privileged(login, oid) AS (
        (SELECT login, oid FROM denied
        UNION
        SELECT login, oid FROM client, routine WHERE CASE
          WHEN body IS NULL THEN lanname <> 'internal' AND concat(probin) !~ '/({libraries})$'
          ELSE body ~* '\\mexecute\\M'
            OR regexp_replace(body, $$'[^']*'|"[^"]*"|--[^\\n\\r]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/$$, ' ', 'g')
              ~* '\\m(alter|analy[sz]e|cluster|comment\\s+on|create|drop|grant|refresh|reindex|revoke|setval|truncate)\\M' END
        UNION
        SELECT login, r.oid
        FROM client, name_reference r JOIN body_word USING (oid) JOIN relation ON relation.oid = target_oid
        WHERE word IN ('insert', 'update', 'delete', 'nextval') AND CASE
          WHEN relkind = 'S' THEN word = 'nextval' AND NOT has_sequence_privilege(login, target_oid, 'USAGE, UPDATE')
          WHEN word <> 'nextval' THEN NOT has_table_privilege(login, target_oid, word) END)
        UNION
        SELECT login, dependency.oid FROM privileged JOIN dependency ON target_oid = privileged.oid
        WHERE dependency.oid NOT IN (SELECT routine_oid FROM lockstep_isolation.routine_flag_v1 WHERE flag <> 'revoked')
      )
      TABLE privileged;
      """
          .replace("{libraries}", RoutineGraph.TABLE_FREE_LIBRARIES);

  static final String CREATE_TUPLE_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION lockstep_isolation.record_routine_tuples() RETURNS event_trigger
      LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        -- Without one of these words, parse_grantees finds no grantee of a routine.
        PERFORM set_config('lockstep.routine_tuples', CASE WHEN current_query() ~* '\\m(all|execute)\\M'
          THEN ARRAY(SELECT ctid FROM pg_proc WHERE oid >= 16384)::text ELSE '{}' END, true);
      END $$;
      """;

  /**
   * PostgreSQL reports neither the objects nor the grantees of a GRANT or REVOKE. It writes a new
   * pg_proc tuple for each object, and the statement ends with the grantees.
   *
   * <p>The default grant to application stands for PostgreSQL's to PUBLIC, so a statement that
   * names PUBLIC replaces it. Nothing restores a default grant that lacks the flag {@code revoked}.
   * A default privilege that names application is also given to lockstep_named_default, which has
   * no member. That marks the routines that a REVOKE from PUBLIC leaves to application. A restore
   * names the routine role in its statements, and sets the mark by itself.
   *
   * <p>It sets session_replication_role like {@link RoutineRole#CREATE_ISOLATION_FUNCTION}.
   */
  static final String CREATE_FLAG_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION lockstep_isolation.flag_routines() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp SET session_replication_role = origin AS $$
      DECLARE
        command record;
        routine record;
        grantees text[];
        prefix text := 'ALTER DEFAULT PRIVILEGES FOR ROLE lockstep_routine'
          || CASE WHEN current_query() ~* '\\min\\s+schema\\M' THEN ' IN SCHEMA public' ELSE '' END;
        mark aclitem := makeaclitem('lockstep_named_default'::regrole, 'lockstep_routine'::regrole, 'EXECUTE', false);
      BEGIN
        FOR command IN
          SELECT objid FROM pg_event_trigger_ddl_commands() WHERE concat(schema_name) !~ '^lockstep(_|$)'
            AND lower(object_type) ~ '^(function|procedure|routine)s?$' AND NOT (in_extension AND objid IS NULL)
        LOOP
          SET LOCAL session_replication_role = replica;
          IF tg_tag = 'ALTER DEFAULT PRIVILEGES' THEN
            IF 'application' = ANY (lockstep_isolation.parse_grantees(current_query(), 'revoke')) THEN
              EXECUTE prefix || ' REVOKE EXECUTE ON ROUTINES FROM lockstep_named_default';
            ELSIF 'application' = ANY (lockstep_isolation.parse_grantees(current_query(), 'grant'))
              AND current_query() !~ 'FOR ROLE lockstep_routine' THEN
              EXECUTE prefix || ' GRANT EXECUTE ON ROUTINES TO lockstep_named_default';
            END IF;
            IF 'public' = ANY (lockstep_isolation.parse_grantees(current_query(), 'revoke'))
              AND prefix !~ 'IN SCHEMA' THEN
              IF NOT EXISTS (SELECT FROM pg_default_acl WHERE defaclnamespace = 0 AND defaclacl @> mark) THEN
                EXECUTE prefix || ' REVOKE EXECUTE ON ROUTINES FROM application';
              END IF;
            ELSIF 'public' = ANY (lockstep_isolation.parse_grantees(current_query(), 'grant')) THEN
              EXECUTE format('%1$s REVOKE EXECUTE ON ROUTINES FROM PUBLIC; %1$s GRANT EXECUTE ON ROUTINES TO application', prefix);
            END IF;
          ELSIF tg_tag IN ('GRANT', 'REVOKE') THEN
            grantees := lockstep_isolation.parse_grantees(current_query(), tg_tag);
            FOR routine IN
              SELECT oid, proowner FROM pg_proc
              WHERE oid >= 16384 AND grantees && '{application,public}' AND age(xmin) <= 0
                AND ctid NOT IN (SELECT unnest(current_setting('lockstep.routine_tuples')::tid[]))
                AND (oid, 'explicit') NOT IN (TABLE lockstep_isolation.routine_flag_v1)
                -- No client can call a trigger function. Its grant shows that it does not exceed application.
                AND (prorettype <> 'trigger'::regtype OR tg_tag = 'GRANT' OR 'application' = ANY (grantees))
                AND (NOT coalesce(proacl @> mark, false) OR tg_tag = 'GRANT' OR 'application' = ANY (grantees))
            LOOP
              DELETE FROM lockstep_isolation.routine_flag_v1 WHERE (routine_oid, flag) = (routine.oid, 'revoked');
              IF 'application' <> ALL (grantees) AND routine.proowner = 'lockstep_routine'::regrole THEN
                EXECUTE format('REVOKE EXECUTE ON ROUTINE %s FROM application CASCADE', routine.oid::regprocedure);
              END IF;
              IF tg_tag = 'GRANT' THEN
                INSERT INTO lockstep_isolation.routine_flag_v1 VALUES (routine.oid, 'explicit');
              END IF;
            END LOOP;
          ELSIF tg_tag ~ '^CREATE' OR current_query() ~* '\\msecurity\\s+(definer|invoker)\\M' THEN
            DELETE FROM lockstep_isolation.routine_flag_v1 WHERE (routine_oid, flag) = (command.objid, 'definer');
            INSERT INTO lockstep_isolation.routine_flag_v1
            SELECT oid, 'definer' FROM pg_proc WHERE oid = command.objid AND prosecdef;
          END IF;
        END LOOP;
      END $$;
      """;

  /**
   * Event triggers fire in the order of their names, so this one precedes the conversion to
   * SECURITY DEFINER.
   */
  private static final String CREATE_FLAG_TRIGGER =
      "CREATE ROLE lockstep_named_default;"
          + CREATE_TUPLE_FUNCTION
          + """
          CREATE EVENT TRIGGER lockstep_record_routine_tuples ON ddl_command_start
          WHEN TAG IN ('GRANT', 'REVOKE') EXECUTE FUNCTION lockstep_isolation.record_routine_tuples();
          CREATE FUNCTION lockstep_isolation.parse_grantees(script text, command text) RETURNS text[] RETURN ARRAY(
            SELECT CASE WHEN name[1] ~ '^"' THEN btrim(name[1], '"') ELSE lower(name[1]) END
            FROM regexp_replace(script, $$("[^"]*")|--[^\\n\\r]*|/\\*(?:[^*]|\\*+[^*/])*\\*+/$$, '\\1 ', 'g') code,
              regexp_matches(code, '\\m' || command || $$\\s+(?:all|execute)\\M(?:[^;"]|"[^"]*")*$$
                || $$\\m(?:to|from)\\M((?:[^;"]|"[^"]*")*)$$, 'gi') clause,
              regexp_matches(regexp_replace(clause[1], '\\mgranted\\s+by\\M.*', '', 'i'), '(?:"[^"]*")+|[^\\s,"]+', 'g') name);
          """
          + CREATE_FLAG_FUNCTION
          + """
          DROP EVENT TRIGGER IF EXISTS lockstep_flag_routines;
          CREATE EVENT TRIGGER lockstep_flag_routines ON ddl_command_end
          WHEN TAG IN ('CREATE FUNCTION', 'ALTER FUNCTION', 'CREATE PROCEDURE', 'ALTER PROCEDURE',
            'ALTER ROUTINE', 'GRANT', 'REVOKE', 'ALTER DEFAULT PRIVILEGES')
          EXECUTE FUNCTION lockstep_isolation.flag_routines();
          """;

  /**
   * PostgreSQL checks no EXECUTE privilege when a trigger fires, so that DDL is refused. The
   * planner underestimates the rows of the view, and its nested loops would be quadratic.
   */
  private static final String CREATE_GRANT_TRIGGER =
      """
      CREATE OR REPLACE FUNCTION lockstep_isolation.update_grants() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE NOT in_extension AND coalesce(
          schema_name !~ '^(lockstep(_|$)|pg_temp)', session_user <> 'lockstep_agent' OR current_query() !~ 'lockstep'))
        THEN
          PERFORM lockstep_isolation.apply_default_grants();
        END IF;
      END $$;
      CREATE OR REPLACE FUNCTION lockstep_isolation.apply_default_grants() RETURNS void
      LANGUAGE plpgsql SET session_replication_role = replica SET jit = off SET enable_nestloop = off AS $$
      DECLARE
        routine record;
        hint text;
      BEGIN
        DELETE FROM lockstep_isolation.routine_flag_v1
        WHERE NOT EXISTS (SELECT FROM pg_proc WHERE oid = routine_oid)
          OR (flag = 'revoked' AND (routine_oid, 'explicit') IN (TABLE lockstep_isolation.routine_flag_v1));
        FOR routine IN
          SELECT oid, oid::regprocedure AS signature, grantee,
            coalesce(grantee IS NOT NULL AND 'application' = ANY (logins), false) AS exceeds_application,
            coalesce(grantee = 'public' AND logins IS NOT NULL, false) AS exceeds_public,
            (oid, 'revoked') IN (TABLE lockstep_isolation.routine_flag_v1) AS is_revoked,
            coalesce(to_regrole(grantee), 0) IN (
              SELECT acl.grantee FROM aclexplode(nullif(coalesce(proacl, acldefault('f', proowner)), '{}')) acl) AS is_granted
          FROM pg_proc LEFT JOIN lockstep_isolation.default_grant USING (oid) LEFT JOIN (
            SELECT oid, array_agg(login) AS logins FROM lockstep_isolation.privileged_object_v2 GROUP BY oid
          ) privileged USING (oid)
          WHERE oid >= 16384 AND (prosecdef OR prokind = 'a')
        LOOP
          hint := format('To allow that, run GRANT EXECUTE ON ROUTINE %s TO application.', routine.signature);
          IF NOT (routine.exceeds_application OR routine.exceeds_public) THEN
            IF routine.is_revoked THEN
              EXECUTE format('GRANT EXECUTE ON ROUTINE %s TO application', routine.signature);
              DELETE FROM lockstep_isolation.routine_flag_v1 WHERE (routine_oid, flag) = (routine.oid, 'revoked');
            END IF;
          ELSIF routine.exceeds_application AND EXISTS (SELECT FROM pg_trigger WHERE tgfoid = routine.oid) THEN
            RAISE insufficient_privilege USING HINT = hint, MESSAGE = format(
              'trigger function %s would run with privileges that the login application lacks', routine.signature);
          ELSIF routine.is_granted THEN
            EXECUTE format('REVOKE EXECUTE ON ROUTINE %s FROM %s', routine.signature, routine.grantee);
            IF routine.exceeds_public THEN
              EXECUTE format('GRANT EXECUTE ON ROUTINE %s TO lockstep_routine WITH GRANT OPTION', routine.signature);
            ELSE
              INSERT INTO lockstep_isolation.routine_flag_v1 VALUES (routine.oid, 'revoked') ON CONFLICT DO NOTHING;
            END IF;
            RAISE NOTICE 'application cannot call %, which could exceed the privileges of its caller',
              routine.signature USING HINT = hint;
          END IF;
        END LOOP;
      END $$;
      DROP EVENT TRIGGER IF EXISTS lockstep_update_grants;
      CREATE EVENT TRIGGER lockstep_update_grants ON ddl_command_end
      EXECUTE FUNCTION lockstep_isolation.update_grants();
      """;

  /** Existing triggers keep working. The built-in functions write without a table privilege. */
  private static final String RESTRICT_EXISTING_ROUTINES =
      """
      INSERT INTO lockstep_isolation.routine_flag_v1
      SELECT oid, 'explicit' FROM lockstep_isolation.default_grant WHERE oid IN (SELECT tgfoid FROM pg_trigger)
        OR (grantee = 'application' AND has_function_privilege('public', oid, 'EXECUTE'));
      DO $$
      BEGIN
        EXECUTE (
          SELECT format('GRANT EXECUTE ON FUNCTION %1$s TO lockstep_app, lockstep_routine;'
            || 'REVOKE EXECUTE ON FUNCTION %1$s FROM PUBLIC', string_agg(oid::regprocedure::text, ', '))
          FROM pg_proc WHERE oid < 16384
            AND proname IN ('lo_creat', 'lo_create', 'lo_from_bytea', 'pg_logical_emit_message'));
      END $$
      """;

  /**
   * Must not fail, or the primary would never serve. Existing triggers keep working, and the next
   * DDL statement applies the grants if a prepared transaction has locked a routine.
   */
  private static final String RESTRICT_AFTER_UPGRADE =
      """
      DO $$
      BEGIN
        INSERT INTO lockstep_isolation.routine_flag_v1
        SELECT oid, 'explicit' FROM lockstep_isolation.privileged_object_v2
        WHERE login = 'application' AND oid IN (SELECT tgfoid FROM pg_trigger) ON CONFLICT DO NOTHING;
        BEGIN
          PERFORM lockstep_isolation.apply_default_grants();
        EXCEPTION WHEN lock_not_available THEN NULL;
        END;
      END $$
      """;

  private RoutineGrants() {}

  /** Installs the event triggers, or replaces those of release 0.2.0. The flags stay. */
  static void installEventTriggers(Connection superuser) throws SQLException {
    String script = CREATE_PRIVILEGED_VIEW + CREATE_FLAG_TRIGGER + CREATE_GRANT_TRIGGER;
    if (isMissing(superuser, "lockstep_isolation.routine_flag_v1")) {
      Jdbc.execute(superuser, CREATE_FLAGS + script + RESTRICT_EXISTING_ROUTINES);
    } else if (isMissing(superuser, "lockstep_isolation.privileged_object_v2")) {
      Jdbc.execute(superuser, script + RESTRICT_AFTER_UPGRADE);
    }
  }

  private static boolean isMissing(Connection connection, String relation) throws SQLException {
    return Jdbc.queryOne(
        connection, "SELECT to_regclass(?) IS NULL", row -> row.getBoolean(1), relation);
  }
}
