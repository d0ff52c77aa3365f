package dev.lockstep.gateway.execution;

import dev.lockstep.gateway.query.RowSpool;
import dev.lockstep.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a query in a {@link RowSpool}, so that they outlive its transaction. */
final class SpooledResult implements Result {
  private final @Nullable Message rowDescription;
  private final RowSpool rows = new RowSpool();

  /** Reads all rows of {@code source}. */
  static Result spoolRows(Result source) {
    SpooledResult result = new SpooledResult(source.getRowDescription());
    try {
      source.readRows(0, result.rows::addRow);
      return result;
    } catch (RuntimeException failure) {
      result.close();
      throw failure;
    }
  }

  private SpooledResult(@Nullable Message rowDescription) {
    this.rowDescription = rowDescription;
  }

  @Override
  public @Nullable Message getRowDescription() {
    return rowDescription;
  }

  @Override
  public @Nullable String readRows(int rowLimit, Consumer<Message> consumer) {
    long rowCount = rowLimit == 0 ? rows.getRowCount() : Math.min(rowLimit, rows.getRowCount());
    for (long index = 0; index < rowCount; index++) {
      consumer.accept(rows.removeRow());
    }
    return rows.getRowCount() > 0 ? null : "SELECT " + rowCount;
  }

  @Override
  public void close() {
    rows.close();
  }
}
