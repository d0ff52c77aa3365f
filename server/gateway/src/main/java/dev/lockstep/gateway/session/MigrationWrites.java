package dev.lockstep.gateway.session;

import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.DropRecord;
import dev.lockstep.core.model.Table;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes a statement on several tables see the writes of each transaction whose DDL it sees. A shard
 * waits for such writes only before a statement that names no sharded table, so this sends one,
 * once per catalog version and shard. Thread-safe.
 */
public final class MigrationWrites {
  private final Map<Integer, Long> visibleVersionsByShardId = new ConcurrentHashMap<>();

  /** Returns the catalog version of the last recorded drop in {@code tables}, or -1. */
  public static long findDropVersion(Session session, List<Table> tables) {
    return session.getServices().statements().getRouter().getCatalog().drops().stream()
        .filter(drop -> tables.stream().anyMatch(table -> table.tableId() == drop.tableId()))
        .mapToLong(DropRecord::catalogVersion)
        .max()
        .orElse(-1);
  }

  /**
   * Precedes a statement on {@code shardId} that was routed by {@code catalogVersion}, and needs
   * the writes of the DDL up to {@code requiredVersion}. It also waits for any commit in doubt.
   */
  public void awaitWrites(Session session, int shardId, long requiredVersion, long catalogVersion) {
    if (visibleVersionsByShardId.getOrDefault(shardId, -1L) >= requiredVersion
        || hasPendingDrop(session)) {
      return;
    }
    StatementTemplate query =
        new StatementTemplate(
            "SELECT WHERE false",
            List.of(),
            new Versions(catalogVersion, List.of()),
            Access.READ,
            false);
    try (ShardSession shard = session.openShardSession(shardId)) {
      shard
          .executeStatement(
              new BoundStatement(query, BoundStatement.encodeBindings(List.of(), Formats.TEXT)))
          .awaitCompletion();
    }
    visibleVersionsByShardId.merge(shardId, catalogVersion, Math::max);
  }

  /**
   * The shard would commit the writes of a drop's transaction while a reader still sees the
   * partition. A statement that can match that partition has waited for the drop instead.
   */
  private static boolean hasPendingDrop(Session session) {
    var statements = session.getServices().statements();
    Catalog catalog = statements.getRouter().getCatalog();
    return catalog.tables().stream()
        .anyMatch(table -> !statements.getPendingDrops().listPartitions(catalog, table).isEmpty());
  }
}
