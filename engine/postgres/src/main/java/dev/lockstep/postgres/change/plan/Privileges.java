package dev.lockstep.postgres.change.plan;

/** Builds the catalog subquery that turns an access control list into GRANT statements. */
final class Privileges {
  private Privileges() {}

  /**
   * Returns a text[] expression. Each parameter is an SQL expression.
   *
   * @param target evaluates to the text between the privilege and the TO keyword
   */
  static String buildGrantArray(String accessList, String owner, String target) {
    return """
    ARRAY(SELECT concat('GRANT ', privilege_type, ' ', %s, ' TO ',
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
            CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
          FROM aclexplode(%s) WHERE grantee <> %s)
    """
        .formatted(target, accessList, owner);
  }
}
