package dev.lockstep.core.failover;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * When the other metadata replicas last involved this one in a read. It bounds the serving leases
 * that a silent replica has granted, because every read asks the leader, which asks a majority.
 *
 * @param term the Raft term, read before {@code ageMillis}
 * @param leader whether this replica leads {@code term}
 * @param ageMillis by replica name, the time since its last request for a read index or a term
 */
public record ReadHistory(long term, boolean leader, Map<String, Long> ageMillis) {
  /**
   * Returns a lower bound of the age of every lease that the replicas without an entry in {@code
   * histories} have granted, or may yet grant from a state older than these answers.
   *
   * <p>That requires a majority of one term, with its leader. A silent leader of an earlier term
   * can then confirm no further read, and one of a later term has read nothing yet.
   */
  public static OptionalLong boundSilentLeaseAge(
      List<String> replicaNames, Map<String, ReadHistory> histories) {
    if (2 * histories.size() <= replicaNames.size()
        || histories.values().stream().map(ReadHistory::term).distinct().count() > 1
        || histories.values().stream().noneMatch(ReadHistory::leader)) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        replicaNames.stream()
            .filter(name -> !histories.containsKey(name))
            .flatMap(
                name ->
                    histories.values().stream()
                        .map(history -> history.ageMillis.getOrDefault(name, 0L)))
            .reduce(Long.MAX_VALUE, Math::min));
  }
}
