package dev.lockstep.postgres.change.cutover;

import dev.lockstep.core.Sql;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ClientSearchPath;
import dev.lockstep.postgres.change.SqlFailures;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.DependentObject;
import dev.lockstep.postgres.change.plan.HierarchyDefinition;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Redirects the scripts of {@link DependentObject}s to a clone, so that they modify no original.
 */
final class DependentClones {
  /** The keywords after which a qualified name is never a column reference. */
  private static final Set<String> RELATION_KEYWORDS = Set.of("on", "only", "table");

  /** The keywords that precede the name of the dependent object itself. */
  private static final Set<String> OBJECT_KEYWORDS = Set.of("view", "statistics");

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
    live.sequences()
        .forEach(
            sequence ->
                cloneNames.put(
                    layout.qualifyLive(sequence.name()), layout.qualifyShadow(sequence.name())));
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
      String pathStatement = script.substring(0, script.length() - definition.length());
      String objectName = layout.qualifyShadow("lockstep_dependent_" + statements.size());
      if (definition.startsWith("DROP POLICY")) {
        definition = replaceOtherTablePolicy(definition, cloneNames.keySet(), objectName);
      }
      statements.add(
          pathStatement
              + redirectNames(definition, cloneNames, objectName)
                  .replaceFirst("^DROP STATISTICS", "$0 IF EXISTS"));
    }
    return statements;
  }

  /**
   * Replaces a policy on a table that has no clone by a view with the same expressions. A clone of
   * that table would have another row type.
   */
  private static String replaceOtherTablePolicy(
      String definition, Set<String> clonedNames, String viewName) {
    TokenRange tokens = TokenRange.tokenize(definition);
    int tableIndex = tokens.findKeywords("on") + 1;
    String table = getQualifiedName(tokens, tableIndex);
    if (clonedNames.contains(table)) {
      return definition;
    }
    List<String> expressions = new ArrayList<>();
    for (int index = tableIndex; index < tokens.size(); index = tokens.skipGroup(index)) {
      if (tokens.get(index).isSymbol("(")) {
        expressions.add(tokens.slice(index, tokens.skipGroup(index)).getText());
      }
    }
    return "CREATE VIEW %s AS SELECT FROM ONLY %s WHERE %s; SET LOCAL search_path = %s"
        .formatted(
            viewName, table, String.join(" AND ", expressions), ClientSearchPath.CATALOG_PATH);
  }

  private static String redirectNames(
      String definition, Map<String, String> cloneNames, String objectName) {
    TokenRange tokens = TokenRange.tokenize(definition);
    StringBuilder redirected = new StringBuilder(definition);
    for (int index = tokens.size() - 1; index > 0; index--) {
      Token token = tokens.get(index);
      if (token.kind() == Token.Kind.STRING
          && tokens.get(index + 1).isSymbol("::")
          && tokens.get(index + 2).isWord("regclass")) {
        String cloneName = cloneNames.get(getQualifiedName(TokenRange.tokenize(token.value()), 0));
        if (cloneName != null) {
          redirected.replace(token.start(), token.end(), Sql.quoteLiteral(cloneName));
        }
      } else if (token.isIdentifier() && tokens.get(index + 1).isSymbol(".")) {
        String cloneName =
            tokens.get(index - 1).isAnyWord(OBJECT_KEYWORDS)
                ? objectName
                : cloneNames.get(getQualifiedName(tokens, index));
        int end = tokens.get(index + 2).end();
        // The name of a function can equal that of a table.
        if (cloneName != null
            && !definition.startsWith("(", end)
            && !isPossibleColumnReference(tokens, index)) {
          redirected.replace(token.start(), end, cloneName);
        }
      }
    }
    return redirected.toString();
  }

  /** Returns whether the qualifier at {@code index} can be an alias with the name of a schema. */
  private static boolean isPossibleColumnReference(TokenRange tokens, int index) {
    Token previous = tokens.get(index - 1);
    if (previous.isSymbol("::")
        || previous.isAnyWord(OBJECT_KEYWORDS)
        || previous.isAnyWord(RELATION_KEYWORDS)) {
      return false;
    }
    int keywordIndex = index - 1;
    while (tokens.get(keywordIndex).isSymbol("(")) {
      keywordIndex--;
    }
    if (tokens.isKeyword(keywordIndex, "join")
        || (tokens.isKeyword(keywordIndex, "from")
            && !tokens.matchesWords(keywordIndex - 2, "is", "distinct")
            && !tokens.get(keywordIndex - 3).isWord("extract"))) {
      return false;
    }
    String qualifier = tokens.get(index).value();
    return tokens.containsIndex(
        other ->
            tokens.get(other).isIdentifier()
                && tokens.get(other).value().equals(qualifier)
                && !tokens.get(other + 1).isSymbol("."));
  }

  private static String getQualifiedName(TokenRange tokens, int index) {
    return Sql.qualifyName(tokens.get(index).value(), tokens.get(index + 2).value());
  }
}
