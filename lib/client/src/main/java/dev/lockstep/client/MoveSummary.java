package dev.lockstep.client;

import dev.lockstep.core.model.ChangePlan;
import java.util.List;

/** What a client is told about a move. */
public record MoveSummary(String partition, int sourceShardId, int targetShardId) {
  public static List<MoveSummary> listMoves(ChangePlan plan) {
    return plan.moves().stream()
        .filter(move -> !move.cancelled())
        .map(
            move ->
                new MoveSummary(
                    move.partition().name(), move.getSourceShardId(), move.targetShardId()))
        .toList();
  }

  public String formatText() {
    return "%s: shard %d to shard %d".formatted(partition, sourceShardId, targetShardId);
  }
}
