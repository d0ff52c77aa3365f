package dev.lockstep.cluster.backup;

import dev.lockstep.postgres.definition.CatalogObject;
import dev.lockstep.postgres.definition.RelationDescription;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names that PostgreSQL 15 prints without quotes, and that a release up to 18 must quote. */
final class NewerKeywords {
  private static final Set<String> WORDS =
      Set.of(
          "json",
          "json_array",
          "json_arrayagg",
          "json_exists",
          "json_object",
          "json_objectagg",
          "json_query",
          "json_scalar",
          "json_serialize",
          "json_table",
          "json_value",
          "merge_action",
          "system_user");
  private static final Pattern QUOTED_WORD =
      Pattern.compile("\"(" + String.join("|", WORDS) + ")\"");

  private NewerKeywords() {}

  /** Quotes those names in deparsed {@code sql}, where a real keyword is in upper case. */
  static String quoteNames(String sql) {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Token token : Lexer.tokenize(sql)) {
      if (WORDS.contains(token.value()) && sql.startsWith(token.value(), token.start())) {
        result.append(sql, offset, token.start()).append('"').append(token.value()).append('"');
        offset = token.end();
      }
    }
    return result.append(sql, offset, sql.length()).toString();
  }

  static List<String> quoteNames(List<String> statements) {
    return statements.stream().map(NewerKeywords::quoteNames).toList();
  }

  /** Returns a form of {@code text} for comparisons between releases. */
  static String removeQuotes(String text) {
    return QUOTED_WORD.matcher(text).replaceAll("$1");
  }

  static RelationDescription removeQuotes(RelationDescription relation) {
    return new RelationDescription(
        relation.name(), relation.objects().stream().map(NewerKeywords::removeQuotes).toList());
  }

  private static CatalogObject removeQuotes(CatalogObject object) {
    return new CatalogObject(
        object.kind(),
        removeQuotes(object.name()),
        removeQuotes(object.definition()),
        object.properties().entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> removeQuotes(entry.getValue()))));
  }
}
