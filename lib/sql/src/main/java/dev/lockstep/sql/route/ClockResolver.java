package dev.lockstep.sql.route;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.ParameterMapper;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyCodec;
import dev.lockstep.sql.key.KeyTypes;
import dev.lockstep.sql.query.Calls;
import dev.lockstep.sql.query.ClockFunctions;
import dev.lockstep.sql.query.InsertStatement;
import dev.lockstep.sql.query.ManagedRelation;
import dev.lockstep.sql.query.QueryBlock;
import dev.lockstep.sql.query.ResolvedQuery;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Routes a statement after replacing the clock functions in it, and in the column defaults that it
 * uses, by the gateway's start times. All shards of a transaction then see one value.
 */
final class ClockResolver implements RouteResolver {
  private final int parameterCount;
  private final boolean readsStatementTime;
  private final RouteResolver resolver;

  private ClockResolver(int parameterCount, boolean readsStatementTime, RouteResolver resolver) {
    this.parameterCount = parameterCount;
    this.readsStatementTime = readsStatementTime;
    this.resolver = resolver;
  }

  /**
   * Returns empty if {@code query} does not read the clock.
   *
   * @param planner plans the rewritten statement
   */
  static Optional<RouteResolver> bindClock(
      ResolvedQuery query, Function<TokenRange, RouteResolver> planner) {
    int count = ParameterMapper.countParameters(query.syntax().tokens());
    SqlEditor editor =
        replaceClock(query, new ClockFunctions("$" + (count + 1), "$" + (count + 2)));
    if (!editor.hasEdits()) {
      return Optional.empty();
    } else if (count + 2 > ParameterMapper.MAX_PARAMETER_COUNT) {
      return Optional.of(
          (parameters, context) ->
              planner
                  .apply(replaceClock(query, createConstants(context)).renderTokens())
                  .resolveRoute(parameters, context));
    }
    TokenRange tokens = editor.renderTokens();
    return Optional.of(
        new ClockResolver(
            count, ParameterMapper.countParameters(tokens) == count + 2, planner.apply(tokens)));
  }

  /** Returns the start times as string constants. */
  static ClockFunctions createConstants(RoutingContext context) {
    return new ClockFunctions(
        formatConstant(context.getTransactionTime()), formatConstant(context.getStatementTime()));
  }

  private static String formatConstant(Instant time) {
    return Sql.quoteLiteral(time.truncatedTo(ChronoUnit.MICROS).toString());
  }

  private static SqlEditor replaceClock(ResolvedQuery query, ClockFunctions clock) {
    SqlEditor editor = new SqlEditor(query.syntax().tokens());
    clock.replaceCalls(query.syntax().tree(), editor);
    for (ResolvedQuery.Source source : query.sources()) {
      if (source.reference().writeTarget()) {
        replaceDefaults(source, source.relation().renderClockDefaults(clock), editor);
      }
    }
    return editor;
  }

  /** An {@code INSERT ... SELECT} into a partition is not divided into batches of values. */
  private static void appendDefaults(
      InsertTarget target, Map<String, String> defaults, SqlEditor editor) {
    InsertStatement insert = target.insert();
    Node outputs = insert.getQueryBlock().findChild(NodeKind.OUTPUTS);
    boolean hasColumnList = !insert.getColumnList().isEmpty();
    if (!hasColumnList
        && (outputs == null
            || outputs.getChildren().stream()
                .anyMatch(output -> output.hasChild(NodeKind.WILDCARD)))) {
      return;
    }
    List<String> columns =
        target.getColumnNames(outputs == null ? 0 : outputs.getChildren().size());
    // DISTINCT and ORDER BY could evaluate a volatile default for rows that are not inserted.
    List<String> addedColumns =
        defaults.entrySet().stream()
            .filter(entry -> !columns.contains(entry.getKey()))
            .filter(entry -> !Calls.containsVolatileCall(Parser.parseExpression(entry.getValue())))
            .map(Map.Entry::getKey)
            .toList();

    if (addedColumns.isEmpty()) {
      return;
    }
    String names = ", " + Sql.joinIdentifiers(addedColumns);
    if (hasColumnList) {
      editor.insertAfter(insert.getColumnList(), names);
    } else {
      editor.insertAfter(insert.getTarget(), " (" + Sql.joinIdentifiers(columns) + names + ")");
    }
    String values =
        addedColumns.stream()
            .map(column -> ", " + defaults.get(column) + " AS lockstep_default")
            .collect(Collectors.joining());
    if (outputs == null) {
      int start = insert.query().getTokens().getStartOffset();
      editor.replaceText(start, start, " SELECT *" + values + " FROM (");
      editor.insertAfter(insert.query().getTokens(), ") AS source ");
    } else {
      editor.insertAfter(outputs.getTokens(), values + " ");
    }
  }

  private static void replaceDefaults(
      ResolvedQuery.Source target, Map<String, String> defaults, SqlEditor editor) {
    Node write = target.reference().block().node();
    if (write.hasKind(NodeKind.INSERT)) {
      InsertStatement insert = InsertStatement.fromNode(write);
      if (!insert.rows().isEmpty()) {
        new InsertDefaults(new InsertTarget(insert, target.relation()))
            .expandDefaults(defaults, editor);
      } else if (target.relation().partition() != null) {
        appendDefaults(new InsertTarget(insert, target.relation()), defaults, editor);
      }
    } else if (write.hasKind(NodeKind.MERGE) && !target.relation().table().isAdopted()) {
      // On an adopted server, a login can lack the privilege to list a column.
      for (Node action : write.getChildren(NodeKind.OTHER)) {
        replaceAssignedDefaults(action, defaults, editor);
        if (action.hasChild(NodeKind.VALUES)) {
          expandMergeInsert(action, target.relation(), defaults, editor);
        }
      }
    }
    replaceAssignedDefaults(write, defaults, editor);
  }

  /** Gives the INSERT {@code action} of a MERGE the {@code defaults} that it uses. */
  private static void expandMergeInsert(
      Node action, ManagedRelation relation, Map<String, String> defaults, SqlEditor editor) {
    InsertStatement insert = InsertStatement.fromNode(action);
    if (insert.rows().size() != 1) {
      return;
    }
    List<Node> values = insert.rows().getFirst();
    List<String> columns = insert.getColumnNames(relation.table(), values.size());
    if (columns.size() != values.size()) {
      return;
    }
    for (int index = 0; index < values.size(); index++) {
      String expression = defaults.get(columns.get(index));
      if (expression != null && values.get(index).hasKind(NodeKind.DEFAULT)) {
        editor.replaceTokens(values.get(index).getTokens(), "(" + expression + ")");
      }
    }
    List<String> addedColumns =
        defaults.keySet().stream().filter(column -> !columns.contains(column)).toList();
    if (addedColumns.isEmpty()) {
      return;
    }
    String addedNames = Sql.joinIdentifiers(addedColumns);
    String addedValues = addedColumns.stream().map(defaults::get).collect(Collectors.joining(", "));
    if (values.isEmpty()) {
      editor.replaceTokens(
          insert.query().getTokens(), "(%s) VALUES (%s)".formatted(addedNames, addedValues));
      return;
    }
    if (insert.getColumnList().isEmpty()) {
      int offset =
          Objects.requireNonNullElse(action.findChild(NodeKind.OVERRIDING), insert.query())
              .getTokens()
              .getStartOffset();
      editor.replaceText(
          offset, offset, "(%s, %s) ".formatted(Sql.joinIdentifiers(columns), addedNames));
    } else {
      editor.insertAfter(insert.getColumnList(), ", " + addedNames);
    }
    editor.replaceToken(
        insert.query().getChild(0).getTokens().asList().getLast(), ", " + addedValues + ")");
  }

  private static void replaceAssignedDefaults(
      Node write, Map<String, String> defaults, SqlEditor editor) {
    new QueryBlock(write)
        .findAssignedValues()
        .forEach(
            (column, value) -> {
              String expression = defaults.get(column);
              if (expression != null && value.hasKind(NodeKind.DEFAULT)) {
                editor.replaceTokens(value.getTokens(), "(" + expression + ")");
              }
            });
  }

  @Override
  public Route resolveRoute(List<Parameter> parameters, RoutingContext context) {
    List<Parameter> extended = new ArrayList<>(parameters.subList(0, parameterCount));
    extended.add(encodeTime(context.getTransactionTime()));
    if (readsStatementTime) {
      extended.add(encodeTime(context.getStatementTime()));
    }
    return resolver.resolveRoute(extended, context);
  }

  private static Parameter encodeTime(Instant time) {
    return new Parameter(KeyTypes.TIMESTAMPTZ_OID, true, KeyCodec.encodeTimestamp(time));
  }
}
