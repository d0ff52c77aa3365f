package dev.lockstep.bench;

import static dev.lockstep.bench.load.LatencyLog.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lockstep.bench.load.LatencyLog;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatencyTimelineTest {
  private final LatencyTimeline timeline =
      new LatencyTimeline(
          new LatencyLog(),
          Map.of(0, LatencyLog.createCompact(), 7, LatencyLog.createCompact()),
          LatencyLog.getNextSecondNanos(),
          40);

  @Test
  void namesTheSecondsAndTheShardOfSlowWrites() {
    for (int second = -3; second <= 9; second++) {
      recordWrites(second, 0, 1000, 10);
    }
    recordWrites(-2, 0, 30, 100);
    recordWrites(1, 7, 5, 100);
    recordWrites(3, 7, 50, 100);
    recordWrites(4, 7, 50, 100);
    recordWrites(9, 0, 1, 1500);

    assertThat(timeline.findSlowPeriods(-3, 9))
        .extracting(
            LatencyPeriod::firstSecond,
            LatencyPeriod::lastSecond,
            LatencyPeriod::slowWriteCount,
            period -> period.shards().getFirst().shardId())
        .containsExactly(tuple(-2L, -2L, 30L, 0), tuple(3L, 4L, 100L, 7), tuple(9L, 9L, 1L, 0));
  }

  private void recordWrites(int second, int shardId, int writeCount, long latencyMillis) {
    for (int index = 0; index < writeCount; index++) {
      long scheduledNanos =
          timeline.startNanos() + second * SECOND_NANOS + index * SECOND_NANOS / writeCount;
      long endNanos = scheduledNanos + latencyMillis * 1_000_000;
      timeline.total().recordLatency(scheduledNanos, endNanos);
      timeline.shards().get(shardId).recordLatency(scheduledNanos, endNanos);
    }
  }
}
