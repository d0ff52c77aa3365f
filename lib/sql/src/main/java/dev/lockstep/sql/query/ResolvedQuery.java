package dev.lockstep.sql.query;

import dev.lockstep.core.model.Table;
import dev.lockstep.core.model.TableSchema;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.NodeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A query whose references to managed relations, the {@code sources}, are identified. */
public record ResolvedQuery(ParsedQuery syntax, List<Source> sources) {
  /** One reference to a managed table or partition. */
  public record Source(RelationReference reference, ManagedRelation relation) {}

  /** Returns whether the query references a relation that only shard 0 can serve. */
  public boolean hasUnmanagedRelations() {
    return syntax.relations().size() > sources.size();
  }

  /** Returns whether a join can give {@code columnName} of {@code source} another type. */
  public boolean mayWidenColumn(Source source, String columnName) {
    QueryBlock block = source.reference().block();
    if (!block.isJoinColumn(columnName)) {
      return false;
    }
    boolean joinsOnlyManagedRelations =
        !hasUnmanagedRelations()
            && !syntax.tree().containsKind(NodeKind.WITH)
            && !block.node().containsKind(NodeKind.FROM_ITEM)
            && sources.stream().noneMatch(other -> other.reference().columnsRenamed());
    return !joinsOnlyManagedRelations
        || getTables().stream()
                .flatMap(table -> table.schema().columns().stream())
                .filter(column -> column.name().equals(columnName))
                .map(TableSchema.Column::type)
                .distinct()
                .count()
            > 1;
  }

  /** Returns the distinct managed tables. */
  public List<Table> getTables() {
    Map<Long, Table> tables = new LinkedHashMap<>();
    for (Source source : sources) {
      tables.put(source.relation().table().tableId(), source.relation().table());
    }
    return List.copyOf(tables.values());
  }

  /** Returns the text with each partition replaced by its parent, which every shard can parse. */
  public String renderWithParents() {
    return renderWithParents(syntax.tokens(), sources);
  }

  /** Does the same for a part of a query and the sources in that part. */
  public static String renderWithParents(TokenRange tokens, List<Source> sources) {
    SqlEditor editor = new SqlEditor(tokens);
    for (Source source : sources) {
      if (source.relation().partition() != null) {
        source.reference().replaceSource(editor, source.relation().getParentName());
      }
    }
    return editor.renderText();
  }
}
