package dev.lockstep.sql.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the parts of an expression whose values depend on the transaction that evaluates them. */
public final class TransactionReads {
  private static final Set<String> SYSTEM_COLUMNS = Words.parseSet("xmin xmax cmin cmax");
  private static final Set<String> CLOCK_FUNCTIONS =
      Words.parseSet(
          """
          now transaction_timestamp statement_timestamp current_timestamp localtimestamp
          current_time localtime
          """);

  private static final Pattern NOW_INPUT =
      Pattern.compile("(?<![a-z])now(?![a-z])", Pattern.CASE_INSENSITIVE);

  private TransactionReads() {}

  /**
   * Returns whether {@code node} can read more of its transaction or session than the start time.
   */
  public static boolean mayReadTransaction(Node node) {
    return switch (Calls.getDependency(node)) {
      case NONE ->
          Calls.isCall(node)
              ? node.getName().equals("current_setting") || Calls.returnsSet(node)
              : SYSTEM_COLUMNS.contains(node.getName());
      case CLOCK -> node.getName().equals("age");
      case VOLATILE -> !Calls.isValueGenerator(node);
      case SERVER, STORAGE -> true;
    };
  }

  /** Returns whether {@code node} itself can read the start time of its transaction. */
  public static boolean readsStartTime(Node node) {
    return Calls.isCall(node)
        ? CLOCK_FUNCTIONS.contains(node.getName())
        : node.getChildren().isEmpty()
            && !node.hasKind(NodeKind.COLUMN)
            && NOW_INPUT
                .matcher(
                    node.hasKind(NodeKind.STRING) ? Expressions.getValue(node) : node.toString())
                .find();
  }

  /** Returns whether PostgreSQL could read {@code parameter} as the timestamp input "now". */
  public static boolean mayReadClock(Parameter parameter) {
    byte[] value = parameter.value();
    if (value != null) {
      for (byte character : value) {
        if (character == 'w' || character == 'W') {
          return NOW_INPUT.matcher(new String(value, UTF_8)).find();
        }
      }
    }
    return false;
  }
}
