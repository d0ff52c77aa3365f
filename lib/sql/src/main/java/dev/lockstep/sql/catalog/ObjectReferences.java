package dev.lockstep.sql.catalog;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How a query that sees the partitions of other shards uses their row types and dependencies. */
record ObjectReferences(CatalogScope scope) {
  /** With this condition, psql's type list excludes the row type of every table. */
  private static final Pattern EXCLUDES_ROW_TYPES =
      Pattern.compile(
          "WHERE \\(t\\.typrelid = 0 OR \\(SELECT c\\.relkind = 'c' FROM pg_catalog\\.pg_class c"
              + " WHERE c\\.oid = t\\.typrelid\\)\\)\\s+AND");

  private static final Set<String> DEPENDENCY_TABLES = Words.parseSet("pg_depend pg_shdepend");

  /** Returns whether pg_type must contain the row types of those partitions. */
  boolean joinsRowTypes() {
    return scope.referencesTable("pg_type")
        && (scope.containsIdentifier("reltype") || scope.containsIdentifier("typrelid"))
        && (scope.containsIdentifier("reltype")
            || !EXCLUDES_ROW_TYPES.matcher(scope.query().tokens().getText()).find());
  }

  /** Throws 0A000 if the query can look up an object that only another shard has. */
  void checkReferences() {
    if ((joinsRowTypes() && scope.containsIdentifier("typarray"))
        || scope.query().tree().findNodes(NodeKind.CAST, NodeKind.CALL).stream()
            .anyMatch(ObjectReferences::printsRowType)) {
      throw SqlException.createUnsupported(
          "the row type of another shard's partition is available only as a row of pg_type, without"
              + " its array type",
          "Join pg_type and read typname, or select one relation by relname.");
    }
    for (RelationReference reference : scope.query().relations()) {
      if (DEPENDENCY_TABLES.contains(reference.name().name())
          && streamConditions(reference).noneMatch(ObjectReferences::excludesPartitions)) {
        throw SqlException.createUnsupported(
            reference.name().name() + " has no rows for the partitions of other shards",
            "Select one relation by relname or by a regclass constant.");
      }
    }
  }

  private static boolean printsRowType(Node node) {
    return (node.hasKind(NodeKind.CAST) ? node.getChild(1) : node)
            .getName()
            .matches("regtype|format_type")
        && node.containsNode(column -> column.getName().equals("reltype"));
  }

  /**
   * Returns the conditions of the enclosing WHERE clauses, and of the join that adds {@code
   * reference}.
   */
  private Stream<NameCondition> streamConditions(RelationReference reference) {
    Stream<TokenRange> joinConditions =
        reference.block().node().findNodes(NodeKind.JOIN).stream()
            .filter(
                join ->
                    join.getChildren().size() > 2
                        && !join.hasChild(NodeKind.JOIN_COLUMNS)
                        && join.getName().matches("inner|left")
                        && join.getChild(1).getTokens().containsToken(reference.tokens().get(0)))
            .map(join -> join.getChild(2).getTokens());
    Stream<TokenRange> filters =
        scope.query().relations().stream()
            .filter(other -> other.block().tokens().containsToken(reference.tokens().get(0)))
            .map(RelationReference::getFilter);
    return Stream.concat(filters, joinConditions)
        .flatMap(condition -> NameCondition.findConditions(condition, scope.parameters()).stream());
  }

  /** Tools look up the members of extensions, the owners of sequences, and single objects. */
  private static boolean excludesPartitions(NameCondition condition) {
    return switch (condition.getColumnName()) {
      case "deptype" -> condition.values().equals(List.of("e"));
      case "relkind" -> condition.values().equals(List.of("S"));
      case "objid" -> true;
      default -> false;
    };
  }
}
