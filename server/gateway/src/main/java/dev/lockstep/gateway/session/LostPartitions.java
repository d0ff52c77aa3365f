package dev.lockstep.gateway.session;

import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.SqlException;
import dev.lockstep.sql.query.ManagedRelation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The partitions that have left the catalog since one transaction first used their table. Its later
 * statements are routed without them. Not thread-safe.
 */
@SuppressWarnings("InlineFormatString") // The SQL template is too long to inline.
public final class LostPartitions {
  /** A lock on the partition or its parent delays the drop. */
  private static final String QUERY_DELAYS_DROP =
      """
      SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid()
        AND relation IN (pg_catalog.to_regclass(%1$s), pg_catalog.to_regclass(%2$s))
        AND pg_catalog.to_regclass(%2$s) IS NOT NULL LIMIT 1
      """;

  private final Session session;
  private final Map<Long, List<Partition>> partitionsByTableId = new HashMap<>();
  private Catalog lastCatalog = Catalog.EMPTY;

  LostPartitions(Session session) {
    this.session = session;
  }

  /** Must precede each attempt that is routed by {@code catalog}. */
  void observeCatalog(Catalog catalog) {
    if (catalog.version() <= lastCatalog.version()) {
      return;
    }
    for (Table table : lastCatalog.tables()) {
      if (session.getTransaction().hasUsedTable(table.tableId())) {
        Set<Long> remainingIds =
            catalog.findTable(table.tableId()).stream()
                .flatMap(current -> current.partitions().stream())
                .map(Partition::partitionId)
                .collect(Collectors.toSet());
        table.partitions().stream()
            .filter(partition -> !remainingIds.contains(partition.partitionId()))
            .forEach(
                partitionsByTableId.computeIfAbsent(table.tableId(), _ -> new ArrayList<>())::add);
      }
    }
    lastCatalog = catalog;
  }

  public List<Partition> listPartitions(Table table) {
    return partitionsByTableId.getOrDefault(table.tableId(), List.of());
  }

  /**
   * Throws 40001 if a statement that can match {@code partition} would miss rows that its
   * transaction must see: those of its snapshot, or those that it has locked. The drop would
   * terminate the latter transaction anyway.
   */
  public void checkStatement(Table table, Partition partition) {
    if (!session.getTransaction().getIsolationLevel().startsWith("read ")
        || delaysDrop(table, partition)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent drop of partition \"%s\""
              .formatted(partition.name()),
          "Retry the transaction.");
    }
  }

  /** The query also fails if the drop has terminated the transaction on that shard. */
  private boolean delaysDrop(Table table, Partition partition) {
    Participants participants = session.getTransaction().getParticipants();
    // After the drop, a new partition can have the name that the query below resolves.
    boolean isPending =
        lastCatalog.drops().stream()
            .anyMatch(drop -> drop.pending() && drop.getRelationId() == partition.partitionId());
    if (!participants.hasBegun(partition.shardId())) {
      return false;
    }
    participants.completeDeferredWrites();
    ManagedRelation relation = new ManagedRelation(table, partition);
    String query =
        QUERY_DELAYS_DROP.formatted(
            Sql.quoteLiteral(relation.getParentName()),
            Sql.quoteLiteral(relation.getQualifiedName()));
    return participants
            .joinShard(partition.shardId())
            .executeSql(query)
            .awaitCompletion()
            .equals("SELECT 1")
        && isPending;
  }
}
