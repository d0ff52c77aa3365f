package dev.lockstep.postgres.change.copy;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.DependentObject;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Redirects the scripts of {@link DependentObject}s to a clone, so that they modify no original.
 */
final class DependentClones {
  /** A name with its namespace, quoted, and its offsets in a script. */
  private record NameReference(String qualifiedName, String name, int start, int end) {}

  /**
   * One row for each dependent object of a table, with the functions and operators that it calls.
   */
  private static final String QUERY_CALLEES =
      """
      SELECT ARRAY(SELECT DISTINCT refobjid FROM pg_depend WHERE (classid, objid) = (dependent.classid, dependent.objid)
        AND refclassid = ANY ('{pg_proc,pg_operator}'::regclass[]) ORDER BY 1)
      FROM (SELECT DISTINCT classid, objid FROM pg_depend
        WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_tree(?::regclass)))
          AND classid = ANY ('{pg_rewrite,pg_trigger,pg_statistic_ext,pg_policy}'::regclass[])
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tableoid, oid) = (classid, objid) AND (tgisinternal OR tgparentid <> 0))) dependent
      """;

  private DependentClones() {}

  /**
   * Throws 0A000 if a name in a script has resolved to another function or operator than in the
   * original.
   */
  static void checkCallees(Connection connection, TableLayout layout) throws SQLException {
    if (Jdbc.queryOne(
        connection,
        "SELECT EXISTS (" + QUERY_CALLEES + " EXCEPT ALL " + QUERY_CALLEES + ")",
        row -> row.getBoolean(1),
        layout.getShadowTable(),
        layout.getLiveTable())) {
      throw SqlFailures.createRefusal(
          "a view, policy, trigger or statistics object would use other functions or operators"
              + " after a copy");
    }
  }

  /** Returns the statements that define the objects on the shadow of {@code live}. */
  static List<String> buildStatements(HierarchyDefinition live, List<String> scripts) {
    TableLayout layout = live.layout();
    Map<String, String> cloneNames = new HashMap<>();
    live.relations()
        .forEach(
            relation ->
                cloneNames.put(
                    Sql.qualifyName(relation.namespace(), relation.name()),
                    layout.qualifyShadow(relation.name())));
    List<String> statements = new ArrayList<>();
    // The owner of a statistics object needs this privilege.
    statements.add(
        "GRANT CREATE ON SCHEMA " + Sql.quoteIdentifier(layout.shadowNamespace()) + " TO PUBLIC");
    for (String script : scripts) {
      String definition = script.replaceFirst("^SET LOCAL search_path = .*?, pg_temp; ", "");
      // A publication's row filter can use only built-in types and functions.
      if (script.isEmpty() || definition.startsWith("ALTER PUBLICATION")) {
        continue;
      }
      List<NameReference> references = findReferences(script);
      NameReference target = references.getFirst();
      Map<String, String> names = new HashMap<>(cloneNames);
      if (!names.containsKey(target.qualifiedName())) {
        if (definition.startsWith("DROP POLICY")) {
          // The policy of another table reads this one, and can name its own table as an alias.
          names.put(target.qualifiedName(), layout.qualifyShadow(target.name()));
          statements.add(
              "CREATE TABLE IF NOT EXISTS %s (LIKE %s)"
                  .formatted(layout.qualifyShadow(target.name()), target.qualifiedName()));
        } else {
          names.put(
              target.qualifiedName(),
              layout.qualifyShadow("lockstep_dependent_" + statements.size()));
        }
      }
      StringBuilder redirected = new StringBuilder(script);
      for (NameReference reference : references.reversed()) {
        String cloneName = names.get(reference.qualifiedName());
        if (cloneName != null) {
          redirected.replace(reference.start(), reference.end(), cloneName);
        }
      }
      if (definition.startsWith("DROP STATISTICS")) {
        redirected.insert(
            script.length() - definition.length() + "DROP STATISTICS".length(), " IF EXISTS");
      }
      statements.add(redirected.toString());
    }
    return statements;
  }

  /** Omits the names of functions, which can equal those of tables. */
  private static List<NameReference> findReferences(String script) {
    TokenRange tokens = TokenRange.tokenize(script);
    List<NameReference> references = new ArrayList<>();
    for (int index = 0; index + 2 < tokens.size(); index++) {
      if (tokens.get(index).isIdentifier()
          && tokens.get(index + 1).isSymbol(".")
          && tokens.get(index + 2).isIdentifier()) {
        int end = tokens.get(index + 2).end();
        if (!script.startsWith("(", end)) {
          String name = tokens.get(index + 2).value();
          references.add(
              new NameReference(
                  Sql.qualifyName(tokens.get(index).value(), name),
                  name,
                  tokens.get(index).start(),
                  end));
        }
      }
    }
    return references;
  }
}
