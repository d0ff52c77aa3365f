package dev.lockstep.cluster.backup;

import dev.lockstep.cluster.ClusterConnection;
import dev.lockstep.cluster.SqlEndpoint;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.table.RoutineFlags;
import dev.lockstep.postgres.table.SharedObjects;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Saves and restores the clients' privileges on the {@link UnshardedObjects}. pg_dump's statements
 * would not revoke what the target's default privileges grant to each restored object.
 */
final class UnshardedPrivileges {
  /**
   * Each target is a statement prefix, a column list, an object and its ACL. Objects that belong to
   * an extension or a type, and schemas, are omitted: the operator does not own them. REVOKE on a
   * table also applies to its columns, so those are ordered last.
   */
  private static final String QUERY_STATEMENTS =
      """
      WITH user_schema AS (
        SELECT * FROM pg_namespace WHERE nspname !~ ('^(pg_.*|information_schema|' || ? || ')$')
      ), client(oid, name) AS (
        SELECT 0::oid, 'PUBLIC'
        UNION ALL SELECT oid, quote_ident(rolname) FROM pg_roles
        WHERE rolname IN ('application', 'reader', 'operator', 'lockstep_app')
          OR oid IN (SELECT member FROM pg_auth_members WHERE roleid = to_regrole('lockstep_custom'))
      ), member AS (
        SELECT classid, objid FROM pg_depend
        WHERE deptype = 'e' OR (deptype = 'i' AND classid <> 'pg_class'::regclass)
      ), relation AS (
        SELECT c.oid, format('%s %I.%I', CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, nspname, relname) AS object, relacl
        FROM pg_class c JOIN user_schema n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND (c.tableoid, c.oid) NOT IN (TABLE member)
      ), default_kind(code, object) AS (
        VALUES ('r'::"char", 'TABLES'), ('S', 'SEQUENCES'), ('f', 'ROUTINES'), ('T', 'TYPES'), ('n', 'SCHEMAS')
      ), creator AS (
        SELECT oid, format('ALTER DEFAULT PRIVILEGES FOR ROLE %I ', rolname) AS prefix FROM pg_roles
        WHERE rolname = 'lockstep_routine'
      ), target(prefix, column_list, object, acl) AS (
        SELECT '', '', object, relacl FROM relation
        UNION ALL
        SELECT '', format(' (%I)', attname), object, attacl FROM relation JOIN pg_attribute ON attrelid = oid
        WHERE attacl IS NOT NULL AND NOT attisdropped
        UNION ALL
        SELECT '', '', format('ROUTINE %I.%I(%s)', nspname, proname, oidvectortypes(proargtypes)),
          coalesce(proacl, acldefault('f', proowner))
        FROM pg_proc p JOIN user_schema n ON n.oid = pronamespace WHERE (p.tableoid, p.oid) NOT IN (TABLE member)
        UNION ALL
        SELECT '', '', format('TYPE %I.%I', nspname, typname), typacl
        FROM pg_type t JOIN user_schema n ON n.oid = typnamespace
        WHERE typacl IS NOT NULL AND (t.tableoid, t.oid) NOT IN (TABLE member)
        UNION ALL
        SELECT prefix, '', object, coalesce(defaclacl, acldefault(code, creator.oid))
        FROM creator CROSS JOIN default_kind
        LEFT JOIN pg_default_acl ON (defaclrole, defaclobjtype, defaclnamespace) = (creator.oid, code, 0)
        UNION ALL
        SELECT prefix || format('IN SCHEMA %I ', nspname), '', object, defaclacl
        FROM pg_default_acl JOIN creator ON creator.oid = defaclrole
        JOIN default_kind ON code = defaclobjtype JOIN user_schema n ON n.oid = defaclnamespace
      )
      SELECT prefix || command FROM target, LATERAL (
        SELECT 1, format('REVOKE ALL%s ON %s FROM %s', column_list, object, (SELECT string_agg(name, ', ') FROM client))
        UNION ALL
        SELECT 2, format('GRANT %s ON %s TO %s%s', string_agg(DISTINCT privilege_type || column_list, ', '),
          object, name, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
        FROM aclexplode(CASE WHEN cardinality(acl) > 0 THEN acl END) JOIN client ON oid = grantee
        GROUP BY name, is_grantable
      ) statement(step, command)
      ORDER BY column_list <> '', prefix, object, step, command
      """;

  /** The operator can grant the routines of an extension that lack the grant to PUBLIC. */
  private static final String QUERY_EXTENSION_GRANTS =
      """
      SELECT format('GRANT EXECUTE ON ROUTINE %s.%I(%s) TO %s', pronamespace::regnamespace, proname,
        oidvectortypes(proargtypes), coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
      FROM pg_proc, aclexplode(nullif(proacl, '{}'))
      WHERE proowner = to_regrole('lockstep_library') AND grantor = to_regrole('lockstep_routine') ORDER BY 1
      """;

  private static final String QUERY_TRIGGER_FUNCTIONS =
      """
      SELECT format('EXECUTE FUNCTION %s.%I(', pronamespace::regnamespace, proname),
        format('GRANT EXECUTE ON FUNCTION %s.%I() TO application', pronamespace::regnamespace, proname)
      FROM pg_catalog.pg_proc WHERE prorettype = 'trigger'::regtype AND proowner = to_regrole('lockstep_library')
        AND NOT has_function_privilege('application', oid, 'EXECUTE')
      """;

  private UnshardedPrivileges() {}

  /** Grants the functions of extensions that the triggers of {@code script} require. */
  static void grantTriggerFunctions(SqlEndpoint gateway, String script) throws IOException {
    List<String> statements;
    try (Connection connection = gateway.openConnection()) {
      statements =
          Jdbc.queryList(
                  connection,
                  QUERY_TRIGGER_FUNCTIONS,
                  row -> Map.entry(row.getString(1), row.getString(2)))
              .stream()
              .filter(function -> script.contains(function.getKey()))
              .map(Map.Entry::getValue)
              .toList();
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
    executeStatements(gateway, statements);
  }

  /** Sets the flags of all shards to {@code flags}, or infers them on shard 0 if there are none. */
  static void restoreRoutineFlags(ClusterConnection cluster, List<RoutineFlags.Flag> flags)
      throws IOException {
    try (Connection home = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(0))) {
      if (flags.isEmpty()) {
        Jdbc.runInTransaction(home, RoutineFlags::inferFlags);
      }
      List<RoutineFlags.Flag> homeFlags =
          flags.isEmpty() ? RoutineFlags.readFlags(home).orElseThrow() : flags;
      for (int shardId : cluster.config().listMemberIds()) {
        try (Connection shard = ShardSnapshot.openConnection(cluster.getPrimaryEndpoint(shardId))) {
          Jdbc.runInTransaction(
              shard, transaction -> RoutineFlags.replaceFlags(transaction, homeFlags));
        }
      }
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
  }

  /**
   * Returns the statements that reproduce the roles and privileges in the snapshot of {@code
   * shard}.
   */
  static List<String> readStatements(Connection shard) throws SQLException {
    List<String> statements = new ArrayList<>(SharedObjects.readRoleStatements(shard));
    statements.addAll(
        Jdbc.queryList(
            shard,
            QUERY_STATEMENTS,
            row -> row.getString(1),
            UnshardedObjects.INTERNAL_NAMESPACES));
    statements.addAll(Jdbc.queryList(shard, QUERY_EXTENSION_GRANTS, row -> row.getString(1)));
    return statements;
  }

  static void executeStatements(SqlEndpoint gateway, List<String> statements) throws IOException {
    try (Connection connection = gateway.openConnection()) {
      connection.setAutoCommit(false);
      for (String statement : NewerKeywords.quoteNames(statements)) {
        Jdbc.execute(connection, statement);
      }
      connection.commit();
    } catch (SQLException failure) {
      throw createRestoreFailure(failure);
    }
  }

  private static IOException createRestoreFailure(SQLException failure) {
    return new IOException(
        "privileges were not restored; repeat the restore on an empty cluster: "
            + failure.getMessage(),
        failure);
  }
}
