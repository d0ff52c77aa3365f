package dev.lockstep.gateway.execution;

import dev.lockstep.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of a statement that has started, from which the client reads rows. Not thread-safe.
 */
public interface Result extends AutoCloseable {
  /** Returns null for a statement that returns no rows. */
  @Nullable Message getRowDescription();

  /**
   * Passes at most {@code rowLimit} DataRows to {@code consumer}; 0 means all.
   *
   * @return the command tag, or null if the limit was reached
   */
  @Nullable String readRows(int rowLimit, Consumer<Message> consumer);

  /** Returns whether no rollback can undo the statement, so that no error may invite a retry. */
  default boolean isCommitted() {
    return false;
  }

  /** Closes the shards' portals while the transaction remains open. */
  default void discardRows() {}

  /** Releases what the result holds outside the transaction. Idempotent. */
  @Override
  default void close() {}
}
