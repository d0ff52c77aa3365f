package dev.lockstep.gateway.execution;

import dev.lockstep.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result of a SELECT that has taken its snapshot before the client requests any row. */
public final class PrefetchedResult implements Result {
  /** The row limit with which the source must have started. */
  public static final int ROW_LIMIT = SqlCursor.FIRST_BATCH_ROW_COUNT;

  private final SqlCursor cursor;

  public PrefetchedResult(Result source) {
    cursor = new SqlCursor(source);
  }

  @Override
  public @Nullable Message getRowDescription() {
    return cursor.getSource().getRowDescription();
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    long maxRowCount = rowLimit == 0 ? Long.MAX_VALUE : rowLimit;
    long rowCount = cursor.readRows(maxRowCount, consumer);
    return rowCount == maxRowCount ? null : "SELECT " + rowCount;
  }

  @Override
  public void discardRows() {
    cursor.getSource().discardRows();
  }

  @Override
  public void close() {
    cursor.getSource().close();
  }
}
