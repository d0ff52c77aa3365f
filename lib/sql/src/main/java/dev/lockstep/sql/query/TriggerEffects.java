package dev.lockstep.sql.query;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the function of a row trigger can do, from least to most. The analysis accepts PL/pgSQL that
 * consists of assignments to NEW, IF, RETURN and RAISE EXCEPTION. The caller must exclude
 * user-defined overloads of built-in functions, operators and casts.
 */
public enum TriggerEffects {
  /**
   * Like {@link #COMPARES_VALUES}, and each expression has at most one input: the transaction's
   * start time, or one column of NEW or OLD. So it cannot compare that time with a stored one.
   */
  MAPS_VALUES,
  /** It reads only its row and the transaction's start time, and writes only its row. */
  COMPARES_VALUES,
  UNKNOWN;

  private static final Set<String> ROW_VARIABLES = Words.parseSet("new old");
  private static final Set<String> CONDITION_KEYWORDS = Words.parseSet("if elsif elseif");
  private static final String START_TIME_INPUT = "start time";

  /** Analyzes the source of a PL/pgSQL function. */
  public static TriggerEffects analyzeBody(String source) {
    try {
      List<TokenRange> expressions = new ArrayList<>();
      for (TokenRange rest = TokenRange.tokenize(source); !rest.isEmpty(); ) {
        int length = collectExpressions(rest, expressions);
        if (length == 0) {
          return UNKNOWN;
        }
        rest = rest.sliceFrom(Math.min(length, rest.size()));
      }
      return expressions.stream()
          .map(tokens -> analyzeExpression(Parser.parseExpression(tokens)))
          .max(Comparator.naturalOrder())
          .orElse(MAPS_VALUES);
    } catch (SqlException unsupportedSyntax) {
      return UNKNOWN;
    }
  }

  /**
   * Adds the expressions of the statement or block keyword that starts {@code code}. Returns its
   * token count, or 0 if it is not accepted.
   */
  private static int collectExpressions(TokenRange code, List<TokenRange> expressions) {
    Token first = code.get(0);
    if (first.isWord("begin") || first.isWord("else")) {
      return 1;
    } else if (first.isAnyWord(CONDITION_KEYWORDS)) {
      int thenIndex = code.findTopLevel(index -> code.get(index).isWord("then"));
      expressions.add(code.slice(1, thenIndex));
      return thenIndex + 1;
    }
    TokenRange statement = code.slice(0, code.findTopLevel(index -> code.get(index).isSymbol(";")));
    if (first.isWord("new")
        && statement.get(1).isSymbol(".")
        && (statement.get(3).isSymbol(":=") || statement.get(3).isSymbol("="))) {
      expressions.add(statement.sliceFrom(4));
    } else if (statement.matchesWords(0, "raise", "exception")
        && statement.get(2).kind() == Token.Kind.STRING) {
      expressions.addAll(statement.sliceFrom(2).splitAtCommas());
    } else if (!hasNoExpression(statement)) {
      return 0;
    }
    return statement.size() + 1;
  }

  private static boolean hasNoExpression(TokenRange statement) {
    Token last = statement.get(statement.size() - 1);
    return switch (statement.size()) {
      case 1 -> last.isWord("end") || last.isWord("null");
      case 2 ->
          statement.matchesWords(0, "end", "if")
              || (statement.get(0).isWord("return")
                  && (last.isAnyWord(ROW_VARIABLES) || last.isWord("null")));
      default -> false;
    };
  }

  private static TriggerEffects analyzeExpression(Node expression) {
    if (expression.containsKind(NodeKind.SUBQUERY)
        || expression.containsKind(NodeKind.PARAMETER)
        || expression.containsNode(
            node -> Calls.isUnknown(node) || TransactionReads.mayReadTransaction(node))) {
      return UNKNOWN;
    }
    Set<String> inputs = new HashSet<>();
    if (expression.containsNode(TransactionReads::readsStartTime)) {
      inputs.add(START_TIME_INPUT);
    }
    for (Node variable : expression.findNodes(NodeKind.COLUMN, NodeKind.WILDCARD)) {
      List<String> names = variable.getNames();
      if (variable.hasKind(NodeKind.COLUMN)
          && names.size() == 2
          && ROW_VARIABLES.contains(names.getFirst())) {
        inputs.add(String.join(".", names));
      } else if (!names.equals(List.of("tg_op"))) {
        return COMPARES_VALUES;
      }
    }
    return inputs.size() <= 1 ? MAPS_VALUES : COMPARES_VALUES;
  }
}
