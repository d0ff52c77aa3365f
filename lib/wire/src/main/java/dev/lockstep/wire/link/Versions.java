package dev.lockstep.wire.link;

import dev.lockstep.wire.PayloadReader;
import dev.lockstep.wire.PayloadWriter;
import java.util.List;

/**
 * The catalog version by which a statement was routed, and the schema versions that it requires.
 */
public record Versions(long catalogVersion, List<TableVersion> tables) {
  /** For statements that do not depend on the catalog; a shard never reports them as stale. */
  public static final Versions NONE = new Versions(-1, List.of());

  /** The schema version of one managed table. */
  public record TableVersion(long tableId, long schemaVersion) {}

  public boolean dependsOnCatalog() {
    return catalogVersion >= 0;
  }

  static Versions decode(PayloadReader payload) {
    return new Versions(
        payload.readLong(),
        payload.readList(table -> new TableVersion(table.readLong(), table.readLong())));
  }

  void encode(PayloadWriter payload) {
    payload.writeLong(catalogVersion).writeShort(tables.size());
    tables.forEach(table -> payload.writeLong(table.tableId).writeLong(table.schemaVersion));
  }
}
