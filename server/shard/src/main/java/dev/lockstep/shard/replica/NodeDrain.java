package dev.lockstep.shard.replica;

import dev.lockstep.common.DurableFiles;
import dev.lockstep.common.Polling;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.wire.link.LinkProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator to move the primaries off this node: while the marker file exists, and
 * after SIGTERM. Thread-safe.
 */
final class NodeDrain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDrain.class);
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /**
   * With the shutdown of the servers, this is below the 30 s after which a local node is killed.
   */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);

  private final Path markerFile;
  private volatile boolean marked;
  private volatile boolean stopping;
  private volatile long probedNanos = System.nanoTime() - COORDINATOR_TIMEOUT.toNanos();
  private volatile long requestedNanos;

  NodeDrain(Path dataDirectory) {
    markerFile = dataDirectory.resolve("drained-v1");
    marked = Files.exists(markerFile);
  }

  boolean isDrained() {
    return marked || stopping;
  }

  synchronized boolean setDrained(boolean drained) throws IOException {
    if (drained) {
      DurableFiles.writeAtomically(markerFile, new byte[0]);
    } else if (Files.deleteIfExists(markerFile)) {
      DurableFiles.syncPath(markerFile.resolveSibling("."));
    }
    marked = drained;
    return drained;
  }

  void observeProbe(ReplicaProbe probe) {
    if (!probe.placements().isEmpty()) {
      probedNanos = System.nanoTime();
    }
    if (!probe.resigningShardIds().isEmpty()) {
      requestedNanos = System.nanoTime();
    }
  }

  /**
   * Returns once {@code hasPrimary} is false, or the coordinator does not replace the primaries.
   */
  void handOverPrimaries(BooleanSupplier hasPrimary) throws InterruptedException {
    requestedNanos = System.nanoTime();
    stopping = true;
    if (!hasPrimary.getAsBoolean()) {
      return;
    }
    var _ =
        Polling.waitUntil(
            HANDOVER_TIMEOUT,
            Duration.ofMillis(20),
            () ->
                !hasPrimary.getAsBoolean()
                    || System.nanoTime() - probedNanos > COORDINATOR_TIMEOUT.toNanos()
                    || System.nanoTime() - requestedNanos > REQUEST_TIMEOUT.toNanos());
    if (hasPrimary.getAsBoolean()) {
      LOG.warn("stopping without a handover, which needs a coordinator and two standbys");
    } else {
      // The successor also serves sooner if this node confirms the new term.
      Thread.sleep(LinkProtocol.REFUSAL_PERIOD);
    }
  }
}
