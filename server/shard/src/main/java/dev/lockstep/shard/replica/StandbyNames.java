package dev.lockstep.shard.replica;

import dev.lockstep.core.model.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names under which a primary's standbys hold a slot and acknowledge commits. A name contains
 * the term, and changes when its node moves to another address. So neither a standby of another
 * term nor one on a replaced host can connect or acknowledge. Thread-safe.
 */
final class StandbyNames {
  private record Location(String address, int moveCount) {}

  private final ClusterAccess cluster;
  private final ShardPlacement placement;
  private final Map<String, Location> locations = new HashMap<>();

  StandbyNames(ClusterAccess cluster, ShardPlacement placement) {
    this.cluster = cluster;
    this.placement = placement;
  }

  synchronized String getSlotName(String nodeName) {
    Location location =
        locations.merge(
            nodeName,
            new Location(cluster.getAddress(nodeName), 0),
            (known, current) ->
                known.address().equals(current.address())
                    ? known
                    : new Location(current.address(), known.moveCount() + 1));
    return "replica_%d_term_%d%s"
        .formatted(
            placement.replicas().indexOf(nodeName),
            placement.term(),
            location.moveCount() == 0 ? "" : "_move_" + location.moveCount());
  }

  List<String> listSlotNames() {
    return placement.listStandbys().stream().map(this::getSlotName).toList();
  }

  /** Returns the value of synchronous_standby_names under which a commit reaches a majority. */
  String formatQuorum(List<String> standbys) {
    List<String> names = standbys.stream().map(this::getSlotName).toList();
    return names.isEmpty()
        ? ""
        : "ANY %d (%s)".formatted(placement.getMajoritySize() - 1, String.join(", ", names));
  }
}
