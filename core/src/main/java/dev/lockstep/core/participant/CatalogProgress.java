package dev.lockstep.core.participant;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.SchemaRevision;
import dev.lockstep.core.model.Table;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How far one primary has applied the catalog to each table. A version that leaves a table's local
 * partitions unchanged is applied as soon as the shard has read it. Thread-safe; readers never
 * block.
 */
public final class CatalogProgress {
  /**
   * The state of one table.
   *
   * @param layout the table in the newest catalog
   * @param changedVersion the first version that was read with that layout
   * @param servableVersion the shard has tried to create all relations of this version
   * @param appliedVersion the local relations equal those of this version
   * @param creationFailure why a relation of {@code servableVersion} is missing
   */
  public record TableProgress(
      Layout layout,
      long changedVersion,
      long servableVersion,
      long appliedVersion,
      @Nullable Exception creationFailure) {}

  /**
   * A partition that moves to the shard and is dropped before the shard reads either catalog leaves
   * {@code partitions} equal, but its swap still attaches it. So does one that the shard created
   * just before a crash, and that was dropped before its restart.
   *
   * @param lastMoveVersion the newest schema version that moved a partition to or from the shard
   * @param lastDropVersion the newest catalog version that dropped a partition of the shard
   */
  public record Layout(List<Partition> partitions, long lastMoveVersion, long lastDropVersion) {}

  private final int shardId;

  /** Copied on write. */
  private volatile Map<Long, TableProgress> tables = new HashMap<>();

  private volatile long observedVersion;

  /**
   * All tables have {@code storedVersion}; the newer {@code catalog} may be only partly applied.
   */
  public CatalogProgress(int shardId, long storedVersion, Catalog catalog) {
    this.shardId = shardId;
    observedVersion = catalog.version();
    for (Table table : catalog.tables()) {
      tables.put(
          table.tableId(),
          new TableProgress(
              getLayout(catalog, table), catalog.version(), storedVersion, storedVersion, null));
    }
  }

  public long getObservedVersion() {
    return observedVersion;
  }

  /** Returns a snapshot of the tables of the newest catalog, by table id. */
  public Map<Long, TableProgress> getTables() {
    return Collections.unmodifiableMap(tables);
  }

  public @Nullable TableProgress findTable(long tableId) {
    return tables.get(tableId);
  }

  /** Returns the newest version whose relations a table has, or -1 for an unknown table. */
  public long getAppliedVersion(long tableId) {
    TableProgress progress = tables.get(tableId);
    return progress == null ? -1 : progress.appliedVersion();
  }

  /** Records a catalog that the shard has read. It must precede the application of that catalog. */
  public synchronized void observeCatalog(Catalog catalog) {
    long version = catalog.version();
    if (version <= observedVersion) {
      return;
    }
    Map<Long, TableProgress> updated = new HashMap<>();
    for (Table table : catalog.tables()) {
      Layout layout = getLayout(catalog, table);
      TableProgress previous =
          tables.getOrDefault(table.tableId(), new TableProgress(layout, version, 0, 0, null));
      long changedVersion = previous.layout().equals(layout) ? previous.changedVersion() : version;
      updated.put(
          table.tableId(),
          extendProgress(
              new TableProgress(
                  layout,
                  changedVersion,
                  previous.servableVersion(),
                  previous.appliedVersion(),
                  previous.creationFailure()),
              version));
    }
    tables = updated;
    observedVersion = version;
  }

  /** Records an attempt to apply {@code version} to a table, which may then be served. */
  public synchronized void markServable(
      long tableId, long version, boolean applied, @Nullable Exception creationFailure) {
    TableProgress previous = tables.get(tableId);
    if (previous != null) {
      Map<Long, TableProgress> updated = new HashMap<>(tables);
      updated.put(
          tableId,
          extendProgress(
              new TableProgress(
                  previous.layout(),
                  previous.changedVersion(),
                  Math.max(version, previous.servableVersion()),
                  Math.max(applied ? version : 0, previous.appliedVersion()),
                  creationFailure),
              observedVersion));
      tables = updated;
    }
  }

  private Layout getLayout(Catalog catalog, Table table) {
    return new Layout(
        table.partitions(),
        table.history().stream()
            .filter(revision -> !revision.plan().listMoves(shardId).isEmpty())
            .mapToLong(SchemaRevision::schemaVersion)
            .max()
            .orElse(0),
        catalog.drops().stream()
            .filter(drop -> drop.tableId() == table.tableId() && drop.concernsShard(shardId))
            .mapToLong(DropRecord::catalogVersion)
            .max()
            .orElse(0));
  }

  /** Progress that has reached the table's last change also holds for {@code newestVersion}. */
  private static TableProgress extendProgress(TableProgress progress, long newestVersion) {
    LongUnaryOperator extension =
        version -> version >= progress.changedVersion() ? newestVersion : version;
    return new TableProgress(
        progress.layout(),
        progress.changedVersion(),
        extension.applyAsLong(progress.servableVersion()),
        extension.applyAsLong(progress.appliedVersion()),
        progress.creationFailure());
  }
}
