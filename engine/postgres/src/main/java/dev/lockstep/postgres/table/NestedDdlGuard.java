package dev.lockstep.postgres.table;

import dev.lockstep.sql.SharedDefinitions;

/**
 * Event triggers that refuse DDL on a shared object inside a client's routine or DO block, which
 * runs on one shard. A gateway sets {@link SharedDefinitions#COMPARED_SETTING} for a statement
 * whose effect it compares between the shards.
 */
final class NestedDdlGuard {
  /** Also true for the function of release 0.2.0. */
  static final String IS_MISSING =
      "NOT EXISTS (SELECT FROM pg_proc WHERE oid ="
          + " to_regproc('lockstep_isolation.refuse_nested_ddl') AND prosrc ~ 'current_query')";

  /**
   * The call stack of a top-level statement has one line, for this function. A comparison covers
   * neither privileges nor sharded tables. An aggregate or operator can exist on one shard unless
   * the others would resolve its name to another one. Only DO and CALL can create an operator,
   * because the agent counts no other statement's routines as DDL. The trigger's name orders it
   * first.
   */
  static final String INSTALL_SCRIPT =
      """
      DROP EVENT TRIGGER IF EXISTS lockstep_abort_nested_ddl;
      DROP EVENT TRIGGER IF EXISTS lockstep_abort_nested_drop;
      CREATE OR REPLACE FUNCTION lockstep_isolation.refuse_nested_ddl() RETURNS event_trigger
      LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        call_stack text;
        description text;
        is_compared boolean := current_setting('{setting}', true) IS NOT DISTINCT FROM 'on';
        shared_catalogs regclass[] := '{pg_type,pg_proc,pg_cast,pg_collation,pg_extension}';
      BEGIN
        GET DIAGNOSTICS call_stack = PG_CONTEXT;
        IF session_user NOT IN ('operator', 'application', 'reader', 'lockstep_procedure')
          OR strpos(call_stack, chr(10)) = 0 THEN
          RETURN;
        ELSIF tg_event = 'sql_drop' THEN
          SELECT concat_ws(' ', object_type, object_identity) INTO description
          FROM pg_event_trigger_dropped_objects()
          WHERE NOT is_temporary AND (address_names[1] ~ '^lockstep_t[0-9]'
            OR (NOT is_compared AND original AND object_type <> 'aggregate'
              AND (classid = ANY (shared_catalogs) OR object_type IN ('composite type', 'domain constraint'))))
          ORDER BY original DESC LIMIT 1;
        ELSE
          SELECT coalesce(object_type || ' ' || object_identity, 'the privileges of a ' || lower(object_type))
          INTO description FROM pg_event_trigger_ddl_commands()
          WHERE NOT in_extension AND schema_name IS DISTINCT FROM 'pg_temp' AND CASE
            WHEN tg_tag IN ('COMMENT', 'SECURITY LABEL') THEN false
            WHEN objid IS NULL THEN lower(object_type) ~ '^(function|procedure|routine|type|domain)s?$'
            WHEN object_type = 'operator' THEN current_query() !~* '^(\\s|--[^\\n]*\\n|/\\*([^*]|\\*+[^*/])*\\*+/)*(do|call)\\M' OR EXISTS (
              SELECT FROM pg_operator a JOIN pg_operator b USING (oprname) WHERE a.oid = objid AND b.oid <> objid)
            WHEN object_type = 'aggregate' THEN EXISTS (
              SELECT FROM pg_proc a JOIN pg_proc b USING (proname) WHERE a.oid = objid AND b.oid <> objid)
            ELSE NOT is_compared
              AND (classid = ANY (shared_catalogs) OR object_type ~ '^(composite type|domain constraint)') END
          LIMIT 1;
        END IF;
        IF description IS NOT NULL THEN
          RAISE feature_not_supported USING
            MESSAGE = format('%s in a routine or DO block would affect one shard only: %s', tg_tag, description),
            HINT = CASE WHEN tg_tag ~ 'OPERATOR' THEN 'Use a DO block, and a name that no other operator has.'
              ELSE 'Send the DDL as a statement of its own.' END;
        END IF;
      END $$;
      CREATE EVENT TRIGGER lockstep_abort_nested_ddl ON ddl_command_end
      EXECUTE FUNCTION lockstep_isolation.refuse_nested_ddl();
      CREATE EVENT TRIGGER lockstep_abort_nested_drop ON sql_drop
      EXECUTE FUNCTION lockstep_isolation.refuse_nested_ddl();
      """
          .replace("{setting}", SharedDefinitions.COMPARED_SETTING);

  private NestedDdlGuard() {}
}
