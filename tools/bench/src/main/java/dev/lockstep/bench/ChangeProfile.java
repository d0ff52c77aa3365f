package dev.lockstep.bench;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of a change went. Times count from the start of its validation. The <em>main
 * period</em> ends when 90% of the shards are ready for the vote.
 *
 * @param limit the seconds that the shards need for PostgreSQL's own work; null for the control
 * @param phases the times at which the shards had completed each phase, in protocol order
 * @param shardTimePercents how the shards spent the main period, by activity
 * @param lastShards the shards that became ready last, latest first
 */
public record ChangeProfile(
    @Nullable Quantiles limit,
    List<Phase> phases,
    double mainPeriodSeconds,
    Map<String, Double> shardTimePercents,
    List<LastShard> lastShards,
    List<HostUsage> hosts) {

  /** The values that half, 90% and all of {@code count} measurements do not exceed. */
  public record Quantiles(int count, double half, double ninetyPercent, double all) {
    static @Nullable Quantiles compute(Collection<Double> values) {
      List<Double> sorted = values.stream().sorted().toList();
      return sorted.isEmpty()
          ? null
          : new Quantiles(
              sorted.size(),
              sorted.get(Math.ceilDiv(sorted.size(), 2) - 1),
              sorted.get(Math.ceilDiv(sorted.size() * 9, 10) - 1),
              sorted.getLast());
    }
  }

  /** {@code seconds} omits the shards that never completed the phase. */
  public record Phase(String name, Quantiles seconds) {}

  /**
   * The possible reasons for which a shard was late.
   *
   * @param readySeconds null if it never became ready
   * @param rowCount the rows of the partitions that it built
   * @param waitingFor the delay that it reported most often, in {@code waitingPercent} of its time
   */
  public record LastShard(
      int shardId,
      String host,
      @Nullable Double readySeconds,
      long rowCount,
      @Nullable String waitingFor,
      double waitingPercent) {}

  /**
   * A host's use in the main period. The processor shares, from {@code computingPercent} to {@code
   * stealPercent}, add up to 100.
   *
   * @param networkPercent the kernel's soft interrupts
   * @param diskBusyPercent 0 on a host without a shard node
   * @param sentMegabytesPerSecond by the busiest interface
   * @param stealSeconds the processor time that the host lost during the whole change
   * @param peakStealPercent the highest share of that loss between two samples
   */
  public record HostUsage(
      String host,
      String nodeName,
      int processorCount,
      double computingPercent,
      double networkPercent,
      double ioWaitPercent,
      double idlePercent,
      double stealPercent,
      double diskBusyPercent,
      double sentMegabytesPerSecond,
      double stealSeconds,
      double peakStealPercent) {}
}
