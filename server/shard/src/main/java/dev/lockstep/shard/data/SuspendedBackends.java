package dev.lockstep.shard.data;

import dev.lockstep.postgres.server.ProcessActivity;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a backend that the kernel does not run. One that computes, waits for a lock, sleeps or
 * completes I/O is never found, so statements and swaps need no time limit. Not thread-safe.
 */
final class SuspendedBackends {
  private record Sample(ProcessActivity activity, int repetitionCount) {}

  private Map<Integer, Sample> samples = Map.of();

  /**
   * Samples {@code pids} and the backends that were suspended at the last call. Returns one that
   * has not run during the last {@code callCount} calls.
   */
  Optional<Integer> pollHungPid(Collection<Integer> pids, int callCount) {
    Set<Integer> sampledPids = new HashSet<>(pids);
    sampledPids.addAll(samples.keySet());
    Map<Integer, Sample> updated = new HashMap<>();
    for (int pid : sampledPids) {
      ProcessActivity activity = ProcessActivity.readIfSuspended(pid).orElse(null);
      if (activity != null) {
        Sample last = samples.get(pid);
        int count =
            last != null && last.activity().equals(activity) ? last.repetitionCount() + 1 : 0;
        updated.put(pid, new Sample(activity, count));
      }
    }
    samples = updated;
    return updated.entrySet().stream()
        .filter(entry -> entry.getValue().repetitionCount() >= callCount)
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
