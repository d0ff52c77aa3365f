package dev.lockstep.shard.backend;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.Lexer;
import dev.lockstep.sql.SqlException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Bounds the heap that the tokens and trees of clients' statements occupy. Thread-safe. */
public final class ParserMemory {
  /** A token and its tree node occupy about 128 bytes. */
  private static final int MAX_TOKEN_COUNT = 1 << 20;

  /** The number of connections bounds the memory of shorter statements. */
  private static final int MAX_UNRESERVED_LENGTH = 16 << 10;

  private static final Semaphore AVAILABLE_TOKENS = new Semaphore(MAX_TOKEN_COUNT, true);

  private ParserMemory() {}

  /**
   * Applies {@code parser}, which must not block, once the memory for {@code sql} is available.
   *
   * @throws SqlException 54000 if {@code sql} has too many tokens
   */
  public static <T> T parseStatement(String sql, Function<String, T> parser) {
    if (sql.length() <= MAX_UNRESERVED_LENGTH) {
      return parser.apply(sql);
    }
    int tokenCount = Lexer.countTokens(sql);
    if (tokenCount > MAX_TOKEN_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statement has %d tokens, but a shard node can analyze at most %d"
              .formatted(tokenCount, MAX_TOKEN_COUNT),
          "Use parameters or COPY for large data.");
    }
    AVAILABLE_TOKENS.acquireUninterruptibly(tokenCount);
    try {
      return parser.apply(sql);
    } finally {
      AVAILABLE_TOKENS.release(tokenCount);
    }
  }
}
