package dev.lockstep.metadata;

import dev.lockstep.common.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk whose writes block, and makes its leader step down. Ratis commits no entry that
 * the leader has not flushed, and its heartbeats need no disk, so no follower would campaign.
 * Thread-safe.
 */
final class FlushMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FlushMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);

  /** Counted in intervals, so that a pause of the process is no stall. */
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);

  private final RaftServer.Division division;
  private final PeriodicTask task = new PeriodicTask("flush-monitor", INTERVAL, this::checkFlush);
  private long lastFlushIndex;
  private volatile int stalledIntervalCount;

  FlushMonitor(RaftServer.Division division) {
    this.division = division;
  }

  void start() {
    task.start();
  }

  /** Returns a description of the current stall, or null. */
  @Nullable String findStall() {
    Duration duration = INTERVAL.multipliedBy(stalledIntervalCount);
    return duration.compareTo(FLUSH_TIMEOUT) < 0
        ? null
        : "its disk has not completed a write for " + duration.toSeconds() + " s";
  }

  private void checkFlush() throws IOException {
    long flushIndex = division.getRaftLog().getFlushIndex();
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    boolean isWaiting =
        flushIndex == lastFlushIndex && lastEntry != null && lastEntry.getIndex() > flushIndex;
    int previousCount = stalledIntervalCount;
    stalledIntervalCount = isWaiting ? previousCount + 1 : 0;
    lastFlushIndex = flushIndex;
    String stall = findStall();
    if (stall != null && isBehindMajority(flushIndex)) {
      stepDown();
      // The log file can be on the same disk.
      LOG.warn("stepped down as the leader: {}", stall);
    }
  }

  /** Without such a majority of followers, no other leader could commit either. */
  private boolean isBehindMajority(long flushIndex) {
    long[] matchIndices = division.getInfo().getFollowerMatchIndices();
    return matchIndices != null
        && 2 * Arrays.stream(matchIndices).filter(index -> index > flushIndex).count()
            > matchIndices.length + 1;
  }

  private void stepDown() throws IOException {
    var _ =
        division
            .getRaftServer()
            .transferLeadership(
                new TransferLeadershipRequest(
                    ClientId.randomId(),
                    division.getId(),
                    division.getMemberId().getGroupId(),
                    0,
                    null,
                    FLUSH_TIMEOUT.toMillis()));
  }

  @Override
  public void close() {
    task.close();
  }
}
