package dev.lockstep.sql.catalog;

import dev.lockstep.core.Sql;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SequenceDdl;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.NodeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The furthest value that any shard has generated from each sequence of a sharded table.
 *
 * @param valuesByName the values by quoted, qualified name on the shards
 */
record LastValues(Map<String, Long> valuesByName) {
  private static final String FUNCTION_NAME = "pg_sequence_last_value";

  /** Returns the sign of the increment, the last value and the name, separated by spaces. */
  private static final String QUERY =
      """
      SELECT pg_catalog.format('%s %s %s.%I', pg_catalog.sign(seqincrement), last_value,
        relnamespace::pg_catalog.regnamespace, relname)
      FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class c ON c.oid = seqrelid
        JOIN pg_catalog.pg_depend ON (classid, objid, refclassid) = (c.tableoid, c.oid, c.tableoid),
        LATERAL (SELECT CASE WHEN pg_catalog.has_sequence_privilege(seqrelid, 'SELECT, USAGE')
          THEN pg_catalog.pg_sequence_last_value(seqrelid) END OFFSET 0) AS state (last_value)
      WHERE refobjid IN (SELECT pg_catalog.to_regclass(name) FROM pg_catalog.unnest({tables}::text[]) AS name)
        AND last_value IS NOT NULL
      """;

  private static final String FIND_SEQUENCE =
      """
      SELECT relname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE nspname = $1 AND relname = $2 AND relkind = 'S'
      """;

  /** Returns whether {@code query} can read the position of a sharded table's sequence. */
  static boolean isRequired(ParsedQuery query, Catalog catalog) {
    TokenRange tokens = query.tokens();
    return !catalog.tables().isEmpty()
        && (tokens.containsIndex(index -> isLastValueCall(tokens, index))
            || query.relations().stream()
                .anyMatch(
                    reference ->
                        mayBeShardedSequence(reference, catalog)
                            || (isSequenceView(reference.name()) && mayReadLastValue(query))));
  }

  private static boolean mayReadLastValue(ParsedQuery query) {
    TokenRange tokens = query.tokens();
    return query.tree().containsKind(NodeKind.WILDCARD)
        || query.tree().containsKind(NodeKind.TABLE)
        || tokens.containsIndex(index -> tokens.get(index).value().equals("last_value"));
  }

  private static boolean isLastValueCall(TokenRange tokens, int index) {
    return tokens.get(index).isWord(FUNCTION_NAME) && Expressions.isCall(tokens, index);
  }

  private static boolean isSequenceView(QualifiedName name) {
    return CatalogTables.isInPgCatalog(name) && name.name().equals("pg_sequences");
  }

  private static boolean mayBeShardedSequence(RelationReference reference, Catalog catalog) {
    return !reference.writeTarget()
        && reference.name().name().endsWith("_seq")
        && catalog.tables().stream()
            .anyMatch(table -> SequenceDdl.isSequenceOf(reference.name(), table));
  }

  static LastValues readValues(Catalog catalog, CatalogContext context) {
    List<String> tableNames =
        catalog.tables().stream()
            .map(table -> new ManagedRelation(table, null).getParentName())
            .toList();
    String query = QUERY.replace("{tables}", Sql.quoteLiteral(Sql.formatArray(tableNames)));
    Map<String, Long> values = new HashMap<>();
    for (String row :
        context.queryShards(
            context.listShardIds().stream().collect(Collectors.toMap(id -> id, _ -> query)))) {
      String[] fields = row.split(" ", 3);
      values.merge(
          fields[2], Long.parseLong(fields[1]), fields[0].equals("1") ? Math::max : Math::min);
    }
    return new LastValues(values);
  }

  /** Returns {@code query} with these values instead of those of the shard that runs it. */
  TokenRange rewriteQuery(ParsedQuery query, Catalog catalog, CatalogContext context) {
    TokenRange tokens = query.tokens();
    SqlEditor editor = new SqlEditor(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      if (isLastValueCall(tokens, index)) {
        int start = index - (tokens.get(index - 1).isSymbol(".") ? 2 : 0);
        TokenRange call = tokens.slice(start, tokens.skipGroup(index + 1));
        String value = renderLookup("(" + tokens.getGroupContent(index + 1) + ")::regclass");
        editor.replaceTokens(
            call, "(SELECT COALESCE(%s, %s) AS %s)".formatted(value, call, FUNCTION_NAME));
      }
    }
    for (RelationReference reference : query.relations()) {
      if (isSequenceView(reference.name())) {
        reference.replaceSource(editor, renderView());
      } else if (mayBeShardedSequence(reference, catalog)) {
        findSequenceName(reference.name(), catalog, context)
            .ifPresent(name -> reference.replaceSource(editor, renderSequence(name)));
      }
    }
    return editor.renderTokens();
  }

  /**
   * Returns {@code name} as the shards spell it, or empty if no sharded table's namespace has such
   * a sequence. The shard resolves an unqualified name by the session's search path.
   */
  private static Optional<String> findSequenceName(
      QualifiedName name, Catalog catalog, CatalogContext context) {
    return catalog.tables().stream()
        .filter(table -> SequenceDdl.isSequenceOf(name, table))
        .map(Table::getNamespace)
        .filter(
            namespace ->
                !context
                    .evaluateQuery(
                        FIND_SEQUENCE,
                        List.of(Parameter.ofText(namespace), Parameter.ofText(name.name())),
                        true)
                    .isEmpty())
        .findFirst()
        .map(
            namespace ->
                name.schema() == null
                    ? Sql.quoteIdentifier(name.name())
                    : Sql.qualifyName(namespace, name.name()));
  }

  private String renderSequence(String name) {
    return """
    (SELECT COALESCE(%1$s, last_value) AS last_value, log_cnt, is_called OR %1$s IS NOT NULL AS is_called FROM %2$s)
    """
        .formatted(renderLookup("pg_catalog.regclassin(" + Sql.quoteLiteral(name) + ")"), name);
  }

  private String renderView() {
    return """
    (SELECT schemaname, sequencename, sequenceowner, data_type, start_value, min_value, max_value, increment_by,
      cycle, cache_size, COALESCE(CASE pg_catalog.format('%%I.%%I', schemaname, sequencename) %s END, last_value) AS last_value
     FROM pg_catalog.pg_sequences)
    """
        .formatted(renderBranches(CatalogTables.renameNamespaces("%s")));
  }

  private String renderLookup(String oid) {
    return "(CASE (%s)::oid %s END)".formatted(oid, renderBranches("pg_catalog.regclassin(%s)"));
  }

  /** {@code keyFormat} makes an expression from the literal of a name. */
  private String renderBranches(String keyFormat) {
    return valuesByName.entrySet().stream()
        .map(
            entry ->
                " WHEN %s THEN %d"
                    .formatted(
                        keyFormat.formatted(Sql.quoteLiteral(entry.getKey())), entry.getValue()))
        .collect(Collectors.joining("", "WHEN NULL THEN NULL::int8", ""));
  }
}
