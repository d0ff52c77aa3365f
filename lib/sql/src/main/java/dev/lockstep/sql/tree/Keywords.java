package dev.lockstep.sql.tree;

import dev.lockstep.sql.Token;
import dev.lockstep.sql.Words;
import java.util.Set;

/** The keyword categories of {@code pg_get_keywords()} that all supported versions share. */
public final class Keywords {
  public static final Set<String> RESERVED =
      Words.parseSet(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time current_timestamp
          current_user default deferrable desc distinct do else end except false fetch for foreign
          from grant group having in initially intersect into lateral leading limit localtime
          localtimestamp not null offset on only or order placing primary references returning
          select session_user some symmetric table then to trailing true union unique user using
          variadic when where window with
          """);

  /** These can name a function or a type, but not a column or a relation. */
  public static final Set<String> FUNCTION_OR_TYPE =
      Words.parseSet(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample verbose
          """);

  /** These are output labels only after AS. */
  public static final Set<String> REQUIRING_AS =
      Words.parseSet(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year
          """);

  /** The words that can follow a select list. */
  private static final Set<String> CLAUSE_STARTS =
      Words.parseSet(
          """
          except fetch for from group having intersect into limit offset on order returning union
          where window
          """);

  private Keywords() {}

  /** Returns whether {@code token} can name a column or a relation. */
  static boolean isColumnName(Token token) {
    return token.isIdentifier() && !token.isAnyWord(RESERVED) && !token.isAnyWord(FUNCTION_OR_TYPE);
  }

  static boolean endsOutput(Token token) {
    return token.kind() == Token.Kind.END
        || token.isSymbol(",")
        || token.isSymbol(")")
        || token.isAnyWord(CLAUSE_STARTS);
  }
}
