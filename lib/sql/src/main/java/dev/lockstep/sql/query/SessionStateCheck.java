package dev.lockstep.sql.query;

import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.Token;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.Words;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses SQL that changes the state of a pooled connection unseen by the gateway. That state would
 * be missing in the client's next transaction, or reach another client.
 */
public final class SessionStateCheck {
  /** Also matches in string constants, which procedural code can execute. */
  private static final Pattern SEED_ASSIGNMENT =
      Pattern.compile(
          "(?i)\\bsetseed\"?\\s*\\(|\\bset_config\\s*\\(\\s*'+seed'|\\bset\\s+local\\s+seed\\b");

  private static final Set<String> STATEMENT_PREFIXES = Words.parseSet("begin then else loop");

  /** These end with the transaction, or are subject to PostgreSQL's privilege checks. */
  private static final Set<String> PERMITTED_SET_FORMS =
      Words.parseSet("local constraints transaction role authorization");

  private static final Set<String> TRUE_VALUES = Words.parseSet("true t on");

  private SessionStateCheck() {}

  /** Throws 0A000 if {@code tokens} call a function that assigns the random seed. */
  public static void checkNoSeedCall(TokenRange tokens) {
    if (tokens.containsIndex(index -> isSeedCall(tokens, index))) {
      throw createSeedRefusal();
    }
  }

  /** Throws 0A000 if {@code code}, the body of a routine, can assign the random seed. */
  public static void checkNoSeedAssignment(String code) {
    if (SEED_ASSIGNMENT.matcher(code).find()) {
      throw createSeedRefusal();
    }
  }

  /**
   * Throws 0A000 if a DO block or a routine definition assigns the random seed, or a setting beyond
   * the end of the transaction.
   */
  public static void checkRoutine(TokenRange statement) {
    checkSettingAssignments(statement);
    for (int index = 1; index < statement.size(); index++) {
      Token token = statement.get(index);
      if (token.kind() == Token.Kind.STRING
          && (statement.get(0).isWord("do") || statement.get(index - 1).isWord("as"))) {
        checkBody(token.value());
      }
    }
  }

  private static void checkBody(String code) {
    checkNoSeedAssignment(code);
    TokenRange tokens;
    try {
      tokens = TokenRange.tokenize(code);
    } catch (SqlException invalidSyntax) {
      // PostgreSQL reports the error, with its position in the routine.
      return;
    }
    checkSettingAssignments(tokens);
  }

  private static void checkSettingAssignments(TokenRange tokens) {
    if (tokens.containsIndex(
        index -> isSessionSetConfig(tokens, index) || isSessionSet(tokens, index))) {
      throw SqlException.createUnsupported(
          "a routine or DO block cannot change a setting for the rest of the session",
          "Use SET LOCAL, set_config(name, value, true) or the routine's SET clause, or send SET"
              + " as a separate statement.");
    }
  }

  private static boolean isSessionSetConfig(TokenRange tokens, int index) {
    if (!isCall(tokens, index, "set_config")) {
      return false;
    }
    List<TokenRange> arguments = tokens.getGroupContent(index + 1).splitAtCommas();
    return arguments.size() == 3
        && !(arguments.getLast().size() == 1
            && TRUE_VALUES.contains(arguments.getLast().get(0).value()));
  }

  private static boolean isSessionSet(TokenRange tokens, int index) {
    Token previous = tokens.get(index - 1);
    Token name = tokens.get(index + (tokens.get(index + 1).isWord("session") ? 2 : 1));
    return (tokens.get(index).isWord("set") || tokens.get(index).isWord("reset"))
        && (index == 0 || previous.isSymbol(";") || previous.isAnyWord(STATEMENT_PREFIXES))
        && name.isIdentifier()
        && !name.isAnyWord(PERMITTED_SET_FORMS);
  }

  private static boolean isSeedCall(TokenRange tokens, int index) {
    boolean isFieldNotation =
        tokens.get(index).isWord("setseed") && tokens.get(index - 2).isSymbol(")");
    return isFieldNotation
        || isCall(tokens, index, "setseed")
        || (isCall(tokens, index, "set_config") && tokens.get(index + 2).value().equals("seed"));
  }

  private static boolean isCall(TokenRange tokens, int index, String functionName) {
    return tokens.get(index).isIdentifier()
        && tokens.get(index).value().equals(functionName)
        && tokens.get(index + 1).isSymbol("(");
  }

  public static SqlException createSeedRefusal() {
    return SqlException.createUnsupported(
        "setseed and SET seed are not supported",
        "Shard connections are pooled; generate repeatable values in the client.");
  }
}
