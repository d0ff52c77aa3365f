package dev.lockstep.sql.merge;

import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.query.Expressions;
import dev.lockstep.sql.query.ResolvedQuery.Source;
import dev.lockstep.sql.query.Words;
import java.util.Set;

/** Classifies built-in functions by name. CREATE AGGREGATE is refused, so the list is complete. */
public final class Functions {
  /** The names in {@code pg_aggregate} of PostgreSQL 15 to 18, and the SQL/JSON aggregates. */
  public static final Set<String> AGGREGATES =
      Words.parseSet(
          """
          any_value array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop
          covar_samp cume_dist dense_rank every json_agg json_agg_strict json_arrayagg
          json_object_agg json_object_agg_strict json_object_agg_unique
          json_object_agg_unique_strict json_objectagg jsonb_agg jsonb_agg_strict jsonb_object_agg
          jsonb_object_agg_strict jsonb_object_agg_unique jsonb_object_agg_unique_strict max min
          mode percent_rank percentile_cont percentile_disc range_agg range_intersect_agg rank
          regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
          regr_syy stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance xmlagg
          """);

  private static final Set<String> VOLATILE_FUNCTIONS =
      Words.parseSet(
          """
          array_sample array_shuffle clock_timestamp gen_random_uuid nextval pg_sleep random
          random_normal setval statement_timestamp timeofday uuidv4 uuidv7
          """);

  private Functions() {}

  static boolean isAggregateCall(TokenRange tokens, int index) {
    return Expressions.isCall(tokens, index) && AGGREGATES.contains(tokens.get(index).value());
  }

  static boolean containsAggregateCall(TokenRange tokens) {
    return tokens.containsIndex(index -> isAggregateCall(tokens, index));
  }

  /** Finds aggregates in field notation, such as {@code events.count} or {@code (amount).sum}. */
  static boolean containsAggregateField(TokenRange tokens, Source source) {
    return tokens.containsIndex(
        index ->
            tokens.get(index - 1).isSymbol(".")
                && AGGREGATES.contains(tokens.get(index).value())
                && (tokens.get(index - 2).isSymbol(")")
                    || ColumnReferences.isRowFunction(tokens, index, source)));
  }

  static boolean containsWindowCall(TokenRange tokens) {
    return tokens.containsIndex(
        index -> tokens.get(index).isWord("over") && tokens.get(index - 1).isSymbol(")"));
  }

  /**
   * Returns whether a subquery calls a volatile function and has no column qualified by {@code
   * relationName}. PostgreSQL may evaluate it once per statement, and so once per shard.
   */
  public static boolean containsVolatileSubquery(TokenRange tokens, String relationName) {
    return tokens.containsIndex(
        index ->
            tokens.get(index).isSymbol("(")
                && isVolatileSubquery(tokens.getGroupContent(index), relationName));
  }

  private static boolean isVolatileSubquery(TokenRange content, String relationName) {
    return Expressions.isQuery(content)
        && containsVolatileCall(content)
        && !content.containsIndex(
            index ->
                content.get(index).value().equals(relationName)
                    && content.get(index + 1).isSymbol("."));
  }

  static boolean containsVolatileCall(TokenRange tokens) {
    return tokens.containsIndex(
        index ->
            Expressions.isCall(tokens, index)
                && VOLATILE_FUNCTIONS.contains(tokens.get(index).value()));
  }
}
