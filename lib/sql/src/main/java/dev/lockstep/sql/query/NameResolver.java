package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionedRange;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.QualifiedName;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps the names that clients use to the managed relations of one catalog version. Immutable. */
public final class NameResolver {
  /** A partitioned range with its table. */
  public record RangeRelation(Table table, PartitionedRange range) {}

  private static final Pattern INTERNAL_NAMESPACE = Pattern.compile("lockstep_t[0-9].*");

  private static final Pattern INDEX_NAME = Pattern.compile(".{1,63}_(idx|p?key)[0-9]*");

  private final Map<String, ManagedRelation> relations;
  private final Map<String, RangeRelation> ranges;
  private final Set<String> repeatedNames;
  private final Set<String> indexNames;

  /** The relations of shard 0 whose names only look like those of a partition's indexes. */
  private final Set<String> unshardedNames;

  private NameResolver(NameResolver base, Set<String> unshardedNames) {
    this.relations = base.relations;
    this.ranges = base.ranges;
    this.repeatedNames = base.repeatedNames;
    this.indexNames = base.indexNames;
    this.unshardedNames = unshardedNames;
  }

  public NameResolver(Catalog catalog) {
    relations = new HashMap<>();
    ranges = new HashMap<>();
    repeatedNames = new HashSet<>();
    indexNames = new HashSet<>();
    unshardedNames = Set.of();
    for (Table table : catalog.tables()) {
      relations.put(table.name(), new ManagedRelation(table, null));
      if (new QualifiedName("public", table.name(), 0, 0).isInSchemaOf(table)) {
        table.schema().indexes().forEach(index -> indexNames.add(index.name()));
      }
      table
          .partitionedRanges()
          .forEach(range -> ranges.put(range.name(), new RangeRelation(table, range)));
      for (Partition partition : table.partitions()) {
        if (relations.put(partition.name(), new ManagedRelation(table, partition)) != null) {
          repeatedNames.add(partition.name());
        }
      }
    }
  }

  /** Returns whether {@code schema} is a live, shadow, retired or work namespace. */
  public static boolean isInternalNamespace(String schema) {
    return INTERNAL_NAMESPACE.matcher(schema).matches();
  }

  /** Throws 42P01 if the unmanaged relation {@code name} is in an internal namespace. */
  public static void checkNotInternal(QualifiedName name) {
    if (name.schema() != null && isInternalNamespace(name.schema())) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", null);
    }
  }

  /** Throws 42P07 if a managed table in schema public has an index called {@code name}. */
  public void checkNoManagedIndex(String name) {
    if (indexNames.contains(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists", null);
    }
  }

  /** Throws 0A000 for a partitioned range, which exists on no shard, and for a repeated name. */
  public @Nullable ManagedRelation findRelation(String name) {
    checkNoRange(ranges.get(name));
    checkNotRepeated(name);
    return relations.get(name);
  }

  private void checkNotRepeated(String name) {
    if (repeatedNames.contains(name)) {
      throw SqlException.createUnsupported(
          "several servers have a partition named \"%s\"".formatted(name),
          "Use its table with a condition on the key, or a direct connection.");
    }
  }

  private static void checkNoRange(@Nullable RangeRelation relation) {
    if (relation != null) {
      throw SqlException.createUnsupported(
          "partitioned partition \"%s\" can be named only in CREATE TABLE ... PARTITION OF and DROP TABLE"
              .formatted(relation.range().name()),
          "Use table \"%s\" with a condition on its key, or a leaf that lockstep.partitions lists."
              .formatted(relation.table().name()));
    }
  }

  public @Nullable RangeRelation findRange(QualifiedName name) {
    RangeRelation relation = ranges.get(name.name());
    return relation != null && name.isInSchemaOf(relation.table()) ? relation : null;
  }

  /** Throws 0A000 for a partitioned range, which exists on no shard, and for a repeated name. */
  public @Nullable ManagedRelation findRelation(QualifiedName name) {
    checkNoRange(findRange(name));
    ManagedRelation relation = relations.get(name.name());
    if (relation == null || !name.isInSchemaOf(relation.table())) {
      return null;
    }
    checkNotRepeated(name.name());
    checkConverged(relation.table());
    return relation;
  }

  /** Throws 55000 if the servers of {@code table} have different schemas. */
  public static void checkConverged(Table table) {
    if (table.awaitsConvergence()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "the servers of table \"%s\" have no common schema yet".formatted(table.name()),
          "Wait for the change of adopt --converge-to, or run that command again.");
    }
  }

  /** Returns a resolver whose {@link #findOwningPartition} is exact for {@code names}. */
  public NameResolver excludeUnshardedNames(
      List<String> names,
      BiFunction<String, List<Parameter>, List<@Nullable String>> queryHomeShard) {
    List<String> candidates =
        names.stream()
            .filter(name -> INDEX_NAME.matcher(name).matches() && !relations.containsKey(name))
            .filter(name -> findOwningPartition(name) != null)
            .toList();
    if (candidates.isEmpty()) {
      return this;
    }
    String sql =
        """
        SELECT c.relname FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_index ON indexrelid = c.oid
          LEFT JOIN pg_catalog.pg_class t ON t.oid = indrelid
        WHERE c.relname = ANY ($1::pg_catalog.name[]) AND t.relispartition IS NOT TRUE
          AND c.relnamespace::pg_catalog.regnamespace::pg_catalog.text !~ '^lockstep_'
        """;
    List<Parameter> parameters = List.of(Parameter.ofText(Sql.formatArray(candidates)));
    return new NameResolver(this, new HashSet<>(queryHomeShard.apply(sql, parameters)));
  }

  /** Returns the partition called {@code name}, or the one whose index has that generated name. */
  public @Nullable Partition findOwningPartition(String name) {
    boolean isIndexName = INDEX_NAME.matcher(name).matches() && !unshardedNames.contains(name);
    for (int end = name.length(); end > 0; end = isIndexName ? name.lastIndexOf('_', end - 1) : 0) {
      ManagedRelation relation = relations.get(name.substring(0, end));
      if (relation != null) {
        checkNotRepeated(name.substring(0, end));
        return relation.partition();
      }
    }
    return null;
  }

  public ResolvedQuery resolveQuery(TokenRange tokens) {
    return resolveQuery(ParsedQuery.parseQuery(tokens));
  }

  /** Identifies the managed relations, and replaces {@code public} by their live namespaces. */
  public ResolvedQuery resolveQuery(ParsedQuery original) {
    ParsedQuery query = rewriteNames(original);
    List<ResolvedQuery.Source> sources = new ArrayList<>();
    for (RelationReference reference : query.relations()) {
      ManagedRelation relation = findRelation(reference.name());
      if (relation != null) {
        sources.add(new ResolvedQuery.Source(reference, relation));
      } else {
        checkNotInternal(reference.name());
      }
    }
    return new ResolvedQuery(query, List.copyOf(sources));
  }

  private ParsedQuery rewriteNames(ParsedQuery query) {
    SqlEditor editor = new SqlEditor(query.tokens());
    for (Node node :
        query
            .tree()
            .findNodes(NodeKind.RELATION_NAME, NodeKind.TYPE, NodeKind.COLUMN, NodeKind.WILDCARD)) {
      List<String> parts = node.getNames();
      int nameIndex = parts.size() - (node.hasKind(NodeKind.COLUMN) ? 2 : 1);
      ManagedRelation relation =
          nameIndex < 1
              ? null
              : findRelation(
                  new QualifiedName(parts.get(nameIndex - 1), parts.get(nameIndex), 0, 0));
      if (relation == null) {
        continue;
      }
      String namespace = relation.table().getNamespace();
      if (node.hasKind(NodeKind.COLUMN) || node.hasKind(NodeKind.WILDCARD)) {
        // A schema cannot qualify the alias of a copy of the relation.
        checkUnambiguous(query, parts.get(nameIndex));
        editor.replaceTokens(node.getTokens().slice(0, 2 * nameIndex), " ");
      } else if (!parts.get(nameIndex - 1).equals(namespace)) {
        List<Token> identifiers =
            node.getTokens().asList().stream()
                .filter(token -> token.isIdentifier() && !token.isWord("only"))
                .toList();
        editor.replaceToken(identifiers.get(nameIndex - 1), Sql.quoteIdentifier(namespace));
      }
    }
    return editor.hasEdits() ? ParsedQuery.parseQuery(editor.renderTokens()) : query;
  }

  private void checkUnambiguous(ParsedQuery query, String relationName) {
    if (query.tree().findNodes(NodeKind.ALIAS, NodeKind.WITH_QUERY).stream()
            .anyMatch(alias -> alias.getNames().getFirst().equals(relationName))
        || query.relations().stream()
            .map(RelationReference::name)
            .anyMatch(name -> name.name().equals(relationName) && findRelation(name) == null)) {
      throw SqlException.createUnsupported(
          "a column of sharded relation \"%s\" cannot be schema-qualified if another relation of the query has that name"
              .formatted(relationName),
          "Give the relations different aliases.");
    }
  }
}
