package dev.lockstep.sql;

import java.util.Set;

/**
 * One lexical unit of a statement.
 *
 * @param value the decoded text: words are case-folded, quotes and escapes are resolved, and a
 *     parameter has only its digits
 * @param start offset of the first character in the source text
 * @param end offset after the last character in the source text
 */
public record Token(Kind kind, String value, int start, int end) {
  /** The lexical class of a token. */
  public enum Kind {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    /**
     * A bit string or national character constant: {@code B''}, {@code X''} or {@code N''}. The
     * value starts with that letter.
     */
    TYPED_STRING,
    NUMBER,
    PARAMETER,
    /** An operator or punctuation. */
    SYMBOL,
    /** Returned by {@link TokenRange#get} for an index outside the range. */
    END
  }

  /** Returns whether this is the unquoted word {@code word}, given in lower case. */
  public boolean isWord(String word) {
    return kind == Kind.WORD && value.equals(word);
  }

  public boolean isSymbol(String symbol) {
    return kind == Kind.SYMBOL && value.equals(symbol);
  }

  public boolean isIdentifier() {
    return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
  }

  /** Returns whether this is an unquoted word contained in {@code words}. */
  public boolean isAnyWord(Set<String> words) {
    return kind == Kind.WORD && words.contains(value);
  }
}
