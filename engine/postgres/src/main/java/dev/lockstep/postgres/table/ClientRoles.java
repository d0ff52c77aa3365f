package dev.lockstep.postgres.table;

import dev.lockstep.core.ClientLogin;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresLogin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The PostgreSQL roles of the {@link dev.lockstep.core.ClientLogin}s on a Lockstep server. The
 * group lockstep_app holds the DML privileges of operator and application on sharded tables. See
 * journal/login-roles.md.
 */
public final class ClientRoles {
  private static final String CREATE_ROLES =
      """
      DO $$
      DECLARE
        role_name text;
      BEGIN
        FOREACH role_name IN ARRAY '{operator,application,reader,lockstep_procedure}'::text[] LOOP
          IF to_regrole(role_name) IS NULL THEN
            EXECUTE format('CREATE ROLE %I', role_name);
          END IF;
          EXECUTE format('ALTER ROLE %I LOGIN PASSWORD %L', role_name,
            (SELECT rolpassword FROM pg_authid WHERE rolname = 'lockstep_app'));
        END LOOP;
      END $$;
      REVOKE lockstep_routine FROM lockstep_app;
      REVOKE CREATE ON SCHEMA public FROM lockstep_app;
      GRANT lockstep_app TO application;
      GRANT application, reader, lockstep_routine TO operator;
      GRANT operator TO lockstep_agent;
      GRANT lockstep_routine TO lockstep_procedure;
      ALTER ROLE operator SET lo_compat_privileges = on;
      ALTER ROLE application SET lo_compat_privileges = on;
      ALTER ROLE lockstep_procedure SET lo_compat_privileges = on;
      {defaults} GRANT USAGE ON SCHEMAS TO application, reader;
      {defaults} GRANT SELECT ON TABLES TO application, reader;
      {defaults} GRANT INSERT, UPDATE, DELETE ON TABLES TO application;
      {defaults} GRANT SELECT ON SEQUENCES TO application, reader;
      {defaults} GRANT USAGE ON SEQUENCES TO application;
      ALTER DEFAULT PRIVILEGES FOR ROLE lockstep_routine, lockstep_procedure
        REVOKE EXECUTE ON ROUTINES FROM PUBLIC;
      ALTER DEFAULT PRIVILEGES FOR ROLE lockstep_routine, lockstep_procedure
        GRANT EXECUTE ON ROUTINES TO application;
      """
          .replace(
              "{defaults}",
              "ALTER DEFAULT PRIVILEGES FOR ROLE lockstep_routine, lockstep_procedure,"
                  + " lockstep_library");

  /** Lists the sharded relations that release 0.1.0 has created. */
  private static final String QUERY_UNMIGRATED_RELATIONS =
      """
      SELECT c.oid::regclass, relkind = 'S', relnamespace::regnamespace
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE nspname ~ '^lockstep_t[0-9]+$' AND CASE relkind
        WHEN 'S' THEN NOT has_schema_privilege('reader', n.oid, 'USAGE')
        ELSE relkind IN ('r', 'p') AND has_table_privilege('lockstep_app', c.oid, 'TRUNCATE') END
      """;

  private ClientRoles() {}

  /** Returns the GRANT statements for a sharded table or partition with a quoted name. */
  public static String buildTableGrants(String table) {
    return """
    GRANT SELECT, INSERT, UPDATE, DELETE ON %1$s TO lockstep_app;
    GRANT TRUNCATE ON %1$s TO operator; GRANT SELECT ON %1$s TO reader
    """
        .formatted(table);
  }

  public static String buildSchemaGrants(String schema) {
    return "GRANT USAGE ON SCHEMA " + schema + " TO lockstep_app, reader";
  }

  public static String buildSequenceGrants(String sequence) {
    return """
    GRANT USAGE, SELECT ON SEQUENCE %1$s TO lockstep_app; GRANT SELECT ON SEQUENCE %1$s TO reader
    """
        .formatted(sequence);
  }

  /**
   * Creates the roles unless they exist, and grants them the objects that clients created before.
   * Call it before a primary serves. The commit replicates with the first later write.
   */
  public static void installRoles(PostgresLogin superuser) throws SQLException {
    try (Connection connection = openTransaction(superuser)) {
      if (isTrue(connection, "to_regrole('lockstep_procedure') IS NULL")) {
        if (isTrue(connection, "to_regrole('lockstep_routine') IS NULL")) {
          RoutineRole.createRole(connection);
        }
        Jdbc.execute(
            connection,
            "DROP EVENT TRIGGER IF EXISTS lockstep_isolate_routines; REASSIGN OWNED BY lockstep_app"
                + " TO lockstep_routine;");
        Jdbc.execute(
            connection,
            CREATE_ROLES + SharedRoleMigration.COPY_GRANTS + SharedRoleMigration.PREPARE_POLICIES);
        RoutineRole.createEventTriggers(connection);
      }
      RoutineGrants.installEventTriggers(connection);
      if (isTrue(connection, RoutineFlags.IS_INACCESSIBLE)) {
        Jdbc.execute(connection, RoutineFlags.GRANT_SCRIPT);
      }
      if (isTrue(connection, SharedObjects.IS_MISSING)) {
        Jdbc.execute(
            connection, RoutineRole.CREATE_ISOLATION_FUNCTION + SharedObjects.INSTALL_SCRIPT);
      }
      if (isTrue(connection, RoutineRole.IS_OUTDATED)) {
        Jdbc.execute(
            connection,
            RoutineRole.CREATE_ISOLATION_FUNCTION
                + RoutineGrants.CREATE_TUPLE_FUNCTION
                + RoutineGrants.CREATE_FLAG_FUNCTION);
      }
      if (isTrue(connection, NestedDdlGuard.IS_MISSING)) {
        Jdbc.execute(connection, NestedDdlGuard.INSTALL_SCRIPT);
      }
      if (isTrue(connection, MoveTriggerGuard.IS_OUTDATED)) {
        Jdbc.execute(connection, MoveTriggerGuard.INSTALL_SCRIPT);
      }
      if (isTrue(connection, GeneratedValues.IS_MISSING)) {
        Jdbc.execute(connection, GeneratedValues.INSTALL_SCRIPT);
      }
      PageChecksums.installFunction(connection);
      // A backup must read every row of a table with FORCE ROW LEVEL SECURITY.
      if (!isTrue(connection, "rolbypassrls FROM pg_roles WHERE rolname = 'lockstep_agent'")) {
        Jdbc.execute(connection, "ALTER ROLE lockstep_agent BYPASSRLS");
      }
      Jdbc.execute(connection, "COMMIT");
    }
    try {
      migratePolicies(superuser);
    } catch (SQLException failure) {
      // A prepared transaction keeps its table locks until the primary serves.
      if (!SqlState.LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }

  /** Migrates the row security policies of release 0.1.0, unless {@link #installRoles} has. */
  public static void migratePolicies(PostgresLogin superuser) throws SQLException {
    try (Connection connection = openTransaction(superuser)) {
      Jdbc.execute(connection, SharedRoleMigration.MIGRATE_POLICIES + "COMMIT");
    }
  }

  /**
   * Gives the sharded tables of release 0.1.0 the privileges of new ones. Returns false, without an
   * effect, while a change is in progress, because a GRANT would abort it.
   */
  public static boolean migrateShardedTables(PostgresLogin superuser) throws SQLException {
    try (Connection connection = openTransaction(superuser)) {
      List<String> scripts =
          Jdbc.queryList(
              connection,
              QUERY_UNMIGRATED_RELATIONS,
              row -> buildMigration(row.getString(1), row.getBoolean(2), row.getString(3)));
      if (scripts.isEmpty()) {
        return true;
      }
      Jdbc.execute(connection, "LOCK lockstep.change_state IN SHARE MODE NOWAIT");
      if (isTrue(connection, "EXISTS (SELECT FROM lockstep.change_state WHERE marked)")) {
        return false;
      }
      Jdbc.execute(connection, String.join(";", scripts) + "; COMMIT");
      return true;
    }
  }

  private static String buildMigration(String relation, boolean isSequence, String schema) {
    return buildSchemaGrants(schema)
        + ";"
        + (isSequence
            ? buildSequenceGrants(relation)
            : "REVOKE TRUNCATE ON "
                + relation
                + " FROM lockstep_app;"
                + buildTableGrants(relation));
  }

  /** Returns the logins of the roles, which have the password of {@code groupLogin}. */
  public static Map<ClientLogin, PostgresLogin> getLogins(PostgresLogin groupLogin) {
    return Stream.of(ClientLogin.values())
        .collect(Collectors.toMap(login -> login, login -> groupLogin.withUser(login.getName())));
  }

  static Connection openTransaction(PostgresLogin superuser) throws SQLException {
    return superuser
        .withConnectScript("SET synchronous_commit = local; SET lock_timeout = '2s'; BEGIN")
        .openConnection(Map.of("currentSchema", "pg_catalog"));
  }

  private static boolean isTrue(Connection connection, String condition) throws SQLException {
    return Jdbc.queryOne(connection, "SELECT " + condition, row -> row.getBoolean(1));
  }
}
