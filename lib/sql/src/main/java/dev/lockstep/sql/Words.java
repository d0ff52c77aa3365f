package dev.lockstep.sql;

import java.util.Set;

/** Builds keyword and function name sets from compact source text. */
public final class Words {
  private Words() {}

  /** Returns the whitespace-separated words of {@code text}. */
  public static Set<String> parseSet(String text) {
    return Set.of(text.strip().split("\\s+", -1));
  }
}
