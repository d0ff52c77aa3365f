package dev.lockstep.client;

import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Topology;
import java.time.Duration;
import java.util.List;

/**
 * The last known catalog and topology; both are empty until their first refresh. A refresh is
 * linearizable, and throws {@link MetadataUnavailableException} without a quorum. Thread-safe.
 */
public final class CatalogCache {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long NO_VERSION = -1;

  private final SharedRead<Catalog> catalogRead;
  private final SharedRead<Topology> topologyRead;
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile long staleVersion = NO_VERSION;
  private volatile Topology topology = new Topology(List.of());

  public CatalogCache(MetadataClient metadata) {
    catalogRead =
        new SharedRead<>(
            () -> {
              if (staleVersion == catalog.version()) {
                staleVersion = NO_VERSION;
                catalog = metadata.query(new Query.GetCatalog(), TIMEOUT);
              } else if (metadata.query(new Query.GetSummary(), TIMEOUT).catalogVersion()
                  != catalog.version()) {
                catalog = metadata.query(new Query.GetCatalog());
              }
              return catalog;
            });
    topologyRead =
        new SharedRead<>(
            () -> {
              topology = metadata.query(new Query.GetTopology(), TIMEOUT);
              return topology;
            });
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

  /** Makes the next refresh of catalog {@code version} skip the read that compares versions. */
  public void markCatalogStale(long version) {
    staleVersion = version;
  }

  public Topology refreshTopology() {
    return topologyRead.read();
  }
}
