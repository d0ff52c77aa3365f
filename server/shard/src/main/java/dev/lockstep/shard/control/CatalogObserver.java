package dev.lockstep.shard.control;

import dev.lockstep.core.metadata.ShardView;
import dev.lockstep.core.model.Catalog;

/**
 * Makes older catalogs stale as soon as the shard reads a reason, although it may be unable to
 * apply the new catalog for a long time. Thread-safe; readers never block.
 */
final class CatalogObserver {
  private final CatalogVersions versions;
  private final PartitionNames partitionNames = new PartitionNames();
  private volatile Catalog newestCatalog;

  CatalogObserver(int shardId, CatalogVersions versions, Catalog storedCatalog) {
    this.versions = versions;
    this.newestCatalog = storedCatalog;
    raiseMinimumVersions(storedCatalog);
    if (shardId == 0) {
      partitionNames.observePartitions(
          storedCatalog.collectPartitionIds(), storedCatalog.version());
    }
  }

  Catalog getNewestCatalog() {
    return newestCatalog;
  }

  PartitionNames getPartitionNames() {
    return partitionNames;
  }

  /** Must precede the application of the view's catalog. */
  synchronized void observeView(ShardView view) {
    if (!view.partitionIds().isEmpty()) {
      partitionNames.observePartitions(view.partitionIds(), view.catalogVersion());
    }
    Catalog catalog = view.catalog();
    if (catalog != null && catalog.version() > newestCatalog.version()) {
      raiseMinimumVersions(catalog);
      newestCatalog = catalog;
    }
    versions.observeCatalog(catalog);
  }

  private void raiseMinimumVersions(Catalog catalog) {
    catalog
        .tables()
        .forEach(table -> versions.raiseMinimumVersion(table.tableId(), catalog.minimumVersion()));
    catalog
        .drops()
        .forEach(drop -> versions.raiseMinimumVersion(drop.tableId(), drop.catalogVersion()));
  }
}
