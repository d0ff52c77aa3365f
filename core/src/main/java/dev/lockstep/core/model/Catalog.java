package dev.lockstep.core.model;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * All managed tables.
 *
 * @param version raised when a table or partition is created or dropped, and by each COMMIT
 *     decision
 */
public record Catalog(long version, List<Table> tables) {
  public static final Catalog EMPTY = new Catalog(0, List.of());

  public Optional<Table> findTable(String name) {
    return findFirst(table -> table.name().equals(name));
  }

  public Optional<Table> findTable(long tableId) {
    return findFirst(table -> table.tableId() == tableId);
  }

  public Optional<Table> findTableByIndex(String indexName) {
    return findFirst(table -> table.hasIndex(indexName));
  }

  public Optional<Table> findTableByPartition(String partitionName) {
    return findFirst(table -> table.findPartitionByName(partitionName).isPresent());
  }

  private Optional<Table> findFirst(Predicate<Table> predicate) {
    return tables.stream().filter(predicate).findFirst();
  }
}
