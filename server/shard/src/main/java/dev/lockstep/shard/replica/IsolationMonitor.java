package dev.lockstep.shard.replica;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.metadata.Query;
import java.time.Duration;

/**
 * Detects that this node does not reach the metadata, without which its primaries can neither start
 * serving nor follow the catalog. Thread-safe.
 */
final class IsolationMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(4);

  private final PeriodicTask task;
  private volatile boolean isolated;

  IsolationMonitor(MetadataClient metadata) {
    task = new PeriodicTask("isolation monitor", POLL_INTERVAL, () -> pollMetadata(metadata));
  }

  void start() {
    task.start();
  }

  boolean isIsolated() {
    return isolated;
  }

  private void pollMetadata(MetadataClient metadata) throws InterruptedException {
    // The lease renewals of a primary prove the same as this query.
    Duration age = metadata.getLastResultAge();
    while (age.compareTo(POLL_INTERVAL) < 0) {
      isolated = false;
      Thread.sleep(POLL_INTERVAL.minus(age));
      age = metadata.getLastResultAge();
    }
    try {
      var _ = metadata.query(new Query.GetSummary(), QUERY_TIMEOUT);
      isolated = false;
    } catch (MetadataUnavailableException _) {
      isolated = true;
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
