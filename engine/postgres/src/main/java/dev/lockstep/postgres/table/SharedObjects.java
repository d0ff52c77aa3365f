package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.definition.DeparsedSql;
import dev.lockstep.sql.SharedDefinitions;
import dev.lockstep.sql.SharedObjectStatement;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The server side of the types, routines, extensions and roles that every one of Lockstep's own
 * shards has. See journal/shared-objects.md.
 */
public final class SharedObjects {
  static final String IS_MISSING = "to_regnamespace('lockstep_roles') IS NULL";

  /**
   * A trusted extension requires CREATE on the database, whose other uses the event trigger denies.
   * Membership in lockstep_custom, which has no privilege, marks the roles that clients created.
   */
  static final String INSTALL_SCRIPT =
      """
      CREATE ROLE lockstep_custom;
      CREATE SCHEMA lockstep_roles;
      CREATE FUNCTION lockstep_roles.edit_roles(command text, roles text[], members text[], if_exists boolean)
      RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
      DECLARE
        role_name text;
        member_name text;
        custom_roles text[] := ARRAY(
          SELECT pg_get_userbyid(member)::text FROM pg_auth_members WHERE roleid = 'lockstep_custom'::regrole);
      BEGIN
        FOREACH role_name IN ARRAY roles LOOP
          IF role_name ~ '^lockstep_' OR (command <> 'create' AND role_name <> ALL (custom_roles)
            AND to_regrole(quote_ident(role_name)) IS NOT NULL) THEN
            RAISE insufficient_privilege USING MESSAGE = format('role "%s" is reserved', role_name);
          ELSIF command = 'create' THEN
            EXECUTE format('CREATE ROLE %I IN ROLE lockstep_custom ROLE lockstep_routine', role_name);
          ELSIF command = 'drop' THEN
            EXECUTE format('DROP ROLE %s %I', CASE WHEN if_exists THEN 'IF EXISTS' END, role_name);
          ELSE
            FOREACH member_name IN ARRAY members LOOP
              IF member_name <> ALL (custom_roles || '{operator,application,reader}') THEN
                RAISE invalid_grant_operation USING MESSAGE = format(
                  'member "%s" is neither a login nor a role that CREATE ROLE created', member_name);
              END IF;
              EXECUTE format(CASE command WHEN 'grant' THEN 'GRANT %I TO %I' WHEN 'revoke' THEN 'REVOKE %I FROM %I' END,
                role_name, member_name);
            END LOOP;
          END IF;
        END LOOP;
        PERFORM lockstep_isolation.apply_default_grants();
      END $$;
      REVOKE ALL ON FUNCTION lockstep_roles.edit_roles FROM PUBLIC;
      GRANT EXECUTE ON FUNCTION lockstep_roles.edit_roles TO operator;
      GRANT USAGE ON SCHEMA lockstep_roles TO operator;
      CREATE FUNCTION lockstep_roles.deny_creation() RETURNS event_trigger
      LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        IF session_user IN ('operator', 'application', 'reader', 'lockstep_procedure') THEN
          RAISE insufficient_privilege USING MESSAGE = 'permission denied for ' || tg_tag;
        END IF;
      END $$;
      CREATE EVENT TRIGGER lockstep_deny_creation ON ddl_command_start
      WHEN TAG IN ('CREATE SCHEMA', 'CREATE PUBLICATION') EXECUTE FUNCTION lockstep_roles.deny_creation();
      DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO lockstep_routine', current_database()); END $$;
      """;

  private static final String QUERY_ROLES =
      """
      WITH custom AS (SELECT member AS oid FROM pg_auth_members WHERE roleid = to_regrole('lockstep_custom'))
      SELECT format('CREATE ROLE %s', oid::regrole) FROM custom
      UNION SELECT format('GRANT %s TO %s', roleid::regrole, member::regrole) FROM pg_auth_members
      WHERE roleid IN (TABLE custom) AND member::regrole::text !~ '^lockstep_'
      ORDER BY 1
      """;

  /**
   * Edits no role, and then suspends the default grants of routines that read a revoked table,
   * which only shard 0 has.
   */
  private static final String APPLY_DEFAULT_GRANTS =
      "SELECT lockstep_roles.edit_roles('grant', '{}', '{}', false)";

  private static final String QUERY_ROUTINE_DIGEST =
      """
      SELECT md5(concat(array_agg(concat(oid, ' ', xmin) ORDER BY oid))) FROM (
        SELECT p.oid, p.xmin FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname !~ '^(pg_|lockstep_)'
        UNION ALL SELECT oid, xmin FROM pg_enum) object
      """;

  private SharedObjects() {}

  /** Returns a value that changes with each DDL on the clients' routines and enum values. */
  public static String readRoutineDigest(Connection shard) throws SQLException {
    return Jdbc.queryOne(shard, QUERY_ROUTINE_DIGEST, row -> row.getString(1));
  }

  /** Returns the statements that recreate the clients' roles and memberships through a gateway. */
  public static List<String> readRoleStatements(Connection shard) throws SQLException {
    return Jdbc.queryList(shard, QUERY_ROLES, row -> row.getString(1));
  }

  /**
   * Creates the shared objects of {@code source} that {@code target} lacks, with their privileges,
   * in one transaction. Both are agent connections in autocommit mode. It first waits for open
   * transactions with DDL on these objects; the caller must exclude later ones.
   *
   * <p>Bodies are not checked, because routines can call each other. So {@code source} must be
   * shard 0 only if there is no other, or {@code target} would get routines that its peers lack.
   */
  public static void copyObjects(Connection source, Connection target) throws SQLException {
    copyObjects(source, target, Set.of());
  }

  /** Like {@link #copyObjects(Connection, Connection)}, but omits {@code excludedStatements}. */
  public static void copyObjects(
      Connection source, Connection target, Set<String> excludedStatements) throws SQLException {
    Jdbc.runInTransaction(
        source,
        transaction ->
            Jdbc.execute(
                transaction, "SET LOCAL lock_timeout = '2min';" + SharedDefinitions.LOCK_QUERY));
    Jdbc.runInTransaction(
        target,
        transaction -> {
          List<RoutineFlags.Flag> flags = RoutineFlags.mergeFlags(source, transaction);
          createObjects(source, transaction, excludedStatements);
          List<String> scripts = new ArrayList<>(ClientPrivileges.readSharedScripts(source));
          scripts.removeAll(ClientPrivileges.readSharedScripts(transaction));
          executeInDependencyOrder(transaction, scripts);
          Jdbc.execute(transaction, "RESET ROLE");
          RoutineFlags.replaceFlags(transaction, flags);
          Jdbc.execute(transaction, APPLY_DEFAULT_GRANTS);
        });
  }

  /** Returns whether {@code witness} has each privilege and routine flag of {@code source}. */
  public static boolean containsPrivileges(Connection witness, Connection source)
      throws SQLException {
    return ClientPrivileges.readSharedScripts(witness)
            .containsAll(ClientPrivileges.readSharedScripts(source))
        && RoutineFlags.readFlags(witness)
            .orElse(List.of())
            .containsAll(RoutineFlags.readFlags(source).orElse(List.of()));
  }

  /**
   * Returns the overloads of {@code source} without which {@code target} would call another routine
   * after {@link #copyObjects}. It leaves {@code target} unchanged.
   */
  public static List<String> findUncopyableOverloads(Connection source, Connection target)
      throws SQLException {
    return Jdbc.callInTransaction(
        target,
        transaction -> {
          Savepoint savepoint = transaction.setSavepoint();
          createObjects(source, transaction, Set.of());
          List<String> overloads =
              SharedDefinitions.findShadowingOverloads(
                  Jdbc.queryList(source, SharedDefinitions.OVERLOAD_QUERY, row -> row.getString(1)),
                  Jdbc.queryList(
                      transaction, SharedDefinitions.OVERLOAD_QUERY, row -> row.getString(1)));
          transaction.rollback(savepoint);
          return overloads;
        });
  }

  private static void createObjects(
      Connection source, Connection transaction, Set<String> excludedStatements)
      throws SQLException {
    for (String sql : findMissingStatements(source, transaction, QUERY_ROLES, excludedStatements)) {
      Jdbc.execute(
          transaction,
          SharedObjectStatement.parseStatement(TokenRange.tokenize(sql)).orElseThrow().sql());
    }
    Jdbc.execute(
        transaction, "SET LOCAL check_function_bodies = off; SET LOCAL ROLE " + RoutineRole.NAME);
    // An expression binds another overload if its own does not exist yet. So domains follow the
    // routines, and a routine that differs is replaced once all exist.
    executeInDependencyOrder(
        transaction,
        findMissingStatements(
                source, transaction, SharedDefinitions.OBJECT_QUERY, excludedStatements)
            .stream()
            .sorted(Comparator.comparing(sql -> sql.matches("(?s)(CREATE|ALTER) DOMAIN .*")))
            .toList());
    executeInDependencyOrder(
        transaction,
        findMissingStatements(
                source, transaction, SharedDefinitions.OBJECT_QUERY, excludedStatements)
            .stream()
            .filter(sql -> sql.startsWith("CREATE OR REPLACE "))
            .toList());
  }

  private static List<String> findMissingStatements(
      Connection source, Connection target, String query, Set<String> excludedStatements)
      throws SQLException {
    List<String> missing = new ArrayList<>(Jdbc.queryList(source, query, row -> row.getString(1)));
    missing.removeAll(Jdbc.queryList(target, query, row -> row.getString(1)));
    missing.removeAll(excludedStatements);
    return missing;
  }

  /** Omits the statements that depend on an unpartitioned relation, which only shard 0 has. */
  private static void executeInDependencyOrder(Connection transaction, List<String> statements)
      throws SQLException {
    List<String> failedStatements = new ArrayList<>();
    for (String sql : statements) {
      Savepoint savepoint = transaction.setSavepoint();
      try (Statement statement = transaction.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.execute(DeparsedSql.preserveTree(sql));
      } catch (SQLException failure) {
        if (!SharedDefinitions.isMissingDependency(String.valueOf(failure.getSQLState()))) {
          throw failure;
        }
        transaction.rollback(savepoint);
        failedStatements.add(sql);
      }
      transaction.releaseSavepoint(savepoint);
    }
    if (failedStatements.size() < statements.size()) {
      executeInDependencyOrder(transaction, failedStatements);
    }
  }
}
