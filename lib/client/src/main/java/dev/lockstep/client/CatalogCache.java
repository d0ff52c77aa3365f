package dev.lockstep.client;

import dev.lockstep.core.metadata.MetadataSummary;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Topology;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The last known catalog and topology; both are empty until their first refresh. A refresh is
 * linearizable, and throws {@link MetadataUnavailableException} without a quorum. Thread-safe.
 */
public final class CatalogCache {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
  private static final long NO_VERSION = -1;

  /** A shard and this process receive a decision at about the same time. */
  private static final Duration PREFETCH_TIMEOUT = Duration.ofMillis(50);

  private final Supplier<MetadataSummary> summaryRead;
  private final SharedRead<Catalog> catalogRead;
  private final SharedRead<Topology> topologyRead;
  private final CatalogPrefetcher prefetcher;
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile long staleVersion = NO_VERSION;
  private volatile Topology topology = new Topology(List.of());

  /** Creates the cache of a running node, whose clients should not wait long for a quorum. */
  public CatalogCache(MetadataClient metadata) {
    this(metadata, NODE_TIMEOUT);
  }

  /** Creates the cache of a command, whose first read includes the start of the TLS client. */
  public static CatalogCache createForCommand(MetadataClient metadata) {
    return new CatalogCache(metadata, metadata.getDefaultTimeout());
  }

  private CatalogCache(MetadataClient metadata, Duration timeout) {
    summaryRead = () -> metadata.query(new Query.GetSummary(), timeout);
    prefetcher = new CatalogPrefetcher(metadata, this::getCatalog);
    catalogRead = new SharedRead<>(() -> readCatalog(metadata, timeout));
    topologyRead =
        new SharedRead<>(
            () -> {
              topology = metadata.query(new Query.GetTopology(), timeout);
              return topology;
            });
  }

  private Catalog readCatalog(MetadataClient metadata, Duration timeout) {
    Catalog known = catalog;
    Catalog newest = known;
    if (staleVersion == known.version()) {
      staleVersion = NO_VERSION;
      newest = metadata.query(new Query.GetCatalog(), timeout);
    } else {
      long version = summaryRead.get().catalogVersion();
      if (version != known.version()) {
        newest =
            prefetcher.findCatalog(version).orElseGet(() -> metadata.query(new Query.GetCatalog()));
      }
    }
    if (newest.minimumVersion() != known.minimumVersion()) {
      // The shards take this catalog as proof that its user knows the joining shards.
      var _ = metadata.query(new Query.GetTopology(), timeout);
    }
    return storeCatalog(known.version(), newest);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Topology getTopology() {
    return topology;
  }

  public Catalog refreshCatalog() {
    return catalogRead.read();
  }

  /** Makes {@link #replaceStaleCatalog} need no read, until the result is closed. */
  public CatalogPrefetcher startPrefetching() {
    prefetcher.start();
    return prefetcher;
  }

  /**
   * Replaces catalog {@code version}, which a shard has refused, by a newer one if there is any.
   */
  public void replaceStaleCatalog(long version) throws InterruptedException {
    Catalog prefetched = prefetcher.awaitNewerCatalog(version, PREFETCH_TIMEOUT).orElse(null);
    if (prefetched != null) {
      storeCatalog(version, prefetched);
    } else {
      staleVersion = version;
      refreshCatalog();
    }
  }

  /** {@code newest} was read while the cache had {@code knownVersion}. */
  private synchronized Catalog storeCatalog(long knownVersion, Catalog newest) {
    if (catalog.version() == knownVersion || newest.version() > catalog.version()) {
      catalog = newest;
    }
    return catalog;
  }

  /**
   * Refreshes the topology if a primary or the membership has changed, and passes it to {@code
   * listener}. Then refreshes the catalog if that has changed. Otherwise it costs one small query.
   */
  public void pollChanges(Consumer<Topology> listener) {
    MetadataSummary summary = summaryRead.get();
    Topology known = topology;
    listener.accept(
        summary.primariesHash() == Topology.hashPrimaries(known.shards())
                && summary.membershipVersion() == known.membership().version()
            ? known
            : refreshTopology());
    if (summary.catalogVersion() != catalog.version()) {
      refreshCatalog();
    }
  }

  public Topology refreshTopology() {
    return topologyRead.read();
  }
}
