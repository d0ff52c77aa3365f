package dev.lockstep.client;

import dev.lockstep.common.NodeConfig;
import dev.lockstep.rpc.NodeHealth;
import dev.lockstep.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The metadata replicas that leave even a health check unanswered. A call skips them, because each
 * would cost it a whole attempt in every rotation. Thread-safe.
 */
final class SilentReplicas {
  private static final Duration MIN_SILENCE = Duration.ofMillis(300);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

  private final RpcClient rpc;
  private final List<NodeConfig> replicas;
  private final Map<String, Long> checkStartNanos = new ConcurrentHashMap<>();

  SilentReplicas(RpcClient rpc, List<NodeConfig> replicas) {
    this.rpc = rpc;
    this.replicas = replicas;
  }

  /** Sends a health check to each replica that has none outstanding. */
  void startChecks() {
    for (NodeConfig replica : replicas) {
      if (checkStartNanos.putIfAbsent(replica.name(), System.nanoTime()) == null) {
        sendCheck(replica.name());
      }
    }
  }

  /** Repeats a check that times out, so that the replica remains silent. */
  private void sendCheck(String name) {
    long deadlineNanos = System.nanoTime() + CHECK_TIMEOUT.toNanos();
    var _ =
        rpc.callAsync(name, NodeHealth.METHOD, "", CHECK_TIMEOUT)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && System.nanoTime() - deadlineNanos >= 0) {
                    sendCheck(name);
                  } else {
                    checkStartNanos.remove(name);
                  }
                });
  }

  /** Returns false if half of the replicas are silent, because this process may be the slow one. */
  boolean isSkipped(String name) {
    return isSilent(name)
        && 2 * checkStartNanos.keySet().stream().filter(this::isSilent).count() < replicas.size();
  }

  private boolean isSilent(String name) {
    Long startNanos = checkStartNanos.get(name);
    return startNanos != null && System.nanoTime() - startNanos >= MIN_SILENCE.toNanos();
  }
}
