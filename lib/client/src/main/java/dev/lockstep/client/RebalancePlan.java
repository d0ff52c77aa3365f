package dev.lockstep.client;

import java.util.List;

/**
 * The moves that balance a cluster, in the order of execution.
 *
 * @param obstacles why partitions that were selected cannot move
 */
public record RebalancePlan(List<PlannedMove> moves, List<String> obstacles) {
  /** One move, with the measured load of its partition. */
  public record PlannedMove(
      String partition,
      long partitionId,
      int sourceShardId,
      int targetShardId,
      long bytes,
      double writesPerSecond) {
    public String formatText() {
      return "%s (%,d bytes, %.0f writes/s)"
          .formatted(
              new MoveSummary(partition, sourceShardId, targetShardId, null).formatText(),
              bytes,
              writesPerSecond);
    }
  }
}
