package dev.lockstep.sql.catalog;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.NameResolver;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Determines which relations of other shards a query on the OID-based system tables can see. Most
 * such queries concern one relation, and must not depend on the availability of every shard.
 *
 * @param remoteIndexNames indexes of other shards whose names do not identify their partitions
 */
record CatalogScope(
    ParsedQuery query,
    List<Parameter> parameters,
    NameResolver names,
    List<String> remoteIndexNames) {
  private static final Set<String> RELATION_COLUMNS =
      Words.parseSet(
          "oid relname attrelid indrelid indexrelid conrelid adrelid prrelid inhrelid inhparent");

  private static final Set<String> SHARED_OBJECT_TABLES =
      Words.parseSet(
          "pg_namespace pg_roles pg_authid pg_am pg_tablespace pg_collation pg_database");

  /** Returns the partition to which the main block restricts {@code relname}, or null. */
  @Nullable Partition findNamedPartition() {
    for (RelationReference reference : query.relations()) {
      if (!reference.name().name().equals("pg_class")) {
        continue;
      }
      for (TokenRange conjunct : Expressions.splitConjuncts(reference.getFilter())) {
        int valueIndex = conjunct.size() - 1;
        String value = NameCondition.readText(conjunct.get(valueIndex), parameters);
        TokenRange column = conjunct.slice(0, valueIndex - 1);
        Token operator = conjunct.get(valueIndex - 1);
        if (value != null
            && (operator.isSymbol("=") || operator.isWord("like"))
            && "relname".equals(Expressions.findColumnName(column, reference.getExposedName()))) {
          return (hasOneCatalogBlock() && !isOidLookup()) ? names.findOwningPartition(value) : null;
        }
      }
    }
    return null;
  }

  /** A client passes the result to its next query, which only a virtual OID can route. */
  private boolean isOidLookup() {
    List<Node> outputs =
        query.tree().getClauseItems(NodeKind.OUTPUTS).stream()
            .map(output -> output.getChild(0))
            .toList();
    return query.relations().stream()
            .allMatch(reference -> reference.name().name().matches("pg_class|pg_namespace"))
        && outputs.stream().allMatch(output -> output.hasKind(NodeKind.COLUMN))
        && outputs.stream().anyMatch(output -> output.getName().equals("oid"));
  }

  private boolean hasOneCatalogBlock() {
    return query.relations().stream().allMatch(other -> CatalogTables.isInPgCatalog(other.name()))
        && query.relations().stream()
                .filter(other -> other.name().name().equals("pg_class"))
                .map(other -> other.block().tokens().getStartOffset())
                .distinct()
                .count()
            == 1;
  }

  boolean needsRemotePartitions(int localShardId) {
    return (referencesTable("pg_inherits") || !isRestrictedToShard(localShardId))
        && !streamExtendedTables().allMatch(this::isInLocalJoin);
  }

  /** Returns whether a function or cast can receive a virtual OID of a statistics view. */
  boolean resolvesStatisticsOids(int localShardId) {
    return (containsIdentifier("relid") || containsIdentifier("indexrelid"))
        && (castsVariableToRegclass()
            || query.tree().findNodes(NodeKind.CALL).stream()
                .anyMatch(call -> FunctionAllowlist.isRewritten(call.getName())))
        && query.relations().stream()
            .filter(reference -> CatalogView.hasRelationOids(reference.name().name()))
            .map(reference -> CatalogView.findTableNames(reference, parameters))
            .anyMatch(
                tableNames ->
                    tableNames.isEmpty()
                        || !tableNames.stream().allMatch(name -> isOnShard(name, localShardId)));
  }

  /** Returns whether regclass occurs other than in the cast of a string constant. */
  private boolean castsVariableToRegclass() {
    TokenRange tokens = query.tokens();
    return tokens.containsIndex(
        index ->
            tokens.get(index).isIdentifier()
                && tokens.get(index).value().equals("regclass")
                && !(tokens.get(index - 1).isSymbol("::")
                    && tokens.get(index - 2).kind() == Token.Kind.STRING));
  }

  private boolean isInLocalJoin(RelationReference reference) {
    int blockOffset = reference.block().tokens().getStartOffset();
    return new LocalJoin(
            query.relations().stream()
                .filter(other -> other.block().tokens().getStartOffset() == blockOffset)
                .toList(),
            parameters)
        .isLocal(reference);
  }

  private Stream<RelationReference> streamExtendedTables() {
    return query.relations().stream()
        .filter(reference -> CatalogTables.EXTENDED_TABLES.contains(reference.name().name()));
  }

  /** Selects the partitions that can match, if the query reads only pg_class rows by name. */
  Predicate<Partition> getPartitionFilter() {
    List<RelationReference> references = streamExtendedTables().toList();
    if (references.size() == 1 && references.getFirst().name().name().equals("pg_class")) {
      for (NameCondition condition : findRelationConditions(references.getFirst())) {
        List<Partition> partitions =
            condition.values().stream()
                .map(names::findOwningPartition)
                .filter(Objects::nonNull)
                .toList();
        if (partitions.stream().map(Partition::name).toList().equals(condition.values())
            && "relname"
                .equals(
                    Expressions.findColumnName(
                        condition.column(), references.getFirst().getExposedName()))) {
          return Set.copyOf(partitions)::contains;
        }
      }
    }
    return _ -> true;
  }

  /** Returns the values that the query requires of relname and that the metadata does not know. */
  List<String> findUnknownNames(Catalog catalog) {
    return streamExtendedTables()
        .flatMap(reference -> findRelationConditions(reference).stream())
        .filter(condition -> condition.getColumnName().equals("relname"))
        .flatMap(condition -> condition.values().stream())
        .filter(
            name ->
                names.findRelation(name) == null
                    && names.findOwningPartition(name) == null
                    && catalog.findTableByIndex(name).isEmpty())
        .distinct()
        .toList();
  }

  boolean containsIdentifier(String name) {
    return query.tokens().asList().stream()
        .anyMatch(token -> token.isIdentifier() && token.value().equals(name));
  }

  /** Returns whether the query can see remote indexes or constraints. */
  boolean needsRemoteIndexes(int localShardId, Catalog catalog, CatalogContext context) {
    if (isRestrictedToShard(localShardId)) {
      return referencesTable("pg_index")
          || query.relations().stream()
              .flatMap(reference -> findRelationConditions(reference).stream())
              .anyMatch(condition -> namesPartitionedIndex(condition, catalog, context));
    }
    boolean selectsKinds =
        query.relations().stream()
            .flatMap(reference -> reference.getConjuncts().stream())
            .anyMatch(CatalogScope::listsKinds);

    return !remoteIndexNames.isEmpty()
        || query.tokens().containsIndex(this::selectsIndexes)
        || referencesTable("pg_index")
        || referencesTable("pg_constraint")
        || !(selectsKinds || referencesTable("pg_attribute") || requiresRowType());
  }

  /** Returns whether {@code condition} restricts relkind to a list of constants. */
  private static boolean listsKinds(Node condition) {
    List<Node> children = condition.getChildren();
    return switch (condition.getKind()) {
      case AND -> children.stream().anyMatch(CatalogScope::listsKinds);
      case OR -> children.stream().allMatch(CatalogScope::listsKinds);
      case INFIX, IN_LIST, ANY ->
          isEquality(condition)
              && children.stream()
                  .anyMatch(child -> child.containsNode(node -> node.getName().equals("relkind")))
              && condition.findNodes(NodeKind.COLUMN, NodeKind.PARAMETER).size() == 1
              && condition.findNodes(NodeKind.STRING).stream()
                  .allMatch(kind -> Expressions.getValue(kind).length() <= 1);
      default -> false;
    };
  }

  private static boolean isEquality(Node condition) {
    return condition.hasKind(NodeKind.IN_LIST) || condition.getNames().equals(List.of("="));
  }

  /** An index has no row type, so only an outer join with pg_type returns it. */
  private boolean requiresRowType() {
    return query.relations().stream()
        .anyMatch(reference -> reference.name().name().equals("pg_type") && !reference.nullable());
  }

  /** psql labels every kind with {@code CASE relkind WHEN 'i' THEN}, whichever kinds it selects. */
  private boolean selectsIndexes(int tokenIndex) {
    Token token = query.tokens().get(tokenIndex);
    return token.kind() == Token.Kind.STRING
        && token.value().equals("i")
        && !query.tokens().get(tokenIndex - 1).isWord("when");
  }

  private static boolean namesPartitionedIndex(
      NameCondition condition, Catalog catalog, CatalogContext context) {
    String first = condition.values().getFirst();
    if (condition.getColumnName().equals("inhparent") && first.matches("[0-9]{1,9}")) {
      String sql = "SELECT relkind FROM pg_catalog.pg_class WHERE oid = " + first;
      return context.evaluateQuery(sql, List.of(), true).contains("I");
    }
    return condition.values().stream()
        .map(NameCondition::removeQualifiers)
        .anyMatch(name -> catalog.findTableByIndex(name).isPresent());
  }

  boolean referencesTable(String name) {
    return query.relations().stream().anyMatch(reference -> reference.name().name().equals(name));
  }

  /** Returns whether each block that reads relations names only relations of the shard. */
  private boolean isRestrictedToShard(int shardId) {
    return streamExtendedTables()
        .filter(
            reference ->
                !reference.name().name().equals("pg_attrdef") || !referencesTable("pg_attribute"))
        .filter(reference -> !selectsForeignKeys(reference))
        .allMatch(
            reference ->
                findRelationConditions(reference).stream()
                    .anyMatch(
                        condition ->
                            condition.values().stream()
                                .allMatch(name -> isOnShard(name, shardId))));
  }

  /** A sharded table has no foreign key, so no other shard contributes to such a reference. */
  private boolean selectsForeignKeys(RelationReference reference) {
    return reference.name().name().equals("pg_constraint")
        && NameCondition.findConditions(reference.getFilter(), parameters).stream()
            .anyMatch(
                condition ->
                    condition.values().equals(List.of("f"))
                        && "contype"
                            .equals(
                                Expressions.findColumnName(
                                    condition.column(), reference.getExposedName())));
  }

  private List<NameCondition> findRelationConditions(RelationReference reference) {
    return NameCondition.findConditions(reference.getFilter(), parameters).stream()
        .filter(
            condition ->
                RELATION_COLUMNS.contains(condition.getColumnName())
                    && !isOidOfOtherObject(condition, reference)
                    && !isOfUnrelatedAlias(condition, reference))
        .toList();
  }

  /** In a self-join of pg_class, a condition restricts another alias only through its OIDs. */
  private boolean isOfUnrelatedAlias(NameCondition condition, RelationReference reference) {
    Node block = reference.block().node();
    boolean isOfOtherAlias =
        query.relations().stream()
            .filter(other -> other.block().equals(reference.block()) && !other.equals(reference))
            .filter(other -> other.name().name().equals("pg_class"))
            .anyMatch(
                other ->
                    Expressions.findColumnName(condition.column(), other.getExposedName()) != null);
    return reference.name().name().equals("pg_class")
        && isOfOtherAlias
        && !block.containsKind(NodeKind.JOIN_COLUMNS)
        && block.findNodes(NodeKind.INFIX, NodeKind.IN_LIST, NodeKind.ANY).stream()
            .filter(CatalogScope::isEquality)
            .noneMatch(
                equality ->
                    equality.containsNode(
                        node ->
                            Expressions.isColumnOf(node, reference.getExposedName())
                                && node.getName().matches("oid|reltoastrelid")));
  }

  /** Returns the tables whose row estimates the query can read. */
  List<Table> findEstimatedTables(Catalog catalog) {
    if (!new StoredColumns(query, false).readsColumn("pg_class", "reltuples")) {
      return List.of();
    }
    return catalog.tables().stream()
        .filter(
            table ->
                streamExtendedTables()
                    .filter(reference -> reference.name().name().equals("pg_class"))
                    .anyMatch(reference -> mayMatchTable(reference, table)))
        .toList();
  }

  private boolean mayMatchTable(RelationReference reference, Table table) {
    return findRelationConditions(reference).stream()
        .filter(
            condition ->
                Expressions.findColumnName(condition.column(), reference.getExposedName()) != null)
        .filter(condition -> condition.getColumnName().matches("oid|relname"))
        .allMatch(
            condition ->
                condition.values().stream()
                    .map(NameCondition::removeQualifiers)
                    .anyMatch(
                        value ->
                            value.equalsIgnoreCase(table.name()) || value.matches("[0-9]{1,9}")));
  }

  /** The OID of a namespace or a role, for example, does not select one relation. */
  private boolean isOidOfOtherObject(NameCondition condition, RelationReference reference) {
    return query.relations().stream()
        .anyMatch(
            other ->
                other.block().tokens().getStartOffset()
                        == reference.block().tokens().getStartOffset()
                    && SHARED_OBJECT_TABLES.contains(other.name().name())
                    && condition.column().size() > 1
                    && "oid"
                        .equals(
                            Expressions.findColumnName(
                                condition.column(), other.getExposedName())));
  }

  private boolean isOnShard(String name, int shardId) {
    Partition partition = names.findOwningPartition(name);
    return partition == null ? !remoteIndexNames.contains(name) : partition.shardId() == shardId;
  }
}
