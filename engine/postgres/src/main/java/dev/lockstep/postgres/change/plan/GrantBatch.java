package dev.lockstep.postgres.change.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Merges the GRANT statements of tables that have equal access control lists. Each GRANT fires the
 * event triggers of the routine grants, which cost more than creating a table. Not thread-safe.
 */
final class GrantBatch {
  /** A statement of {@link Privileges#buildGrant} whose grantor is the owner. */
  private static final Pattern OWNER_GRANT =
      Pattern.compile("GRANT ([A-Z]+) ON ((?:\"[^\"]*\"|[^\" ])+) TO (.+)", Pattern.DOTALL);

  /** {@code recipient} is the grantee, followed by any WITH GRANT OPTION. */
  private record Grant(String privileges, String recipient) {}

  private final Map<List<Grant>, List<String>> tablesByGrants = new LinkedHashMap<>();

  /**
   * Takes the grants out of {@code statements}, which create one table, and returns the others. It
   * takes none if one has another grantor, because that depends on an earlier grant option.
   */
  List<String> deferGrants(List<String> statements) {
    if (statements.stream().anyMatch(statement -> statement.contains(Privileges.SET_GRANTOR))) {
      return statements;
    }
    List<String> remaining = new ArrayList<>();
    List<Grant> grants = new ArrayList<>();
    String table = "";
    for (String statement : statements) {
      Matcher match = OWNER_GRANT.matcher(statement);
      if (!match.matches()) {
        remaining.add(statement);
        continue;
      }
      table = match.group(2);
      String recipient = match.group(3);
      boolean continuesGrant = !grants.isEmpty() && grants.getLast().recipient().equals(recipient);
      String earlierPrivileges = continuesGrant ? grants.removeLast().privileges() + ", " : "";
      grants.add(new Grant(earlierPrivileges + match.group(1), recipient));
    }
    tablesByGrants.computeIfAbsent(grants, _ -> new ArrayList<>()).add(table);
    return remaining;
  }

  /** Returns the deferred grants. Each table receives its own in their original order. */
  List<String> buildStatements() {
    List<String> statements = new ArrayList<>();
    tablesByGrants.forEach(
        (grants, tables) -> {
          for (Grant grant : grants) {
            statements.add(
                "GRANT %s ON %s TO %s"
                    .formatted(grant.privileges(), String.join(", ", tables), grant.recipient()));
          }
        });
    return statements;
  }
}
