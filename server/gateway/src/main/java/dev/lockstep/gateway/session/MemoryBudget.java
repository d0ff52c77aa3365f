package dev.lockstep.gateway.session;

import dev.lockstep.core.SqlState;
import dev.lockstep.sql.SqlException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the estimated heap that client input occupies across all connections. Each connection has
 * an allowance reserved in the budget, so small statements neither contend for it nor fail.
 * Thread-safe.
 */
public final class MemoryBudget {
  /** The tokens and plan of a statement occupy about this multiple of its text. */
  public static final int SQL_EXPANSION_FACTOR = 32;

  /** A token with its part of the tree and the plan; it decides for a text of short tokens. */
  static final int TOKEN_BYTES = 160;

  /** The copies of a parameter value or COPY chunk that exist on its way to a shard. */
  public static final int DATA_EXPANSION_FACTOR = 4;

  private static final long CONNECTION_ALLOWANCE_BYTES = 32 << 10;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public Account openAccount() {
    usedBytes.addAndGet(CONNECTION_ALLOWANCE_BYTES);
    return new Account();
  }

  /** The reservations of one connection. Not thread-safe. */
  public final class Account implements AutoCloseable {
    private long reservedBytes;

    private Account() {}

    /** Throws 53200 if the budget is exhausted. */
    public void reserveBytes(long byteCount) {
      long charge = getCharge(reservedBytes + byteCount) - getCharge(reservedBytes);
      if (charge != 0 && usedBytes.addAndGet(charge) > capacityBytes && charge > 0) {
        usedBytes.addAndGet(-charge);
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory: client statements exceed the gateway's limit of %d MiB"
                .formatted(capacityBytes >> 20),
            "Retry, send smaller statements, or close prepared statements.");
      }
      reservedBytes += byteCount;
    }

    public void releaseBytes(long byteCount) {
      reserveBytes(-byteCount);
    }

    private static long getCharge(long byteCount) {
      return Math.max(0, byteCount - CONNECTION_ALLOWANCE_BYTES);
    }

    @Override
    public void close() {
      releaseBytes(reservedBytes);
      usedBytes.addAndGet(-CONNECTION_ALLOWANCE_BYTES);
    }
  }
}
