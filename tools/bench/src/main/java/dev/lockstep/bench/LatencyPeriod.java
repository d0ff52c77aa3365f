package dev.lockstep.bench;

import dev.lockstep.bench.ChangeBenchmark.WriteLatency;
import java.util.List;

/**
 * The writes that were scheduled in an inclusive range of seconds since the submission.
 *
 * @param slowWriteCount the writes that took over twice the p99 before the change
 * @param shards in descending order of their slow writes
 */
public record LatencyPeriod(
    long firstSecond,
    long lastSecond,
    WriteLatency latency,
    long slowWriteCount,
    List<Shard> shards) {
  /** The writes to the partitions that one shard owned when they ended. */
  public record Shard(int shardId, WriteLatency latency, long slowWriteCount) {}
}
