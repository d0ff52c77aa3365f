package dev.lockstep.shard.session;

import static java.util.Objects.requireNonNull;

import dev.lockstep.shard.resources.RequestMemory;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.MessageReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A request and its reservation in the {@link RequestMemory}. It is the only reference to the
 * message while the response is relayed, so closing it frees both. Not thread-safe.
 */
final class ReservedRequest implements AutoCloseable {
  private final RequestMemory memory;
  private int byteCount;
  private @Nullable Message message;

  /** Takes over a reservation of {@code byteCount}. */
  ReservedRequest(RequestMemory memory, int byteCount) {
    this.memory = memory;
    this.byteCount = byteCount;
  }

  void readMessage(MessageReader reader) throws IOException {
    message = reader.readMessage();
  }

  Message getMessage() {
    return requireNonNull(message);
  }

  /** Idempotent. */
  @Override
  public void close() {
    message = null;
    memory.releaseReservation(byteCount);
    byteCount = 0;
  }
}
