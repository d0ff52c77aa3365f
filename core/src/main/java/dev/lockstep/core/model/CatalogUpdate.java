package dev.lockstep.core.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two catalogs. If only COMMIT decisions separate them, its size does not
 * depend on the number of partitions.
 *
 * @param catalog the newer catalog, or null if the other components describe it
 * @param revisions the new revision of each changed table, by table id
 */
public record CatalogUpdate(
    @Nullable Catalog catalog, Map<Long, SchemaRevision> revisions, List<DropRecord> drops) {
  /** Returns the update that makes any catalog equal to {@code catalog}. */
  public static CatalogUpdate ofCatalog(Catalog catalog) {
    return new CatalogUpdate(catalog, Map.of(), List.of());
  }

  /** Each revision raises the version by one, and so does any other modification. */
  public static CatalogUpdate between(Catalog older, Catalog newer) {
    Map<Long, SchemaRevision> revisions = new HashMap<>();
    for (Table table : newer.tables()) {
      Table previous = older.findTable(table.tableId()).orElse(table);
      if (table.history().size() > previous.history().size()) {
        revisions.put(table.tableId(), table.history().getLast());
      }
    }
    return newer.version() == older.version() + revisions.size()
        ? new CatalogUpdate(null, revisions, newer.drops())
        : ofCatalog(newer);
  }

  public Catalog applyTo(Catalog older) {
    if (catalog != null) {
      return catalog;
    }
    return new Catalog(
        older.version() + revisions.size(),
        older.tables().stream().map(this::applyRevision).toList(),
        drops,
        older.minimumVersion());
  }

  private Table applyRevision(Table table) {
    SchemaRevision revision = revisions.get(table.tableId());
    return revision == null ? table : table.withRevision(revision);
  }
}
