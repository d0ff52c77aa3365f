package dev.lockstep.gateway.execution;

import dev.lockstep.wire.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The position of a declared cursor in its query's result. Not thread-safe. */
final class SqlCursor {
  /** A shard portal returns its first batch at once, and the session must then be free. */
  static final int FIRST_BATCH_ROW_COUNT = 1;

  private final Result source;
  private final Deque<Message> firstRows = new ArrayDeque<>();
  private boolean exhausted;

  SqlCursor(Result source) {
    this.source = source;
    try {
      exhausted = source.readRows(FIRST_BATCH_ROW_COUNT, firstRows::add) != null;
    } catch (RuntimeException failure) {
      source.close();
      throw failure;
    }
  }

  Result getSource() {
    return source;
  }

  /** Passes up to {@code maxRowCount} rows to {@code consumer}, and returns their count. */
  long readRows(long maxRowCount, Consumer<Message> consumer) {
    AtomicLong rowCount = new AtomicLong();
    Consumer<Message> counter = consumer.andThen(_ -> rowCount.incrementAndGet());
    while (rowCount.get() < maxRowCount && !(exhausted && firstRows.isEmpty())) {
      if (firstRows.isEmpty()) {
        int rowLimit = Math.clamp(maxRowCount - rowCount.get(), 1, Integer.MAX_VALUE);
        exhausted = source.readRows(rowLimit, counter) != null;
      } else {
        counter.accept(firstRows.remove());
      }
    }
    return rowCount.get();
  }

  /** Returns the result of a FETCH. */
  Result fetchRows(long maxRowCount) {
    return new Result() {
      private long fetchedRowCount;

      @Override
      public @Nullable Message getRowDescription() {
        return source.getRowDescription();
      }

      @Override
      public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
        long limit = rowLimit == 0 ? Long.MAX_VALUE : rowLimit;
        long rowCount =
            SqlCursor.this.readRows(Math.min(limit, maxRowCount - fetchedRowCount), consumer);
        fetchedRowCount += rowCount;
        return rowCount == limit ? null : "FETCH " + fetchedRowCount;
      }
    };
  }
}
