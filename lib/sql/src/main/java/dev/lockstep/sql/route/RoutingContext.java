package dev.lockstep.sql.route;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.Table;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.catalog.CatalogContext;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The client session, as far as routing depends on it. */
public interface RoutingContext extends CatalogContext {
  /** Returns the start time of the client's transaction; in autocommit mode, the current time. */
  Instant getTransactionTime();

  /** Returns whether the statement is the only one of its transaction. */
  boolean isSingleStatement();

  /** Returns the value of {@code statement_timestamp()}; call it once per statement. */
  default Instant getStatementTime() {
    return isSingleStatement() ? getTransactionTime() : Instant.now();
  }

  /**
   * Returns a SELECT without parameters that yields the rows of the view {@code lockstep.viewName}.
   */
  String getStatusQuery(String viewName);

  /**
   * Like {@link #confirmCatalog}, but for an adopted {@code table} the catalog first receives the
   * partitions that direct clients have created.
   *
   * @return false if some shard may have a partition of {@code table} that the catalog lacks
   */
  default boolean confirmPartitions(Table table) {
    return confirmCatalog();
  }

  /** Returns whether a shard may still have a partition that was dropped from {@code table}. */
  default boolean mayHavePendingDrop(Table table) {
    return false;
  }

  /** Returns the dropped partitions of {@code table} that their shards may still have. */
  default List<Partition> listDroppedPartitions(Table table) {
    return List.of();
  }

  /** Waits until the statement cannot reach {@code partition}, one of the dropped partitions. */
  default void awaitDrop(Table table, Partition partition) {}

  /** Returns the partitions that were dropped after the transaction first used {@code table}. */
  default List<Partition> listLostPartitions(Table table) {
    return List.of();
  }

  /** Throws 40001 if the statement, which can match the lost {@code partition}, needs its rows. */
  default void checkLostPartition(Table table, Partition partition) {}

  /** Like {@link #mayHavePendingDrop}, but reads the metadata instead of the cached catalog. */
  default boolean confirmPendingDrop(Table table) {
    return false;
  }

  /**
   * Has PostgreSQL analyze the INSERT {@code sql} without executing it, and throws its error.
   *
   * @return {@code parameters} with the inferred types
   */
  List<Parameter> analyzeInsert(String sql, List<Parameter> parameters);

  /** Like {@link #evaluateQuery}, but depends on no other shard than {@code shardId}. */
  default List<@Nullable String> evaluateOnShard(
      int shardId, String sql, List<Parameter> parameters) {
    return evaluateQuery(sql, parameters, false);
  }

  /** Returns a shard for a query that reads no table. A retry gets another one. */
  default int getAnyShardId() {
    return 0;
  }
}
