package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Resolves relation names that a query computes, as in {@code (schemaname || '.' ||
 * tablename)::regclass}. A sharded table is in an internal namespace, and a partition can be on
 * another shard.
 */
final class ComputedNames {
  private static final Set<String> TEXT_FUNCTIONS =
      Words.parseSet("format concat concat_ws quote_ident");
  static final Pattern NAME_FUNCTION =
      Pattern.compile("pg_(relation|table|indexes|total_relation)_size");

  /** An SQL literal that matches the names which parse_ident accepts. */
  private static final String VALID_NAME =
      "'^{part}([.]{part})*$'".replace("{part}", "(\"([^\"]|\"\")+\"|[[:alpha:]_][[:alnum:]_$]*)");

  /** As a database and a schema, these make to_regclass fail with 0A000 and print them. */
  private static final String REFUSED_NAME_PREFIX =
      "\"to_regclass cannot return a partition of another shard\".\" Pass a constant, or compare"
          + " the result\".";

  private ComputedNames() {}

  static boolean hasNames(TokenRange tokens) {
    return !findNames(tokens).isEmpty()
        || RelationLookups.findLookups(tokens).stream()
            .anyMatch(lookup -> lookup.acceptsVirtualOid() && lookup.dependsOnRows());
  }

  /** Returns the text expressions that are converted to regclass, unless the result is printed. */
  private static List<TokenRange> findNames(TokenRange tokens) {
    List<TokenRange> names = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      boolean isCall = Expressions.isCall(tokens, index);
      int end = tokens.skipGroup(isCall ? index + 1 : index);
      if (isCall && end > index + 3 && NAME_FUNCTION.matcher(tokens.get(index).value()).matches()) {
        names.add(tokens.getGroupContent(index + 1).splitAtCommas().getFirst());
      } else if (isComparedOperand(tokens, index) || Expressions.isCall(tokens, index - 2)) {
        int castEnd = CatalogFunctions.skipRegclassCast(tokens, end);
        if (castEnd > 0
            && (!tokens.get(castEnd).isSymbol("::") || tokens.get(castEnd + 1).isWord("oid"))) {
          names.add(tokens.slice(index, end));
        }
      }
    }
    return names.stream().filter(name -> isComputedText(name.stripParentheses())).toList();
  }

  /** Returns whether the token at {@code index} follows {@code =} or {@code = (SELECT}. */
  private static boolean isComparedOperand(TokenRange tokens, int index) {
    boolean startsSubquery =
        tokens.get(index - 1).isWord("select")
            && tokens.get(index - 2).isSymbol("(")
            // GROUP BY may repeat the expression, which must then remain equal.
            && !tokens.getGroupContent(index - 2).containsKeywords("group", "by");
    return tokens.get(index - (startsSubquery ? 3 : 1)).isSymbol("=");
  }

  private static boolean isComputedText(TokenRange expression) {
    return expression.findTopLevel(index -> expression.get(index).isSymbol("||"))
            < expression.size()
        || (expression.get(0).isAnyWord(TEXT_FUNCTIONS)
            && Expressions.isCall(expression, 0)
            && expression.skipGroup(1) == expression.size());
  }

  /** {@code nameArray} is an expression for the text array of {@link #formatNameArray}. */
  static TokenRange rewriteNames(TokenRange tokens, String nameArray) {
    SqlEditor editor = new SqlEditor(tokens);
    for (TokenRange name : findNames(tokens)) {
      editor.replaceTokens(name, renderOid(name, nameArray, "(" + name + ")::regclass"));
    }
    for (RelationLookups.Lookup lookup : RelationLookups.findLookups(tokens)) {
      if (lookup.acceptsVirtualOid() && lookup.dependsOnRows()) {
        editor.replaceTokens(
            lookup.call(), renderOid(lookup.name(), nameArray, lookup.call().getText()));
      }
    }
    return editor.renderTokens();
  }

  /**
   * Gives to_regclass the shard's name of a sharded relation where its result may be printed.
   *
   * @param parameterAdder returns an expression for a text array
   */
  static TokenRange rewritePrintedNames(
      TokenRange tokens, Catalog catalog, int localShardId, UnaryOperator<String> parameterAdder) {
    SqlEditor editor = new SqlEditor(tokens);
    List<RelationLookups.Lookup> lookups =
        RelationLookups.findLookups(tokens).stream()
            .filter(lookup -> !lookup.acceptsVirtualOid() && lookup.dependsOnRows())
            .toList();
    if (lookups.isEmpty()) {
      return tokens;
    }
    // Equal calls must remain equal for GROUP BY and DISTINCT, so they share a parameter.
    String nameArray =
        parameterAdder.apply(
            formatNameArray(
                catalog,
                localShardId,
                partition -> REFUSED_NAME_PREFIX + Sql.quoteIdentifier(partition.name())));
    for (RelationLookups.Lookup lookup : lookups) {
      TokenRange name = lookup.name();
      String text = "(" + name + ")::pg_catalog.text";
      editor.replaceTokens(
          name,
          "COALESCE(CASE WHEN %1$s ~ %2$s THEN %3$s END, %1$s)"
              .formatted(text, VALID_NAME, renderInput(text, nameArray)));
    }
    return editor.renderTokens();
  }

  private static String renderInput(String name, String nameArray) {
    return """
    (SELECT pg_catalog.jsonb_object(%1$s)) ->> pg_catalog.array_to_string(
      (pg_catalog.parse_ident(%2$s))[pg_catalog.cardinality(pg_catalog.parse_ident(%2$s)) - 1:], '.')
    """
        .formatted(nameArray, name);
  }

  private static String renderOid(TokenRange name, String nameArray, String localOid) {
    return """
    COALESCE(CASE WHEN (%2$s) ~ %3$s THEN pg_catalog.regclassin(pg_catalog.textout(%1$s)) END, %4$s)
    """
        .formatted(renderInput(name.toString(), nameArray), name, VALID_NAME, localOid);
  }

  /** Returns an array in which each client name is followed by its regclass input on the shard. */
  static String formatNameArray(Catalog catalog, int localShardId) {
    return formatNameArray(
        catalog,
        localShardId,
        partition -> Long.toString(RemoteRelations.getVirtualOid(partition)));
  }

  private static String formatNameArray(
      Catalog catalog, int localShardId, Function<Partition, String> remoteInput) {
    List<String> elements = new ArrayList<>();
    for (Table table : catalog.tables()) {
      String schema = table.isAdopted() ? table.getNamespace() : "public";
      Map<String, String> inputs = new HashMap<>();
      inputs.put(table.name(), Sql.qualifyName(table.getNamespace(), table.name()));
      for (TableSchema.Index index : table.schema().indexes()) {
        inputs.put(index.name(), Sql.qualifyName(table.getNamespace(), index.name()));
      }
      for (Partition partition : table.partitions()) {
        // A name of several partitions becomes an input that fails and states the cause.
        inputs.merge(
            partition.name(),
            partition.shardId() == localShardId
                ? Sql.qualifyName(table.getNamespace(), partition.name())
                : remoteInput.apply(partition),
            (_, _) -> Sql.quoteIdentifier("ambiguous partition " + partition.name()));
      }
      for (String prefix :
          schema.equals("public") ? List.of("", "public.") : List.of(schema + ".")) {
        inputs.forEach((name, input) -> elements.addAll(List.of(prefix + name, input)));
      }
    }
    return Sql.formatArray(elements);
  }
}
