package dev.lockstep.postgres.table;

/**
 * Event triggers that keep a direct client from disabling or dropping the triggers of a moving
 * partition. After the handoff, only those triggers keep a write from being lost.
 */
final class MoveTriggerGuard {
  static final String IS_OUTDATED =
      """
      NOT EXISTS (SELECT FROM pg_proc
        WHERE oid = to_regproc('lockstep_isolation.guard_move_triggers') AND prosrc ~ 'pg_xact_status')
      """;

  /**
   * Only the source of a move has the function that refuses direct writes. The connections of a
   * change have its work namespace as their application_name. A visible tuple whose writer is in
   * progress is this transaction's own; a later id alone can be that of another, committed one.
   */
  static final String INSTALL_SCRIPT =
      """
      CREATE OR REPLACE FUNCTION lockstep_isolation.guard_move_triggers() RETURNS event_trigger
      LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        prefix text;
        is_modified boolean;
      BEGIN
        FOR prefix IN SELECT nspname || '_' FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
            WHERE proname = 'capture_direct_writes' AND nspname ~ '^lockstep_t[0-9]+_w[0-9]+$'
              AND nspname <> current_setting('application_name') LOOP
          IF tg_event = 'sql_drop' THEN
            is_modified := EXISTS (
              SELECT FROM pg_event_trigger_dropped_objects() WHERE starts_with(address_names[3], prefix));
          ELSE
            is_modified := EXISTS (
              SELECT FROM pg_trigger WHERE starts_with(tgname, prefix) AND tgenabled <> 'A'
                AND CASE WHEN age(xmin) <= 0 THEN pg_xact_status((pg_current_xact_id()::text::bigint
                  + age(pg_current_xact_id()::xid) - age(xmin))::text::xid8) = 'in progress' END);
          END IF;
          IF is_modified THEN
            RAISE object_in_use USING
              MESSAGE = 'cannot disable or drop the triggers of a change that moves partitions',
              HINT = 'Repeat the statement after the change.';
          END IF;
        END LOOP;
      END $$;
      DROP EVENT TRIGGER IF EXISTS lockstep_guard_move_triggers;
      DROP EVENT TRIGGER IF EXISTS lockstep_guard_move_trigger_drops;
      CREATE EVENT TRIGGER lockstep_guard_move_triggers ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
      EXECUTE FUNCTION lockstep_isolation.guard_move_triggers();
      CREATE EVENT TRIGGER lockstep_guard_move_trigger_drops ON sql_drop WHEN TAG IN ('DROP TRIGGER')
      EXECUTE FUNCTION lockstep_isolation.guard_move_triggers();
      ALTER EVENT TRIGGER lockstep_guard_move_triggers ENABLE ALWAYS;
      ALTER EVENT TRIGGER lockstep_guard_move_trigger_drops ENABLE ALWAYS;
      """;

  private MoveTriggerGuard() {}
}
