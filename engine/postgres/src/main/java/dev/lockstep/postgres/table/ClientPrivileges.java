package dev.lockstep.postgres.table;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the statements that reproduce the clients' privileges on all but the sharded tables,
 * whatever the default privileges of the target have granted.
 */
public final class ClientPrivileges {
  /**
   * Each target is a statement prefix, a column list, an object and its ACL. Objects that belong to
   * an extension or a type, and schemas, are omitted: the operator does not own them. REVOKE on a
   * table also applies to its columns, so those are ordered last.
   */
  private static final String QUERY_STATEMENTS =
      """
      WITH user_schema AS (
        SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_.*|information_schema|lockstep(_[a-z0-9_]+)?)$'
      ), client(oid, name) AS (
        SELECT 0::oid, 'PUBLIC'
        UNION ALL SELECT oid, quote_ident(rolname) FROM pg_roles
        WHERE rolname IN ('application', 'reader', 'operator', 'lockstep_app', 'lockstep_named_default')
          OR oid IN (SELECT member FROM pg_auth_members WHERE roleid = to_regrole('lockstep_custom'))
      ), member AS (
        SELECT classid, objid FROM pg_depend
        WHERE deptype = 'e' OR (deptype = 'i' AND classid <> 'pg_class'::regclass)
      ), relation AS (
        SELECT c.oid, format('%s %I.%I', CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, nspname, relname) AS object, relacl
        FROM pg_class c JOIN user_schema n ON n.oid = relnamespace
        WHERE {includes relations} AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
          AND (c.tableoid, c.oid) NOT IN (TABLE member)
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
      SELECT prefix || command, concat(prefix, object, column_list) FROM target, LATERAL (
        SELECT 1, format('REVOKE ALL%s ON %s FROM %s', column_list, object, (SELECT string_agg(name, ', ' ORDER BY name) FROM client))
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

  private ClientPrivileges() {}

  /** Returns the statements for unpartitioned relations, shared objects and default privileges. */
  public static List<String> readStatements(Connection shard) throws SQLException {
    return readGroups(shard, true).stream().flatMap(List::stream).toList();
  }

  /** Returns one script for each shared object, and for each kind of default privileges. */
  static List<String> readSharedScripts(Connection shard) throws SQLException {
    return readGroups(shard, false).stream().map(group -> String.join(";", group)).toList();
  }

  private static List<List<String>> readGroups(Connection shard, boolean includesRelations)
      throws SQLException {
    Map<String, List<String>> statementsByObject = new LinkedHashMap<>();
    for (Map.Entry<String, String> entry :
        Jdbc.queryList(
            shard,
            QUERY_STATEMENTS.replace("{includes relations}", String.valueOf(includesRelations)),
            row -> Map.entry(row.getString(2), row.getString(1)))) {
      statementsByObject
          .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
          .add(entry.getValue());
    }
    List<List<String>> groups = new ArrayList<>(statementsByObject.values());
    groups.addAll(Jdbc.queryList(shard, QUERY_EXTENSION_GRANTS, row -> List.of(row.getString(1))));
    return groups;
  }
}
