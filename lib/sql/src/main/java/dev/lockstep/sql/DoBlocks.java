package dev.lockstep.sql;

import java.util.regex.Pattern;

/** Properties of the text of a DO statement, in any language. */
public final class DoBlocks {
  private static final Pattern COMMITTING_WORD =
      Pattern.compile("\\b(commit|rollback|call)\\b", Pattern.CASE_INSENSITIVE);

  private DoBlocks() {}

  /** Returns whether the code may end its transaction. It errs on the side of true. */
  public static boolean mayCommit(String sql) {
    return COMMITTING_WORD.matcher(sql).find();
  }
}
