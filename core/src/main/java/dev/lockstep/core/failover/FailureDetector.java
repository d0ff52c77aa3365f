package dev.lockstep.core.failover;

import dev.lockstep.core.DecayingPeak;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides from the outcomes of probes which nodes have failed.
 *
 * <p>A closed port is conclusive and is reported quickly. A node that does not answer may only be
 * slow, so that timeout grows with the recent latency of the other nodes and with the caller's own
 * scheduling delay. Times are monotonic milliseconds. Not thread-safe.
 */
final class FailureDetector {
  static final long MIN_TIMEOUT_MILLIS = 1_700;
  static final long MAX_TIMEOUT_MILLIS = 10_000;
  private static final long TIMEOUT_PER_LATENCY = 5;
  private static final long REFUSAL_TIMEOUT_DIVISOR = 4;
  private static final long LATENCY_WINDOW_MILLIS = 15_000;
  private static final long WARM_UP_MILLIS = 20_000;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class NodeHistory {
    final DecayingPeak latency = createPeak();
    long unansweredSinceMillis = NEVER;
    long refusedSinceMillis = NEVER;
    long warmUpEndMillis = Long.MIN_VALUE;
    boolean connected;
  }

  private final Map<String, NodeHistory> nodes = new HashMap<>();
  private final DecayingPeak schedulingDelay = createPeak();
  private long lastUpdateMillis = NEVER;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  void recordProbe(String nodeName, long nowMillis) {
    NodeHistory node = getHistory(nodeName);
    node.unansweredSinceMillis = Math.min(node.unansweredSinceMillis, nowMillis);
  }

  void recordResponse(String nodeName, long nowMillis) {
    NodeHistory node = getHistory(nodeName);
    // The first response on a connection includes the TLS handshake and says little about load.
    if (node.connected && node.unansweredSinceMillis != NEVER) {
      node.latency.recordSample(nowMillis - node.unansweredSinceMillis, nowMillis);
    }
    node.connected = true;
    node.unansweredSinceMillis = NEVER;
    node.refusedSinceMillis = NEVER;
  }

  void recordFailure(String nodeName, boolean refused, long nowMillis) {
    NodeHistory node = getHistory(nodeName);
    node.connected = false;
    node.refusedSinceMillis = refused ? Math.min(node.refusedSinceMillis, nowMillis) : NEVER;
  }

  /** Recomputes the timeout. The caller invokes it at short intervals. */
  void updateTimeout(long nowMillis) {
    if (lastUpdateMillis != NEVER) {
      schedulingDelay.recordSample(nowMillis - lastUpdateMillis, nowMillis);
    }
    lastUpdateMillis = nowMillis;
    // One slow node must not extend its own timeout, so the slowest is left out.
    long latencyMillis =
        nodes.values().stream()
            .map(node -> node.latency.getValue(nowMillis))
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    long delayMillis = Math.max(latencyMillis, schedulingDelay.getValue(nowMillis));
    timeoutMillis =
        Math.clamp(TIMEOUT_PER_LATENCY * delayMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
  }

  void recordPromotion(String nodeName, long nowMillis) {
    getHistory(nodeName).warmUpEndMillis = nowMillis + WARM_UP_MILLIS;
  }

  /** A new primary gets the maximum: the clients' backlog would saturate its successor too. */
  long getPrimaryTimeoutMillis(String nodeName, long nowMillis) {
    return nowMillis < getHistory(nodeName).warmUpEndMillis ? MAX_TIMEOUT_MILLIS : timeoutMillis;
  }

  boolean hasFailed(String nodeName, long nowMillis) {
    return hasFailed(nodeName, timeoutMillis, nowMillis);
  }

  boolean hasFailed(String nodeName, long silenceTimeoutMillis, long nowMillis) {
    NodeHistory node = getHistory(nodeName);
    return node.unansweredSinceMillis <= nowMillis - silenceTimeoutMillis
        || node.refusedSinceMillis <= nowMillis - timeoutMillis / REFUSAL_TIMEOUT_DIVISOR;
  }

  private static DecayingPeak createPeak() {
    return new DecayingPeak(MAX_TIMEOUT_MILLIS / TIMEOUT_PER_LATENCY, LATENCY_WINDOW_MILLIS);
  }

  private NodeHistory getHistory(String nodeName) {
    return nodes.computeIfAbsent(nodeName, _ -> new NodeHistory());
  }
}
