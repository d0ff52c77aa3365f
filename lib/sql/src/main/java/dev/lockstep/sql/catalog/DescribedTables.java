package dev.lockstep.sql.catalog;

import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ParsedQuery;
import dev.lockstep.sql.query.RelationReference;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the tables whose schema versions a catalog query needs, so that it waits for no other. */
public final class DescribedTables {
  private DescribedTables() {}

  /** Returns all {@code tables} unless the query reads only views that it restricts by name. */
  public static List<Table> selectTables(
      ParsedQuery query, List<Parameter> parameters, List<Table> tables) {
    if (parameters.size() < ParameterMapper.countParameters(query.tokens())
        || query.tree().containsNode(DescribedTables::mayLookUpRelation)) {
      return tables;
    }
    Set<String> names = new HashSet<>();
    for (RelationReference reference : query.relations()) {
      List<String> viewNames = CatalogView.findTableNames(reference, parameters);
      if (viewNames.isEmpty()) {
        return tables;
      }
      names.addAll(viewNames);
    }
    return tables.stream()
        .filter(
            table ->
                names.contains(table.name())
                    || names.stream().anyMatch(name -> table.findPartitionByName(name).isPresent()))
        .toList();
  }

  private static boolean mayLookUpRelation(Node node) {
    if (node.hasKind(NodeKind.TYPE)) {
      return node.getName().startsWith("reg") || !Expressions.isBuiltInType(node);
    }
    String name = Calls.getBuiltInName(node);
    return Calls.isUnknown(node)
        || name.startsWith("pg_")
        || (Calls.getDependency(node) != Calls.Dependency.NONE && !name.startsWith("current_"));
  }
}
