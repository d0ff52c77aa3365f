package dev.lockstep.sql.merge;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.TokenRange;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.query.QueryBlock;
import org.jspecify.annotations.Nullable;

/** The LIMIT or FETCH FIRST clause and the OFFSET clause of a query; null where absent. */
public record RowLimit(@Nullable KeyExpression limit, @Nullable KeyExpression offset) {
  public static final RowLimit NONE = new RowLimit(null, null);
  static final RowLimit ONE_ROW = new RowLimit(new KeyExpression(TokenRange.tokenize("1")), null);

  /** Rows {@code start} to {@code end}, exclusive; {@link Long#MAX_VALUE} means no end. */
  public record Window(long start, long end) {
    /** Returns {@code sql} limited to the rows before the end of the window. */
    public String limitQuery(String sql) {
      return end == Long.MAX_VALUE ? sql : sql + " LIMIT " + end;
    }
  }

  /** Returns the clauses of {@code block}, or null for WITH TIES or a non-constant argument. */
  static @Nullable RowLimit parseClauses(QueryBlock block) {
    TokenRange limit = block.getClause("limit");
    if (block.hasClause("fetch")) {
      TokenRange fetch = block.getClause("fetch");
      if (!fetch.get(fetch.size() - 1).isWord("only")) {
        return null;
      }
      limit = fetch.size() == 3 ? TokenRange.tokenize("1") : fetch.slice(1, fetch.size() - 2);
    }
    TokenRange offset = block.getClause("offset");
    if (offset.get(offset.size() - 1).isWord("rows")
        || offset.get(offset.size() - 1).isWord("row")) {
      offset = offset.slice(0, offset.size() - 1);
    }
    RowLimit clauses = new RowLimit(parseArgument(limit), parseArgument(offset));
    return (clauses.limit == null || clauses.limit.isConstant())
            && (clauses.offset == null || clauses.offset.isConstant())
        ? clauses
        : null;
  }

  private static @Nullable KeyExpression parseArgument(TokenRange argument) {
    return argument.isEmpty() || argument.get(0).isWord("all") ? null : new KeyExpression(argument);
  }

  public Window evaluateWindow(KeyEvaluator evaluator) {
    long start = offset == null ? 0 : evaluator.evaluateKey(offset, KeyType.BIGINT).orElse(0);
    if (start < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_OFFSET, "OFFSET must not be negative", null);
    }
    long count =
        limit == null
            ? Long.MAX_VALUE
            : evaluator.evaluateKey(limit, KeyType.BIGINT).orElse(Long.MAX_VALUE);
    if (count < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT, "LIMIT must not be negative", null);
    }
    return new Window(start, start + Math.min(count, Long.MAX_VALUE - start));
  }

  String renderClauses() {
    return (limit == null ? "" : " LIMIT " + limit.getTokens().getText())
        + (offset == null ? "" : " OFFSET " + offset.getTokens().getText());
  }
}
