package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the catalog functions that print a namespace or that receive a virtual OID. A
 * replacement is a scalar subquery, which keeps the name of the output column.
 *
 * @param remoteRelations an expression for the jsonb of {@link RemoteRelations}
 */
record CatalogFunctions(String remoteRelations) {
  static final CatalogFunctions LOCAL = new CatalogFunctions("NULL::jsonb");

  /** Returns the index after a cast to regclass that starts at {@code index}, or -1. */
  static int skipRegclassCast(TokenRange tokens, int index) {
    int typeIndex = index + (tokens.get(index + 2).isSymbol(".") ? 3 : 1);
    return tokens.get(index).isSymbol("::") && tokens.get(typeIndex).isWord("regclass")
        ? typeIndex + 1
        : -1;
  }

  TokenRange rewriteCalls(TokenRange tokens) {
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      String name = tokens.get(index).value();
      int start = index - (tokens.get(index - 1).isSymbol(".") ? 2 : 0);
      boolean isCall = Expressions.isCall(tokens, index);
      int end = isCall ? tokens.skipGroup(index + 1) : skipRegclassCast(tokens, index + 1);
      TokenRange expression = tokens.slice(start, end);
      String replacement = null;
      RemoteCall remoteCall = RemoteCall.parseCall(tokens, index);
      if (remoteCall != null && !equals(LOCAL)) {
        replacement =
            "CASE WHEN %s IS NULL THEN %s ELSE %s::%s END"
                .formatted(
                    renderLookup(remoteCall.oid(), "name"),
                    expression,
                    renderLookup(remoteCall.oid(), remoteCall.expression()),
                    remoteCall.resultType());
      } else if (isCall && end > index + 3) {
        replacement =
            rewriteCall(name, expression, tokens.getGroupContent(index + 1).splitAtCommas());
      } else if (!isCall
          && end > 0
          && RemoteCall.OID_COLUMNS.contains(name)
          && !(name.equals("relid") && equals(LOCAL))
          && isPrinted(tokens, start, end)) {
        replacement = rewriteRegclassCast(expression, tokens.slice(start, index + 1));
      }
      if (replacement != null) {
        editor.replaceTokens(expression, "(SELECT " + replacement + " AS " + name + ")");
      }
    }
    return editor.renderTokens();
  }

  /** Returns whether a regclass value is cast further, except to oid, or is not an operand. */
  private static boolean isPrinted(TokenRange tokens, int start, int end) {
    if (tokens.get(end).isSymbol("::")) {
      return !tokens.get(end + 1).isWord("oid");
    }
    return (tokens.get(start - 1).isSymbol(",") || tokens.get(start - 1).isIdentifier())
        && !tokens.get(end).isSymbol("=")
        && !tokens.get(end).isWord("in");
  }

  private String rewriteRegclassCast(TokenRange cast, TokenRange oid) {
    return "COALESCE(pg_catalog.quote_ident(%s), %s::text)"
        .formatted(renderLookup(oid, "name"), cast);
  }

  private @Nullable String rewriteCall(String name, TokenRange call, List<TokenRange> arguments) {
    TokenRange first = arguments.getFirst();
    return switch (name) {
      case "pg_get_indexdef" ->
          arguments.size() == 1 || arguments.get(1).getText().equals("0")
              ? CatalogTables.renameNamespaces(
                  "COALESCE(" + call + ", " + renderLookup(first, name) + ")")
              : "COALESCE(%s, %s::jsonb ->> ((%s) || ' ' || %s))"
                  .formatted(
                      renderCallOnParent(call, first),
                      renderLookup(first, "index_columns"),
                      arguments.get(1),
                      renderPrettyFlag(arguments, 2));
      case "pg_get_triggerdef" -> CatalogTables.renameNamespaces(call.toString());
      case "pg_get_constraintdef" ->
          renderConstraintCall(call, first, "'pretty ' || " + renderPrettyFlag(arguments, 1));
      case "obj_description" ->
          arguments.getLast().get(0).value().equals("pg_constraint")
              ? renderConstraintCall(call, first, "'comment'")
              : null;
      case "col_description" ->
          equals(LOCAL)
              ? null
              : "COALESCE(%s, %s::jsonb ->> (%s)::text)"
                  .formatted(call, renderLookup(first, "comments"), arguments.getLast());
      case "pg_get_expr" -> {
        TokenRange relation = arguments.get(Math.min(1, arguments.size() - 1));
        yield first.get(first.size() - 1).isWord("relpartbound")
            ? "COALESCE(" + call + ", " + renderLookup(relation, name) + ")"
            : renderCallOnParent(call, relation);
      }
      case "pg_partition_root" -> equals(LOCAL) ? null : renderCallOnParent(call, first);
      case "pg_table_is_visible" ->
          "COALESCE(" + call + ", " + renderLookup(first, "name") + " IS NOT NULL)";
      default -> null;
    };
  }

  private static String renderPrettyFlag(List<TokenRange> arguments, int index) {
    return index < arguments.size() ? "(" + arguments.get(index) + ")::bool" : "false";
  }

  /** A constraint has a virtual OID in the range of its partition. */
  private @Nullable String renderConstraintCall(TokenRange call, TokenRange oid, String property) {
    return equals(LOCAL)
        ? null
        : "COALESCE(%1$s, %2$s -> ((%3$s)::oid::int8 / %4$d * %4$d)::text -> 'constraints' -> (%3$s)::text ->> (%5$s))"
            .formatted(call, remoteRelations, oid, RemoteRelations.OIDS_PER_PARTITION, property);
  }

  /** Returns {@code call} with a virtual {@code oid} replaced by the OID of its parent. */
  private String renderCallOnParent(TokenRange call, TokenRange oid) {
    SqlEditor editor = new SqlEditor(call);
    editor.replaceTokens(
        oid,
        "COALESCE(pg_catalog.to_regclass(%s), (%s)::regclass)"
            .formatted(renderLookup(oid, "parent"), oid));
    return editor.renderText();
  }

  private String renderLookup(TokenRange oid, String property) {
    return renderLookup(oid.getText(), property);
  }

  private String renderLookup(String oid, String property) {
    return "(%s -> (%s)::regclass::oid::text ->> %s)"
        .formatted(remoteRelations, oid, Sql.quoteLiteral(property));
  }
}
