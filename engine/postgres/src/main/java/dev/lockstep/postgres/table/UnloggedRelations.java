package dev.lockstep.postgres.table;

import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresLogin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;

/**
 * Makes the clients' UNLOGGED tables and sequences logged. Standbys would lack their rows, and a
 * primary always stops without a checkpoint, which empties them.
 */
public final class UnloggedRelations {
  private static final String IS_UNLOGGED =
      """
      relpersistence = 'u' AND (relkind = 'S'
        OR (relkind = 'r' AND relnamespace::regnamespace::text !~ '^lockstep(_[a-z0-9_]+)?$'))
      """;

  /** The nested ALTER fires the trigger again, which then finds a logged relation. */
  private static final String CREATE_EVENT_TRIGGER =
      """
      DO $install$
      BEGIN
        IF to_regproc('lockstep_isolation.set_logged') IS NULL THEN
          CREATE FUNCTION lockstep_isolation.set_logged() RETURNS event_trigger
          LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
          DECLARE
            relation regclass;
          BEGIN
            FOR relation IN
              SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass
            LOOP
              IF EXISTS (SELECT FROM pg_class WHERE oid = relation AND {unlogged}) THEN
                EXECUTE format('ALTER TABLE %s SET LOGGED', relation);
              END IF;
            END LOOP;
          END $$;
          CREATE EVENT TRIGGER lockstep_set_logged ON ddl_command_end
          WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE',
            'CREATE SEQUENCE', 'ALTER SEQUENCE')
          EXECUTE FUNCTION lockstep_isolation.set_logged();
        END IF;
      END $install$
      """
          .replace("{unlogged}", IS_UNLOGGED);

  /**
   * A promotion can leave the page of an unlogged sequence empty, and every ALTER SEQUENCE reads
   * it. Such a sequence exchanges its file with a new one, as a table does in CLUSTER, and so keeps
   * its OID, privileges and dependents. It restarts, as after any other recovery.
   */
  private static final String REPAIR_SEQUENCES =
      """
      DO $$
      DECLARE
        damaged record;
        replacement oid;
      BEGIN
        FOR damaged IN
          SELECT oid::regclass, relowner::regrole, seqmin, seqmax, seqstart
          FROM pg_class JOIN pg_sequence ON seqrelid = oid WHERE relpersistence = 'u'
        LOOP
          BEGIN
            PERFORM pg_sequence_last_value(damaged.oid);
          EXCEPTION WHEN internal_error THEN
            -- Takes the exclusive lock without reading the page.
            EXECUTE format('ALTER TABLE %s OWNER TO %s', damaged.oid, damaged.relowner);
            EXECUTE format('CREATE SEQUENCE lockstep_isolation.replacement MINVALUE %s MAXVALUE %s START %s',
              damaged.seqmin, damaged.seqmax, damaged.seqstart);
            replacement := to_regclass('lockstep_isolation.replacement');
            UPDATE pg_class target SET (relfilenode, reltablespace, relpersistence)
              = (source.relfilenode, source.reltablespace, source.relpersistence)
            FROM pg_class source
            WHERE (target.oid, source.oid) IN ((damaged.oid::oid, replacement), (replacement, damaged.oid::oid));
            DROP SEQUENCE lockstep_isolation.replacement;
          END;
        END LOOP;
      END $$;
      """;

  /**
   * A logged table cannot reference an unlogged one, and references can form a cycle, so the
   * foreign keys are recreated.
   */
  private static final String CONVERT_RELATIONS =
      """
      DO $$
      DECLARE
        relations regclass[] := ARRAY(SELECT oid FROM pg_class WHERE {unlogged});
        relation regclass;
        drop_script text;
        add_script text;
      BEGIN
        SELECT string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname), ''),
          string_agg(format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L;',
            conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint')), '')
        INTO drop_script, add_script
        FROM pg_constraint WHERE contype = 'f' AND confrelid = ANY (relations::oid[]) AND confrelid <> conrelid;
        EXECUTE concat(drop_script);
        FOREACH relation IN ARRAY relations LOOP
          EXECUTE format('ALTER TABLE %s SET LOGGED', relation);
        END LOOP;
        EXECUTE concat(add_script);
      END $$
      """
          .replace("{unlogged}", IS_UNLOGGED);

  private UnloggedRelations() {}

  /**
   * Converts the relations that earlier releases have created, and installs the event trigger that
   * converts new ones. Requires the {@link ClientRoles}. The commits replicate with a later write.
   *
   * @return false if a transaction, such as a prepared one, holds a lock on an unlogged relation
   */
  public static boolean convertRelations(PostgresLogin superuser) throws SQLException {
    try (Connection connection =
        superuser
            .withConnectScript("SET synchronous_commit = local; SET lock_timeout = '2s'")
            .openConnection(Map.of("currentSchema", "pg_catalog"))) {
      Jdbc.execute(connection, CREATE_EVENT_TRIGGER);
      Jdbc.execute(
          connection,
          "SET session_replication_role = replica;" + REPAIR_SEQUENCES + CONVERT_RELATIONS);
      return true;
    } catch (SQLException failure) {
      if (SqlState.LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
        return false;
      }
      throw failure;
    }
  }
}
