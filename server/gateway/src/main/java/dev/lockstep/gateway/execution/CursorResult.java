package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.query.RowCursor;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result of a cross-shard read. */
record CursorResult(RowCursor cursor) implements Result {
  @Override
  public Message getRowDescription() {
    return Field.encodeRowDescription(cursor.getFields());
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    long rowCount = cursor.readRows(rowLimit, consumer);
    return rowLimit > 0 && rowCount == rowLimit ? null : "SELECT " + rowCount;
  }

  @Override
  public void discardRows() {
    cursor.discardRows();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
