package dev.lockstep.core.failover;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's report on its host.
 *
 * @param writeDelayMillis by shard id, the median latency of its primaries' recent writes
 * @param load null unless recent probes have requested it
 * @param slowness set while the host counts as slow
 */
public record HostReport(
    Map<Integer, Long> writeDelayMillis, @Nullable HostLoad load, @Nullable Slowness slowness) {
  /** Returns whether the node is to receive no primary. */
  boolean isQuarantined() {
    return slowness != null && slowness.handsOver();
  }
}
