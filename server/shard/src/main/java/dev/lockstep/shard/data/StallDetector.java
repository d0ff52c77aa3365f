package dev.lockstep.shard.data;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.lockstep.shard.batch.WriteBatcher;
import dev.lockstep.shard.primary.PrimaryContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests a failover if batched writes make no progress although replication works. The
 * coordinator's probes do not use the data path, so they cannot detect that. It takes no lock of
 * the data path. Not thread-safe.
 */
final class StallDetector {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);

  /**
   * Above every timeout of a batch, and below the time for which a gateway holds a client. It
   * counts checks, so that a pause of this process is no stall.
   */
  private static final int MAX_STALLED_CHECK_COUNT = 15;

  private final PrimaryContext primary;
  private final WriteBatcher batcher;
  private long lastEndedCount;
  private int stalledCheckCount;

  StallDetector(PrimaryContext primary, WriteBatcher batcher) {
    this.primary = primary;
    this.batcher = batcher;
  }

  /** Must be called once per {@link #INTERVAL}. */
  void checkProgress() throws IOException {
    Path dataDirectory = primary.dataDirectory();
    long endedCount = batcher.getEndedCount();
    boolean stalled =
        endedCount == lastEndedCount
            && batcher.getAcceptedCount() > endedCount
            && dataDirectory != null
            && primary.replication().confirmReplication(INTERVAL);
    lastEndedCount = endedCount;
    stalledCheckCount = stalled ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount == MAX_STALLED_CHECK_COUNT && dataDirectory != null) {
      String reason = "no batch of writes has ended for " + stalledCheckCount + " s";
      try {
        Path dumpFile = dataDirectory.resolveSibling("stalled-threads.txt").toAbsolutePath();
        LOG.error("shard={} {}; writing a thread dump to {}", primary.shardId(), reason, dumpFile);
        Files.deleteIfExists(dumpFile);
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .dumpThreads(dumpFile.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
      } finally {
        primary.replication().requestFailover(reason);
      }
    }
  }
}
