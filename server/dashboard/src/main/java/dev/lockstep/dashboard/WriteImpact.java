package dev.lockstep.dashboard;

import dev.lockstep.client.ChangeStatus;
import dev.lockstep.common.NodeConfig;
import dev.lockstep.common.NodeRole;
import dev.lockstep.core.model.LatencyBudget;
import dev.lockstep.dashboard.WriteHistory.Interval;
import dev.lockstep.dashboard.WriteSampler.Samples;
import dev.lockstep.dashboard.WriteSeries.Point;
import dev.lockstep.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latency of all clients' writes around one change, from the gateways' histories.
 *
 * @param budgetMillis the limit of the p99
 * @param budgetExplicit whether the operator has set that limit
 * @param overBudget for a running change, whether {@code recent} exceeds the budget, and for an
 *     ended one, {@code during}; null without writes in that period
 * @param before the minute before the submission
 * @param during null for a short change of which only samples of whole minutes remain
 * @param recent the last 15 s of a running change, or the minute after an ended one
 * @param points the whole change with a margin on each side; empty unless requested
 */
public record WriteImpact(
    int answeredGatewayCount,
    int gatewayCount,
    double budgetMillis,
    boolean budgetExplicit,
    @Nullable Boolean overBudget,
    Point before,
    @Nullable Point during,
    Point recent,
    List<Point> points) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long REFERENCE_SECONDS = 60;
  private static final long RECENT_SECONDS = 15;
  private static final long MAX_POINT_COUNT = 400;

  /** With fewer writes before the change, the budget is the one that the shards have measured. */
  private static final long MIN_BASELINE_WRITE_COUNT = 20;

  /**
   * With fewer samples, the writes before and after the change would dominate its first and last.
   */
  private static final long MIN_COARSE_SAMPLE_COUNT = 3;

  /** Asks every gateway. {@code status} must have events. */
  public static WriteImpact readImpact(RpcClient rpc, ChangeStatus status, boolean includePoints) {
    List<NodeConfig> gateways = rpc.getCluster().getNodes(NodeRole.GATEWAY);
    long nowMillis = System.currentTimeMillis();
    return computeImpact(
        ChangePeriod.of(status, nowMillis),
        status.controls() == null ? null : status.controls().latencyBudget(),
        nowMillis,
        includePoints,
        gateways.size(),
        intervals ->
            rpc.collectReplies(
                gateways,
                WriteSampler.SUM_SAMPLES,
                new WriteSampler.SumRequest(intervals),
                CALL_TIMEOUT));
  }

  /** {@code reader} returns, for each gateway that answers, one sample per interval. */
  static WriteImpact computeImpact(
      ChangePeriod period,
      @Nullable LatencyBudget storedBudget,
      long nowMillis,
      boolean includePoints,
      int gatewayCount,
      Function<List<Interval>, List<Samples>> reader) {
    // A gateway may not have sampled the current second yet.
    long lastSecond = nowMillis / 1_000 - 1;
    long startSecond = period.startMillis() / 1_000;
    long resolution =
        lastSecond - startSecond + REFERENCE_SECONDS < WriteHistory.MAX_FINE_AGE_SECONDS
            ? 1
            : WriteHistory.COARSE_SAMPLE_SECONDS;
    long endSecond = Math.ceilDiv(period.endMillis(), 1_000 * resolution) * resolution;
    List<Interval> intervals = new ArrayList<>();
    intervals.add(clipInterval(startSecond - REFERENCE_SECONDS, startSecond, lastSecond));
    intervals.add(clipInterval(startSecond, endSecond, lastSecond));
    intervals.add(
        period.isRunning()
            ? clipInterval(
                Math.max(startSecond, lastSecond - RECENT_SECONDS), lastSecond, lastSecond)
            : clipInterval(endSecond, endSecond + REFERENCE_SECONDS, lastSecond));
    if (includePoints) {
      intervals.addAll(dividePeriod(startSecond, endSecond, lastSecond, resolution));
    }
    List<Samples> replies = reader.apply(intervals);
    List<Point> points =
        IntStream.range(0, intervals.size())
            .mapToObj(
                index ->
                    WriteSeries.createPoint(
                        intervals.get(index),
                        replies.stream().map(reply -> reply.samples().get(index)).toList(),
                        gatewayCount))
            .toList();
    Point before = points.getFirst();
    Point during =
        resolution == 1 || endSecond - startSecond >= MIN_COARSE_SAMPLE_COUNT * resolution
            ? points.get(1)
            : null;
    Point recent = points.get(2);
    double budgetMillis = computeBudgetMillis(storedBudget, before);
    return new WriteImpact(
        replies.size(),
        gatewayCount,
        budgetMillis,
        storedBudget != null && storedBudget.explicit(),
        exceedsBudget(period.isRunning() ? recent : during, budgetMillis),
        before,
        during,
        recent,
        points.subList(3, points.size()));
  }

  private static Interval clipInterval(long startSecond, long endSecond, long lastSecond) {
    return new Interval(startSecond, Math.max(startSecond, Math.min(endSecond, lastSecond)));
  }

  /** The bounds are multiples of the step, so that the points stay in place between requests. */
  private static List<Interval> dividePeriod(
      long startSecond, long endSecond, long lastSecond, long resolution) {
    long margin = Math.max(REFERENCE_SECONDS, (endSecond - startSecond) / 20);
    long first = startSecond - margin;
    long last = Math.min(endSecond + margin, lastSecond);
    long step = resolution;
    while ((last - first) / step > MAX_POINT_COUNT) {
      step *= 2;
    }
    List<Interval> intervals = new ArrayList<>();
    for (long second = first - Math.floorMod(first, step); second < last; second += step) {
      intervals.add(clipInterval(second, second + step, lastSecond));
    }
    return intervals;
  }

  /** Applies the throttle's rule to the latency that the gateways have measured. */
  private static double computeBudgetMillis(@Nullable LatencyBudget stored, Point before) {
    if (stored != null && stored.explicit()) {
      return stored.limitMicros() / 1e3;
    }
    Double baselineMillis = before.p99Millis();
    double limitMillis =
        baselineMillis != null && before.writeCount() >= MIN_BASELINE_WRITE_COUNT
            ? LatencyBudget.TOLERATED_RATIO * baselineMillis
            : stored == null ? 0 : stored.limitMicros() / 1e3;
    return Math.max(limitMillis, LatencyBudget.MIN_DEFAULT_LIMIT_MICROS / 1e3);
  }

  /** A write that has not ended is in no histogram, but exceeds the budget if none has ended. */
  private static @Nullable Boolean exceedsBudget(@Nullable Point point, double budgetMillis) {
    if (point == null) {
      return null;
    } else if (point.p99Millis() == null) {
      return point.blockedCount() > 0 ? Boolean.TRUE : null;
    }
    return point.p99Millis() > budgetMillis;
  }
}
