package dev.lockstep.client;

import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives each new catalog as soon as the metadata leader has it, so that no read of the metadata
 * delays the statements that a shard refuses as stale. Thread-safe.
 */
public final class CatalogPrefetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogPrefetcher.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final MetadataClient metadata;
  private final Supplier<Catalog> cachedCatalog;
  private final PeriodicTask prefetching =
      new PeriodicTask("catalog prefetch", RETRY_DELAY, this::prefetchCatalog);
  private volatile Catalog prefetched = Catalog.EMPTY;
  private volatile boolean connected;

  CatalogPrefetcher(MetadataClient metadata, Supplier<Catalog> cachedCatalog) {
    this.metadata = metadata;
    this.cachedCatalog = cachedCatalog;
  }

  void start() {
    prefetching.start();
  }

  Optional<Catalog> findCatalog(long version) {
    return Optional.of(prefetched).filter(catalog -> catalog.version() == version);
  }

  /** Returns a catalog that is newer than {@code version}, if one arrives in {@code timeout}. */
  synchronized Optional<Catalog> awaitNewerCatalog(long version, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (connected && prefetched.version() <= version && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return Optional.of(prefetched).filter(catalog -> catalog.version() > version);
  }

  private void prefetchCatalog() {
    Catalog cached = cachedCatalog.get();
    Catalog known = prefetched.version() > cached.version() ? prefetched : cached;
    try {
      Catalog newest = metadata.awaitCatalog(known);
      if (newest.minimumVersion() != known.minimumVersion()) {
        // The shards take this catalog as proof that its user knows the joining shards.
        var _ = metadata.query(new Query.GetTopology());
      }
      synchronized (this) {
        prefetched = newest;
        connected = true;
        notifyAll();
      }
      if (newest.version() >= known.version()) {
        prefetching.trigger();
      }
    } catch (MetadataUnavailableException failure) {
      connected = false;
      LOG.debug("cannot prefetch the catalog", failure);
    }
  }

  @Override
  public void close() {
    prefetching.close();
  }
}
