package dev.lockstep.wire.link;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Bounds the heap that a gateway's session links to all shards occupy. Thread-safe. */
public final class SessionLinkBudget {
  /** The read buffer and the TLS state of a link. */
  private static final int LINK_BYTES = 48 << 10;

  private final int capacity;
  private final Semaphore permits;
  private final Set<SessionLinkPool> pools = ConcurrentHashMap.newKeySet();

  public SessionLinkBudget(long capacityBytes) {
    capacity = Math.toIntExact(capacityBytes / LINK_BYTES);
    permits = new Semaphore(capacity);
  }

  void addPool(SessionLinkPool pool) {
    pools.add(pool);
  }

  void removePool(SessionLinkPool pool) {
    pools.remove(pool);
  }

  /**
   * Reserves one link, if necessary by closing an idle one; throws OVERLOADED if all are in use.
   */
  void reserveLink() {
    while (!permits.tryAcquire()) {
      pools.stream()
          .filter(pool -> pool.getIdleCount() > 0)
          .max(Comparator.comparingInt(SessionLinkPool::getIdleCount))
          .orElseThrow(
              () ->
                  new LinkException(
                      LinkException.Kind.OVERLOADED,
                      "all " + capacity + " shard sessions of the gateway are in use"))
          .closeOldestLink();
    }
  }

  void releaseLink() {
    permits.release();
  }
}
