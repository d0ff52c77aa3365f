package dev.lockstep.sql.query;

import dev.lockstep.core.Sql;
import dev.lockstep.sql.SqlEditor;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.Map;

/**
 * Replaces the functions that return the start time of the transaction or the statement. Each shard
 * has its own start times, and the router and a shard could be on different sides of midnight.
 *
 * @param transactionTime a placeholder or a string constant
 * @param statementTime a placeholder or a string constant
 */
public record ClockFunctions(String transactionTime, String statementTime) {
  private static final Map<String, String> KEYWORD_TYPES =
      Map.of(
          "current_date", "date",
          "current_timestamp", "timestamptz",
          "localtimestamp", "timestamp",
          "current_time", "timetz",
          "localtime", "time");

  static boolean isClockCall(Node node) {
    if (node.hasKind(NodeKind.KEYWORD_CALL)) {
      return KEYWORD_TYPES.containsKey(node.getName());
    }
    return switch (node.hasKind(NodeKind.CALL) ? Expressions.getCatalogName(node) : "") {
      case "now", "transaction_timestamp", "statement_timestamp" -> node.getChildren().isEmpty();
      // The argument of the other overload is a transaction id.
      case "age" ->
          node.getChildren().size() == 1
              && !node.containsNode(part -> part.getName().matches("xmin|xmax|.*xid"));
      default -> false;
    };
  }

  public static boolean containsCall(Node tree) {
    for (Node call : tree.findNodes(NodeKind.CALL, NodeKind.KEYWORD_CALL)) {
      if (isClockCall(call)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the text of {@code tree} without the calls. */
  public String renderText(Node tree) {
    SqlEditor editor = new SqlEditor(tree.getTokens());
    replaceCalls(tree, editor);
    return editor.renderText();
  }

  /** Replaces the calls, and preserves the column names that PostgreSQL derives from them. */
  public void replaceCalls(Node node, SqlEditor editor) {
    if (node.hasKind(NodeKind.FROM_ITEM)) {
      // A FROM clause accepts only an expression that has the form of a call.
      node.getChildren().stream()
          .filter(ClockFunctions::isReplaced)
          .forEach(call -> editor.replaceTokens(call.getTokens(), " COALESCE" + renderValue(call)));
      if (isReplaced(node.getChild(0)) && node.getChildren().size() == 1) {
        editor.insertAfter(
            node.getTokens(), " AS " + Sql.quoteIdentifier(node.getChild(0).getName()));
      }
    } else if (isReplaced(node)) {
      editor.replaceTokens(node.getTokens(), renderValue(node));
    } else if (isClockCall(node)) {
      TokenRange tokens = node.getTokens();
      editor.insertAfter(
          tokens.slice(0, 2 * node.getNames().size()), transactionTime + "::timestamptz::date, ");
    } else if (node.hasKind(NodeKind.OUTPUT) && node.getNames().isEmpty()) {
      Node source = findNameSource(node.getChild(0));
      if (isReplaced(source)) {
        editor.insertAfter(node.getTokens(), " AS " + Sql.quoteIdentifier(source.getName()));
      }
    }
    for (Node child : node.getChildren()) {
      replaceCalls(child, editor);
    }
  }

  private static boolean isReplaced(Node node) {
    return isClockCall(node) && !node.getName().equals("age");
  }

  /** Returns the part of an output expression that gives the column its name. */
  private static Node findNameSource(Node expression) {
    return switch (expression.getKind()) {
      case CAST, COLLATE, SUBSCRIPT -> findNameSource(expression.getChild(0));
      case CASE ->
          expression.getNames().isEmpty()
              ? expression
              : findNameSource(expression.getChildren().getLast());
      default -> expression;
    };
  }

  private String renderValue(Node call) {
    String time = call.getName().equals("statement_timestamp") ? statementTime : transactionTime;
    String type = KEYWORD_TYPES.get(call.getName());
    return "("
        + time
        + "::timestamptz"
        + (type == null ? "" : "::" + type + call.getTokens().sliceFrom(1))
        + ")";
  }
}
