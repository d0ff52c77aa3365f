package dev.lockstep.sql.catalog;

import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;

/**
 * Hides the types of shadow, retired and state objects in a query that reads pg_type without other
 * system tables. Drivers send such queries, so they do not become catalog queries, which depend on
 * the schema version of every table.
 */
public final class TypeTable {
  private static final String VISIBLE_TYPES =
      """
      (SELECT * FROM pg_catalog.pg_type WHERE typnamespace <> ALL (ARRAY(
        SELECT oid FROM pg_catalog.pg_namespace WHERE nspname ~ '^lockstep($|_(?!t[0-9]+$))')))
      """;

  private TypeTable() {}

  /** Returns the original tokens if a subquery cannot stand for the table. */
  public static TokenRange hideInternalTypes(ParsedQuery query) {
    SqlEditor editor = new SqlEditor(query.tokens());
    for (RelationReference reference : query.relations()) {
      if (CatalogTables.isInPgCatalog(reference.name())
          && reference.name().name().equals("pg_type")
          && !query.isWrite()
          && !query.tree().containsNode(node -> requiresTable(node, reference))) {
        reference.replaceSource(editor, VISIBLE_TYPES);
      }
    }
    return editor.renderTokens();
  }

  /** A subquery has no primary key, system columns, schema or row type. */
  private static boolean requiresTable(Node node, RelationReference reference) {
    return node.hasKind(NodeKind.GROUP_BY)
        || node.hasKind(NodeKind.SAMPLE)
        || Expressions.isSystemColumn(node)
        || (node.hasKind(NodeKind.WILDCARD) && node.getNames().size() > 1)
        || (node.hasKind(NodeKind.COLUMN)
            && (node.getNames().size() > 2 || node.getName().equals(reference.getExposedName())));
  }
}
