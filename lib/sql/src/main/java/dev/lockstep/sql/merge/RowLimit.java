package dev.lockstep.sql.merge;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.KeyType;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.key.KeyEvaluator;
import dev.lockstep.sql.key.KeyExpression;
import dev.lockstep.sql.tree.Node;
import dev.lockstep.sql.tree.NodeKind;
import dev.lockstep.sql.tree.Parser;
import org.jspecify.annotations.Nullable;

/** The LIMIT or FETCH FIRST clause and the OFFSET clause of a query; null where absent. */
public record RowLimit(@Nullable KeyExpression limit, @Nullable KeyExpression offset) {
  public static final RowLimit NONE = new RowLimit(null, null);
  static final RowLimit ONE_ROW =
      new RowLimit(new KeyExpression(Parser.parseExpression("1")), null);

  /** Rows {@code start} to {@code end}, exclusive; {@link Long#MAX_VALUE} means no end. */
  public record Window(long start, long end) {
    /** Returns {@code sql} limited to the rows before the end of the window. */
    public String limitQuery(String sql) {
      return end == Long.MAX_VALUE ? sql : sql + " LIMIT " + end;
    }
  }

  /** Returns the clauses of {@code block}, or null for WITH TIES or a non-constant argument. */
  static @Nullable RowLimit parseClauses(Node block) {
    Node limit = block.findChild(NodeKind.LIMIT);
    if (limit != null && limit.getName().equals("ties")) {
      return null;
    }
    RowLimit clauses =
        new RowLimit(parseArgument(limit), parseArgument(block.findChild(NodeKind.OFFSET)));
    return (clauses.limit == null || clauses.limit.isConstant())
            && (clauses.offset == null || clauses.offset.isConstant())
        ? clauses
        : null;
  }

  private static @Nullable KeyExpression parseArgument(@Nullable Node clause) {
    if (clause == null || clause.getName().equals("all")) {
      return null;
    }
    return clause.getChildren().isEmpty() ? ONE_ROW.limit : new KeyExpression(clause.getChild(0));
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
