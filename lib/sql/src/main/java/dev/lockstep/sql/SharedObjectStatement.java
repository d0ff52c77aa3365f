package dev.lockstep.sql;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * DDL on a shared object: a type, domain, routine, cast, collation, extension or role, which every
 * one of Lockstep's own shards has.
 *
 * @param sql the statement that the shards run
 * @param commandTag replaces the tag of {@code sql}, if that is not the client's text
 * @param isBlock whether it is a DO block, which can have other effects and runs on shard 0 only
 */
public record SharedObjectStatement(String sql, @Nullable String commandTag, boolean isBlock) {
  private static final Set<String> OBJECT_KINDS =
      Words.parseSet(
          "type domain function procedure routine cast collation extension functions procedures"
              + " routines");
  private static final Pattern NESTED_DDL =
      Pattern.compile(
          "(?i)\\b(create|replace|alter|drop)\\s+"
              + "(type|domain|function|procedure|routine|cast|collation|extension)\\b");
  private static final Set<String> COMMITTING_COMMANDS = Words.parseSet("commit rollback");

  /**
   * Returns empty for any other statement.
   *
   * @throws SqlException 0A000 for an unsupported role option
   */
  public static Optional<SharedObjectStatement> parseStatement(TokenRange tokens) {
    String sql = tokens.getSource();
    boolean isShared =
        switch (tokens.get(0).value()) {
          case "create", "alter", "drop" ->
              tokens.get(tokens.matchesWords(1, "or", "replace") ? 3 : 1).isAnyWord(OBJECT_KINDS)
                  || tokens.matchesWords(1, "default", "privileges")
                  || tokens.matchesWords(1, "owned");
          case "grant", "revoke" -> {
            int kindIndex = tokens.findKeywords("on") + 1;
            yield tokens
                .get(tokens.matchesWords(kindIndex, "all") ? kindIndex + 1 : kindIndex)
                .isAnyWord(OBJECT_KINDS);
          }
          case "do" -> NESTED_DDL.matcher(sql).find() && !commitsInBody(tokens);
          default -> false;
        };
    return isShared
        ? Optional.of(new SharedObjectStatement(sql, null, tokens.get(0).isWord("do")))
        : RoleStatements.translateStatement(tokens);
  }

  /** The shards refuse DDL on shared objects in a block that does not count as shared. */
  private static boolean commitsInBody(TokenRange block) {
    for (Token string : block.asList()) {
      if (string.kind() == Token.Kind.STRING) {
        List<Token> body = Lexer.tokenize(string.value());
        for (int index = 1; index < body.size(); index++) {
          if (body.get(index).isAnyWord(COMMITTING_COMMANDS) && !body.get(index - 1).isWord("on")) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns one statement for each object of a GRANT or REVOKE, and none for other statements. */
  public List<String> splitByObject() {
    TokenRange tokens = TokenRange.tokenize(sql);
    boolean isGrant = tokens.get(0).isWord("grant");
    if (!isGrant && !tokens.get(0).isWord("revoke")) {
      return List.of();
    }
    int start = tokens.findKeywords("on") + 2;
    int end = tokens.findKeywords(isGrant ? "to" : "from");
    return tokens.slice(start, end).splitAtCommas().stream()
        .map(
            object ->
                String.join(
                    " ",
                    tokens.slice(0, start).getText(),
                    object.getText(),
                    tokens.sliceFrom(end).getText()))
        .toList();
  }

  /** Returns whether a string other than a routine's body has a keyword such as {@code now}. */
  public boolean hasRelativeTimeConstant() {
    TokenRange tokens = TokenRange.tokenize(sql);
    for (int index = 1; index < tokens.size(); index++) {
      if (RelativeTime.isConstant(tokens.get(index)) && !tokens.get(index - 1).isWord("as")) {
        return true;
      }
    }
    return false;
  }

  public boolean isRoleStatement() {
    return commandTag != null;
  }

  /**
   * Returns whether the statement may modify an object that a sharded table depends on: it reads no
   * row, and keeps every name and constant in the table's definition valid.
   */
  public static boolean preservesDependents(TokenRange tokens) {
    return tokens.matchesWords(0, "create", "or", "replace", "function")
        || (tokens.matchesWords(0, "alter", "type") && tokens.containsKeywords("add", "value"))
        || (tokens.matchesWords(0, "alter", "extension") && tokens.matchesWords(3, "update"));
  }
}
