package dev.lockstep.sql.route;

import dev.lockstep.sql.MaintenanceStatement;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.query.SessionStateCheck;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses statements for shard 0 that reference a managed relation. A view, function or foreign key
 * on shard 0 would see only the partitions of that shard.
 */
record UtilityChecker(NameResolver names) {
  private static final Set<String> TABLE_DDL_RELATION_PREFIXES =
      Words.parseSet(
          "table exists references like inherit of partition only on index concurrently"
              + " constraint");
  private static final Pattern IDENTIFIER =
      Pattern.compile("\"([^\"]++)\"|[\\w$\\x{80}-\\x{10FFFF}]++");

  void checkStatement(TokenRange tokens) {
    if (tokens.matchesWords(0, "create", "operator")) {
      // An overload would exist on shard 0 only, and other shards would resolve another operator.
      throw SqlException.createUnsupported(
          "CREATE OPERATOR is not supported", "Call the operator's function by name.");
    }
    NewRelationNames.findNames(tokens).forEach(names::checkNoManagedIndex);
    boolean hasCode =
        tokens.get(0).isWord("do")
            || (tokens.get(0).isWord("create")
                && (tokens.containsKeywords("function") || tokens.containsKeywords("procedure")));
    SessionStateCheck.checkNoSeedCall(tokens);
    if (hasCode) {
      SessionStateCheck.checkRoutine(tokens);
    }
    // In table and index DDL most identifiers are columns, which may be named like a managed table.
    boolean isTableDdl =
        (tokens.get(0).isWord("create") || tokens.get(0).isWord("alter"))
            && (tokens.get(1).isWord("table") || tokens.slice(1, 3).containsKeywords("index"))
            && !tokens.containsKeywords("as")
            && !tokens.containsKeywords("inherits");
    Set<Token> grantObjects = findGrantObjects(tokens);
    for (int index = 1; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      // An internal name can also be a row type or the text of a regclass constant.
      if (NameResolver.isInternalNamespace(token.value())
          || (token.isIdentifier()
              && (grantObjects == null || grantObjects.contains(token))
              && isRelationPosition(tokens, index, isTableDdl))) {
        checkName(token.value(), tokens);
      } else if (hasCode && token.kind() == Token.Kind.STRING) {
        checkCode(token.value(), tokens);
      }
    }
  }

  /**
   * Returns the last token of each object of a GRANT or REVOKE, or null for other statements.
   * Privileges, columns, roles and routines may be named like a managed table.
   */
  private static @Nullable Set<Token> findGrantObjects(TokenRange tokens) {
    if (tokens.matchesWords(0, "alter", "default", "privileges")) {
      return Set.of();
    } else if (!tokens.get(0).isAnyWord(Set.of("grant", "revoke"))) {
      return null;
    }
    int end = tokens.findKeywords(tokens.get(0).isWord("grant") ? "to" : "from");
    return tokens.slice(Math.min(tokens.findKeywords("on") + 1, end), end).splitAtCommas().stream()
        .map(object -> object.get(object.size() - 1))
        .collect(Collectors.toSet());
  }

  private static boolean isRelationPosition(TokenRange tokens, int index, boolean isTableDdl) {
    boolean isQualified = tokens.get(index - 1).isSymbol(".");
    if (isQualified && !tokens.get(index - 2).value().equals("public")) {
      return false;
    }
    return !isTableDdl
        || tokens.get(index - (isQualified ? 3 : 1)).isAnyWord(TABLE_DDL_RELATION_PREFIXES)
        || tokens.matchesWords(index - 2, "rename", "to");
  }

  /** Searches strings and comments too, because procedural code can execute them. */
  private void checkCode(String code, TokenRange statement) {
    Matcher identifier = IDENTIFIER.matcher(code);
    while (identifier.find()) {
      String quoted = identifier.group(1);
      checkName(quoted == null ? identifier.group().toLowerCase(Locale.ROOT) : quoted, statement);
    }
  }

  private void checkName(String name, TokenRange statement) {
    ManagedRelation relation = names.findRelation(name);
    if (relation != null || NameResolver.isInternalNamespace(name)) {
      Optional<DependentKind> kind = DependentKind.findKind(statement);
      if (relation != null && kind.isPresent()) {
        throw kind.get().createRefusal(name, relation.table().isAdopted());
      }
      throw SqlException.createUnsupported(
          "this %s statement cannot reference sharded relation \"%s\""
              .formatted(statement.get(0).value().toUpperCase(Locale.ROOT), name),
          selectHint(statement));
    }
  }

  private static String selectHint(TokenRange statement) {
    if (statement.get(0).isAnyWord(Set.of("grant", "revoke"))) {
      return "The login determines the privileges on a sharded table: reader can read it, and"
          + " application can also write it.";
    } else if (statement.get(0).isAnyWord(Set.of("cluster", "reindex"))) {
      return MaintenanceStatement.REPACK_HINT;
    }
    return "Sharded tables support SELECT, INSERT, UPDATE, DELETE, COPY, TRUNCATE, COMMENT, table"
        + " and index DDL, and VACUUM, ANALYZE or REINDEX, sent as separate statements.";
  }
}
