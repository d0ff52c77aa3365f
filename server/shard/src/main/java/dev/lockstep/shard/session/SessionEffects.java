package dev.lockstep.shard.session;

import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.Token;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.StatementTemplate;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes the statements after which a connection requires no reset. It applies only to a shard
 * without user-defined objects, where a query runs no function with side effects unless it names
 * it.
 */
final class SessionEffects {
  /** Tokenizing a longer statement costs about as much as the reset. */
  private static final int MAX_SQL_LENGTH = 4096;

  /**
   * SELECT INTO, and the built-in functions that change settings, advisory locks or sequence state,
   * or that run a query given as text.
   */
  private static final Pattern STATEFUL_WORD =
      Pattern.compile(
          "into|set_config|pg_(try_)?advisory_.*|nextval|setval|query_to_xml.*|ts_stat|ts_rewrite");

  private SessionEffects() {}

  static boolean canLeaveState(StatementTemplate template) {
    if (template.access() != Access.READ || template.sql().length() > MAX_SQL_LENGTH) {
      return true;
    }
    List<Token> tokens = Lexer.tokenize(template.sql());
    return tokens.isEmpty()
        || !(tokens.getFirst().isWord("select") || tokens.getFirst().isWord("begin"))
        || tokens.stream()
            .anyMatch(
                token -> token.isIdentifier() && STATEFUL_WORD.matcher(token.value()).matches());
  }
}
