package dev.lockstep.core.failover;

import java.util.Map;
import java.util.Set;

/**
 * Asks a gateway which shard nodes it reaches.
 *
 * @param nodeNames nodes to check, in addition to the primaries that the gateway suspects
 */
public record GatewayProbe(Set<String> nodeNames) {
  /** For each recently checked node, whether its data port answered. */
  public record Response(Map<String, Boolean> reachability) {}
}
