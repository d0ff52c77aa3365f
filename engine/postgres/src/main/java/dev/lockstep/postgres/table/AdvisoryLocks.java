package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresLogin;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Denies clients the advisory locks of a shard other than 0, which would exclude no client of
 * another shard. The privilege also covers triggers, defaults and dynamic SQL.
 */
public final class AdvisoryLocks {
  /**
   * A gateway resets a connection with pg_advisory_unlock_all, and serializes shared DDL under the
   * operator's login. Routines run as the {@link RoutineRole}, which lacks that login's privileges.
   */
  private static final String REVOKE_SCRIPT =
      """
      SET LOCAL session_replication_role = replica;
      DO $$
      DECLARE
        signature regprocedure;
      BEGIN
        FOR signature IN
          SELECT oid FROM pg_proc WHERE oid < 16384 AND proname ~ '^pg_(try_)?advisory_'
            AND proname <> 'pg_advisory_unlock_all' AND has_function_privilege('public', oid, 'EXECUTE')
        LOOP
          EXECUTE format('REVOKE EXECUTE ON FUNCTION %1$s FROM PUBLIC; GRANT EXECUTE ON FUNCTION %1$s TO lockstep_agent', signature);
          IF signature = 'pg_advisory_xact_lock(int4, int4)'::regprocedure THEN
            EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO operator', signature);
          END IF;
        END LOOP;
      END $$;
      COMMIT
      """;

  private AdvisoryLocks() {}

  /** Requires the {@link ClientRoles}. Call it before the primary of {@code shardId} serves. */
  public static void restrictLocks(PostgresLogin superuser, int shardId) throws SQLException {
    if (shardId != 0) {
      try (Connection connection = ClientRoles.openTransaction(superuser)) {
        Jdbc.execute(connection, REVOKE_SCRIPT);
      }
    }
  }
}
