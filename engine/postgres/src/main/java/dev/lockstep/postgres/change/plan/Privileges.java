package dev.lockstep.postgres.change.plan;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Reproduces access control lists on the copy of a table. Each parameter of a build method is an
 * SQL expression, and so is its result.
 */
public final class Privileges {
  /** Starts the script of a grant whose grantor is not the owner. */
  static final String SET_GRANTOR = "SET LOCAL ROLE ";

  private static final String CAN_SET_GRANTOR =
      """
      pg_has_role(grantor,
        CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
      """;

  private static final String GRANTEE = "coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')";

  /** The table {@code ?}, its partitions and its identity sequences, which a swap replaces. */
  private static final String REPLACED_RELATIONS =
      """
      pg_class c WHERE c.oid = ANY (ARRAY(
        SELECT unnest(relid::oid || ARRAY(
          SELECT objid FROM pg_depend JOIN pg_sequence ON seqrelid = objid
          WHERE level = 0 AND refclassid = 'pg_class'::regclass AND refobjid = relid
            AND classid = refclassid AND deptype = 'i'))
        FROM pg_partition_tree(?::regclass)))
      """;

  private static final String QUERY_MISSING_MEMBERSHIPS =
      """
      SELECT DISTINCT unnest(ARRAY(
        SELECT format('GRANT %%s TO %%I', grantor::regrole, current_user)
        FROM (SELECT c.relacl UNION ALL SELECT attacl FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
          UNION ALL SELECT typacl FROM pg_type WHERE oid = c.reltype) list(entries), aclexplode(entries)
        WHERE grantor <> c.relowner AND NOT %s))
      FROM %s ORDER BY 1
      """
          .formatted(CAN_SET_GRANTOR, REPLACED_RELATIONS);

  private static final String QUERY_SWAP_STATEMENTS =
      """
      SELECT unnest(
        ARRAY(SELECT format('REVOKE %%s ON %%s FROM %%s', privilege_type, name, relowner::regrole)
          FROM (SELECT privilege_type
                FROM aclexplode(acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
                EXCEPT SELECT privilege_type FROM aclexplode(relacl)
                WHERE grantee = relowner AND grantor = relowner) revoked
          WHERE relacl IS NOT NULL)
        || CASE WHEN typacl IS NOT NULL
             THEN format('REVOKE ALL ON TYPE %%s FROM PUBLIC, %%s', name, relowner::regrole) || %s END
        || ARRAY(SELECT format('COMMENT ON TYPE %%s IS %%L', name, description) FROM pg_description
                 WHERE objoid = t.oid AND classoid = t.tableoid))
      FROM (SELECT c.*, format('%%s.%%I', relnamespace::regnamespace, relname) AS name FROM %s) c
        LEFT JOIN pg_type t ON t.oid = reltype
      WHERE to_regclass(format('%%I.%%I', ?::text, relname)) IS NOT NULL
      """
          .formatted(
              buildGrants("typacl", "relowner", "'ON TYPE ' || name", "true"), REPLACED_RELATIONS);

  private static final String QUERY_SEQUENCE_DEFAULTS =
      """
      SELECT unnest(%s) FROM pg_class c, pg_default_acl JOIN pg_namespace n ON n.oid = defaclnamespace
      WHERE c.oid = ?::regclass AND defaclrole = relowner AND defaclobjtype = 'S' AND nspname = ?
      """
          .formatted(buildGrantArray("defaclacl", "relowner", "'ON SEQUENCE ' || c.oid::regclass"));

  private Privileges() {}

  /** Throws 0A000 if a copy would change a grantor, whose REVOKE would then no longer apply. */
  public static void checkGrantors(Connection connection, TableLayout layout) throws SQLException {
    List<String> grants =
        Jdbc.queryList(
            connection, QUERY_MISSING_MEMBERSHIPS, row -> row.getString(1), layout.getLiveTable());
    if (!grants.isEmpty()) {
      throw SqlFailures.createRefusal(
          "table \"%s\" has privileges from grantors other than its owner; a copy must repeat them as those roles, which requires: %s"
              .formatted(layout.tableName(), String.join("; ", grants)));
    }
  }

  /**
   * Returns the statements that end a swap, when the copy has the live names. They repeat the
   * owner's revocations from itself, which would have stopped the build, and the privileges and
   * comments of the row types.
   */
  public static List<String> readSwapStatements(Connection connection, TableLayout layout)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY_SWAP_STATEMENTS,
        row -> row.getString(1),
        layout.getLiveTable(),
        layout.shadowNamespace());
  }

  /** Gives {@code sequence}, a new shadow sequence, the live namespace's default privileges. */
  public static void grantSequenceDefaults(
      Connection connection, TableLayout layout, String sequence) throws SQLException {
    VerbatimSql.executeAll(
        connection,
        Jdbc.queryList(
            connection,
            QUERY_SEQUENCE_DEFAULTS,
            row -> row.getString(1),
            sequence,
            layout.liveNamespace()));
  }

  /**
   * Returns the text[] of the statements that grant {@code accessList}, except to the owner.
   *
   * @param target the text between the privilege and the TO keyword
   */
  static String buildGrantArray(String accessList, String owner, String target) {
    return buildGrants(accessList, owner, target, "grantee <> " + owner);
  }

  private static String buildGrants(
      String accessList, String owner, String target, String condition) {
    return "ARRAY(SELECT %s FROM aclexplode(%s) WHERE %s)"
        .formatted(buildGrant(owner, target), accessList, condition);
  }

  /** Returns the script that grants the current row of aclexplode. */
  static String buildGrant(String owner, String target) {
    return buildGrantorScript(
        owner,
        "concat('GRANT ', privilege_type, ' ', %s, ' TO ', %s, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)"
            .formatted(target, GRANTEE));
  }

  /** Returns the script that revokes the current row of aclexplode. */
  static String buildRevoke(String owner, String target) {
    return buildGrantorScript(
        owner,
        "concat('REVOKE ', privilege_type, ' ', %s, ' FROM ', %s)".formatted(target, GRANTEE));
  }

  /**
   * Lets the grantors in {@code statements} use the shadow namespace of an adopted table. No other
   * transaction sees that privilege.
   */
  public static List<String> allowGrantors(TableLayout layout, List<String> statements) {
    return statements.stream()
        .map(
            statement ->
                layout.sharesNamespace() && statement.startsWith(SET_GRANTOR)
                    ? "GRANT USAGE ON SCHEMA %1$s TO PUBLIC; %2$s; REVOKE USAGE ON SCHEMA %1$s FROM PUBLIC"
                        .formatted(Sql.quoteIdentifier(layout.shadowNamespace()), statement)
                    : statement)
        .toList();
  }

  /** A clone for planning needs no exact grantor; a copy calls {@link #checkGrantors}. */
  private static String buildGrantorScript(String owner, String statement) {
    return """
    format(CASE WHEN grantor <> %s AND %s THEN 'SET LOCAL ROLE %%2$s; %%1$s; RESET ROLE' ELSE '%%s' END,
      %s, grantor::regrole)
    """
        .formatted(owner, CAN_SET_GRANTOR, statement);
  }

  /**
   * Returns the text[] of the statements that remove from {@code relation}, a new clone, the
   * default privileges that {@code creator} has in all namespaces.
   */
  static String buildDefaultRevokeArray(String creator, String objectType, String relation) {
    return """
    ARRAY(SELECT DISTINCT concat('REVOKE ALL ON ', %s, ' FROM ', %s) FROM pg_default_acl, aclexplode(defaclacl)
          WHERE defaclrole = %s AND defaclnamespace = 0 AND defaclobjtype = %s AND grantee <> defaclrole
          ORDER BY 1)
    """
        .formatted(relation, GRANTEE, creator, objectType);
  }
}
