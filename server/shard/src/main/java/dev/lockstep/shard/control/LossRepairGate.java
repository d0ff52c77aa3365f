package dev.lockstep.shard.control;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.shard.primary.PrimaryContext;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes clients from an old copy until accept-data-loss has repaired its sequences and routines.
 * A loss is accepted only during an election, so an open gate stays open for the primary's term.
 */
final class LossRepairGate {
  private static final Logger LOG = LoggerFactory.getLogger(LossRepairGate.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MetadataClient metadata;
  private final int shardId;
  private volatile boolean isClosed;
  private volatile boolean isPolling;

  LossRepairGate(MetadataClient metadata, PrimaryContext primary) {
    this.metadata = metadata;
    this.shardId = primary.shardId();
    this.isPolling = !primary.isExternal();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Without a quorum the gate keeps its state, so that an ordinary failover does not need one. */
  void refreshState() {
    if (isPolling) {
      try {
        isClosed = metadata.query(new Query.GetTimeline(), TIMEOUT).isRepairPending(shardId);
        isPolling = isClosed;
      } catch (MetadataUnavailableException failure) {
        LOG.warn("shard={} cannot check for a pending repair: {}", shardId, failure.getMessage());
      }
    }
  }
}
