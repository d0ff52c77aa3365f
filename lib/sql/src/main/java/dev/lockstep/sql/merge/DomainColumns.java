package dev.lockstep.sql.merge;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Casts the columns of a merge's fragments back to their domains, because copied values have the
 * base type. A cast checks the domain's constraints again, so it is added only for a domain that
 * the query can distinguish from its base type.
 */
record DomainColumns(ResolvedQuery query, PlanningSession session) {

  ReadPlan.Merge restoreDomains(ReadPlan.Merge plan) {
    if (!mayHaveDomain()) {
      return plan;
    }
    List<UnaryOperator<String>> wrappers = plan.fragments().stream().map(this::planCasts).toList();
    return new ReadPlan.Merge(
        plan.fragments(),
        sources ->
            plan.finalQuery()
                .apply(
                    IntStream.range(0, sources.size())
                        .mapToObj(index -> wrappers.get(index).apply(sources.get(index)))
                        .toList()));
  }

  private boolean mayHaveDomain() {
    Node tree = query.syntax().tree();
    Set<String> names =
        query.sources().stream()
            .flatMap(
                source ->
                    ColumnReferences.findColumns(source, ColumnReferences.findScope(source, tree))
                        .stream())
            .collect(Collectors.toSet());
    Stream<Node> columnTypes =
        query.getTables().stream()
            .flatMap(table -> table.schema().columns().stream())
            .filter(column -> names.contains(column.name()))
            .map(column -> Parser.parseExpression("NULL::" + column.type()).getChild(1));
    return tree.containsNode(Calls::isUnknown)
        || !Stream.concat(columnTypes, tree.findNodes(NodeKind.TYPE).stream())
            .allMatch(Expressions::isBuiltInType);
  }

  private static String renderDomainQuery(String column, String callNames) {
    return """
    (SELECT pg_catalog.format_type(t.oid, NULL) FROM pg_catalog.pg_type t
    WHERE t.oid = pg_catalog.pg_typeof(f.%1$s) AND typtype = 'd' AND (
      EXISTS (SELECT FROM pg_catalog.pg_proc WHERE proname IN (%2$s)
        AND (proname = 'pg_typeof' OR t.oid = ANY (proargtypes)))
      OR EXISTS (SELECT FROM pg_catalog.pg_operator WHERE t.oid IN (oprleft, oprright))))
    """
        .formatted(column, callNames);
  }

  /** Returns a function that maps the fragment's rows to a relation with the domains. */
  private UnaryOperator<String> planCasts(ReadPlan.Fragment fragment) {
    List<String> names =
        session.describeQuery(fragment.emptyQuery()).stream()
            .map(PlanningSession.Column::name)
            .toList();

    List<@Nullable String> domains =
        session.evaluateRow(
            names.stream()
                .map(name -> renderDomainQuery(Sql.quoteIdentifier(name), renderCallNames(name)))
                .collect(
                    Collectors.joining(
                        ", ",
                        "SELECT ",
                        " FROM (SELECT) AS one LEFT JOIN ("
                            + fragment.emptyQuery()
                            + ") AS f ON false")));
    if (domains.stream().allMatch(Objects::isNull)) {
      return UnaryOperator.identity();
    }
    StringJoiner outputs = new StringJoiner(", ", "(SELECT ", " FROM ");
    for (int index = 0; index < names.size(); index++) {
      String domain = domains.get(index);
      outputs.add(Sql.quoteIdentifier(names.get(index)) + (domain == null ? "" : "::" + domain));
    }
    String prefix = outputs.toString();
    // OFFSET keeps the casts below an outer join, whose NULLs a domain can reject.
    return source -> prefix + source + " AS f OFFSET 0)";
  }

  /** Returns the quoted names of the functions that can receive {@code column} of a fragment. */
  private String renderCallNames(String column) {
    Node tree = query.syntax().tree();
    boolean mayHaveAlias =
        column.startsWith("lockstep_")
            || tree.containsNode(node -> !node.equals(tree) && QueryBlock.isStatement(node))
            || query.sources().stream().anyMatch(source -> source.reference().columnsRenamed());
    Predicate<Node> readsColumn =
        node ->
            (node.hasKind(NodeKind.COLUMN) && node.getName().equals(column))
                || query.sources().stream()
                    .anyMatch(source -> ColumnReferences.mayReadWholeRow(node, source));
    return Stream.concat(
            Stream.of("NULL"),
            tree.findNodes(NodeKind.CALL, NodeKind.FIELD).stream()
                .filter(call -> mayHaveAlias || call.containsNode(readsColumn))
                .map(call -> Sql.quoteLiteral(call.getName())))
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
