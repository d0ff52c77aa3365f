package dev.lockstep.gateway.query;

import dev.lockstep.wire.Message;
import org.jspecify.annotations.Nullable;

/** The streamed result of a statement. Not thread-safe. */
public interface RowSource extends AutoCloseable {
  /**
   * Waits until the statement has pinned its schema version on every shard that it reads, and
   * returns the RowDescription, or null for a statement that returns no rows.
   */
  @Nullable Message awaitRowDescription();

  /** Returns the next DataRow, or null after the last. */
  @Nullable Message readRow();

  /** Returns the command tag, once {@link #readRow} has returned null. */
  String getCommandTag();

  /** Releases the shard sessions; unread rows are discarded. Idempotent. */
  @Override
  void close();
}
