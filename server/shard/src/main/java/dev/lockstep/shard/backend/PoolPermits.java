package dev.lockstep.shard.backend;

import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A semaphore for clients that wait for one shard's permit while they hold those of others. The
 * <em>level</em> of a request is the number of permits that its client holds. Each reserved permit
 * requires a minimum level, so the waiter with the highest level in the cluster finds its reserved
 * permit free, or held by a client that has a higher level and therefore does not wait.
 * Thread-safe.
 */
final class PoolPermits {
  private static final int SHARED = -1;

  /** Higher levels go first, but one in this many shared permits goes to the oldest request. */
  private static final int FIFO_INTERVAL = 8;

  /** A request, and its permit once it is granted. */
  final class Permit {
    private final int level;
    private final long requestNumber = requestCount++;
    private final CountDownLatch granted = new CountDownLatch(1);
    private int reservedIndex = SHARED;

    private Permit(int level) {
      this.level = level;
    }
  }

  private final int reservedCount;
  private final BitSet freeReservedIndexes = new BitSet();
  private final SequencedSet<Permit> waitersByAge = new LinkedHashSet<>();
  private final NavigableSet<Permit> waitersByLevel =
      new TreeSet<>(
          Comparator.<Permit>comparingInt(permit -> -permit.level)
              .thenComparingLong(permit -> permit.requestNumber));
  private int freeSharedCount;
  private long requestCount;
  private long sharedGrantCount;

  PoolPermits(int capacity, int reservedCount) {
    this.reservedCount = reservedCount;
    freeSharedCount = capacity - reservedCount;
    freeReservedIndexes.set(0, reservedCount);
  }

  /** Returns null if no permit became available within {@code timeout}. */
  @Nullable Permit acquirePermit(int level, Duration timeout) throws InterruptedException {
    Permit permit = addWaiter(level);
    boolean granted = false;
    try {
      granted = permit.granted.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return granted ? permit : null;
    } finally {
      if (!granted) {
        releasePermit(permit);
      }
    }
  }

  private synchronized Permit addWaiter(int level) {
    Permit permit = new Permit(level);
    waitersByAge.add(permit);
    waitersByLevel.add(permit);
    grantPermit();
    return permit;
  }

  synchronized void releasePermit(Permit permit) {
    if (removeWaiter(permit)) {
      return;
    } else if (permit.reservedIndex == SHARED) {
      freeSharedCount++;
    } else {
      freeReservedIndexes.set(permit.reservedIndex);
    }
    grantPermit();
  }

  private boolean removeWaiter(Permit permit) {
    return waitersByAge.remove(permit) && waitersByLevel.remove(permit);
  }

  private void grantPermit() {
    if (waitersByLevel.isEmpty()) {
      return;
    }
    Permit permit = waitersByLevel.first();
    if (freeSharedCount > 0) {
      freeSharedCount--;
      permit = ++sharedGrantCount % FIFO_INTERVAL == 0 ? waitersByAge.getFirst() : permit;
    } else {
      // Level 1 is the most frequent and can use a third; each further level adds one permit.
      int maxIndex = permit.level == 0 ? -1 : reservedCount / 3 + permit.level - 1;
      int index = freeReservedIndexes.previousSetBit(maxIndex);
      if (index < 0) {
        return;
      }
      freeReservedIndexes.clear(index);
      permit.reservedIndex = index;
    }
    removeWaiter(permit);
    permit.granted.countDown();
  }
}
