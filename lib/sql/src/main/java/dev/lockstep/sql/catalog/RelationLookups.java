package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the calls of to_regclass whose argument is computed. One shard would answer NULL for a
 * sharded relation.
 */
final class RelationLookups {
  private static final int TEXT_OID = 25;

  /**
   * A call, with its schema if it has one.
   *
   * @param acceptsVirtualOid false if the result may be printed, which is impossible for the
   *     virtual OID of another shard's partition
   */
  record Lookup(TokenRange call, TokenRange name, boolean acceptsVirtualOid) {
    boolean dependsOnRows() {
      Node expression = Parser.parseExpression(name);
      return expression.containsKind(NodeKind.COLUMN) || expression.containsKind(NodeKind.SUBQUERY);
    }
  }

  private RelationLookups() {}

  /** Omits a call whose rows come from a set-returning argument, which no CASE can contain. */
  static List<Lookup> findLookups(TokenRange tokens) {
    List<Lookup> lookups = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).isWord("to_regclass") && Expressions.isCall(tokens, index)) {
        TokenRange name = tokens.getGroupContent(index + 1);
        int start = index - (tokens.get(index - 1).isSymbol(".") ? 2 : 0);
        int end = tokens.skipGroup(index + 1);
        boolean isCompared =
            tokens.get(end).isWord("is")
                || tokens.get(end).isSymbol("=")
                || (tokens.get(start - 1).isSymbol("=") && !tokens.get(end).isSymbol("::"));
        String function = tokens.get(start - 1).isSymbol("(") ? tokens.get(start - 2).value() : "";
        boolean isRemoteArgument =
            !tokens.get(end).isSymbol("::")
                && (ComputedNames.NAME_FUNCTION.matcher(function).matches()
                    || (function.matches("(obj|col)_description")
                        && !tokens.containsIndex(
                            other -> tokens.matchesWords(other, "group", "by"))));
        Lookup lookup = new Lookup(tokens.slice(start, end), name, isCompared || isRemoteArgument);
        if (name.splitAtCommas().size() == 1
            && (name.size() > 1 || name.get(0).isIdentifier())
            && (isCompared
                || !lookup.dependsOnRows()
                || !Parser.parseExpression(name).containsNode(Calls::returnsSet))) {
          lookups.add(lookup);
        }
      }
    }
    return lookups;
  }

  /**
   * Replaces each argument that does not depend on rows by its value, and gives a type to the
   * elements of {@code parameters} that are then unused.
   */
  static TokenRange evaluateNames(
      TokenRange tokens, List<Parameter> parameters, CatalogContext context) {
    SqlEditor editor = new SqlEditor(tokens);
    for (Lookup lookup : findLookups(tokens)) {
      if (!lookup.dependsOnRows()) {
        ParameterMapper mapper = new ParameterMapper(parameters);
        String query = "SELECT (" + mapper.renderText(lookup.name()) + ")::pg_catalog.text";
        var values = context.evaluateQuery(query, mapper.getParameters(), true);
        if (values.size() == 1) {
          String name = values.getFirst();
          editor.replaceTokens(lookup.name(), name == null ? "NULL::text" : Sql.quoteLiteral(name));
        }
      }
    }
    TokenRange result = editor.renderTokens();
    IntStream.range(0, parameters.size())
        .filter(index -> usesParameter(tokens, index) && !usesParameter(result, index))
        .forEach(index -> parameters.set(index, new Parameter(TEXT_OID, false, null)));
    return result;
  }

  private static boolean usesParameter(TokenRange tokens, int index) {
    return tokens.asList().stream()
        .anyMatch(
            token ->
                token.kind() == Token.Kind.PARAMETER
                    && ParameterMapper.parseNumber(token) == index + 1);
  }
}
