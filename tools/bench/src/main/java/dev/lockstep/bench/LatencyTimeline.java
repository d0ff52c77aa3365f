package dev.lockstep.bench;

import static dev.lockstep.bench.load.LatencyLog.SECOND_NANOS;

import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import dev.lockstep.bench.load.LatencyLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * The write latency of a run by second and by shard. Second 0 starts at the submission.
 *
 * @param startNanos the time of the submission, at which a second of the wall clock starts
 * @param limitMillis the latency above which a write counts as slow
 */
record LatencyTimeline(
    LatencyLog total, Map<Integer, LatencyLog> shards, long startNanos, double limitMillis) {

  /** Divides the seconds from {@code firstSecond} to {@code lastSecond} into equal periods. */
  List<LatencyPeriod> listPeriods(long firstSecond, long lastSecond, int periodSeconds) {
    return LongStream.iterate(
            firstSecond, second -> second <= lastSecond, second -> second + periodSeconds)
        .mapToObj(second -> measurePeriod(second, Math.min(lastSecond, second + periodSeconds - 1)))
        .toList();
  }

  /** Returns each sequence of seconds whose p99 exceeds {@code limitMillis}. */
  List<LatencyPeriod> findSlowPeriods(long firstSecond, long lastSecond) {
    List<LatencyPeriod> periods = new ArrayList<>();
    long periodStart = firstSecond;
    for (long second = firstSecond; second <= lastSecond + 1; second++) {
      if (second > lastSecond || !isSlow(second)) {
        if (periodStart < second) {
          periods.add(measurePeriod(periodStart, second - 1));
        }
        periodStart = second + 1;
      }
    }
    return periods;
  }

  private boolean isSlow(long second) {
    WriteLatency latency = WriteLatency.of(getHistogram(total, second, second));
    return latency.p99Millis() > limitMillis || latency.maxMillis() > RunValidity.MAX_WRITE_MILLIS;
  }

  LatencyPeriod measurePeriod(long firstSecond, long lastSecond) {
    Histogram all = getHistogram(total, firstSecond, lastSecond);
    List<LatencyPeriod.Shard> parts = new ArrayList<>();
    shards.forEach(
        (shardId, log) -> {
          Histogram part = getHistogram(log, firstSecond, lastSecond);
          if (part.getTotalCount() > 0) {
            parts.add(
                new LatencyPeriod.Shard(shardId, WriteLatency.of(part), countSlowWrites(part)));
          }
        });
    parts.sort(Comparator.comparingLong(LatencyPeriod.Shard::slowWriteCount).reversed());
    return new LatencyPeriod(
        firstSecond,
        lastSecond,
        WriteLatency.of(all),
        parts.stream().mapToLong(LatencyPeriod.Shard::slowWriteCount).sum(),
        parts);
  }

  private long countSlowWrites(Histogram micros) {
    long minimum = micros.nextNonEquivalentValue(Math.round(limitMillis * 1000));
    return minimum > micros.getMaxValue()
        ? 0
        : micros.getCountBetweenValues(minimum, micros.getMaxValue());
  }

  private Histogram getHistogram(LatencyLog log, long firstSecond, long lastSecond) {
    return log.getHistogram(
        startNanos + firstSecond * SECOND_NANOS, startNanos + (lastSecond + 1) * SECOND_NANOS - 1);
  }
}
