package dev.lockstep.cluster;

import dev.lockstep.common.Polling;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.postgres.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;

/** The committed changes that a shard repeats because its accepted copy lacks them. */
public record RepeatedChanges(ClusterConnection cluster, int shardId) {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * Waits for the changes that do not fail, and returns whether the shard has applied all.
   *
   * @param retryTimeout how long a failed change, which the shard retries every second, is awaited
   */
  public boolean awaitChanges(Duration retryTimeout)
      throws SQLException, IOException, InterruptedException {
    Catalog catalog = cluster.metadata().query(new Query.GetCatalog());
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!Polling.waitUntil(retryTimeout, POLL_INTERVAL, () -> countOldTables(catalog) == 0)) {
      if (countFailedChanges() >= countOldTables(catalog) || System.nanoTime() - deadline > 0) {
        return countOldTables(catalog) == 0;
      }
    }
    return true;
  }

  private long countOldTables(Catalog catalog) throws SQLException, InterruptedException {
    return cluster.readFromPrimary(shardId, shard -> countOldTables(shard, catalog));
  }

  private static long countOldTables(Connection shard, Catalog catalog) throws SQLException {
    return Jdbc.queryList(
            shard,
            "SELECT table_id, schema_version FROM lockstep.managed_table",
            row -> {
              long localVersion = row.getLong(2);
              return catalog
                  .findTable(row.getLong(1))
                  .filter(table -> table.schemaVersion() > localVersion);
            })
        .stream()
        .flatMap(Optional::stream)
        .count();
  }

  private long countFailedChanges() throws IOException, InterruptedException {
    return ClusterStatus.readStatus(cluster, false).nodes().stream()
        .flatMap(node -> node.blocked().stream())
        .filter(operation -> operation.shardId() == shardId && operation.failed())
        .count();
  }
}
