package dev.lockstep.sql.query;

import dev.lockstep.sql.Words;
import dev.lockstep.sql.function.BuiltInFunctions;
import dev.lockstep.sql.function.Volatility;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Classifies the function calls of a parse tree. A function that is not built in is volatile. */
public final class Calls {
  /** What the value of a node depends on, apart from its children and the session's settings. */
  public enum Dependency {
    NONE,
    /** The start time of the transaction or the statement, which {@link ClockFunctions} binds. */
    CLOCK,
    /** The server, connection or transaction: one value per statement, but one for each shard. */
    SERVER,
    /** How its argument is stored, which a copy does not preserve. */
    STORAGE,
    /** Each call can return another value. */
    VOLATILE
  }

  private static final Set<String> STORAGE_FUNCTIONS =
      Words.parseSet("pg_column_size pg_column_compression pg_column_toast_chunk_id");
  private static final Set<String> KEYWORD_AGGREGATES =
      Words.parseSet("json_arrayagg json_objectagg");
  private static final Set<String> VALUE_GENERATORS =
      Words.parseSet(
          """
          array_sample array_shuffle clock_timestamp gen_random_uuid random random_normal timeofday
          uuidv4 uuidv7
          """);

  /** Custom settings, and the built-in ones that are equal on all shards. */
  private static final Pattern SESSION_SETTING =
      Pattern.compile("(?i).+\\..+|application_name|timezone|datestyle");

  private Calls() {}

  public static boolean isCall(Node node) {
    return node.hasKind(NodeKind.CALL) || node.hasKind(NodeKind.KEYWORD_CALL);
  }

  public static List<Node> findCalls(Node tree) {
    return tree.findNodes(NodeKind.CALL, NodeKind.KEYWORD_CALL);
  }

  /** Returns the calls and fields of {@code expression} that are outside its subqueries. */
  public static Stream<Node> streamOwnCalls(Node expression) {
    if (expression.hasKind(NodeKind.SUBQUERY) || QueryBlock.isStatement(expression)) {
      return Stream.empty();
    }
    Stream<Node> nested = expression.getChildren().stream().flatMap(Calls::streamOwnCalls);
    return isCall(expression) || expression.hasKind(NodeKind.FIELD)
        ? Stream.concat(Stream.of(expression), nested)
        : nested;
  }

  /** Returns the name of the built-in function that {@code node} calls, or an empty string. */
  public static String getBuiltInName(Node node) {
    String name = isCall(node) ? Expressions.getCatalogName(node) : "";
    return node.hasKind(NodeKind.KEYWORD_CALL) || BuiltInFunctions.isBuiltIn(name) ? name : "";
  }

  /** Like {@link #getBuiltInName}, but {@code (argument).name} counts as a call too. */
  private static String getPossibleName(Node node) {
    return node.hasKind(NodeKind.FIELD) ? node.getName() : getBuiltInName(node);
  }

  public static boolean isAggregate(Node node) {
    String name = getPossibleName(node);
    return BuiltInFunctions.isAggregate(name) || KEYWORD_AGGREGATES.contains(name);
  }

  public static boolean returnsSet(Node node) {
    return BuiltInFunctions.returnsSet(getPossibleName(node));
  }

  /** Returns whether {@code node} may call a function that is not built in. */
  public static boolean isUnknown(Node node) {
    return (isCall(node) && getBuiltInName(node).isEmpty()) || node.hasKind(NodeKind.FIELD);
  }

  /** Returns whether {@code node} calls a volatile function that has no side effect. */
  public static boolean isValueGenerator(Node node) {
    return VALUE_GENERATORS.contains(getBuiltInName(node));
  }

  public static Dependency getDependency(Node node) {
    String name = getBuiltInName(node);
    if (STORAGE_FUNCTIONS.contains(node.getName())) {
      return Dependency.STORAGE;
    } else if (!isCall(node)) {
      return Dependency.NONE;
    } else if (ClockFunctions.isClockCall(node)) {
      return Dependency.CLOCK;
    } else if (isEqualOnAllShards(node, name)) {
      return Dependency.NONE;
    }
    return node.hasKind(NodeKind.CALL)
            && BuiltInFunctions.getVolatility(name) == Volatility.VOLATILE
        ? Dependency.VOLATILE
        : Dependency.SERVER;
  }

  private static boolean isEqualOnAllShards(Node call, String name) {
    return switch (name) {
      case "current_catalog", "current_schema" -> false;
      case "pg_get_serial_sequence" -> true;
      case "age" -> call.getChildren().size() == 2;
      case "current_setting" -> !call.getChildren().isEmpty() && isSessionSetting(call.getChild(0));
      default ->
          call.hasKind(NodeKind.KEYWORD_CALL) || BuiltInFunctions.dependsOnlyOnArguments(name);
    };
  }

  /** PostgreSQL prints the constants of a column default with a cast. */
  private static boolean isSessionSetting(Node name) {
    return (name.hasKind(NodeKind.CAST) && name.getChild(1).getName().equals("text"))
        ? isSessionSetting(name.getChild(0))
        : name.hasKind(NodeKind.STRING)
            && SESSION_SETTING.matcher(Expressions.getValue(name)).matches();
  }

  public static boolean containsDependency(Node tree, Dependency dependency) {
    return tree.containsNode(node -> getDependency(node) == dependency);
  }

  public static boolean containsVolatileCall(Node tree) {
    return containsDependency(tree, Dependency.VOLATILE);
  }

  /** Returns whether every evaluation on equal rows gives the same value, on any shard. */
  public static boolean isRepeatable(Node tree) {
    return !tree.containsNode(node -> getDependency(node) != Dependency.NONE);
  }
}
