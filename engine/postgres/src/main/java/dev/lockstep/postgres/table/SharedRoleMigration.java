package dev.lockstep.postgres.table;

import dev.lockstep.sql.query.RoutineGraph;

/**
 * The SQL that gives the {@link ClientRoles} the access that clients had when they all logged in as
 * lockstep_app, with the privileges of the owner lockstep_routine.
 */
final class SharedRoleMigration {
  /** The query functions are omitted, because they would run a client's text as the owner. */
  static final String COPY_GRANTS =
      """
      DO $$
      DECLARE
        script text;
      BEGIN
        FOR script IN
          WITH target(kind, object, column_list, namespace_oid, acl) AS (
            SELECT 'SCHEMA', quote_ident(nspname), '', oid, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace
            UNION ALL
            SELECT 'TABLE', oid::regclass::text, '', relnamespace,
              coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
            FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
            UNION ALL
            SELECT 'TABLE', oid::regclass::text, format('(%I)', attname), relnamespace, attacl
            FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE attacl IS NOT NULL AND NOT attisdropped
            UNION ALL
            SELECT 'ROUTINE', oid::regprocedure::text, '', pronamespace, proacl FROM pg_proc
            WHERE proacl IS NOT NULL AND NOT {is query function}
          )
          SELECT format('GRANT %s %s ON %s %s TO application%s', privilege_type, column_list, kind, object,
            CASE WHEN privilege_type = 'SELECT' OR kind = 'SCHEMA' THEN ', reader' END)
          FROM target, aclexplode(CASE WHEN cardinality(acl) > 0 THEN acl END)
          WHERE grantee IN ('lockstep_routine'::regrole, 'lockstep_app'::regrole)
            AND namespace_oid::regnamespace::text !~ '^(lockstep(_|$)|pg_(toast_)?temp)'
            AND privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'DELETE', 'USAGE', 'EXECUTE')
          UNION ALL
          SELECT format('REVOKE EXECUTE ON ROUTINE %1$s FROM PUBLIC; GRANT EXECUTE ON ROUTINE %1$s TO %2$s',
            oid::regprocedure, CASE WHEN {is query function} THEN 'lockstep_routine' ELSE 'application' END)
          FROM pg_proc WHERE (proowner = 'lockstep_routine'::regrole OR {is query function})
            AND has_function_privilege('public', oid, 'EXECUTE')
        LOOP
          EXECUTE script;
        END LOOP;
      END $$;
      """
          .replace("{is query function}", RoutineGraph.IS_QUERY_FUNCTION);

  /**
   * Creates a function that exists until {@link #MIGRATE_POLICIES} has run it. Without FORCE ROW
   * LEVEL SECURITY the clients were exempt. With it, policies and defaults saw the old role name,
   * which stored rows contain.
   */
  static final String PREPARE_POLICIES =
      """
      CREATE FUNCTION lockstep_isolation.map_role_names(expression text) RETURNS text RETURN (
        SELECT string_agg(CASE WHEN token[1] IN ('CURRENT_USER', 'CURRENT_ROLE', 'SESSION_USER', 'USER')
          THEN format($$(CASE WHEN %1$s IN ('operator', 'application', 'reader') THEN 'lockstep_app' ELSE %1$s END)$$, token[1])
          ELSE token[1] END, '' ORDER BY token_index)
        FROM regexp_matches(expression, $$'[^']*'|"[^"]*"|\\w+|.$$, 'g') WITH ORDINALITY tokens(token, token_index));
      CREATE FUNCTION lockstep_isolation.migrate_policies() RETURNS void LANGUAGE plpgsql AS $$
      DECLARE
        script text;
      BEGIN
        FOREACH script IN ARRAY ARRAY(
          SELECT format('CREATE POLICY lockstep_owner_exemption ON %s TO application, reader USING (true)', oid::regclass)
          FROM pg_class WHERE relrowsecurity AND NOT relforcerowsecurity AND relowner = 'lockstep_routine'::regrole
          UNION ALL
          SELECT format('ALTER POLICY %I ON %s %s (%s)', polname, polrelid::regclass, clause, migrated)
          FROM pg_policy JOIN pg_class c ON c.oid = polrelid,
            LATERAL (VALUES ('USING', polqual), ('WITH CHECK', polwithcheck)) part(clause, tree),
            pg_get_expr(tree, polrelid) expression, LATERAL (SELECT CASE
              WHEN relforcerowsecurity OR relowner <> 'lockstep_routine'::regrole
                THEN lockstep_isolation.map_role_names(expression)
              WHEN NOT polpermissive THEN 'CURRENT_USER IN (''application'', ''reader'') OR ' || expression
            END) result(migrated)
          WHERE relrowsecurity AND migrated <> expression
          UNION ALL
          SELECT format('ALTER POLICY %I ON %s TO application, reader, %s', polname, polrelid::regclass,
            array_to_string(polroles::regrole[], ', '))
          FROM pg_policy WHERE polroles && ARRAY['lockstep_routine', 'lockstep_app']::regrole[]::oid[]
            AND polrelid::regclass::text !~ '^lockstep_'
          UNION ALL
          SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', adrelid::regclass, attname, migrated)
          FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_class c ON c.oid = adrelid,
            pg_get_expr(adbin, adrelid) expression, lockstep_isolation.map_role_names(expression) migrated
          WHERE relrowsecurity AND (relforcerowsecurity OR relowner <> 'lockstep_routine'::regrole)
            AND migrated <> expression)
        LOOP
          EXECUTE script;
        END LOOP;
      END $$;
      """;

  static final String MIGRATE_POLICIES =
      """
      DO $$
      BEGIN
        IF to_regproc('lockstep_isolation.migrate_policies') IS NOT NULL THEN
          PERFORM lockstep_isolation.migrate_policies();
          DROP FUNCTION lockstep_isolation.migrate_policies, lockstep_isolation.map_role_names;
        END IF;
      END $$;
      """;

  private SharedRoleMigration() {}
}
