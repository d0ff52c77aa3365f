package dev.lockstep.core.failover;

import dev.lockstep.core.model.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the primaries that no gateway reaches. The answering gateways must be a majority and must
 * all agree, so one that is cut off causes no failover. Times are monotonic milliseconds. Not
 * thread-safe.
 */
final class GatewayReachability {
  private static final long REPORT_LIFETIME_MILLIS = 4_000;
  private static final long UNREACHABLE_TIMEOUT_MILLIS = 4_000;

  private record Report(Map<String, Boolean> reachability, long receivedMillis) {}

  private final Map<String, Report> reports = new HashMap<>();
  private final ConditionTimer primaryUnreachable = new ConditionTimer();
  private int gatewayCount;

  void recordResponse(
      String gatewayName, int gatewayCount, GatewayProbe.Response response, long nowMillis) {
    this.gatewayCount = gatewayCount;
    reports.put(gatewayName, new Report(response.reachability(), nowMillis));
  }

  void expireReports(long nowMillis) {
    reports.values().removeIf(report -> nowMillis - report.receivedMillis > REPORT_LIFETIME_MILLIS);
  }

  /** Names the replicas of each shard of which some gateway does not reach a node. */
  GatewayProbe buildProbe(List<ShardPlacement> placements) {
    return new GatewayProbe(
        placements.stream()
            .map(ShardPlacement::replicas)
            .filter(names -> names.stream().anyMatch(name -> countReports(name, false) > 0))
            .flatMap(List::stream)
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  /** Returns whether most gateways fail to reach {@code nodeName}, so that it gets no primary. */
  boolean isAvoided(String nodeName) {
    return 2 * countReports(nodeName, false) > gatewayCount;
  }

  /** Returns a handover once it is due; {@code candidates} may become the primary. */
  Optional<Handover> pollHandover(
      ShardPlacement placement, List<String> candidates, long nowMillis) {
    String primary = placement.primary();
    Set<String> successors =
        primary != null && isAvoided(primary) && countReports(primary, false) == reports.size()
            ? candidates.stream()
                .filter(name -> countReports(name, true) == reports.size())
                .collect(Collectors.toSet())
            : Set.of();
    return primaryUnreachable.measureAge(placement.shardId(), !successors.isEmpty(), nowMillis)
            < UNREACHABLE_TIMEOUT_MILLIS
        ? Optional.empty()
        : Optional.of(
            new Handover(placement.term(), "no gateway reaches " + primary, successors, nowMillis));
  }

  private long countReports(String nodeName, boolean reachable) {
    return reports.values().stream()
        .filter(report -> Boolean.valueOf(reachable).equals(report.reachability.get(nodeName)))
        .count();
  }
}
