package dev.lockstep.core.failover;

import java.util.HashMap;
import java.util.Map;

/** Measures, per shard, how long a condition has held without interruption. Not thread-safe. */
final class ConditionTimer {
  private final Map<Integer, Long> sinceMillis = new HashMap<>();

  long measureAge(int shardId, boolean holds, long nowMillis) {
    if (!holds) {
      sinceMillis.remove(shardId);
      return 0;
    }
    return nowMillis - sinceMillis.computeIfAbsent(shardId, _ -> nowMillis);
  }
}
