package dev.lockstep.gateway.session;

import dev.lockstep.core.model.Table;
import java.io.IOException;
import java.time.Duration;

/** Brings into the catalog the partitions that direct clients have created on adopted servers. */
public final class DirectPartitions {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private DirectPartitions() {}

  /**
   * Returns whether the metadata now has every partition of {@code table} that predates the call.
   */
  public static boolean followPartitions(GatewayServices services, Table table) {
    try {
      return !table.isAdopted()
          || !services
              .shardClient()
              .followPartitions(services.shards().listShardIds().size(), TIMEOUT)
              .contains(table.tableId());
    } catch (IOException unavailable) {
      return false;
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
