package dev.lockstep.gateway.session;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Admits one autocommit write per row to a session, where it can wait for the row's lock.
 *
 * <p>A session holds the lock for a whole replicated commit. If all writes of a frequently updated
 * row queued in sessions, the queue would grow faster than it drains, and no batch would get the
 * lock again. Thread-safe.
 */
public final class ContendedRows {
  /** Different rows can have equal keys. */
  public record RowKey(int shardId, int rowHash) {}

  private final Map<RowKey, CountDownLatch> claims = new ConcurrentHashMap<>();

  /** Claims {@code row} and returns null, or returns the latch that its holder will release. */
  public @Nullable CountDownLatch claimRow(RowKey row) {
    return claims.putIfAbsent(row, new CountDownLatch(1));
  }

  public void releaseRow(RowKey row) {
    Objects.requireNonNull(claims.remove(row)).countDown();
  }
}
